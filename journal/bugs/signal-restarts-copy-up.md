# A handled signal aborts the first change of a snapshot file

Found by a model tester. With a timer of 5 ms and a file of 64 MiB, `chmod` and `rename` gave `EINTR`. With `SA_RESTART`, an open for writing was still running after 5 s and 5 GiB of writes, and so was `node --cpu-prof`.
No data is lost. A plain overlay does the same.

**Cause.** overlayfs copies the file in the job's thread, with `splice`, which ends at any pending signal. It then deletes the partial copy, and a restarted call begins again. The job's `RLIMIT_FSIZE` applies to the copy too.

**Open.** No fix has been tried. For an open, the daemon could make the copy during a permission event, as it does for databases, at the price of an event for every open.
`chmod`, `rename`, `link` and `utimes` have no such event. The remedy is `touch -a` of the file from a process with no timer.

Test, expected to fail: `layer.TestSignalDoesNotInterruptACopyUp`.
