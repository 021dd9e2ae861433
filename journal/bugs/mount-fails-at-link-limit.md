# A workspace could not be mounted after a restore of a file with 65,000 names

A model tester's job linked a file up to ext4's maximum, checkpointed, edited it, restored and unmounted. Every `tine mount` then gave `internal`, "too many links". Only a fork of the head worked.

**Cause.** A mount replays the restore's mtimes. The names are then in the base, and [their copy-up needs one link too many](restore-fails-at-link-limit.md). `explainSkippedReplay` did not know that error as permanent.

**Fix.** The mount skips that replay and warns, as it does [if the replay does not fit](replay-fills-layer.md). The restored files keep their stored mtimes. Each such mount still spends the time of the copy-ups, which stay in its layer. Other mounts are unchanged.

**What remains.** By reading, the skip comes too late to drop an earlier replay of `--mtimes=now`, so an output of that restore can look fresh. That was not reproduced.

**Test.** `TestMountWarnsIfItsReplayExceedsTheLinkLimit` injects the error, because the real case takes about a minute.
