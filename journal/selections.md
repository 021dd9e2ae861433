# Selections use indexes, and followers serve listings

## The problem

`list --selector` read the row of every workspace, and `delete --selector` did so in the Raft applier, 1,000 names to a command. Among 100,000 workspaces a deletion
with no match made 101 commits and took 0.26 s of the applier. Sixteen such callers raised the median of 2,500 checkpoints a second from 1.1 to 38 ms. Among 66,000 workspaces,
200 concurrent listings made calls fail, and the leader changed: all of them ran at once, and the Raft loop waited for a processor behind them.

## The decision

- **Two index rows for each label**, under `KEY` and under `KEY=VALUE`, both followed by the name. Pages are in name order, so one row under `KEY=VALUE` could not serve the term `KEY`.
  A selection seeks each list to the greatest next name, so it needs no statistics to find the rarest term.
- **One row for the age**, under a five-minute period. An exact time would move the row with every checkpoint. Up to 10,000 old workspaces are sorted by name for each page; with more, the matches are dense enough for a scan.
- **The indexes follow from the row before and after each command**, where events are derived too. No operation can forget them.
- **The migration is a command**, 128 workspaces at a time. A rewrite at the start of each server would give the replicas different rows at one index, and would lengthen the outage of an upgrade.
- **A deletion commits the ids that a read has found**, and tests each again. A call with no match still commits once, because its request id must keep that result.
- **A follower asks the leader for a command index with an ordinary call.** Raft's own forwarded read index returns neither the clock of ages nor the leader's checks that it is the only catalog.
  Forwarding from the leader to a follower was rejected without a measurement: the leader would still decode and encode every page.
- **Listings get a quarter of the cores**, and their own class of admission and window on the host. They shared the class of `Resolve` and `ConfirmLease`, and deletions shared that of checkpoints.

## What went wrong

The first version read the row of every candidate for a negated term. With 200 callers of `!team` among 30,000 workspaces, on 12 cores of a machine with a load average of 120,
44 listings failed as unavailable and 133 of 15,000 checkpoints failed. Negated terms now skip names in the index. That change was not measured by itself.

The benchmark that fills a catalog had been broken by the event log, since all of its workspaces wrote the same event numbers.

## Results

Three runs of three real servers and one host on an idle 32-core VM. `BenchmarkFill` made the catalog. The checkpoints are those of `tine bench fleet`, 2,500 a second for 5 s on 3,000 simulated mounts. Each listing asks for one page through the host's socket,
and those with matches are checked. No call failed, and the leader did not change. The version without indexes was not run at this size.

| Among 1M workspaces | Listing p50 | Checkpoint p50 | Checkpoint p99 |
|---|---|---|---|
| No listing | | 3.0, 2.7, 2.6 ms | 8.3, 7.4, 6.8 ms |
| One caller, three matches | 3.3, 2.9, 2.9 ms | | |
| 200 such callers, about 3,000 calls a second | 6.5, 5.9, 6.1 ms | 3.5, 2.9, 3.1 ms | 9.0, 7.3, 7.8 ms |
| One caller of `!team,!bench`, which nearly nothing matches | 13, 9.5, 8.7 ms | | |
| 200 such callers | 190, 143, 170 ms | 7.7, 3.7, 4.2 ms | 26, 12, 12 ms |

The selective listing meets its targets of 10 ms and 20%. Its callers were Python threads, which may have limited the rate. Negated terms alone raise the checkpoints' median 1.4 to 2.6 times; the servers and the callers share the cores, and the cause was not traced.
`tine delete --selector` with no match takes 21 to 25 ms, with the start of the command.

| Catalog | A server's directory | Start of the cluster | Fork p50 | Checkpoint p50 on a real mount |
|---|---|---|---|---|
| Empty | 0.27 GiB | 0.49 s | 8.8, 7.2, 8.0 ms | 7.3, 5.7, 6.2 ms |
| 1M checkpoints in 1M workspaces | 1.2 GiB | 0.43 to 0.55 s | 7.5, 7.9, 7.7 ms | 6.1, 6.4, 6.0 ms |
| 10M in 500,000 | 4.8 GiB | 0.53 to 0.55 s | 6.9, 8.1, 8.4 ms | 5.7, 6.6, 6.5 ms |

100M checkpoints were not run. These catalogs fit in the page cache and start fully compacted, so they do not show the cost of a cold disk or of compaction. A retention pass on them was not measured.
