# In a store outage, a killed job lives for up to 30 s if another job is looking up the same uncached name

Found by a model tester, together with [the repeated timeouts](lookup-waiters-unkillable.md). Nothing is lost or wrong.

Open. The second job sleeps uninterruptibly in the kernel's `d_alloc_parallel`, and has sent no request that the worker could end.
In Linux 6.12 that is `d_wait_lookup`, which no signal ends. Only the return of the first job's lookup wakes it, so a fix must either reply to that lookup before the store has, or give the jobs different dentries.

| Option | Result |
|---|---|
| Reply `ESTALE` after 0.5 s, so that the kernel repeats the walk | Built. In 3 of 3 runs the killed job exited within 1.1 s, and the live job's `stat` failed with `ESTALE` after 1.0 s: the kernel repeats a walk once. In two runs the one repeat did not free the killed job, because the live job took the name again first |
| Reply `ERESTARTSYS` | `fuse_dev_do_write` rejects errors from 512 up, in 6.1 and 6.12 |
| Any other error, or an invented entry | It gives a live job a failure or a wrong answer, in an outage that it would have outlasted |
| A dentry for each fork | Forks would no longer share the kernel's caches, and two processes of one job would still wait for each other |

Test, expected to fail: `TestJobThatWaitsForTheLookupOfAnotherIsKillable`.
