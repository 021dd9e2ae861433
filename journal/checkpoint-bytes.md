# The bytes of a small checkpoint

**Problem.** On 600 hosts a checkpoint of one to ten edited files uploaded 57 KB on average. At 2,500 a second three copies of that filled the servers' links.

## Where the bytes go

Twenty simulated agents made 736 checkpoints, 10 to 67 each, with the benchmark's edits. They called `snapshot.Build` on an in-memory store.
The tree had every package of the generated tree of 2M files, but only one file in each package outside the agents' working sets. So its large directories are exact, and its small subtrees are not. These are means of one run.

| Bytes | Before | Without merges of the job's own packs | With no rewrite at all |
|---|---|---|---|
| The edited files | 3,143 | 3,143 | 3,143 |
| Directory nodes | 60,607 | 39,090 | 38,992 |
| Of which digests and locator checksums | 37,517 | 23,814 | 23,762 |
| Of which layouts | 5,417 | 3,761 | 3,770 |
| **The pack** | **65,031** | **43,515** | 41,904 |
| Its median; p99 | 44,913; 361,389 | 41,034; 139,926 | 40,730; 75,992 |
| A cold host reads the agent's working set from its last head: round trips; KB | 18.7; 4,292 | 20.9; 4,481 | Not measured |

The edited files are counted compressed one by one, so the rows need not add up.

A third of the bytes were the [merge of large directories](aged-snapshots.md), which every workspace did at each eighth pack. It repays itself in a trunk that hundreds of cold hosts read, and not in a job's fork.
So a mount's first 256 checkpoints skipped it, unless the workspace is resident or has inherited 13 packs. The bound keeps a trunk that a mount writes, and that nobody has forked yet, from ageing without merges.

The price is two round trips when a job resumes on a cold host, and one merge of up to 1 MiB in each fork of such a head.

## The floor of full nodes

An edit stores each node on its path again: 476 entries of directories, mostly in two leaves of about 15 KB. Each entry has a digest of 32 bytes and a checksum of 16, which do not compress.
So the floor of this format is 27 KB, and the pack is 1.6 times that.

| Option | Most that it could save | Objection |
|---|---|---|
| No layouts in a job's nodes | 3.8 KB | The untouched siblings would lose their prefetch hints |
| Leaves of 16 to 32 entries instead of about 256 | About 25 KB, estimated | The boundaries are part of every digest |
| A node stored as a difference from its predecessor | About 35 KB, estimated | It is a new kind of frame, a read would need a chain of packs, and the collector would have to trace that chain |

## Why the links were full

On 600 daemons the servers received about six times 43 KB for each checkpoint, where three copies should do. The machines' samples explain it without a fault in the protocol.
At 1,000 checkpoints a second the followers received 205 MB/s: three copies and the writer's read-back of 51 KB. At 2,500 the five servers began at 500 MB/s, the same four times.
From the 14th second that rose to 680 MB/s, and the followers' sent bytes rose with it. I take that for the fetches of packs that had become overdue; that run saved no metrics to confirm it.
A later run with `--keep-last 3` had packs of 67 KB, because a job that edits one package for the seventh time stored that whole package again.

So no change of the transport could have met the target: four times 51 KB at 2,500 a second is 102 MB/s on each of five links. I did not test whether the log's messages queue behind packs.

## Deltas

The third option above is built, with a chain of one: a changed node is stored as a difference from a full node. [The format](../docs/design/format.md#deltas) has the rules.

| Question | Chosen | The alternative, and why not |
|---|---|---|
| The unit of a difference | Entries | Bytes, as with a zstd dictionary. A node numbers its packs by first use, so one new pack changes the locator of every later entry. The writer would also need the base's bytes, where it has the decoded predecessor |
| Where the base is named | In the delta | In the parent's locator. A reader could fetch both at once, but each entry in memory would grow by 40 bytes. Layouts cover the base instead |
| What a base is to a trace | A blob, with the digest of its stored bytes | A node. Every set of visited nodes would have had to tell a base from a live node, and the catalog's frontiers would have needed a new kind |
| Whose packs may hold a base | Any that the head reaches | Only the workspace's own. The first edit below each large leaf would cost the full 15 KB, and a job that saves once would gain nothing |
| Who writes deltas | Mounts that are not resident | Trunks too. Hundreds of cold hosts read those, and each would decode two frames for a directory |

`BenchmarkCheckpointBytes` runs the benchmark's edits on an in-memory tree with the large directories of 2M files. These are mean bytes of one run, with 4 to 40 agents.

| Checkpoints of each agent | 1 | 10 | 100 | 500 |
|---|---|---|---|---|
| Full nodes | 39,426 | 40,928 | 50,317 | 80,339 |
| Deltas for nodes of 16 children or more | 4,295 | 5,388 | 14,663 | |
| Of 64; 32; 4 or more | | 7,267; 6,117; 3,789 | 16,360; 15,409; 13,420 | |
| Of 8 or more | | **3,938** | 13,588 | |
| And no rewrite of scattered packages before the 256th checkpoint, and then in one of 32 | | | **5,086** | **6,941** |

The edited files are about 1.5 to 3 KB of that, so a pack is now within about twice its floor. With 60 real mounts of a tree of 30,000 files and a collector that ran 44 times in 30 s, the mean was 7.2 KB with the rewrites that it asked for.

### What it costs

- A cold trace of an agent's own nodes after ten checkpoints reads 70 frames instead of 41. The further ones are the trunk's, which a host usually has.
- A fork's changed directories now depend on the trunk's nodes. If the store loses those, the directories cannot be listed. An unmount does not read such bases back, since that would be several GETs for each job.
- A package that a job has edited over 16 times loses its complete layout, so a cold host fetches it by directory.
- In a chain of 200 deleted parents the worst ratio of stored to live bytes was 1.45 with full nodes, and **1.58** with deltas and every rewrite: the bases add extents, so packages count as scattered sooner.
  With the rewrites that a job really does it was 1.36 and 1.35. A mount therefore never combines deltas with rewrites in most of its checkpoints.

### What the first version got wrong

A model that tested it found two faults within ten minutes. Both came from code that equated a node with one pack.

- I had let a lookup use a delta's own entries only after the base proved corrupt. In a store outage the base is only unreachable, so a host with an empty cache could not read the files of a staged checkpoint. A lookup now tries the delta first.
- `tine verify` reported the intact pack of the delta as the suspect, and the next import reused the lost base.

The first fix caused a third fault. The summaries are stored beside the whole node, so an entry that came from the delta alone had none: a sparse file showed its full size in blocks, and a checkpoint that copied such an entry lost the mark of a database.
The runs give the index of each added child without the base, so the summaries are now decoded with the delta. A seeded test compares every field of each kind of read with the same directory in full nodes.
