# Without the store and the control service, `mv` of an uncached file in a mount's root kept writes going past the grace window.

A model tester saw writes for 56 s with a window of 6 s, and a silent API. Release 0.2.0 has the bug too.

**Cause.** The rename locks the root while its copy-up waits for the store. The worker's switch, and then the supervisor's, waited for that lock in the same probe as [the watchdog's](watchdog-blocks-behind-lookup.md).

**Fix.** That probe takes no lock any more.

Test: `TestWatchdogStopsWritesWhileACreationLocksTheRoot`, which holds the same lock with a creation. The tester's reproduction passes.
