# The tests of package `mount` took over 100 GB of memory, and the kernel killed other packages' tests

In a full run on a machine with 125 GB, `test/overload` and `internal/gc` ended with `signal: killed`, and a Garage test timed out in the minute for which everything stalled.

**Wrong guess.** The fault suite keeps its disks in memory, but its 12 clusters had under 300 MB each.

**Cause.** Each test of `mount` has its layers on a tmpfs, where the default headroom allocates 5 GiB. New tests had raised the number that run in parallel to over 20. Runs of the package with `-parallel 4` had hidden that.

**Fix.** The fixture's headroom is 256 MiB. No assertion has changed.
