# Layers that wait for the store slow a host down without a bound

**Found by** a model tester. Nothing is lost.

**How it showed.** In a store outage each job forked, touched a file of the base, and unmounted with a checkpoint. Its layer had to stay, since only the store has that file's pack.
With 4,800 such layers lease renewals failed, and after the outage a fork took 78 s. By reading, the catalog would reject every reconciliation of a host with over 20,000.

**Cause.** Each layer's reconciler repeated its check every 4 s, with no shared limit. When the store returned, all layers were scanned and deleted at once, each on its own thread. They counted against no limit.

**Fix.** A repeated check takes one of 8 slots, and keeps it for the layer's deletion. The first check after an unmount takes none, so a healthy host is as before, and a new job's layer does not wait behind the backlog.
The sweep skips a reconciler that is running. A host with 10,000 unmounted layers, half of what a reconciliation can hold, rejects new mounts with the error on which a gateway tries another host.

| With 3,000 layers | Before, one run | After, two runs |
|---|---|---|
| Cores that the worker uses in the outage, with no job | 0.34 | 0.08 |
| Goroutines | 13,647 | 6,121 and 6,190 |
| The slowest job after the outage | 4.7 s | 0.1 s |
| Threads after the outage | 1,324 | 17 and 16 |
| Time until all layers are deleted | Not measured | Under 10 s, in the run that measured it |

The machine had more other load in the first column's run, so its times are not comparable. Parking all checks while a probe fails was not built: the slots already bound the load, and need no shared view of the outage.

**Cost.** In an outage a layer that needs no store can wait behind the others, if its first check has failed or the worker has restarted. The limit of 10,000 was tested only with a lower value.

**Tests.** `TestRepeatedChecksOfUnmountedLayersAreBounded` and `TestHostWithTooManyUnmountedLayersTakesNoMount` fail without the fix.
