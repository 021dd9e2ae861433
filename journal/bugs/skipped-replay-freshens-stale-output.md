# A mount that skipped one replay made a stale output look fresh

A model tester found this regression of [the fix for replays that fill the layer](replay-fills-layer.md). A restore with `--mtimes now` changed only an output, and a later restore brought back a newer input and 12 MiB of other files.
A mount with `--max-bytes 20MiB` replayed the first and skipped the second, and make kept the stale output (3 of 3 runs).

**Cause.** Each replay was skipped alone. An ordered replay keeps the stored order by itself, but an unordered one relies on the replays after it.

**Fix.** If an unordered replay precedes another, the mount plans all of them first and adds up their copies, each file once. It applies only those after the last one that does not fit or is corrupt.
A restore whose checkpoint is lost drops the unordered replays before it likewise.

- Undoing the earlier replays with `stored` was rejected: that copies up every file of their grafts.
- Replaying an unordered restore as an ordered one would copy the files that its user chose `now` to avoid.

**Cost.** Such a mount plans each replay twice. Workspaces with only default restores have no second plan.

**Not covered.** A later replay that passes the prediction, and then reaches the layer's limit or a corrupt file while it stages, was skipped alone until [a later fix](failed-replay-freshens-stale-output.md).

**Tests.** `TestSkippedReplayKeepsAnOutputStaleAfterAnUnorderedOne` and `TestLostCheckpointDropsTheUnorderedReplaysBeforeIt`.
