# The tests' stalled write could spin in the kernel, so that the test never saw it blocked

`TestSwitchStopsOtherChangesBesideStalledWrites` failed once in a full run, before it had called any of Tine's code under test. It stalls 140 writes on a userfaultfd, and waits for each thread's system call to show in `/proc`.

A signal that reaches the thread during such a fault does not end it. The kernel repeats the fault without sleeping, and `/proc` then says `running`. The Go runtime sends SIGURG at any time.
One SIGURG to a stalled thread showed exactly that. That a signal caused the failed run is inferred.

The thread now blocks all signals during its write, and the same experiment leaves it asleep. No assertion or timeout changed.
