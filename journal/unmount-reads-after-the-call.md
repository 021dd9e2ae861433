# An unmount reads its layer once, after the call

**Problem.** An unmount hashed the whole layer before its commit, read the layer's packs back from the store, and hashed the layer again once the superblock was gone. It then waited up to 100 ms for the deletion.
A model's study measured 11.2 s of CPU time and 1,181 MiB of reads for a saved layer of 391 MiB. While the store hung, each unmount waited 5 s.

**Change.** The layer stays until the last check anyway, so the call now examines only metadata, and returns once the lease is released. The background reads the packs and the layer, once each.
If either finds a difference, the layer is kept for a rescue, as it already was after a store outage or a late write through a mapping.

| Case | Why the call still reads everything |
|---|---|
| The host is draining | It may be gone before the background step. A drain also waits for the first check of each earlier unmount |
| The catalog knows that the head is corrupt | Only the lease's holder can repair it |

After the seal, `unmount --checkpoint` used to save first and compare afterwards. It now compares first, which spares one request to the control service.
The switch to read-only was polled every 5 ms while its sync ran. The first poll now comes after 0.1 ms, from `nanosleep`, because an idle Go runtime rounds shorter timers up to a millisecond.

## What it costs

- A loss that nothing has reported yet no longer rejects the call, and `unmount --checkpoint` no longer repairs it in place. The files come back with `rescue`, under another name.
- The lease and the pins end in two commits instead of one, and the background confirms the head with one more read. Sending the ends of pins with the next renewal would save that commit.

## What went wrong

To find the tests that relied on the old wait, the end-to-end, recipe, git and client suites ran once with a delay of 0.7 s before the background step. That found two, and missed the worst case, because the benchmarks' tests were not among them.
The catalog takes a read-only or fenced mount for mounted until its pins go, so `delete --selector` skipped the workspaces that a benchmark had just read back. Such an unmount now waits for the step.

An older cause of the same symptom showed on a fleet. A release that a busy service rejected was left to the next reconciliation, and the call returned at once. The call now waits up to 5 s for that.
The first version had no bound, and held each case of the crash test for a minute.

## Batching the read-back was not built

The check still costs one ranged GET for each live pack that is no longer staged, and one for its bundle's index. One host's packs rarely share a bundle, so only the servers could batch.
By reasoning, a read of the whole bundle for each window in which some host asks pays only with windows of minutes, since at a high rate nearly every live bundle is asked for in each.
That would hold every layer's space and pins for minutes. Trusting a recent read-back instead would miss the likeliest loss, that of a store which loses power just after a write.
