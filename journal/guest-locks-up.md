# A guest with two processors stopped in its first test, and failed the run after ten minutes

It happened once, on Linux 6.1, in `TestPreviewListsFilesThatChangeWhileItReads`. That test has no concurrent writer. The console had nothing after the test's first line.

**The cause is not proved.** Ten guests then repeated that test for 100 s each, on a loaded machine, with no hang. The guess is [the emulator's lockup](old-kernels.md) while the kernel patches its own code, which a first use of a feature also does.

The next case will tell. A guest with several processors now writes a heartbeat to a second serial port. If that stops for 90 s, and no test has failed in that boot, the guest boots again, at most twice, and the test logs its console, which now includes the kernel's reports of lockups.
A test that hangs in a running kernel keeps the heartbeat, prints its stacks after six minutes, and fails the run as before.

A lockup of the kernel that Tine caused in under a third of the runs would now mostly pass. No run has exercised the second boot. A model that did not write this change [checked it](loosened-tests.md#tests-that-changed-after-5a5eb2e9).
Emulating both processors on one thread would avoid such a race, but would change the timing of every test.
