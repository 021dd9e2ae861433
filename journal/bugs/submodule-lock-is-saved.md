# A checkpoint saved `index.lock` of a submodule whose path had a component `logs`

Found by a model tester: `git commit` failed there in a fork. Below `.git/modules` the names `logs`, `info` and `objects` were
taken as a repository's own directories, but a submodule's name can contain them. Every directory there now counts as a possible
repository.

Test: `TestOnlyLocksOfGitAreTransient`, whose new cases fail with the fix undone. The tester's reproduction passes.
