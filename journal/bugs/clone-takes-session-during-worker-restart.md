# A clone took the session of a host whose worker was being replaced

**Found** by CI on a slow machine: the fault `host-clone` reported "the clone is not fenced". The real host lost four leases, with "the control service has no record of this mount". Their layers and pins stayed.

**Cause.** The only sign that an original runs was its worker's renewals. That round had a grace window of 4 s, so a newcomer took the session after 3 s without one.

| Second | Event |
|---|---|
| 44.9 to 47.9 | The servers have no leader |
| 46.3 | The supervisor replaces the original's worker, which has not confirmed its deadline |
| 52.1 | The clone serves, 35 s after its start. It was [allocating its headroom](clone-starves-in-fault-test.md) |
| 52.8 | The clone reconciles with no claims |
| 54.1 | The original's new worker serves |

**Options.**

| Option | Result |
|---|---|
| A longer takeover delay, or renewals by the supervisor | A slower machine passes any delay, and every reboot pays for it |
| Reject a newcomer that lacks mounts which the catalog has | An old disk looks the same and must come back. It also misses an original with no mount |
| Reject a `host.json` that has changed its inode | So has one that was moved to a new disk, or restored from a backup |
| Look for the original's supervisor on this machine (chosen) | Its lock of the data directory lasts through every stall and replacement of the worker, and needs no clock |

**Fix.** `host.json` records the path of its data directory. A worker that finds another directory at that path, with the same host id and a running supervisor, fences itself before its first call.
Otherwise it records its own path, so a directory can still be moved.

**What no fix can cover.** On another machine the clone sees only the servers, and they see a silent holder and a newcomer with another boot id. A reboot, or a disk that moved to a new machine, gives exactly those messages,
and must get its session. There the [takeover delay](../cloned-hosts.md) still decides which of the two is fenced. One always is, before it publishes.

**Cost.** Two `stat` calls at a worker's start, and one synced write after an upgrade or a move. The fault `host-clone` now ends at this check, so the tests in `test/e2e/clone_test.go` give the copy its own path, and keep covering the detection through the servers.

**Test.** `TestCloneIsFencedWhileTheOriginalsWorkerIsReplaced` holds the original's new worker at a failpoint. Without the check, the clone connects and forks.
