# A later mount makes a restored stale output look fresh if the newer files are large

This bug is open. A model tester found it in 0.3.0 with an input of 70 MiB.

**How it shows.** A restore brings back a stale output and keeps it stale. The job unmounts before its next build. In the next mount make keeps the output, and nothing warns.

**Cause.** In the first mount the newer files are in the layer, where a new mtime is free. In the next they are in the base, and each needs a copy-up. Past the limit on copies a restore fails, but `selectOrder` lets a replay go on so that the workspace stays mountable.

**What has changed.** The limit is now 1 GiB, so the tester's case passes, which looked like a fix. The bug still showed with an input of 1,100 MiB, and with 70 MiB in a mount with `--max-bytes 100MiB`.

**A fix to try.** Return `ErrReplayTooLarge` there, as [for a replay's own files](replay-fills-layer.md). The mount would warn, and outputs outside it could look fresh instead.

**Mitigation.** Build before the unmount, or fork the head.

**Test.** `TestReplayKeepsAnOutputStaleBeyondTheCopyLimit` is expected to fail.
