# After `tine restore REF -- .`, `git status` failed if `REF` had initialized a submodule

A model tester found it. Nothing was lost.

**Cause.** A restore of paths never changes the root's `.git`. It did copy the submodule's `.git` file, which names a directory below that. A linked worktree inside the mount had the same result.

**Fix.** The merge omits a `.git` file whose relative target only the source has and the restore does not bring, and warns. The directory's other files are restored.
Merging `.git/modules/NAME` too was rejected, because the submodule also needs its entry in the root's `config`.

**Test.** `TestRestoreOfPathsOmitsAGitFileWhoseRepositoryTheMountLacks`.
