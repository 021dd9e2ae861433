# After a power loss during a seal, a file that was open could stay immutable.

A model found it by [reading the journal](../suspected-bugs.md), and reproduced it on a layer alone, with a paused thread. It has not been seen on a cluster.

**Cause.** The supervisor or the watchdog sets a layer's marker before its immutable flags, and recovery cleared flags only if it found the marker. A sync can block the marker, so the open files are flagged after 25 ms without it.
If the marker's thread has not even begun its call by then, and the flags are committed before it does, a power loss leaves flags and no marker. Writes to those files failed with `EPERM` until the next switch had been undone. Nothing was lost.

**Fix.** Before a recovered layer gets a new overlay, a walk with `statx` looks for a flagged file, and only a find clears the flags. After 1,000 entries the search goes on in the background, one layer at a time.

| Attempt | Result |
|---|---|
| Treat every layer of a newly mounted volume as flagged | Built, and the test passed. It opens every file, and clearing also removes a job's own `chattr +i`, so each reboot would have done that |
| The whole search before the mount | Built. It took 2.1 to 2.9 s for 100,000 files that were not cached, at a load average of 230, against 6 to 16 ms for the mount. The daemon's start waits for every layer |
| Wait for the marker | Not built. Writes would pass the grace window during a sync |

**Cost.** One walk of each layer after a reboot or a restart that replaces its overlay. In a large layer such a file gives `EPERM` until the walk has ended.

Tests: `layer.TestPowerLossDuringASealLeavesNoImmutableFile`, `TestLargeLayerLosesItsUnmarkedFlagsInTheBackground` and `TestFlagOfAJobOutlastsTheSearchForUnmarkedFlags`.
