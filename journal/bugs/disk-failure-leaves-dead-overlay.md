# After a failed disk write just after a fork, a dead overlay stayed at the path, even after `discard`.

A model tester failed one write before the shared volume had committed the new layer.

**Cause.** Recovery created the missing layer again, and assumed a reboot. The old overlay was still attached, and only `Open` adopts one.

**Fix.** Recovery opens the layer that it has created, and replaces the adopted overlay as it does for any other. A layer that cannot be opened at all had the same fault:
its overlay is now found in the mount table and replaced by a placeholder.

Tests: `TestMountReturnsAfterItsVolumeLosesItsNewLayer`, `TestMountReturnsOnceItsImageCanBeOpened`. The tester's reproduction passes.
