# An unmount deleted the last copy of a base's file that another unmount had checked shortly before

**Found** by a model reviewer, as the stated cost of [sharing that check](unmount-downloads-base.md). Two forks copy up one file of their base. The first is unmounted, the store loses the base's pack, and the second is unmounted within ten minutes.

**Cause.** The second check sent no request at all.

**Fix, for a deleted or truncated pack.** A check that reuses a result reads the last byte of each range. If that fails, it reads the range as usual, and the layer is kept for a rescue.

**Open: a pack whose bytes change while its length stays.** Only a full read detects that, and without the shared result each of ten forks that appended a line to a file of 64 MiB read 64 MiB.
The bytes at risk are the base's, which every fork without a copy loses too. The packs that the job's own workspace wrote are always read. No check covers a loss just after it, so a full read would only shorten the window.

**Cost.** One GET of one byte for each range of up to 4 MiB: about 16 for that file. It follows the unmount's reply, except in a drain. In a store outage such a layer now waits for the store,
and a restore that replaces such a file stores it again. `TestForksOfOneBaseReadItsPackOnce` now counts these reads apart, and still allows one full read.

**Tests.** `TestUnmountKeepsItsCopyOfABasePackThatIsLostAfterAnotherCheck` failed before the fix. `TestUnmountKeepsItsCopyOfABasePackThatChangesAfterAnotherCheck` is expected to fail.
