# On a slow store with no errors, concurrent forks of staged heads failed as `unavailable`

A model tester limited MinIO to 16 requests a second, staged 12 checkpoints in each of 12 workspaces, and forked all heads at once. 8 and 11 of the forks failed after 60 s. Nothing is lost.
Release 0.2.0, which confirmed no flush, took 10 s. [The earlier fix](awaited-pack-waits-for-backlog.md) covers one waiting call.

**Cause.** On five servers a flush takes at least five requests: the PUT, the read-back with the marker, and two voters' reads. So 144 packs need 45 s of that store at best.
A batch of up to 128 was recorded only when its last pack had ended, and after 5 s the second flusher wrote the awaited ones again. A fork had a fixed deadline.

| Attempt, run with the tester's script | Result |
|---|---|
| The leader counts the awaited packs that it has written, and a waiting call takes that as progress | 12 of 12 failed |
| The same, with a fork that has no deadline while it advances | 12 of 12 failed at 60 s; the reason was not found. Without a deadline, `--wait` would also need new bounds |
| No second write if more than 32 awaited packs are in the backlog's batch | 11 of 12 failed, twice. The store still served about 240 PUTs |
| Each pack is recorded once it is confirmed, and a claimed pack stays with a batch that advances | 7 of 12 failed, twice. The drain takes about 75 s, with the hosts' own PUTs |
| The same, and a call waits while its own workspace's count of staged packs falls | 0 and 2 forks failed, and 6 of 12 mounts: some workspaces had no pack in the first 60 s |
| The same, and the workspaces alternate in a batch | 0, 0 and 1 failed |

**Fix.** The last three together, and one more kind of progress: the flush of any pack that was staged before the wait began. Those are finite, so a stuck pack's call still ends in a busy cluster.
A fork keeps its fixed deadline, which `--wait` needs. Its `unavailable` says when the flush last advanced, and the Go client and the command line repeat it with the same request id until their timeout after that.
The second attempt had probably failed because the client sets that deadline. Other HTTP clients must repeat the fork themselves.

**Cost.** The forks succeed after about 75 s, where 0.2.0 took 10 s. A batch can take several commands to record. A fork can outlast `--timeout`.

**Tests.** `TestFlushedPackIsRecordedBeforeTheRestOfItsBatch`, `TestWaitForStagedPacksLastsWhileTheirCountFalls`, `TestFlushOfAnotherWorkspacesEarlierPackIsProgress` and `TestForkIsRepeatedOnlyWithinTheTimeoutOfItsLastProgress`.
Only the tester's script covers the whole overload, the claims, and the leader's count.
