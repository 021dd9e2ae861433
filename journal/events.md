# Events are rows of the catalog, which readers fetch with a long poll

**Built.** The invariants are in `internal/server/eventlog`.

## The problem

To learn of a new checkpoint in 0.3.0, a UI had to list every workspace. A model measured 51 pages, 2.3 MB and 0.31 s for 5,010 of them, and a poll misses whatever happens twice between two listings.
A stream had to survive a failover with no gap, never slow a commit, fit 2,500 checkpoints a second, and show a token only its own workspaces.

## Where events live

Only the chosen options were built.

| Option | Result |
|---|---|
| A ring in the leader's memory | It costs no write, but each failover and restart is a gap |
| Raft's log | It has commands, not outcomes: a rejected or repeated publication looks like a new one. Each server also truncates it at its own point |
| An index of workspaces by their last change | It is bounded and never too old, but merges events, and needs tombstones for deletions. `keep_last` may trim a checkpoint before a reader sees it |
| **Numbered rows, written by the command** | The same on every replica, and atomic with the change. One put and one delete for each event |

The log is bounded by count, not by age. The delete is then part of the same command, and needs no task, no clock and no scan over tombstones.

Events are derived by comparing a workspace's row before and after a command, with one hook in `putWorkspace`. The alternative was a call in each operation, but four statements set a lease, on many more paths,
and a later one could be forgotten. The exception is a host's lapse, which writes no workspace. The random model test folds all events, and requires that the result equals the listing.

## How they reach a reader

The first design was a server stream through the host and the gateway. A gateway has one HTTP/2 connection to each host, on which Go's client buffers 4 MiB for a stream and 1 GiB in all.
So 256 stalled readers could have stopped every checkpoint that goes through that connection. With a unary long poll a stalled reader has no call at all. Resuming is then
the normal path, a token is checked for each page, and curl is enough. A gateway checks the token again after the wait, since an event may have arrived after the revocation.

Filtering is on the leader. One unfiltered feed for each host would send every event 600 times. So that readers do not each decode every row, one goroutine copies new rows
into a shared tail every 10 ms, while any call waits. It polls, so the applier has no code for readers.

A cursor is a plain count, and so tells a token how busy the cluster is. Generated workspace names already show the command index. Hiding it would need a key that all servers share.

## A labelled checkpoint with no changes

A call with no changes returns the head and drops its message, so a hook that saves after each turn lost the turns that edited nothing.

| Option | Result |
|---|---|
| Return the head | The same trap, for labels |
| Add the labels to the head | `turn=8` replaces `turn=7`, and a checkpoint is no longer immutable |
| Fail | Every hook needs a special case |
| **Append a checkpoint with the head's snapshot** | One row and no upload. Each turn has a ref and an event |

The first version fenced its mount at the next restart of the daemon, as "a clone of this host has saved checkpoint job@5". A helper function had drawn the attempt's nonce on a copy of the attempt, so the layer recorded
a nonce that the publication lacked. Ordinary checkpoints shared that function. The end-to-end test, which restarts the daemon, and the mount's crash test both caught it before it was merged.

## Figures

The load average was about 100 on 32 cores, so the times are noisy.

| Measurement | Without events | With events |
|---|---|---|
| Applier, per publication, at 100,000 mounts (`BenchmarkApply -checkpoints 100000`, three alternating runs) | 60, 69, 57 µs | 48, 67, 99 µs |
| Applier, per lapse of a host with 100 mounts | 18, 16, 10 µs | 515, 834, 696 µs |
| Applier, to resume all 100,000 leases | 1.0, 1.1, 0.6 s | 1.1, 1.7, 1.7 s |
| The catalog on disk, with 300,000 events | 121 MB | 151 to 158 MB |

The cost of a publication is within the noise. At the worst figure, 2,500 a second take a quarter of the applier. A lapse is no longer one write, so a whole fleet of 1,000 hosts now takes about 0.7 s.
At 110 bytes for an event with no labels, a full log is about 230 MB, which backups and snapshots carry too. A full log, with its deletes, was not timed.

| Measurement | Result |
|---|---|
| CPU at 2,500 events a second with 0, 100 and 1,000 waiting readers that select none (`BenchmarkReaders`, one process, no network) | 0.31, 0.34, 0.61 cores, including the writer |
| From the leader's timestamp to the line of `tine watch`, 30 events, three servers | Median 9 ms, maximum 18 ms |
| `tine checkpoint` with no changes, without and with a label, median of 9 | 26 ms, 31 ms |
