# In a fork of a restore, an excluded output of the base could look fresh

**Status:** fixed, by rejecting that restore unless it names a mode of mtimes.

Found by a model tester. The restore left the excluded `out/` as the head had it, and the checkpoint saved the target's sources
with their old mtimes.

**Earlier attempts.** Saving the live mtimes was proposed. It only moves the fault: the excluded path could as well be an input, and the fork would then
take a restored output as fresh. See [restore-excluded-input](restore-excluded-input.md). Saving the target's `out/` would be
consistent, but a restore promises to leave excluded paths alone, and the next mount of the workspace would show other files than
this one: an excluded `node_modules` that the target lacks would be gone. That is the one fix that exists, and it was not built. It also needs a new kind of capture, because
a comparison from the base takes each excluded file that is not in the layer from the base, and would bring the head's version back.

While a checkpoint keeps excluded paths as the previous one had them, every byte of the fork is determined. Only mtimes are free, and
[no order of them](restore-excluded-input.md) rebuilds both an excluded output and an output of an excluded input. At first the restore only warned.

**Fix.** By default a restore that skips an excluded path which checkpoints hold in another version is `failed_precondition`, and advises a fork of the target. A rollback within one line of checkpoints never meets that case,
since they all keep the same version of each excluded path. With [`--mtimes=now` or `stored`](../restore-time-modes.md) the restore goes on and warns, because neither promises anything about excluded outputs.

**Tests.** `TestRestoreThatWouldSaveAStaleExcludedOutputIsRejected`; `TestOutputThatCanLookFreshIsReported` checks the warning.
