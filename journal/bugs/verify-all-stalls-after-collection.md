# A collection during `verify --all` caused tens of thousands of GETs and minutes of delay.

A model tester first saw one call take 369 s under random load. With 300 small files in a workspace that was deleted meanwhile, it counted over 42,000 GETs.

**Cause.** Each blob of a missing pack was read four times, and each read tried 33 keys and the marker. Whether the checkpoint was still retained was asked only after its whole trace.

**Fix.** A verification remembers its missing packs, which also bounds the cost of real corruption. It tests for retention at a checkpoint's first error, and then reads the page again at once.
The memory is above the read of staged packs, so that a miss in the store just before a flush is not remembered.

**Tests.** `TestVerifyAllSkipsAWorkspaceThatIsCollectedMeanwhile` and `TestVerifySearchesForAMissingPackOnlyOnce` allow 300 GETs. The old build sent 36,622 and 39,173.
The tester's reproduction passes.
