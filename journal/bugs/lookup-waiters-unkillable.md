# In a store outage, forks that needed one uncached name failed one every 25 s

Found by a model tester with six forks of one snapshot. The last of 60 would have waited for 25 minutes.

Forks share the lower dentry, so the kernel sends one lookup, and the others wait for it. After its `EIO` the next job sent its
own, which got a whole new timeout. Only file reads remembered a recent failure.

Lookups, listings and symlinks now do too. Reusing the files' fixed second for each repetition would still have taken a minute for
60 jobs, so each repetition that times out quarters the next one's wait. The memory of a failure still ends after 3 s. Extending it
while requests keep failing was rejected: a polling job would then keep it alive, and get `EIO` from a store that had returned.

In the tester's reproduction all six jobs now end between 25.7 s and 27.0 s. It still fails its other check:
[a killed waiter lingers](killed-lookup-waiter-lingers.md).

Test: `TestJobsThatNeedOneNameShareItsTimeout`, which fails without the fix.
