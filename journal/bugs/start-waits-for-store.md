# A restart with an empty cache during a store outage left the API silent for 74 s, and paths bare.

A model tester restarted a host on which 48 mounts had each changed a hard link.

**Cause.** Such a layer needs its base's hard links before it is mounted. Recovery waited for that, 16 mounts at a time and under their locks, before it served anything.

**Fix.** A goroutine reads the links. A mount waits for it only during the first second after its recovery; that second is the same for all mounts, so their number does not matter.
Then the mount gets a placeholder, and the enforcer retries. With no wait at all, a mount whose links are in the disk cache would not be back when the daemon reports that it is ready.

Test: `TestStartDoesNotWaitForTheStore`. The tester's reproduction passes.
