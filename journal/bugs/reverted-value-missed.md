# A checkpoint could mix two instants if two page faults were stalled at once, and the job then changed a value and changed it back between the checkpoint's two reads.

The model that designed [the pause](../pausing-writers.md) listed three ways in which two equal reads can miss a value that returns. Nobody has seen one outside a test.

## The first two

| Case | Cause | Fix | Test |
|---|---|---|---|
| A large log with `O_APPEND` is truncated or overwritten, and has its old bytes again at the upload | A retry hashed only the new end | Each try hashes the whole file | `TestLogThatIsRewrittenAndRestoredIsSavedAtOneInstant` |
| One stalled fault or direct write lands in a file of more than 4 MiB, and is reverted before the upload | The upload was the second read | The capture makes that read itself, unless no write can have been pending | `TestCaptureSeesStoreToLargeFileThatIsRevertedBeforeUpload` |

The first needs no stall, so it mattered most. Its cost: a log that grows during every read now needs a [freeze](pause-truncates-dd-output.md) for one parallel read, which was measured at 61 to 102 ms for 1 GiB.
A file of up to 64 MiB gets a second try before that. The second costs one more read of a large mapped file.

## Two stalled faults

A fault sets the ctime first and makes its page writable later. If two faults stay in between for a whole scan, their pages then take stores with no new ctime, and only the two reads can notice.
The job must also restore each value between the reads of its file. `TestCaptureSeesStoresThatAreRevertedBetweenItsReads` injects such stores.

| Considered | Why not |
|---|---|
| Wait for pending faults | ext4 sets the ctime before it takes any lock that a system call can wait for, except the freeze's |
| Ask `cachestat` for dirty pages after the reads | `msync` hides them, and Linux 6.1 lacks the call |
| Freeze if `/proc` shows a mapping | Built; see below |
| [The inode locks](../inode-lock-pauses.md) | Built. A fault takes none, and a store passed them |
| Freeze whenever a changed file is open | This is sound. But most jobs keep a log open, so most checkpoints would stall all writers of their host, and [take over 120 ms instead of 6](../point-in-time-capture.md) |

### The attempt

Each try searched `/proc` after its first scan, and asked for a freeze unless every writer of an open file was buffered. A pending fault keeps its mapping, so that search finds it in any process that the daemon can see.
These are medians of 15 captures in three alternating runs, with about 950 processes on 32 cores at a load of over 200:

| The job | Capture today, ms | With the attempt, ms |
|---|---|---|
| Has written one byte to an open log | 1.5, 0.9, 1.3 | 497, 494, 391 |
| Has also stored one byte through a mapping | 0.9, 1.5, 1.1 | 2,182, 1,973, 1,502 |

It was dropped, because it makes ordinary use worse than the bug. The search must fit between two writes, so a log with a few lines a second would always need a pause, which then lasts as long as the search.
Every checkpoint of a job with SQLite's `-shm` file would freeze all mounts of its host, and [could fail](stalled-write-fails-busy-checkpoints.md) or [hold them](late-stall-holds-freeze.md) in a store outage.

### The fix

A fault holds a reference to its page from before it sets the ctime. So the capture writes an open file back, evicts it, and counts the pages that stay. With fewer than two in all changed files, nothing more is needed.
Otherwise it searches `/proc` once, which clears read-only mappings and readers, and freezes the volume only for a writable mapping. The committed tree remembers the versions that a freeze has seen, so a mapped file
that has not changed costs no second freeze. `TestOnlyAChangedWritableMappingNeedsAFreeze` shows each step on ext4.

**Cost.** An open file is read from the disk again. A capture and its sync, with one open log on a volume in memory, took these medians of 41 in three alternating runs at a load of about 100:
0.9, 1.1 and 0.8 ms before and 1.3, 1.2 and 1.2 ms after for 4 KiB; 1.8, 1.5 and 1.8 against 4.0, 3.1 and 3.6 for 1 MiB.
A job that has stored to a mapping of two or more pages gets a freeze at its next checkpoint, so the two bugs of a freeze above now reach it too.
`TestStoresThroughMappingAreSaved` expected no pause there, and now expects one.

| Also considered, by reading the kernel | Why not |
|---|---|
| Write the file back after the reads, and require that its device completed no write meanwhile | It is sound and needs no eviction, but a busy volume is never quiet, so it cannot replace the other proofs |
| Take each mapping process's `mmap_lock` through `clear_refs` | A fault holds only its VMA's lock from Linux 6.6 on |
| Stop each mapping process with ptrace | It interrupts system calls, as [the earlier pause](pause-truncates-dd-output.md) did |

### A large file that is mapped during the capture

A file of over 64 MiB is not evicted, because reading it again could outlast a pause. At first the search at the capture's start stood for its later versions too, which missed a mapping that was created after it.
The capture now repeats the search for such a file once it has changed, in a pause too. It keeps the inode numbers of the first search, because a lookup could wait for the pause's own locks.
A pause with a growing log so lasts one search longer, and one read of the log shorter, since the search also proves that no write is pending. Neither was timed. `TestLargeFileThatIsMappedDuringACaptureNeedsAFreeze` got no freeze before.

**Not covered.** Direct writes can revert a value only if the job overlaps them, which leaves their result undefined anyway.
