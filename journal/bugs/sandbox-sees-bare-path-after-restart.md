# After a restart of the daemon, a job in a user namespace saw its workspace empty, and wrote outside the layer.

A model tester found it in the unreleased fix for [idle copies](idle-copy-blocks-remount.md). A read gave `ENOENT`, where 0.2.0 gave `ENOTCONN`.

**Cause.** Replacing the mount point detaches its mounts in every namespace, but the new directory's placeholder reached only those that the host's mounts propagate to.

**Fix.** Before the rename, the new directory gets a placeholder in each namespace that has an overlay or a placeholder of that mount beside it. The rename takes them along, so the path is never bare.
Placeholders count because an ordinary private namespace, whose copy had been replaced correctly, lost that placeholder in the same rename. If one cannot be installed, nothing is renamed, and the search repeats.

A directory of mode 0 was rejected: root ignores the mode, and the job's owner needs the directory after an unmount.

**Cost.** One more scan of `/proc` for each replaced directory. A namespace that has no process is not found.

Test: `TestIdleCopyKeepsNoMountFromReturning`. The tester's reproduction passes.
