# On a slow machine, the tests of the store's size measured a builder that had run out of time for its rewrites

A model developer found it by repeating the packages' tests with the race detector, at a load of about 270. `TestSpaceUnderAChainOfDeletedParents` measured a ratio of 2.25 against a bound of 1.5, and `TestSpaceUnderKeepLast` 1.98.

**Cause.** A build gets 2 s of wall-clock time to move live objects out of packs that are mostly garbage, and 1 s to search for equal content. Both are optional by design, so the product is not at fault.
With both budgets cut to a microsecond, exactly these two tests of `gc` failed, and five of `snapshot`. Nine other packages passed.

**Fix.** The fixtures of both packages set `OptionalReadTimeout` to an hour. With it, the two space tests pass under the cut budgets too. The budget of bytes, the workloads and the bounds are unchanged.

**Not shown.** The failed run did not record that a budget had expired. Random pauses of the process without the race detector changed the ratio in one of two runs, but failed neither.
