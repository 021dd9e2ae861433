# A host could lack a part of the trunk for 30 minutes after all hosts had restarted

`TestEveryHostCopiesAnImportWithoutAForkAlsoAfterAllCachesAreLost` timed out once in a run with [random sleeps in the daemons](../ci-phases.md#the-fourth-round).
Its logs show only that one host had started a second before the others, so this cause is inferred from the code. No read was wrong.

**Cause.** The follower leaves the stripes of the host's own share to the share's workers. The first host takes the others for dead, so all stripes are its share, and the follower took the pack for complete.
When the others returned, the share dropped the stripes that it had not loaded yet, and the follower did not look at the pack again for 30 minutes.

**Fix.** While a stripe of the share is missing, the follower looks again after 2 s, and then after as long as it has known the pack. That doubles the interval, so a share that never fits cannot thrash the cache.
`TestStripesThatLeaveTheShareBeforeTheirLoadAreFollowed` fails without the fix.
