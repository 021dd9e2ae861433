# A burst of checkpoints stops the backups' log

**Found** by a model tester.

**How it showed.** Jobs saved 4 MB/s for 26 s to a healthy store of 1.5 MB/s that served one request at a time. A restore 70 s later lacked 29 s of another workspace's checkpoints.

**Cause.** The bundle writers kept over 20 s of work queued in the store. A segment of the log needs four requests in series, and each waited behind that queue.

**Fix.** When the log is late and a bundle write has run for 2 s, the [window](slow-store-backlog-never-drains.md) falls to 1 MiB, or one object. For 10 s only writes of under a second grow it.
A saturated store loses little throughput by that, but one with a high latency would. So if the throughput halves, the window is restored, and left alone for a minute.

| Window | Highest age of the newest backed-up change | Lost at the end | Staged at the end |
|---|---|---|---|
| Shrinks only after a timeout | 38 s | 2 s and 13 s in two runs | 44 MB |
| Also yields to the log | 13 s, and mostly under 8 s | 2 s | 4 MB |

**Wrong guess.** The first window seemed to fix this too, since the tester's script passed once. That script looks at one moment, and a sample in each second showed the 38 s.

**Cost.** The 104 MB backlog of the other bug took 112 s in one run, and 91 s without this rule. On a store with a high latency, the writes are throttled for about 10 s in each 70 s while the log is late.

**Limit.** The age still exceeded the promised 10 s twice in the run, for 3 s each. One object takes that store 2.7 s, and each request of a segment can wait for one.

**Test.** `TestLateLogThrottlesOnlyTheWritesToASaturatedStore`.
