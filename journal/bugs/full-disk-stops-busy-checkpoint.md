# On a full disk, one large file that was being overwritten stopped every checkpoint of its mount.

A model tester found this with a file of 100 MiB and a write every 2 ms. Such a file must be copied, and without disk space a capture copied at most 64 MiB into memory.

| Option | Verdict |
|---|---|
| Copy only the chunks that differ from the head | At that rate nearly all differ within seconds |
| Keep the pause until the upload ends | It would stall every mount of the host for as long as the store takes, and a checkpoint must write to the frozen volume |
| **A larger budget of memory** | Chosen |

All captures of a host now share an eighth of its memory, and a retry returns the memory of the copy that it replaces.

`TestLargeFileIsCopiedToMemoryOnFullDisk` shows it. The tester's reproduction passes.

## Beyond the budget

A file was charged its whole size, holes included. One that does not fit that way is now copied without its holes, and compressed with S2 in blocks of 64 KiB.
A first pass only measures, so a copy that cannot fit keeps no memory from other mounts. One run each, at a load average of 270, with a budget of one byte less than the file:

| File | Size | In memory | Capture |
|---|---|---|---|
| JSON rows | 128 MiB | 36 MiB | 459 ms |
| A Go executable | 54 MiB | 31 MiB | 255 ms |
| Random bytes | 128 MiB | `no_space` | 81 ms |

**Cost.** Two passes of compression, which can fall in the writers' pause, and only where the checkpoint used to fail. Tests: `TestSparseOrCompressibleFileIsCopiedWithinTheMemoryBudget`, `TestRejectedCopyReturnsItsMemory`.

**Open.** So this attempt fails for data that does not compress. A checkpoint that must copy more of that than the budget, on a disk that stays full after the cache is evicted, still gives `no_space`.
The bytes of that instant must be kept somewhere while the job overwrites them, and only the store is left. Holding the job until the upload ends was not built: it would break the limit of 10 s on a pause.

`TestFileBeyondTheMemoryBudgetIsCapturedOnFullDisk` is expected to fail. It now uses random bytes, because its constant ones fit.
