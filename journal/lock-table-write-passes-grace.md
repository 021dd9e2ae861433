# On Linux 6.1 without BPF, `write` through an open descriptor of a database's mapped lock table succeeds past the grace deadline.

A model reviewer reported it. It was not reproduced for this entry.

**Cause.** A mapped lock table gets no immutable flag, so that readers get no `SIGBUS`. Its descriptors are stopped through the upper inode instead, which the daemon identifies by
a fanotify event for an open through the overlay. Linux 6.1 reports no such event.

**Open.** No fix was attempted, and it has no test: that would have to run only in the 6.1 guest. The writes stay local, and are saved only under a valid lease.
