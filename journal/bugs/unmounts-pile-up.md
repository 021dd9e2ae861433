# On a machine that was short of CPU, unmounts that fell behind slowed each other without a bound.

A model developer found it in [a storm of 5,000 jobs](../three-failures.md#two-attempts-in-which-each-job-also-unmounted-did-not-finish), in which 823 of 828 blocked threads were reading `mountinfo`.

**Cause.** An unmount searched the mount table of every namespace twice for copies of its overlay, and read its own table twice for the placeholder. Each read holds the kernel's lock on mount namespaces,
which every `mount` and `umount` on the machine needs exclusively. Nothing bounded the readers, so N waiting unmounts made N reads of a table that their N placeholders had made longer.

**Fix.** Callers that arrive during a read share the next one (`mounttable.SharedReader`). Each still gets a read that began after its call, so no answer is older than before. A backlog now lowers the cost of each unmount.
The reads that an unmount makes for each copy that it finds are limited to four at a time.

**Options that lost, by reasoning.** A bound on whole unmounts would let one that waits for the store hold the others. A bound on the reads alone limits the threads, but leaves the work quadratic.
A cached table could miss a container that has just bound the mount.

**Measured.** 150 unmounts at once on one host, one run of each build, with the worker under `strace`, and a load average near 250 from other work, whose namespaces the worker could see:

| Build | Opens of `mountinfo` | Result |
|---|---|---|
| f4357d8c | 10,990 | Calls failed at their timeout of 1 minute |
| With the fix | 242 | All succeeded, in 17 s |

An unmount now makes this search [only for a copy that would outlast it](../finding-overlay-copies.md).

**Cost.** A caller can wait for the rest of one read before its own begins.

Tests: `overlay.TestConcurrentUnmountsShareTheSearchForCopies` and `placeholder.TestConcurrentUnmountsShareTheMountTable`, which count 2 reads for 200 callers and 200 without the sharing,
and `mounttable.TestCallersThatArriveDuringAReadShareTheNextOne`.
