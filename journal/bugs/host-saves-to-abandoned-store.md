# After a move of a directory store, a host that kept the old setting saved its checkpoints to the abandoned directory.

A model tester copied `store_dir`, and changed every node but one host. Its checkpoint was acknowledged, and was `corrupt` for the others.

**Cause.** A host repeats its probe only when its own settings change, and the leader confirmed packs only for buckets.

**Fix.** The leader confirms the packs of a directory store too, which adds a control call to each upload. The host's health check still passes, and its checkpoints fail with the reason.

**Test.** `TestHostThatIsLeftOnAMovedStoreSavesNothing`. The tester's reproduction passes.
