# Once a process outside the daemon's PID namespace has written to a volume, a job on it that writes without a gap gets no checkpoint.

The model that fixed [the freeze's deadlock](freeze-deadlocks-with-splice.md) listed this as a cost. The daemon can neither see nor restart such a process's splice, so it does not freeze that volume until its worker restarts. The checkpoint gives `unavailable`, and loses nothing.
Release 0.2.0 could not stop a hidden writer either, but it could stop the visible ones.

**Open.** Forgetting the hidden writer when its file is closed was rejected on paper: another hidden process may still be splicing into that file, and a freeze would then block the whole host. It needs [another way to hold writers](stalled-write-fails-busy-checkpoints.md).

`TestBusyWriterOutsideThePIDNamespaceOfTheDaemonIsSaved` shows it, and is marked as expected to fail.
