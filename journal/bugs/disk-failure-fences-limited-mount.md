# A short disk failure fenced mounts with `--max-bytes` for good, with the false reason that the disk was old.

A model tester failed a host's writes for 3 s.

**Cause.** The next worker could not mount those images yet. It claimed their leases with the attempt 0, which the catalog takes for an old disk. Only another worker would have tried again.

**Fix.** A layer or record that exists but cannot be opened is claimed with an unknown attempt, which keeps the lease. The worker retries at most 4 s apart. After a success it claims the lease again with the
real attempt, and publishes nothing before the reply, so an old disk is still fenced. A missing layer or record is evidence of an old disk, and is claimed as before.

An earlier load run by that tester had ended with `unrecovered` mounts, and with 17 synced files in no head or rescue. The files were in layers that no worker tried
again. In the tester's later runs with such mounts, no file was missing after `host upgrade`. The first run's data was not kept, so the load was repeated on 0.2.0 with a check before and after the upgrade.
1 of 8 runs ended with `unrecovered` mounts. Only that one lacked files, 7 of them, and the upgrade brought all back. With the fix, none of 6 runs had such a mount or lacked a file.

Test: `TestMountReturnsOnceItsImageCanBeOpened`. The tester's reproduction passes.
