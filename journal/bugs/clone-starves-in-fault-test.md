# On an overloaded machine the fault suite's cloned host took over 90 s to start, so the test reported that it was not fenced

`TestWrongStoresAndClonedHosts` failed under the race detector at a load of 250 on 32 cores. Its three clones first logged after 72, 99 and 100 s, while ordinary nodes restarted twice within 30 s. The one that started in time was fenced.

**Cause**, inferred. The kernel divides processor time among sessions. Each node has its own, but the clone shared that of the test binary, with all of its recorders and checkers.

**Fix.** The clone gets a session too. No limit or assertion has changed. The test then passed under a similar load, once.

**That guess was wrong, or not the whole cause.** Clones later took 16 and 35 s to start, where the same run's hosts took 2 s. The hosts have disks of 6 GiB, but the clone's directory is in the run's tmpfs.
It allocated its default headroom there, which means zeroing memory. A local cluster on a tmpfs took 6.0 s and 9,065 MiB to start, and 1.0 s and 458 MiB with a headroom of 128 MiB, in one run each. The test starts three clones at once. They now get that headroom.
