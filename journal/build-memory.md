# Memory of concurrent builds

## Problem

One build's pipeline is bounded: 12 windows of 4 MiB, 128 batches and 13 packs of 8 MiB, which is about 256 MiB with their compressed
copies. A host ran 64 builds at once, and any number of previews for `status`, so its bound was 16 GiB and more. Sixteen imports of one
72 MiB file against a stalled store took the worker to 2.7 GB.

## Options

| Option | Verdict |
|---|---|
| Fewer than 64 builds | Small checkpoints would queue behind imports, and they need the concurrency to hide the store's latency |
| One weighted semaphore | It is first in, first out, so one waiting import holds up every small checkpoint |
| Shared pools of windows and pack buffers | Each build keeps up to four packs open until it ends, so builds could deadlock on the pool. Not built |
| Two classes (chosen) | 64 builds of up to 4 MiB. Larger ones take three times their size, at most 256 MiB, from 1 GiB |

A checkpoint knows its size from the capture. An import does not, so it starts as a small build, and waits when its walk passes 4 MiB,
before it reads those files. Previews have a budget of their own, so `status` never waits for the store. A git import lists its changes
and runs git before its build, so at most eight run at once.

A waiting call counts the progress of the running builds as its own. Otherwise the fifth import of a large tree would end at the
client's idle timeout.

## Result

The same test peaks at 687 MiB, and a small checkpoint succeeds while the imports wait (one run each, on a loaded shared machine).
The cost: a checkpoint of over 4 MiB waits while four bulk builds run.
A capture's own copy of up to 8 MiB is per mount, and outside the budget.

## Waiting imports held every small slot

An import keeps its small slot while it waits for the bulk budget. With 70 imports against a stalled store, a checkpoint of 6 bytes waited
for its whole timeout of 20 s and was refused (`TestWaitingImportsLeaveCheckpointsTheirOwnCapacity`). Releasing the slot during the wait
would leave the memory of waiting imports unbounded, since each has read up to 4 MiB. Imports and captures now have 64 slots and 64 uploads each,
which raises the bound of small builds from 256 to 512 MiB of content. The same checkpoint succeeds while the imports wait.
