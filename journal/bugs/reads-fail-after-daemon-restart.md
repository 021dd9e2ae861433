# After the whole host daemon crashed and restarted, a mount with a job inside served no read until the job had left it.

The manual listed it as a limit, and a model tester showed it during a control outage.

**Cause.** The supervisor had the last descriptor of the FUSE connection. The kernel aborted it at the crash, and no second overlay can use the layer while the job holds the first.

**Fix.** The watchdog process inherits the connection and the inode table. The next supervisor copies both with `pidfd_getfd`, which works on a stopped watchdog too, and keeps the grace deadline.
To the mounts, the restart is then the replacement of a worker. The fault suite's validator no longer excuses a failed read under a killed or paused daemon.

- Reads wait while no daemon runs. After 30 s, the longest wait for the store too, the watchdog closes its descriptors, and the mounts are replaced as before.
- A supervisor releases its locks before the kernel kills its worker. The next one therefore waits until the watchdog has another parent, so that two workers never share the table.
- A killed worker with a thread inside its own mount cannot exit, and keeps the ports. A temporary worker with no listeners serves it until it has gone.
- The connection is not adopted if it was aborted or unmounted, if the data directory or the layers were replaced, or if the first worker cannot start on it, as with another format of the table.

On an overloaded machine the suite's restart of a host can take over 30 s, and the validator then reported reads that had failed as documented. Excusing those would have weakened it. Instead a failpoint
suspends that timeout during the suite's restarts, so every failed read is still a violation.

**Options that lost, by reasoning.** systemd's descriptor store serves only hosts with systemd, and bounds no wait. If the watchdog held the listeners too, no temporary worker would be needed,
but a stopped watchdog would keep the next daemon from starting. Failing only the dead worker's own requests misses a thread that waits for a page which a job's read has locked.

**Left.** A clean stop still detaches the mounts, and so does a crash together with the watchdog. `host upgrade` is the way to restart under running jobs.

**Cost.** While a crashed daemon stays down, an uncached read waits for up to 30 s instead of failing at once. `tine dev kill` no longer aborts the connection of a blocked worker.

Tests: `TestJobKeepsReadingAfterItsDaemonRestarts`, `TestReadsFailOnceACrashedDaemonStaysDown`, `TestAdoptionReleasesAWorkerBlockedInItsOwnMount`, `TestAbortedConnectionIsNotAdopted`,
`TestInodeTableOfAnotherFormatIsReplaced`. The tests of replaced overlays now kill the watchdog too.
