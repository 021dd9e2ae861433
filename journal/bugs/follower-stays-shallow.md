# The follower stayed shallow after its remote was deepened

A model tester saw it once, and a test reproduced it: forks kept the depth that the remote had at the first fetch.

**Cause.** `git fetch --update-shallow` adds shallow boundaries, and never removes one.

**Fix.** A shallow mirror fetches with `--unshallow`, which takes as much history as the remote has. The next commit's import has that history.

**Cost.** A shallow mirror negotiates with its remote in each round, also with no new commit. Other mirrors are not affected.

**Test.** `TestFollowerDeepensWithItsRemote`, with both versions of git. It fails without the fix.
