# In a fork of a restore, an excluded output of the base can look fresh, and the restore only warns

Found by a model tester. The restore left the excluded `out/` as the head had it, and the checkpoint saved the target's sources
with their old mtimes.

**Open.** Saving the live mtimes was proposed. It only moves the fault: the excluded path could as well be an input, and the fork would then
take a restored output as fresh. See [restore-excluded-input](restore-excluded-input.md). Saving the target's `out/` would be
consistent, but a restore promises to leave excluded paths alone, and the next mount of the workspace would show other files than
this one. So the restore warns, and names the path, whenever it skips one that checkpoints hold.

Test: `TestOutputThatCanLookFreshIsReported`. The tester's reproduction accepts the warning, and passes.
`TestExcludedOutputIsRebuiltInAForkOfARestore` shows the stale output, and is expected to fail.
