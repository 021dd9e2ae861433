# After a power loss during a seal, a file that was open can stay immutable.

A model found it by [reading the journal](suspected-bugs.md), and reproduced it on a layer alone, with a paused thread. It has not been seen on a cluster.

**Cause.** The supervisor or the watchdog sets a layer's marker before its immutable flags, and recovery clears flags only if it finds the marker. A sync can block the marker, so the open files are flagged after 25 ms without it.
If the marker's thread has not even begun its call by then, and the flags are committed before it does, a power loss leaves flags and no marker. Writes to those files fail with `EPERM` until the next switch has been undone. Nothing is lost.

**Attempt.** Treating every layer of a newly mounted volume as flagged was built, and the test passed, with the layer's tests of seals and crashes.
It was not kept: every recovery after a reboot would open each file of each layer first, and neither that cost nor the fault tests were run.
Waiting for the marker would let writes pass the grace window during a sync.

**Test.** `layer.TestPowerLossDuringASealLeavesNoImmutableFile` is expected to fail.
