# A mount stayed read-only, with the status `writable`, after a pause of a daemon whose worker had started on a full disk.

A model tester found it in the unreleased watchdog.

**Cause.** The watchdog found the worker by its pid file, which the supervisor cannot write on a full disk. It sealed the mounts without killing that worker, which then resumed unaware of the seal.

**Fix.** The watchdog also reads the supervisor's children from `/proc`, and takes those for workers that have the supervisor's variable in their environment.

Test: `TestWatchdogReplacesAStoppedWorkerThatHasNoPIDFile`.
