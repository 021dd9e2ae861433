# With `staging_size` 0, a server on an empty disk was healthy without the staged packs, so replacing the disks in turn lost them.

A model tester staged a checkpoint in an outage, turned staging off, and replaced each disk once the previous server was healthy.

**Cause.** A server with no staging file counted as repaired, whatever the catalog listed.

**Fix.** That exception is gone. Such a server is `repairing` until the packs from before its start are stored.

**Test.** `gc.TestServerWithoutAStagingFileIsRepairingUntilThePacksAreStored`. The tester's reproduction passes.
