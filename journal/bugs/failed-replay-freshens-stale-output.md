# A replay that failed while it was applied made a stale output look fresh

A model developer noted this gap in [the fix for skipped replays](skipped-replay-freshens-stale-output.md), and a test with an injected failure confirmed it.

**How it showed.** A restore with `--mtimes=now` changed only an output, and a later restore its input. A mount replayed the first. The second passed the prediction, failed while it staged, and was skipped. The output was then newer than its input, and the warning spoke only of outputs outside the mount.

**Cause.** An unordered replay relies on those after it, and only a predicted failure dropped it.

**Fix.** After such a failure the mount gives every file its stored mtime again (`UndoReplays`). Files in the layer need no space for that. If the files of grafts would take over half of the free space, it leaves them, and warns of outputs in the mount.
Repeating the earlier replays as ordered ones was rejected: that copies the files for which the layer has just had no room.

**Test.** `TestReplayThatFailsWhileItIsAppliedUndoesAnUnorderedOne`.
