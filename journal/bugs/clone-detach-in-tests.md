# A local cluster unmounted a host's workspace when it started that host's emptied clone

`TestRandomOperationsAndEventsMatchALocalDirectory` once found its mount empty. The logs put that 0.3 s after the clone's restart, and showed nothing on the original.

Reading suggested reused kernel mount ids, the clone's watchdog and the test's own `umount`; all were wrong. A loop of only the clone event failed in most of 48 clusters, and `status` said that another process had unmounted the path.

**Cause.** `devcluster` starts a host with an empty data directory by first detaching the overlays of the layers on that host's loop devices. The killed clone's watchdog can still hold its copy of the image, whose layer ids are the original's.
The daemons were not at fault.

**Fix.** Below the nodes' directories, a mount belongs to the node whose directory holds it. The same loop then passed in 8 of 8 clusters, with 48 clone events.
