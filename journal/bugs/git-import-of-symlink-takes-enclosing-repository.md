# `import --git` of a symlink to a plain directory published the repository around it

Found by a model tester. `GIT_CEILING_DIRECTORIES` was the parent of the unresolved path, and git also splits that variable at
colons.

The import no longer lets git search. It names `.git`, and then the directory itself, with `--git-dir`. A bare repository costs
one more process. The follower already named its directory.

Test: `TestImportNeverTakesAnEnclosingRepository`. The tester's reproduction passes.
