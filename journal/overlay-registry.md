# The overlay registry

## The problem

After `umount --lazy` an overlay is in no mount table, but a job's descriptors still write to it. The watchdog followed such overlays with inotify watches and
[a search of `/proc` by device number](bugs/watchdog-exits-after-host-umount.md). That [missed directory descriptors](bugs/directory-descriptor-passes-grace.md), and gave no mount
with which [the next worker could make the overlay writable](bugs/lazy-mount-stays-sealed.md).

## The design

Each overlay is attached first in a mount namespace that has only a tmpfs and these mounts, and the job gets a clone. A bind mount of the namespace's file pins it in the runtime directory.

| Where the second mount could be | Verdict |
|---|---|
| In a directory of the host's namespace | By reasoning: every new namespace copies all of them, each job's mount table doubles, and each busy check must exempt them |
| Detached, as a descriptor that the supervisor and the watchdog hold | By reasoning: it needs a protocol between three processes, and before Linux 6.15 a detached mount cannot be cloned |
| **In a pinned namespace with no process** | The kernel copies no pin of a mount namespace, and the busy check reads only the namespaces of processes |

Adding an entry takes a short-lived thread in that namespace. Opening one is a lookup from the tmpfs's descriptor, and removing one is an `rmdir`, which detaches a mount of another namespace.
The registry's mount also replaces the clone that an unmount made to keep the superblock.

## What it costs

In `BenchmarkRegistry`, adding, opening and removing one entry took 3.3 to 4.9 ms beside no other entry, and 2.5 to 3.2 ms beside 1,000. That is three runs each, on 32 cores at a load of 140,
so it shows only that the cost does not grow.

The registry keeps an overlay alive, so after a crash an `umount` of the paths no longer frees the layers' disk or ends the watchdog. The watchdog removes the pin when it gives up the connection,
and so does a supervisor that stops. Two tests that simulate the end of a machine by unmounting its paths failed for this, and now unmount `registry/` too.

An overlay leaves the registry once it is read-only and off its path for good. Only for such an overlay does the worker still search the other namespaces.

Tests: `registry_test.go` in package `layer`.
