# The directory beneath a mount takes writes while the overlay is away

**Found** by a model reviewer in the documents. **Open.**

**How it shows.** After a reboot and before the daemon's start, or after `umount --lazy`, the path is an empty directory. A job's write succeeds there, outside the workspace.
Nothing is deleted or hidden: each checkpoint then fails with the file's name, and the daemon mounts nothing over it. The four tests of outside files in `external_unmount_test.go` show that.

**Cause.** No mount survives a reboot, and `umount` removes the top one. Only state on the disk could reject the write.

| Option | Why not |
|---|---|
| Mode 0 on the directory | It does not stop root, or the owner's `chmod` |
| The immutable flag | [Rejected before](../mount-state-machine.md): reads still give `ENOENT`, and the flag outlasts the daemon, so the user could not remove the directory after a lost data directory. NFS has no such flag, and each fork would have to flush it |
| A placeholder beneath every mount | It covers one `umount` and no reboot, and doubles the mount table |

**Attempt: leave a directory that rejects writes.** A script tried three states of a mount point on a tmpfs. None was adopted.

| State | Result after the unmount |
|---|---|
| Mode 0 | Another user's write failed, and root's succeeded. It would protect most jobs that are not root, but the daemon would have to record and restore the mode of each directory that a user supplies. That was not built |
| Immutable | Both writes failed, and so did root's `rmdir` and `rm -rf` |
| Removed from another namespace while mounted | The kernel detached the mount at once |

Order jobs after the daemon's service.

**Test.** `TestPathOfAMountTakesNoWriteAfterAReboot` is expected to fail.
