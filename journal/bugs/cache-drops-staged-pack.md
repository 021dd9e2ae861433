# A restore of the catalog loses a staged pack whose host is running

Found twice. CI failed once in `TestRestoreOfTheLogKeepsEveryEarlierCheckpoint`, with a workspace that was "corrupt, although nothing could free its packs".
Before that, a model tester's 13 recoveries under load had lost 64 of 23,534 acknowledged checkpoints, nearly all beside full disks.

**Cause.** A restored or recovered catalog can name staged packs that neither a server nor the store has. It asks their writers, whose only copy was in the block cache.
A cache may drop anything, and two things made it do so:

- A full disk evicts the cache.
- A read that finds no pack in the store is repeated as a reread, which first tells every possible owner to drop its blocks. The store lacks a staged pack, so such a read destroys the writer's copy.

**The search.** CI's log had only the counts. Its 2,654 probes and 608 cold reads, against about 1,450 and 335 in a passing run, showed that the traffic had lasted some 15 s longer. That is the time that a host gets to stage a pack again.

| Guess | Result |
|---|---|
| The suite's cache of 64 MiB had evicted the pack | Wrong. At the restore it held 20 to 34 MB, and 15 rounds with 16 MiB passed |
| A large pack cannot be staged again | Wrong. Packs of 300 KiB, 1.1 MiB and 9 MiB were recovered |
| A DELETE preceded the flush of the log, or the scrub set a wrong mark | Nothing found by reading, and neither explains the 15 s |

The test's schedule then ran about 160 times on other seeds, at a load average of 130 to 170 on 32 cores, most of them with a log line for each pack that a host was asked for. A round asks for 19 to 42 packs.
One round failed in the same way. Its host was asked 53 times for a pack of 6,872 bytes that it had written seconds before, and missed each time in a cache that was a third full. The three checkpoints that needed it were lost.

With a log line in `Disk.Drop`, the rounds showed an invalidation about every 2 s, and one that dropped a cached block. The failed round ran without that line, so the invalidation is inferred from the free space, and its reader is unknown.

**Fix.** `stagedcopy.Retainer` keeps each pack that the host has staged in a directory of its own, which no read, eviction or invalidation touches. It asks the catalog every 5 s, and deletes a pack once that is stored.

- A pack that the catalog does not know stays for 24 consecutive replies. Its publication may be pending, or it became garbage in the part of the log that a restore will lose. A failed poll starts the count again.
- Sharing the directory of the mounts' copies was rejected: the writer's packs would use up the limit that a mount needs, and would serve reads.
- With under 256 MiB free, a pack stays in memory, and moves to the disk at a later poll. A reserved file would also survive a restart on a full disk, but costs every host that space permanently.

**Cost.** A staged checkpoint writes one more file, which is not synced while the store is healthy. A host that has staged a pack makes one query every 5 s.

**What remains.** A restart on a full disk loses the packs in memory. The invalidation itself has [a later fix](failed-reread-drops-good-copies.md).

Tests: `TestRecoveryTakesAStagedPackThatHasLeftItsHostsCache` fails without the fix, with the head rolled back. `internal/host/stagedcopy/retainer_test.go` has the rules of release.

With the fix, 90 further rounds lost no pack. One of them found [a mount that hung](mount-copies-dropped-packs.md). At the old rate of about one loss in 160 rounds, that count proves little.
In a model's run with host crashes, 12 checkpoints were lost by a recovery after their host had lost power 5 to 8 s after writing them. See [the late sync](power-loss-drops-retained-pack.md).
