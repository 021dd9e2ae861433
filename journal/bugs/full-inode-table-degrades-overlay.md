# With no free inode, a mount did not return after a restart, or returned with old bytes under one name of a hard link.

A model tester kept one job creating files in a full volume, and restarted the daemon twice.

**Cause.** `LendSpace` freed its eight spare inodes for everybody, and the job took them. The kernel then mounted the overlay with no work directory and no index.
Tine noticed that only for a writable mount, and a restart mounts read-only.

**Fix.** Every new overlay is checked for the kernel's directories before it is attached, so a degraded one is never shown. Creating it writable and sealing it
would have cost a sync of all layers. ext4 cannot reserve an inode, so the spare ones are freed one at a time. A process that takes one shows in fanotify,
and is paused until the overlay exists. Opens in the other overlays wait too, for loops of short processes. The shared volume has 128 spare inodes.

**Failed attempt.** Holding opens and repeating the mount was not enough: the tester's job uses `mknod`, which opens nothing, and it took all 128.
A freeze of the volume would hold the mount itself.

**Cost.** Only with fewer than 129 free inodes: a ptrace stop of the processes that create files during a mount or a deletion. Each such event can still lose a few spare inodes to a job.
They are replaced once inodes are free. With none left the mount waits, and `status` says why.

Test: `TestMountWithoutFreeInodes`. The tester's reproduction passes.
