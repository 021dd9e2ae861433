# The mtimes of an earlier restore kept a workspace from being mounted

Found by a model reviewer, who was tracing a rare `no_space` in `TestMountOfARestoredWorkspaceCopiesNoLargeDirectory`. A mount gives the files of earlier restores new mtimes again.
Where it cannot exchange a whole directory, as for files in the root or while a process is inside one, it copies each file into the layer, and nothing bounded those copies. Every mount with a small `--max-bytes` then failed.

The plan now counts them first. If they exceed half of the layer's free bytes or inodes, that restore is skipped, and the mount warns. A replay that still reaches the layer's limit is rolled back with the same warning.

- Trying first and warning afterwards would have left the job a full layer, because no rollback undoes a copy-up.
- Renewing only the files that fit can make a stale output in the mount newer than its input. Stored mtimes keep that order, so only outputs outside the mount are at risk. That was [wrong for several restores](skipped-replay-freshens-stale-output.md).
- The bound of 64 MiB for a restore's optional copies would have given default mounts a warning where they had right mtimes.

A replay that needs between half and all of its layer used to succeed, and now warns. The count costs a listing of each edited directory, and one walk of the new layer.
In that test's run, [the daemon's own descriptor](own-descriptor-prevents-swap.md) had prevented the exchange.

Test: `TestMountSucceedsIfItsReplayDoesNotFitInTheLayer`.
