# `TestDeletions/host-old-disk` failed once with the pins of a kept layer, which the fault suite did not discard.

A model developer saw it in one run, with seed 52: "host1 still has the pins of 1 mounts after the traffic's end".

**Cause.** The disk was copied about 30 ms after an unmount had begun. On that disk the host found an unmounted layer that differed from the head that it knew, and kept it for a rescue, with its pins, as it must.
The likely reason for the difference is that the record of the head is never flushed; that was not confirmed. The recorder discards what an old disk brings back by its path, and a kept layer has none.

**Fix, in the suite.** Before it looks for pins, it discards the kept layers of a host that were mounted before that host's return on an old disk, as it does after a restore of the catalog. Any other kept layer still fails the run.

The failure was not reproduced, so no run has shown that the new step removes it. The check for kept layers that precedes a restore of the catalog skips the same layers.
