# A late import through a gateway advised `--force`

A model tester found it. Of two imports that finished out of order, the older gave `failed_precondition` through a gateway, with the advice to use `--force`, which moves the trunk back. On a host's socket it left the head alone, as documented.

**Cause.** Only the source repository was asked whether the commit is an ancestor of the head's. An upload has no later commit, and neither has a clone that has not fetched.

**Fix.** The history that the head's import stored is asked too.

**Limit.** That history has 500 commits. An older commit is still rejected, and changes nothing.

**Test.** `TestAncestorFromARepositoryWithoutTheHeadIsNoOp`.
