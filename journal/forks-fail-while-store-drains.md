# On a slow store with no errors, concurrent forks of staged heads fail as `unavailable`

A model tester limited MinIO to 16 requests a second, staged 12 checkpoints in each of 12 workspaces, and forked all heads at once. 8 and 11 of the forks failed after 60 s. Nothing is lost.
Release 0.2.0, which confirmed no flush, took 10 s. [The earlier fix](awaited-pack-waits-for-backlog.md) covers one waiting call.

**Cause.** On five servers a flush takes at least five requests: the PUT, the read-back with the marker, and two voters' reads. So 144 packs need 45 s of that store at best.
A batch of up to 128 is recorded only when its last pack has ended, and after 5 s the second flusher writes the awaited ones again. A fork has a fixed deadline.

| Attempt, run with the tester's script | Result |
|---|---|
| The leader counts the awaited packs that it has written, and a waiting call takes that as progress | 12 of 12 failed |
| The same, with a fork that has no deadline while it advances | 12 of 12 failed at 60 s; the reason was not found. Without a deadline, `--wait` would also need new bounds |
| No second write if more than 32 awaited packs are in the backlog's batch | 11 of 12 failed, twice. The store still served about 240 PUTs |

None was kept. Recording each pack once it is confirmed, with one workspace's packs ahead of the next one's, was not built for lack of time.

**Test**, expected to fail: `TestFlushedPackIsRecordedBeforeTheRestOfItsBatch`. It shows the late recording, not the whole overload.
