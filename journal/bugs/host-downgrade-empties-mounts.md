# The documented downgrade of a host empties its mounts, and a checkpoint is acknowledged without their files

A model tester took a host from 0.2.0 back to 0.1.0. That release read the new mount's record, found no image, and made an empty one. After the next upgrade
the empty image hid the real layer.

**Cause.** The layers' format had changed, and no file that 0.1.0 checks said so.

**Fix.** `host.json` has version 2, which both released versions reject. A worker raises it after it has reported ready and before its first call, so the
supervisor can still roll back an upgrade that fails to start. A layer that an earlier downgrade has left twice is reported as unrecovered, with the remedy.

**Cost.** A host cannot go back to 0.2.0 either, since the two releases check the same number. To downgrade, drain it and empty its data directory. If the disk is too full
for that one write, the host serves anyway and tries at its next start.

**Tests.** `TestEarlierReleasesAreKeptOutOnlyAfterTheUpgrade`, `TestImageDoesNotHideALayerOfTheSameID`. The tester's reproduction passes.
