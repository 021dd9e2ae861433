# An unmount deleted the last copy of a base's file that another unmount had checked shortly before

**Found** by a model reviewer, as the stated cost of [sharing that check](unmount-downloads-base.md). Two forks copy up one file of their base. The first is unmounted, the store loses the base's pack, and the second is unmounted within ten minutes.

**Cause.** The second check sent no request at all.

**First fix.** A check that reused a result read the last byte of each range. That found a deleted or truncated pack, but none whose bytes had changed.

**Fix.** A check shares only a read that began after its own start. So it finds each loss that precedes it, and forks that are unmounted together can still share reads.

| Option | Why not |
|---|---|
| Compare the object's ETag | Damage inside the store leaves the ETag, which is computed at the upload |
| Read small ranges whole, and probe large ones | It would have passed the test, and left the bug for large files |
| Keep the layer until the next shared read | It holds the disk for up to ten minutes, and a restore cannot wait |

**Cost.** This gives back the gain of sharing for forks that end one after another. By that entry's figures, each of ten forks that append a line to a file of 64 MiB reads 64 MiB again; it was not measured anew.
The read follows the unmount's reply, except in a drain. A restore that replaces such a file waits for it. Fork, mount and checkpoint are unchanged.

**Tests.** `TestUnmountKeepsItsCopyOfABasePackThatChangesAfterAnotherCheck`, `TestUnmountKeepsItsCopyOfABasePackThatIsLostAfterAnotherCheck` and `TestCheckSharesOnlyAReadThatBeginsAfterIt`.
`TestForksOfOneBaseReadItsPackOnce` required the faulty behaviour. `TestEachUnmountReadsTheBasePackOnce` replaces it.
