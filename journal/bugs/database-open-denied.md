# An open of a snapshot's database gives `EPERM` if the kernel cannot open it for the daemon

Found by a model tester, in two cases: another process holds a write lease on the file, or the worker is at its descriptor limit. On ext4 the first open would wait for the lease's release. No data is lost.

**Cause.** To deliver a permission event, the kernel opens the file for the daemon, and denies the job's open if that fails. The gate asks for `O_NONBLOCK`, which a write lease rejects, and reads events with no spare descriptor.

**Open.** No fix has been tried. Removing the mark after an open for writing would cover most leases, but the event precedes that open's copy-up, which can still fail, and a mount with `--copy-up` has one mark for all files.
A blocking open would let one job's lease stop the events of every mount. For the descriptor limit, the gate needs the reserve that the git interceptor has.

Test of the lease, expected to fail: `gate.TestOpenOfAWatchedDatabaseWaitsForItsWriteLease`. The descriptor limit has no test.
