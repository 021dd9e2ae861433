# An unmount asks the kernel for mount ids, and searches processes only for a copy that stays

**Problem.** Before and after its detach, an unmount read the mount table of every process's namespace, and it read its own table twice more for the placeholder.
A model's study counted 6 µs for each line and 25 µs for each process: 114 ms beside 500 containers, and 130 ms beside 5,000 idle processes.

## Options

| Option | Result |
|---|---|
| Detach, drop every reference, and see whether the superblock dies | The study's proposal. Rejected from reading the kernel and the tests, for the three reasons below |
| Make the job's root a subdirectory of the overlay, and see whether its inode can be evicted | Exact and reversible, but every stored redirect, the lower filesystem and each reader of `mountinfo` would need a prefix. Not built |
| Poll each namespace's `mountinfo` for changes | An open `mountinfo` keeps its namespace, and so the very copy whose end the layer waits for. Not built |
| fanotify's mount events | An event has the mount's id but not its namespace, and none reports a new namespace. It also takes one of root's 128 groups. Not built |
| Compare each namespace's mount count and highest id | A runtime clones a mount long before it attaches the clone, so both can stay equal. `TestMountIsFoundIfItIsAttachedAfterLaterOnes` has that case |
| `listns` | The test machine's kernel gives `ENOSYS` |
| **List the namespaces, and ask each for its mount ids with `listmount`** | Built |

The death of the superblock is the only signal of constant cost, and it breaks three things. The overlay must leave its path before the answer is known, so a rejected unmount would fail the host's writes.
If the remaining user is the bind mount of a subdirectory, no call can make a mount of the root again. And the last reference waits for a sync of all layers.

## What was built

`mounttable.FindOverlayMounts` follows the kernel's list of mount namespaces. A mount never changes its superblock, and its 64-bit id is never reused, so `statmount` runs once for each id. Concurrent unmounts share a pass.
If the only copies are those that the unmount propagates to, nothing else is read. Any other copy leads to the earlier search, which decides between idle and busy, so no guarantee has changed.

The first version listed all ids of every namespace. Beside 400 jobs on a loaded machine that took 16% of the worker's CPU time, and raised an unmount from 22 to 41 ms. No copy is older than the overlay's first mount, so a pass now starts at that id.
A namespace that has not changed since the fork then returns an empty list.

The placeholder is now checked by the device number of the overlay, and removed through its path. The table is read only if a rename has moved it.

## What still grows

- Each namespace costs one `ioctl`, one `close` and one `listmount` in each of the two passes. The kernel's list has no cursor that is safe to resume from, because a namespace gets its id before it enters the list.
- The kernel refuses the list to a daemon outside the initial PID namespace. That one reads a link for each process that it can see, as kernels before 6.12 do. The test suite runs in a PID namespace, so it reaches the kernel's list only in the guest with Linux 6.12. The two packages' tests also passed by hand outside one.
- An idle private copy, as that of `unshare --mount`, still costs a search of all processes.

[The measurements](host-cost.md) cover this together with the other changes.
