# A fork with an owner process is volatile

**Problem.** Each copy-up waits for an `fsync`, so `chmod` of 1,000 snapshot files took 1,395 ms. [The overlay option `volatile`](copy-up.md) removes that, and had been rejected because it also removes the job's own `fsync`.

**Decision.** The caller of `run --rm` or `owner_pid` has asked for a discard when its process ends, and a reboot ends it. So nobody can want the unsaved files of such a fork after a power loss, and its overlay is volatile.
A checkpoint never used the overlay's syncs, since it writes back the layer's own files and commits the volume. The end of a volatile overlay also no longer syncs the other layers.

The danger is a layer that is saved after all: a file that was only renamed can be empty after a power loss, and nothing shows it. The owner process outlives a failed disk, and after a reboot the mount exists until the control service replies.

| How to know that the layer is torn | Result |
|---|---|
| Compare the boot ids | It misses a failed disk, and condemns a kept layer after a clean reboot |
| A flag in the layer's record | It needs an order of writes of its own, and an earlier release would ignore it |
| **The kernel's own marker in the work directory, with the volume's evidence of an unclean stop** | Built. The kernel creates the marker before any write, and refuses to mount over it |

The rollback after an aborted journal needed a case of its own. The daemon takes it for harmless if no write has failed, but it drops whatever was never written back.
`rescue` refuses a torn layer too. A layer that an unmount keeps is therefore synced first, and loses its marker.

**Cost.** A fork creates three more inodes. If the daemon and its watchdog are killed and every mount is then removed by hand, the volume counts as stopped uncleanly, and such a fork stays read-only. One test had used that as a restart.

**Tests.** `volatile_test.go` in package `layer` and in `test/e2e`. [The measurements](host-cost.md) have the gain.

## A clean stop tore a layer with its own image

A tester, a model, restarted a daemon with SIGTERM under a fork with `owner_pid` and `max_bytes`. The fork could then be neither saved nor rescued. An ordinary fork with
`max_bytes` and a preallocated file got a false report of an unclean stop. Only the supervisor's enforcer recorded a clean stop, and it opens only layers that have an overlay,
which the worker had just detached. The image was unmounted with the worker, and the next start found another mount count and no record.

The worker now records the sync itself, at a stop for every sealed layer.

## A killed worker tore it too

The first fix also recorded the sync when the worker closed an image that had no overlay, and ended the volatility when it opened one. A kill does neither. Between an unmount and its check
the worker holds the image's last reference, so its death unmounted the image, and a layer with the last copy of a lost pack could not be rescued.

| Option | Result |
|---|---|
| End the volatility before the overlay is released | A container can keep the overlay for any time, and an ordinary layer would still get the false report |
| Keep the image mounted in the registry | A crash of the whole daemon would then leak a loop device |
| Take a cleanly unmounted superblock as proof | Before Linux 6.15 a failed write of data leaves nothing in it, and `e2fsck` erases the rest |
| **Record the sync before the registry drops a sealed overlay, and keep the record until the layer next becomes writable** | Built |

Keeping the record across a start closes a second gap: the start used to erase it first, so a kill just after that tore the layer. The cost is one sync of the layer's own image, after the unmount has returned.

The first version also synced an image that had no overlay when it was opened. For a sparse image of release 0.1.0 on a full disk that came before its allocation, and aborted its journal. A test of the old formats found that.

A tester, a model, then found the same gap in a fork: 3 of 339 forks under 109 kills were torn while still empty. The kernel's marker comes before the registry has the overlay, so the sync is now recorded before that too, and the record goes only after the registration.
