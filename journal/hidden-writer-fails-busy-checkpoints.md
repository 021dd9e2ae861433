# Once a process outside the daemon's PID namespace has written to a volume, a job on it that stores through a mapping without a gap gets no checkpoint.

The model that fixed [the freeze's deadlock](freeze-deadlocks-with-splice.md) listed this as a cost, for every job that writes without a gap. The daemon can neither see nor restart such a process's splice, so it does not freeze that volume until its worker restarts. The checkpoint gives `unavailable`, names this cause, and loses nothing.
Release 0.2.0 could not stop a hidden writer either, but it could stop the visible ones.

**Fixed for system calls.** [Inode locks](inode-lock-pauses.md) hold a process whether or not the daemon can see it. `TestBusyWriterOutsideThePIDNamespaceOfTheDaemonIsSaved` failed before, and passes.

**Open** for the jobs that [still need the freeze](inode-lock-pauses.md#what-still-needs-the-freeze). Forgetting the hidden writer when its file is closed was rejected on paper: another hidden process may still be splicing into that file, and a freeze would then block the whole host.

`TestBusyMappingOutsideThePIDNamespaceOfTheDaemonIsSaved` shows the rest, and is marked as expected to fail.
