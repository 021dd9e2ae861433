# Another host rejected the repetition of `fork --advance` once the trunk had moved

**Found** by a model tester, who got `invalid_argument` for identical arguments.

**Cause.** The host chooses the checkpoint to fork. It asked the catalog for the earlier choice only if it had seen the request id itself.

**Fix.** It always asks. The catalog keeps a hash of the user's ref and target with the result, because without it a call with another target would get the first fork.

**Cost.** One more read of the catalog for a fork with `--advance`, `--wait` or a commit.

**Test.** `TestAdvancingForkIsRepeatedOnAnotherHost`. The tester's reproduction passes.
