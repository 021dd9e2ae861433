# Tests that made mount namespaces in parallel delayed the return of another test's mount

`TestHostDoesNotStartWithoutItsLayerFilesystem` failed in a full run with `ENOTCONN`, just after a restart. The daemon had logged that something still used the old overlay, and had the mount back 50 ms later.

**Cause**, inferred from that log. A new mount namespace copies the mounts of every test in the package. The daemon removes such an idle copy, but only after it has begun to serve. Five tests made a namespace and ran in parallel, against the package's rule.

**Fix.** They run one at a time. No assertion has changed.
