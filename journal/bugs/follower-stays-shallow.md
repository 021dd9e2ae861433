# The follower stays shallow after its remote is deepened

Open. A model tester saw it once, and a test reproduced it: forks keep the depth that the remote had at the first fetch, as any shallow clone does.

**Cause.** `git fetch --update-shallow` adds shallow boundaries, and never removes one.

**Attempt.** A shallow mirror fetched with `--unshallow`. That [cut the history of a mirror whose remote has a fixed depth](follower-cuts-shallow-history.md), which is worse, so it was undone.

**Not tried.** `--deepen` starts from the mirror's own boundaries, so by reading it cuts nothing. But git checks all objects after any deepening fetch, so it needs a cheap sign that the remote has deepened, and `git ls-remote` prints none.

**Workaround.** Remove the mirror. The follower fetches it again, and the next commit's import has the remote's history.

**Test.** `TestFollowerDeepensWithItsRemote`, marked as expected to fail.
