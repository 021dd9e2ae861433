# After `umount --lazy` and a pause of the daemon past the grace window, writes resumed only once the job had closed the mount

A model tester found it in the last hour of work. It is a side effect of [the seal of such overlays](watchdog-exits-after-host-umount.md), which stays, since writes past the grace window are worse.

**Cause.** The watchdog's seal ends the worker, and the next one had no handle of the detached overlay. Nothing is lost. In 0.2.0 those writes never stopped.

**Attempts.** The next worker cannot adopt the overlay through a job's descriptor: `open_tree` and `move_mount` both gave `EINVAL` for the lazily unmounted overlay.
Clearing the flags without a mount was not built. The mount's state machine would need a state that is detached but writable, or else nothing would stop the writes at the next deadline or at fencing.

**Fix.** The next worker finds the overlay in [the registry](../overlay-registry.md), and attaches it at its path again.

**Tests.** `TestWritesResumeInASealedOverlayThatLeftItsPath` and `layer.TestLazilyUnmountedOverlayReturnsToItsPathUnderTheNextManager`.
