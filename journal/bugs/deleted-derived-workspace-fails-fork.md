# A fork of an ancestor was `not_found` while derived workspaces were deleted

**Found** by a model tester, in 2 to 4 of 120 forks with two deletions a second.

**Cause.** Nothing pins the checkpoint that the host has chosen for a commit until the fork commits, and only a fork with `--advance` started again.

**Fix.** Every fork whose source the host has chosen starts again, up to eight times instead of three. The bound stays because other causes of `not_found`, such as a missing parent directory, repeat for ever.

**Test.** `TestForkImportsItsCommitAgainAfterTheDerivedWorkspaceIsDeleted`.
