# After `umount --lazy` and a pause of the daemon past the grace window, writes resume only once the job has closed the mount

A model tester found it in the last hour of work. No fix was built, for lack of time.

**Cause.** The watchdog's seal ends the worker, and the next one has no handle of the detached overlay. Nothing is lost. In 0.2.0 those writes never stopped.

**Test.** `TestWritesResumeInASealedOverlayThatLeftItsPath` is expected to fail.
