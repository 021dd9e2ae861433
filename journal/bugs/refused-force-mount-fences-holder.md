# `mount --force` gave `unavailable` after it had fenced the holder

**Found** by a model tester, who took a restored workspace on a host that reached the servers but not the store. The call failed as `unavailable`, which promises no effect, and the holder's job got `EROFS`.

**Cause.** The replay of earlier restores reads the store after the takeover, and its error kept its class.

**Fix.** Once a takeover has committed, the call counts as one that may have taken effect, so an outage gives `outcome_unknown`. The repetition mounts the workspace once the store is back.
Trying the replay first would only narrow the window, and a mount without its replay can make stale outputs look fresh.

**Cost.** None. The holder is still fenced, as the caller asked.

**Test.** `TestFailedTakeoverDoesNotCountAsUnchanged`. The tester's reproduction passes.
