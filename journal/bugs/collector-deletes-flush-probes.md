# The collector deletes the flusher's probes, so staged packs never reach a healthy store

Found by a model tester. After a store outage with checkpoints of 16 MiB, 12 to 20 packs stayed staged for the two minutes that it watched. That happened in 4 of 4 runs with collections 50 or 200 ms apart, and not at 1 s or the default minute.

**Cause.** Before a flush, the leader writes a probe as large as its largest pack, reads it back, and has a majority find it. A probe is a pack of the workspace 0, and so an orphan from its first moment.
A cycle that listed it deleted it before the read, and the flusher then wrote nothing.

**Fix.** A probe's id has its time of creation in place of the attempt, and a scheduled cycle leaves it for ten minutes. `tine gc` still deletes every probe, which costs a flush one more try. A wrong clock costs the same, or leaves a probe for up to twenty minutes.

Test: `TestScheduledCollectionLeavesARecentProbe`. Two tests that recognize a probe by its key now match a shorter prefix.
