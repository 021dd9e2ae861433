# `cluster status` showed time left while staging was full. Fixed.

A model tester filled the disks of two of three servers in a store outage, so that their staging files could not grow past 1 GiB. Checkpoints failed, and the status had a capacity of 1.8 GB and 168 s left.

| Cause | Fix |
|---|---|
| The capacity was the size that each file had registered at its start, as the most to which it may grow | A server reports what its disk allows now. The status takes the smallest reply, and the metric the server's own |
| The use was the catalog's, without packs whose publication had failed | It is that of the fullest file |
| The time is the free bytes over a moving average of the growth. Once packs are rejected the average decays, so the last few bytes gave an ever longer time | With under 1 MiB free, the time is 0 |

Registering again when a disk fills would give hosts and the scheduler the smaller limit too, but it starts a new incarnation, which voids the server's receipts.
