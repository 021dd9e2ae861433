# `export` wrote into a directory that its caller sees read-only

A model tester found it under `bwrap --ro-bind`. 0.2.0 has the bug too.

**Cause.** The daemon finds its own path to the caller's directory by the inode, and its own mount of that is writable.

**Fix.** An export is `permission_denied` if the caller's mount has the flag `ro`.

A fork at such a path is still accepted. It writes nothing there but a mount point, and a service under systemd's `ProtectSystem=strict` depends on it.

**Test.** `TestExportRespectsAReadOnlyMountOfItsCaller`.
