# A volume that a process outside the daemon's PID namespace has written to is not frozen, so that deployment is not supported.

The model that fixed [the freeze's deadlock](freeze-deadlocks-with-splice.md) listed this as a cost, for every job that writes without a gap. The daemon can neither see nor restart such a process's splice, so it does not freeze that volume until its worker restarts. The checkpoint gives `unavailable`, names this cause, and loses nothing.
Release 0.2.0 could not stop a hidden writer either, but it could stop the visible ones.

**Fixed for system calls.** [Inode locks](../inode-lock-pauses.md) hold a process whether or not the daemon can see it. `TestBusyWriterOutsideThePIDNamespaceOfTheDaemonIsSaved` failed before, and passes.

**Not fixed** for the jobs that [still need the freeze](../inode-lock-pauses.md#what-still-needs-the-freeze). Two attempts were built, and failed:

| Attempt | Result |
|---|---|
| Freeze although a hidden process has written | The busy mapping was saved in 3 of 3 checkpoints. Then a hidden process spliced from an idle pipe into another mount. The next checkpoint hung, and a plain write waited 38 s, until that pipe was closed |
| Never freeze, and repeat the inode locks | 7 of 10 checkpoints gave `unavailable` |

Forgetting the hidden writer when its file is closed has the first result too, if another hidden process is still splicing into that file. It was not built.

**Closed by a requirement.** The daemon now [rejects callers outside its PID namespace](hidden-run-is-unprotected.md), so a job gets there only if somebody forks inside the daemon's container and hands the mount to a process outside it.
The guard against the freeze stays for that case, and a busy mapping then still gives `unavailable` with this cause. The marked test of the mapping was deleted.
