# The files and mappings of a process whose main thread had exited were not seen, and a read-only switch killed it.

A model tester found this with a job that calls `pthread_exit`. The switch took its mapped file for unmapped and made it immutable, so the next store gave `SIGBUS`.

`/proc/PID` shows the main thread's descriptors, mappings and namespaces, and those are gone once it exits.

`fd.ListProcesses` now returns a live thread's id for such a process. That also repairs its other callers: the search for users of a mount in other namespaces, and the warning about a running build.
It costs one `readlink` for each process in each search.

The search for handles also took every error for an exited process. It now fails when the worker lacks descriptors or memory.

`TestHandlesOfProcessWithoutMainThreadAreFound` shows it. The tester's reproduction passed until the switch began to stop stores through every mapping, [on purpose](../reruns-of-the-reproductions.md).
