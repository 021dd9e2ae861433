# A new test of the seal hung in the guest of Linux 6.1

The run of the guests did not end within ten minutes. The guest's disk still had the directories of `TestPowerLossDuringASealLeavesNoImmutableFile`, which its author had run only on the machine's own kernel.

That test pauses a seal until an open file has its flag. By my reading, the flag cannot come that early on a kernel without notifications of opens, and the test's clean-up then waited for the paused seal. I have no console of that guest.

It is now among the tests that need notifications. So is `TestSealOfALargeLayerEndsAfterAFailedSync`, whose background task exists only with them; it never ran on 6.1. Both pass on 6.12.

Every test of `internal/layer` runs in the guests unless it is listed, so a new one needs `make run-kernel-tests`.
