# While the daemon was paused, one `touch` in a mount's root kept the watchdog from stopping writes.

A model tester saw writes succeed 18 s into a grace window of 6 s.

**Cause.** The switch asks whether the overlay rejects writes by unlinking an impossible name in its root. `unlinkat` locks the directory first, and the creation held that lock while it waited for the lower filesystem.

**Fix.** The probe sets a malformed `security.capability` instead. The kernel takes write access to the mount, which gives `EROFS`, and then rejects the value before it locks the inode.
A timeout around the old probe would have left a blocked writer behind, which itself makes the superblock's switch fail.

The flags are set on the upper directories, which a waiting lookup or copy-up does not lock, so the rest of the switch needed no change. It costs nothing.

Test: `TestWatchdogStopsWritesWhileACreationLocksTheRoot`. The tester's reproduction passes.
