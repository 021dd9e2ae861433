# A pack that Garage could not return held an unmounted layer for good, and had it read again every few seconds

A model tester removed one data block from Garage, which then cuts the GET short and never says "not found". The layer of 103 MiB caused 1,116 MiB of reads in 100 s, and neither `rescue` nor `discard` could select it.

**Cause.** [The check of an unmount](unmount-drops-lost-pack.md) took every error for an outage, and repeated itself without limit.

**Fix.** While the store serves other requests of the host, each failed check delays the next by half of the time since the first. After ten minutes the data counts as lost, and the layer is kept and listed for a rescue.
Rejecting the unmount at once would take the start of any outage for a loss, and the repair would then stop checkpoints that staging could save.

**Cost.** The layer is read about ten times first. A store that takes writes but fails reads for that long leaves kept layers. [A restore](restore-overwrites-lost-pack.md) still takes such a pack for an outage.

**Test.** `TestUnreadableDataCountsAsLostOnlyInAStoreThatServes` covers the schedule. With the tester's script run for longer, the layer was kept after 15 minutes and 1,320 MiB, and its rescue verified.
