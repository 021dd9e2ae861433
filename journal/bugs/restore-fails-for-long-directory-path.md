# A restore cannot replace a base directory with a long path by a symlink or a file

This bug is open. A model tester found it by restoring another fork's result. The restore gives `internal`, "invalid cross-device link", and changes nothing.

**Cause.** A restore moves the old directory into its staging directory. overlayfs stores the directory's path in the base for that, and rejects one above `redirect_max`: 256 bytes by default, and 4,000 under the systemd unit.
`planDirectory` empties a long path entry by entry only if the target has nothing there. It also measures the path in the mount, which a job's rename can make shorter than that in the base.

**No fix was tried.** The directory must be emptied and then replaced, and the journal has no such step to roll back.

**Mitigation.** Delete the directory before the restore.

**Test.** `TestRestoreReplacesADirectoryWithALongPathByASymlink` is expected to fail. It reads `redirect_max`.
