# On a full disk, one large file that was being overwritten stopped every checkpoint of its mount.

A model tester found this with a file of 100 MiB and a write every 2 ms. Such a file must be copied, and without disk space a capture copied at most 64 MiB into memory.

| Option | Verdict |
|---|---|
| Copy only the chunks that differ from the head | At that rate nearly all differ within seconds |
| Keep the pause until the upload ends | It would stall every mount of the host for as long as the store takes, and a checkpoint must write to the frozen volume |
| **A larger budget of memory** | Chosen |

All captures of a host now share an eighth of its memory, and a retry returns the memory of the copy that it replaces.

**Open.** A checkpoint that must copy more than that, on a disk that stays full after the cache is evicted,
still gives `no_space`: the bytes of that instant must be kept somewhere.

`TestLargeFileIsCopiedToMemoryOnFullDisk` shows it. The tester's reproduction passes. `TestFileBeyondTheMemoryBudgetIsCapturedOnFullDisk` shows what remains, and is expected to fail.
