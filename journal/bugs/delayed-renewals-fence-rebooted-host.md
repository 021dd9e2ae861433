# The delayed renewals of a dead daemon could make its rebooted successor take itself for a clone

**Found** by a model tester, by reading. A test with a real server then showed that such renewals count as proof.

**Cause.** A new instance fences all of its mounts once the holder's renewals have arrived in four separate seconds. A daemon whose requests are held up sends a new one every 3 s,
so a proxy that delays them by about 15 s goes on delivering them after the daemon's death.

**Fix.** A renewal says how many replies its process has received, and the leader does not count one that repeats the last number. A process that receives nothing proves nothing.
Its renewals still make the successor wait.

**Cost.** A clone waits, instead of fencing itself, while its original can send but not receive. The renewals of a host of 0.2.0 all count.

**Test.** `TestDelayedRenewalsOfADeadProcessDoNotShowThatItRuns`.
