# A call that had saved was `not_found` when it was repeated on a host without its mount, if it was an unmount or that host was cut off

Nothing was lost, and `tine log` had the checkpoint. A model tester found it in [the lookup for excluded hosts](removed-host-hides-committed-call.md). Release 0.2.0 behaved alike.

**Cause.** That lookup covered checkpoints, restores and advances, and ran only while the host was connected.

**Why 0.3.0 had no fix.** A checkpoint under an unmount's id proves only its first save, which a rejected unmount has too, so the catalog could not give that call's outcome.
In an outage the host could not tell a repetition from a mistyped name, which would then have waited and been `unavailable` too.

**Fix.** Both objections were missing facts, which are now recorded.

| Case | Reply of the host that lacks the mount |
|---|---|
| The release that ended the lease named the unmount's id | The head at that release |
| Only a checkpoint has the id: the unmount was rejected, or its release was lost in a crash or an outage | `outcome_unknown`, naming the checkpoint |
| The host cannot reach the catalog | `outcome_unknown` at once |
| The client or the daemon generated the id for this call | `not_found`, with no lookup, so a mistyped name is reported in an outage too |

A command of its own for the unmount's result was not chosen: it would add a commit to each unmount, where the release costs only a row.

**Cost.** Each unmount leaves one more row in the catalog for a day. The repeated reply has no `uploaded_bytes`.

**Limits.** A discard saves nothing, and its repetition elsewhere stays `not_found`. So does a call that has not reached the catalog yet, such as one that waits on a paused host.

**Tests.** `TestUnmountRepeatedOnAHostWithoutTheMountGivesItsCheckpoint`, and `TestHostWithoutTheMountDeniesNoCallOfAnother` in `test/e2e`.
