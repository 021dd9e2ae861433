# A later mount makes a restored stale output look fresh if the newer files are large

A model tester found it in 0.3.0 with an input of 70 MiB.

**How it shows.** A restore brings back a stale output and keeps it stale. The job unmounts before its next build. In the next mount make keeps the output, and nothing warns.

**Cause.** In the first mount the newer files are in the layer, where a new mtime is free. In the next they are in the base, and each needs a copy-up. Past the limit on copies a restore fails, but `selectOrder` let a replay go on so that the workspace stays mountable.

**What has changed.** The limit is now 1 GiB, so the tester's case passes, which looked like a fix. The bug still showed with an input of 1,100 MiB, and with 70 MiB in a mount with `--max-bytes 100MiB`.

**Fix.** `selectOrder` returns `ErrReplayTooLarge` there, as [for a replay's own files](replay-fills-layer.md). The mount skips the replay and warns. Its files then have their stored mtimes, whose order is right.

**Cost.** An output outside such a mount can look fresh, as the warning says. No order without the copies is right for both kinds of output: the restored file must be older than an input with its stored mtime, and newer than an output that was built later.

**Test.** `TestReplayKeepsAnOutputStaleBeyondTheCopyLimit`.
