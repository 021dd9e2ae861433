# The log's pipeline and storage

## Problem

The catalog needs one-client commits near one fsync and one round trip, tens of thousands of commands a second, and a restart in
seconds with a state of tens of gigabytes.

All figures are from three servers in one process on one disk and loopback TCP without TLS, on a shared 32-core VM whose load
average was between 30 and 100. Trust only the ratios. A command has 256 bytes, reads one of 100,000 keys and writes two.

## Design

- Three goroutines: the protocol, the log writer and the applier. Each worker takes everything that is waiting, so batches grow with
  load and an idle system waits for no timer. The leader syncs in parallel with its followers.
- The log and the state are two Pebble databases, and the state has no write-ahead log: a command costs one fsync. The log is
  truncated only up to what the state has flushed. One shared database would make a snapshot a key-by-key copy; with two it is a
  directory of hard links, installed by one synced write.
- A commit index alone is never written.

## Throughput

512 closed-loop clients, 200,000 commands, the variants run in turn three times.

| Variant | Commands/s | p99, ms |
|---|---|---|
| **Chosen:** batched entries, 8 in flight, 32 MiB memtable | 28,600, 26,800, 28,800 | 38, 41, 36 |
| One entry in flight | 23,900, 26,100, 22,000 | 58, 38, 47 |
| One command per entry (fsyncs still shared) | 25,600, 21,100, 21,200 | 45, 51, 52 |
| 8 MiB memtable | 36,900, 34,000, 24,400 | 34, 31, 63 |

Each variant changes one or two constants. Pipelining and batching gain about 20% each. I expected the log to be the limit. It is
the single applier: 19 µs of CPU a command, about 60% of it searching Pebble's memtable skip list. One server without replication
reached only 32,600/s. The prototype's 42,500/s was on another load and another state machine, so the two do not compare.

The smaller memtable won two runs of three. I kept 32 MiB because four times as many flushes should cost compaction at tens of
gigabytes, which I did not measure. The peak need is 2,500 checkpoints a second. The next gain is a cache of hot rows in the state machine.

## Latency

One client, three runs: p50 1.10, 1.14 and 1.27 ms. In the same runs an append with fdatasync took 0.31, 0.37 and 0.38 ms, and in
another a read barrier, which is one round trip, took 0.14 ms. That is about 2.4 times the floor. One server alone took 0.41 ms beside an
fsync of 0.21 ms. I attribute the rest to three fsyncs on one filesystem and to goroutine wake-ups on busy cores, and have not
separated the two.

## Restart and catch-up

1 GiB of incompressible state, under an open-loop load of 2,500 commands a second, two runs. No command failed.

| A follower returns | Rejoined after, s | Commit p99 meanwhile, ms |
|---|---|---|
| (steady state) | | 27, 36 |
| After an orderly stop | 0.9, 1.0 | 38, 16 |
| Without its unflushed state | 1.4, 1.3 | 38, 65 |
| On an empty disk | 3.0, 4.1 | 24, 25 |

Two earlier runs at 1 GiB had a steady p99 of 80 ms, and took 3.7 and 5.7 s from an empty disk. With 16 MiB of state the steady p99 was
21 ms. A restart applies again at most the unflushed memtables, whatever the state's size. A transfer ran at 180 to 340 MiB/s, so 30 GB
would take two or three minutes; that is an extrapolation.

## Failures

- A Pebble logger whose `Fatalf` returns makes a failed log write look successful. Ours panics, and the commit path turns that into
  the error that stops the server. A failed flush is retried forever, so a listener stops the server for that too.
- The first benchmark died with SIGSEGV in `return string(value), closer.Close()`: Go may convert after the call has freed the value.
  No test had enough data to leave the memtable.
