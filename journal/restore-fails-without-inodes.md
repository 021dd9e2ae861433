# A restore gives `no_space` in a `--max-bytes` layer whose job has used every inode

A model tester created files until `ENOSPC`, and tried to roll back. Nothing is lost, checkpoints work, and the restore succeeds once some files are deleted. 0.2.0 has the bug too.

**Cause.** A restore stages its files before it deletes any. For that it raises the layer's limits, but a volume of its own has a fixed inode table.

**Open, and not tried.** Spare files like those for a remount would cover a restore of a few files. Any restore would need a table of twice the size, with the limit enforced by a walk, as on the shared volume.

**Test**, expected to fail: `TestRestoreFitsInALimitedLayerWithNoFreeInode`.
