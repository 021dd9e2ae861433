# Two hung packs gave `EIO` for the files of other packs

A model tester found this regression of [the fix for queued loads in an outage](outage-reads-queue-for-minutes.md). The store hung on the GETs of two of 20 resident packs, and 7 to 12 of 20 reads failed, with the error of another pack.

**Causes.** The hung GETs filled two queues.

1. They held both of the loader's slots. When one failed, the loader passed its error to every queued load.
2. They filled the limiter's window, with their hedges: a cost of 23.44 in a window of 23.40, in one run. Every other request then waited, and the silence looked like an outage. A host of a large fleet has a window of one request, so one hung GET is enough.

**The first fix saw only the first cause.** It let a read ignore another load's error if the host's probe of the store succeeded. But the probe waited in the limiter too.
Two runs passed, and a second model tester then saw 12, 15 and 2 of 20 reads fail. Reads that succeeded had waited for 72 s or more.

**Fix.** No read gets the error of another pack.

- A read that waits for a load has its own timeout: 25 s in which the store has served the host nothing, and does not reply to a probe.
- If its load is queued behind loads that have run for 10 s and get no bytes, and the probe is fast, it reads its own range.
- A host probes once its reads have had no byte for 2 s, and the probe does not wait in the limiter. A reply takes the GETs that it has overtaken out of the window.

The other 18 reads now take at most 11 s. In an outage all reads fail after 26 s, as before.

| Wrong guess | What happened |
|---|---|
| It is enough to take the overtaken GETs out of the window | With a window of one, each probe admitted one more hedge of the hung packs, and the other reads waited for 30 s. Now two requests replace each overtaken one, up to 32 |
| A load is hung after 10 s without an event | Each hedge that was sent restarted that time |

Counting the probe's byte as progress would have been simpler. But a store that replies only to probes would then keep every queued request alive without a bound.

**Cost.** A healthy request adds a map entry in the limiter, and resets a timer if it is the only one. The simulated cold storm has a p99 of 677 to 680 ms before and 675 to 680 ms after, with 955 GETs each time (three runs each). A store that sends a host no byte for seconds gets [more requests](late-packs-fail-jobs.md).

**Not changed.** The reads of the hung packs themselves [fail late](hung-pack-read-fails-late.md).

**Tests.** `TestHungPacksThatFillTheWindowFailNoOtherRead`, `TestHungLoadsFailNoReadOfAQueuedLoad`, `TestProbeReleasesTheWindowOfAHungGetAndDelaysItsTimeout` and `TestReadsFailIfTheStoreRepliesOnlyToProbes`.
