# A worker that was killed with its supervisor could stay in state D, and block jobs until the next start

**Cause.** A thread of the worker waited for a request to its own FUSE mount. The worker could therefore not exit, and kept the device open. After 30 s the watchdog only closed its own copy, which aborts a connection only if it is the last.

**Fix.** The watchdog then aborts the connection with `MNT_FORCE`, and also does so when it exits earlier for lack of overlays. It must not abort one that a new supervisor has adopted or made. So it closes its copy, which ends every later adoption,
opens the mount, and only then checks that no supervisor has the data directory's lock or has replaced the token. That check takes a shared lock, for which a starting supervisor waits.

**Test.** `TestConnectionOfACrashedDaemonEndsWhileItsDeviceIsOpen` holds the device in the worker's stead. No test has a real worker in state D beside the watchdog.
