# After a crash of the daemon and an `umount` of its path, a container's writes went on past the grace window.

A model tester found it in the unreleased watchdog, on a kernel without the BPF deadline.

**Cause.** The watchdog took its own mount table for the list of overlays. With none there it exited, and its seal would have left out any that was missing, though a superblock lives on in another namespace or under an open file.

**Fix.** When the daemon dies or falls silent, the watchdog puts an inotify watch on each overlay, those of other namespaces too. A watch keeps no mount busy, and the kernel removes it exactly when the superblock ends.
The watchdog stays while any watch does, and seals those layers too.

**Options that lost, by reasoning.** Device numbers are reused at once. Staying while any mount has a record would open the image of a host that was shut down.

Test: `TestWatchdogStopsWritesToAnOverlayThatHasLeftItsPath`.

**Still open.** An overlay that had left every namespace before the daemon died or stopped, as after `umount --lazy`, is not found. Without the BPF deadline its open files take writes past the grace window.
`layer.TestSealStopsWritesToAnOverlayThatLeftEveryNamespaceEarlier` is expected to fail.

A seal of every layer, with or without an overlay, was built, and that test passed. It was not kept: a watchdog that finds no overlay exits before any seal, so a host's only mount would stay writable, and layers that nothing uses would be flagged.
Watches from the start of each mount were not built. The watchdog would open overlays while the daemon runs, which can make an `unmount` busy.
