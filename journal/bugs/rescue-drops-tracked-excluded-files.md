# The rescue of a mount with a lost base silently omits saved files that match an exclude pattern

A model tester forked with `--exclude build/` from a base that has `build/rules`, and restored an older catalog. Every checkpoint had that file. The rescue
lacked it, with no warning.

**Cause.** That rescue scanned the mount and skipped whatever matched a pattern. A checkpoint keeps the snapshot's version of such a path.

**Fix.** [The rescue uses a checkpoint's capture](rescue-rejects-device-node.md), and takes an excluded path from the base.

**Test.** `TestRescueWithoutItsBaseEqualsTheCheckpoint` has an unchanged, an edited and a renamed excluded file. The tester's reproduction passes.
