# On Linux 6.1 without BPF, `write` through an open descriptor of a database's mapped lock table succeeded past the grace deadline.

A model reviewer reported it. It also showed on any kernel when the worker had got no fanotify group.

**Cause.** A mapped lock table gets no immutable flag, so that readers get no `SIGBUS`. Its descriptors are stopped through the upper inode instead, which the daemon identified only by
a fanotify event for an open through the overlay. Linux 6.1 reports no such event.

**Fix.** Without an event, the daemon sets a random extended attribute through the overlay, and one walk of the layer finds the upper files that have those values.

**Options that lost, by reasoning.** The name alone confuses two databases, and the overlay reports the lower inode's number for a copied file. `/proc/PID/maps` shows the upper inode only on the oldest kernels.

**Cost.** One more walk in such a switch, and only if a lock table is both mapped and open for writing.

Test: `TestLockTablesTakeNoWriteWithoutNotifications`, which the guest with Linux 6.1 runs too.
