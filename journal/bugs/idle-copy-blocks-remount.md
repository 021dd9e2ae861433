# After a restart of the daemon, an idle copy of a mount in another mount namespace kept it at `ENOTCONN`.

A model tester showed it with an unrelated process in a user namespace, and with a process that left the mount two seconds late.

**Cause.** No new overlay can use a layer while the old one exists anywhere. The daemon replaced idle copies only once, and the kernel locks those of a user namespace.
Reading found a third case: a copy below another mount, as `tine run` makes of other workspaces, was skipped silently.

**Fix.** The search repeats, at most 8 s apart. If a copy cannot be replaced, the daemon renames a new directory over the mount point, which detaches the mounts on it in every namespace.
The new directory already has a placeholder, and the rename runs in an empty namespace, where neither is a mount point. So the host's path is never bare, as it would be with `rmdir` and `mkdir`.
It is not done while the path is a running job's job path.

**Cost.** The directory has a new inode and loses its extended attributes. Private namespaces [saw it empty at first](sandbox-sees-bare-path-after-restart.md).

Test: `TestIdleCopyKeepsNoMountFromReturning`. The tester's reproduction passes.
