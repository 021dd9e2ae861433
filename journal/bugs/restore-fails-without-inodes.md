# A restore gives `no_space` in a `--max-bytes` layer if it stages about 1,000 more entries than the layer has free inodes

A model tester created files until `ENOSPC`, and tried to roll back. Even a restore of one file failed. Nothing is lost, checkpoints work, and the restore succeeds once some files are deleted. 0.2.0 has the bug too.

**Cause.** A restore stages its files before it deletes any. For that it raises the layer's limits, but a volume of its own has a fixed inode table.

**Fixed** for a rollback of up to about 1,000 files, however many it deletes. A new volume has 1,024 more inodes, which empty files hold. A restore deletes those if few others are free, and creates them again when it ends.
The cost to a fork with `--max-bytes` was below the noise: 0.15 to 0.29 s before, and 0.16 to 0.30 s after. A job that still creates files can take the freed inodes. Volumes of earlier releases have no spares.

**Open** for larger ones. ext4 cannot reserve inodes, or shrink a table, so a restore of any size needs a spare file for every inode of the job. That was built: with 262,144 of them a fork with `--max-bytes 1GiB` took 11 to 13 s on the same loaded machine.
A table of twice the size without spares only moves the limit, and enforcing it from the daemon would replace the kernel's exact `ENOSPC` by a restriction that can turn the mount read-only.

**Tests.** `TestRestoreFitsInALimitedLayerWithNoFreeInode` failed before the fix. `TestRestoreOfManyFilesFitsInALimitedLayerWithNoFreeInode` is expected to fail.
