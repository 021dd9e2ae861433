# After the whole host daemon crashes and restarts, a mount with a job inside serves no read until the job has left it.

The manual lists it as a limit, and a model tester showed it during a control outage.

**Cause.** The supervisor has the last descriptor of the FUSE connection. The kernel aborts it at the crash, and no second overlay can use the layer while the job holds the first.

**Open, and not tried.** The watchdog process, or systemd's descriptor store, could keep the connection and the inode table for the next supervisor. Reads would then block instead of failing while
no daemon runs, so the wait needs a bound. The next supervisor would also have to handle a dead worker that is still inside the mount, which today it ends by aborting the connection.

Test, expected to fail: `TestJobKeepsReadingAfterItsDaemonRestarts`. The tester's reproduction still fails.
