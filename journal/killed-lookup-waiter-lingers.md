# In a store outage, a killed job lives for up to 30 s if another job is looking up the same uncached name

Found by a model tester, together with [the repeated timeouts](lookup-waiters-unkillable.md). Nothing is lost or wrong.

Open. The second job sleeps uninterruptibly in the kernel's `d_alloc_parallel`, and has sent no request that the worker could end.
Only a reply to the first job's lookup wakes it. These were considered, by reasoning only:

| Option | Why not |
|---|---|
| Fail the first lookup | It gives `EIO` to a live job, in an outage that it would have outlasted |
| Reply `ESTALE` now and then | The kernel repeats a path walk once, and then gives that error to the job |
| A dentry for each fork | Forks would no longer share the kernel's caches |

Test, expected to fail: `TestJobThatWaitsForTheLookupOfAnotherIsKillable`.
