# After a crash of the daemon and an `umount` of its path, a container's writes went on past the grace window.

A model tester found it in the unreleased watchdog, on a kernel without the BPF deadline.

**Cause.** The watchdog took its own mount table for the list of overlays. With none there it exited, and its seal would have left out any that was missing, though a superblock lives on in another namespace or under an open file.

**Fix.** When the daemon dies or falls silent, the watchdog puts an inotify watch on each overlay, those of other namespaces too. A watch keeps no mount busy, and the kernel removes it exactly when the superblock ends.
The watchdog stays while any watch does, and seals those layers too.

**Options that lost, by reasoning.** Device numbers are reused at once. Staying while any mount has a record would open the image of a host that was shut down.

Test: `TestWatchdogStopsWritesToAnOverlayThatHasLeftItsPath`.

## An overlay that had left earlier

One that had left every namespace before the daemon died or stopped, as after `umount --lazy`, was still not found, and its open files took writes past the grace window.

| Attempt | Result |
|---|---|
| Seal every layer, with or without an overlay | Built, and the layer's test passed. But a watchdog that finds no overlay exits before any seal, so a host's only mount would stay writable, and layers that nothing uses would be flagged |
| Watches from the start of each mount | Not built. The watchdog would open overlays while the daemon runs, which can make an `unmount` busy |
| A watch on a file that a job holds | Not built. Adding one can ask the dead lower filesystem for permission, and so block the seal of every other layer |

**Fix.** The worker records each overlay's device number as a symlink in `overlays/` of the runtime directory. For a recorded layer that is in no mount table, the watchdog and the supervisor search `/proc`
for a writable descriptor, a mapping or a working directory on that device. The watchdog stays while there is one, and the layer is sealed by flags. The other layers' seals do not wait for that search.

A number can be reused. The link goes as soon as the worker knows that the overlay has, and a device that the process's mount table shows as something else is ignored. What remains can only flag a layer needlessly,
because the number selects the layer and is never used to open a file. The link also goes when the daemon itself detaches a read-only overlay, as at a stop.

**Cost.** One symlink for each mount. This seal has no mount to work through, so it flags the lock tables too, and misses unlinked files, which no checkpoint has.

Tests: `TestWatchdogStopsWritesToAnOverlayThatLeftItsPathBeforeTheCrash`, and in package `layer` `TestSealStopsWritesToAnOverlayThatLeftEveryNamespaceEarlier`, `TestSealSkipsAnOverlayThatWasDetachedReadOnly` and `TestReusedDeviceNumberIsNoOverlay`.

[The overlay registry](../overlay-registry.md) has since replaced both the watches and the search, with the last of those tests.
