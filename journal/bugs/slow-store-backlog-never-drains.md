# A slow store never gets the staged backlog

**Found** by a model tester.

**How it showed.** 104 MB were staged in an outage. The store returned at 1.5 MB/s, serving one request at a time. With no client running, 440 of 520 packs were still staged after 261 s,
and the store had taken 280 MB of objects that were never recorded.

**Cause.** Each server had a fixed window of 8 writes or 24 MiB, outside the adaptive limit on store requests. Once the writes in flight exceeded 20 s of the store's throughput, each PUT or its read-back timed out.
A probe on the then empty queue succeeded, and the whole window was sent again.

**Fix.** The leader keeps one congestion window for the cluster. It is unlimited at first, and falls to one write when a write fails after 5 s or more, or when the leader's own write fails, which marks an outage.
A write that takes under 5 s adds its bytes, so the window doubles in each round. A slower one adds a sixteenth. Probes that have timed out run one at a time.

The tester's backlog now drains in 91 s, and no object is written in vain.

**A regression.** A model reviewer saw that with 1.25 s a request every write takes 5 s, so after an outage such a store needed 16 rounds to get a second write, and minutes to keep up.
Now a write of under 10 s also adds its bytes if it took under 1.5 times the fastest one since the window fell. Concurrent writes do so only if the store does not queue them.
With 1.3 s a request, 2 MB/s of checkpoints and an outage of 8 s, the backlog is gone about 40 s after the outage. It was still growing after 55 s with the slow growth, and took about 20 s without any window. The slow store above now drains in 101 s.

**Rejected.** Shrinking after every slow write would throttle a store that has a high latency and works today. Without any growth after slow writes, such a store would stay at one write.
Shrinking after every failure would slow a fast store whenever a follower dies. A longer timeout only moves the threshold, and keeps readers behind the queue.

**Cost.** Nothing until a write times out or every server fails. After that a healthy store needs four rounds of writes to get 16 at once. One whose single write takes 10 s or more still gets the slow growth. On a slow store the slow growth ends in another timeout every few minutes.
A store that cannot take one object in 20 s, and queues it without reading the body slowly, still gets none.

**Tests.** `TestBacklogDrainsIntoAStoreThatTimesOutUnderAFullWindow`, `TestWindowReopensQuicklyUnlessTheStoreQueuesWrites`. The serial probes have no test.
