# Guests with two processors locked up, because qemu executed an `int3` that the kernel had removed

It happened once, on Linux 6.1, in `TestPreviewListsFilesThatChangeWhileItReads`. That test has no concurrent writer. The console had nothing after the test's first line.

**At first the cause was not proved.** Ten guests then repeated that test for 100 s each, on a loaded machine, with no hang. The guess is [the emulator's lockup](../old-kernels.md) while the kernel patches its own code, which a first use of a feature also does.

The first remedy was a second boot. A guest with several processors writes a heartbeat to a second serial port. If that stops for 90 s, and no test has failed in that boot, the guest boots again, at most twice, and the test logs its console, which now includes the kernel's reports of lockups.
A test that hangs in a running kernel keeps the heartbeat, prints its stacks after six minutes, and fails the run as before.

A lockup of the kernel that Tine caused in under a third of the runs would then mostly pass. A model that did not write this change [checked it](../loosened-tests.md#tests-that-changed-after-5a5eb2e9).
Emulating both processors on one thread would avoid such a race, but would change the timing of every test.

## The cause

A guest with none of Tine's code turned the scheduler's tracepoints on and off in a loop, beside two busy shells. Each round patches the kernel's code through a temporary `int3`.

| qemu 7.2, two processors | Result |
|---|---|
| A thread for each, Linux 6.12 | 5 of 5 guests panicked with `Oops: int3`, after 9 to 122 s. The dumped code had a `nop` or a jump at that address |
| A thread for each, Linux 6.1 | 2 of 2 guests locked up within 40 s. In the one that got an NMI, a processor was at a patched jump, with interrupts off |
| One thread for both, Linux 6.1 | No fault in 60 rounds, which proves little. A round took 3 s instead of 0.08, so this cannot run the tests |

So qemu keeps the translation of an `int3` that another processor has overwritten.

**Fix.** When the heartbeat stops, the test has qemu log the guest's exceptions. The guest boots again only if those are a loop of `int3` in the kernel, or after a panic for an `int3`.
Any other lockup gets an NMI, which prints every processor's stack, and fails the run.
The same tracepoints then locked up one more guest of Linux 6.1, whose log did show such a loop.
