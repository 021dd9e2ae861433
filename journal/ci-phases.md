# Making CI dependable

**Problem.** CI took 16 to 23 minutes, printed no time by phase, and failed on the unchanged release 0.3.0. One run of the normal tests alone took 418 s and 130 CPU-minutes on 32 cores.
Its longest parts were the end-to-end tests, which wait for fanotify groups, and the layer package, a serial chain of 343 s.

| Change | Effect |
|---|---|
| End-to-end tests start one host unless they use two | About 175 clusters need half the fanotify groups |
| Four processes divide the layer package | 343 s became 94 to 210 s for each, on a loaded machine |
| The fault suite gets a quarter of the processors to itself (too few; see below) | No other test competes for its deadlines' CPU time. A phase of its own would have added its whole duration to each pass |
| Every phase runs after a failure too, and its time is printed | One run shows all failures |
| `make check` | 75 s for a change to the mount package, beside other load |

Running the race detector on a tenth of the end-to-end tests, and the kernel guests only after some changes, would save more. Both drop coverage, so neither was done.
The race pass has since found [a fault](bugs/restore-overwrites-lost-pack.md) that the normal pass had missed.

The three intermittent failures each had a cause: [an unseeded input](bugs/upload-bound-of-one-edit.md), [a kernel's treatment of a watched symlink](bugs/watched-symlink-ignores-switch.md), and [the local cluster's clean-up](bugs/clone-detach-in-tests.md).

## The second round

That version took 1,533 s on 32 idle cores: lint 108, tests 428, kernels 377, race pass 618. Five fault tests failed in its race pass.

**The fault suite starved.** Three clusters at a time used 9.5 cores (3,180 CPU-seconds for 26 runs, which took 900 s in sum). CI ran eight on eight cores.
The kernel's autogroups made it worse. Each of about 64 nodes had a session, while the test process and all recorders had one together: an eighth of a core.
The logs agree. A recorder needed 47 to 70 s to write 3,000 small files, so the two minutes for the imports ended before any fault. One cluster was serving 15 s after its start,
and the test process still gave it up as not started. No history had a violation. The restart of a host that took over 30 s has no such proof, but the test process performs it.

| Change | Basis |
|---|---|
| One cluster for each two processors, and a session for each recorder | The race suite had passed alone with 17 clusters on 32 cores |
| The suite gets 32% of the processors, and 44% with the race detector | Its estimated part of each pass's CPU time |
| Three processes divide the end-to-end tests | Their serial tests ran before any parallel one, and the package started late in a list of a hundred |
| Ten guests for the layer tests instead of eight, four for the daemon's deadline instead of two, and systemd's beside the others | On a loaded machine one of each took 245, 233 and 30 s, and a main job's 81 s. A guest with two processors uses about 1.1 cores |
| Lint, and the compilation for both passes, run beside the guests at the lowest priority | Most guests end early. Those two took 108 s, and about 250 s on six loaded cores |

Running both passes with no barrier between them could save one more tail, an estimated 80 s, but mixes their results. It was not built.

**Other failures of that run.**

| Test | Cause |
|---|---|
| `TestSnapshotIsReadWithoutAMount` | `script` runs `$SHELL`, which CI lacks. The tests now get a fixed few of the caller's variables. `TestAttemptHitsGoBuildCache` likewise depended on the `go env` file |
| `TestEditWithinOneClockTickIsSaved` | [A lost edit](change-tracking.md) on a device with whole-second timestamps |
| `TestPrefetchLoadsTheNamedPaths` | Probably an eviction. It passed 60 runs under load, and the machine pages out through DAMON: of 16,384 pages, some were gone a second after their read in 7 rounds of 60. The test still allows no miss, but has three runs to show that |
| `TestWrongStoresAndClonedHosts`, in an earlier run | [The suite's client](bugs/control-socket-request-ids.md) |
| `TestWorkerBlockedInItsOwnMountIsReplaced`, in an earlier run | The killed thread ran only after the resend, and withdrew its request. The first guess, that the new worker cancels it, was wrong: it was still blocked after 1.2 s |

**Lint beside the guests was withdrawn.** In its first whole run three guests timed out, with other work on the machine too. The priority did not protect them: the kernel
divides CPU time among sessions first, and all guests share one. Lint and the compilation now run together, before the guests.

## The third round

Each whole run failed on one other rare test, and took 1,290 s: lint and compilation 221, kernels 291, tests 379, race pass 397.

**Load alone found little.** At a load average of 100 to 160 on 32 cores, the other packages passed with and without the race detector, and so did the fault suite.
Three other methods found the failures.

| Method | How | Found |
|---|---|---|
| Delayed background work | In a scratch copy, a script put a random sleep at the start of each background goroutine of the daemons, and after each of their signals: about 120 places. It was 50 to 450 ms in one run, and 0.9 to 2.1 s in another | Four tests that did not wait, and two faults of the product |
| Repetition | The packages that take seconds ran 12 to 40 times | One test that read a goroutine's state without `synctest.Wait` |
| Margins | A copy of the assertion library logged both sides of every comparison | One count of requests that had tripled. Most other values near their limits are bounded by construction |

The long delays also fail the tests of real deadlines, and those that time a simulated network. Those failures were not counted.

| Test | Cause | Fix |
|---|---|---|
| `TestRacingCommandsFailClearlyAndLeakNothing`: a listed mount had no path | Probably this, since the run left no log. A takeover interrupts the replay of a restore's mtimes, and an unmount gets the mount's lock before the failed `mount` call does. The unmount accepts the changed mtime of a directory, but the later check of the layer did not, and kept it. About 2,000 random unmounts did not reproduce it; a failpoint does | Both checks use one rule. The test prints the cause of a kept layer |
| The same: a data race | A discard closed the directory beneath the mount during a checkpoint's `Readdirnames` | The listing holds a reference of the descriptor |
| The same: records remained | Their deletion waits for a commit of the journal | The test waits |
| `TestWritableMountWithALostBaseHasAStatusAndIsRescued` | Before the first reconciliation a missing pack is `unavailable`, and the status gave no reason for its truncation | Every truncated status has a warning |
| The same, and `TestMountWhoseHeadIsLostDuringItsReplayEndsFenced` | They lost a checkpoint while its unmounted layer still awaited its check, which then rightly kept it | The tests wait |
| `TestWriteThatFailsAfterACrashIsReportedAfterAReboot` | It wrote after a restart, before the mount was writable | The test waits |
| `TestFollowersReportABacklogOnFastAndSlowLinks` | Since the leader takes packs too, its burst of 400 packs was near the threshold. Of four runs each, both followers reported a backlog in none with 200 packs, in one with 300, and in all with 400 | The burst follows from the limits: 669 packs |
| `TestReadOnlyMappingOfADatabaseSeesLaterCommits` | Until the daemon had listed the databases, it could not copy one up through a read-only bind mount. With `--copy-up` it never could | It resolves the path from the opener's mount table |
| `TestPython/gateway` | After a crash between an unmount's commit and its release, the catalog took the mount for fenced, and `delete --selector` skipped the workspace | The claim says that the mount is unmounted |
| `TestMissThatNoSecondEndpointConfirmsIsUnavailable`, and hangs of it and of the peer tests | [The hedge of a stalled read](bugs/unreadable-bundle-object.md#a-get-that-hangs) tripled the requests. It also waited in a `sync.Once`, whose mutex stops the clock of a `synctest` bubble | A `sync.WaitGroup` and a channel |

`requireNoCacheMiss` of the end-to-end tests now repeats a run only if the machine's count of refaults has risen. That is necessary for an eviction but does not prove one of this test's pages,
and on a machine with proactive reclaim it rises every second.

**Compilation.** Every package was compiled four times: for tests and for daemons, each with and without the race detector. The tests had cgo and the daemons none, and the race builds differed in their tags.
Three of the four also compiled Pebble's optional C library for zstd, which no release has. The four ran one after another, with 12 processors busy.

| Change | Effect |
|---|---|
| Linters, tests, daemons and guests use a release's settings: no cgo, and `-trimpath` | One compilation serves all of them, and the two installation tests' dependencies |
| The race tests and the race daemons have the same tags, which leave out the C library | One compilation, beside the linters |
| `go test` runs no `go vet` | The linters have run it |
| The second run of golangci-lint, `go vet` and the scripts' linters overlap, with `GOGC=400` | |

The gain of each was not measured, because no idle machine was available.

## The fourth round

A whole run at a load average of 250 to 390 had one failure. So in a scratch copy a script put a call at 2,500 places of the daemons and the CLI: around each lock, `select` and `close` of a channel,
before each deferred `Close`, and at each goroutine's start. Each process chose a twelfth of them, and slept there for up to 160 ms, less often as a place got hot.
The unchanged tests of `test/e2e`, `test/git`, `test/recipes`, `test/sdk` and `test/operations` ran against that binary. Three of 1,226 failed in the first run and two in the second, and one in a third run of `test/e2e` alone.
Shorter sleeps in the test binaries of most other packages failed none of 1,432 tests.

| Test | Found by | Cause | Fixed in |
|---|---|---|---|
| `TestMountOfARestoredWorkspaceCopiesNoLargeDirectory` | CI | [A descriptor of the worker](bugs/own-descriptor-prevents-swap.md) | Product |
| `TestLargestCommandReplicates` | Load | With the race detector it takes 6 s of CPU time. Beside the other tests of its process, a log write outlasted the 10 s after which a leader resigns | Test: it runs alone |
| `TestCheckpointReportsItsTotalSize` | Sleeps | A capture reports a byte of progress for each 10 ms, which the total includes | Test: it allows for those bytes |
| `TestRestoreBeyondTheInodeLimitIsRejected` | Sleeps | [The restore outran the limit's enforcement](bugs/restore-outruns-inode-limit.md) | Product |
| `TestEveryHostCopiesAnImportWithoutAForkAlsoAfterAllCachesAreLost` | Sleeps | [Stripes that left a host's share](bugs/follower-skips-dropped-share.md) | Product |
| `TestJobKeepsReadingAfterItsDaemonRestarts` | Sleeps | Probably it killed the daemon after `cat` had printed, but before its last request, so the shell never ran the next line | Test: it waits for the exit |
| `TestCrashedRestoreKeepsEveryWrite` | Sleeps | The new worker rolled the restore back before the client's repetition arrived. That then started again, saved the job's write and restored | Test: in that order it requires the write in the replaced checkpoint |
| `TestTotalStoreOutageRejectsOnlyWhatNeedsTheStore`: the first import was `unavailable` | Sleeps and load | Probably two slow renewals made the host back off before the new cluster had marked its store, and a write waits only 5 s for the store id | Product: a host that lacks the id does not back off |

The bytes that `TestWipedStorm` reads were suspected, but are far from their limit of 1.10: in 16 runs the worst case had a mean of 1.078, with a standard deviation of 0.002.

## The fifth round

A commit passed three whole runs of 929 to 963 s, and then failed one of 1,462 s on the same virtual machine. The host had taken processor time away: the machine's counter of stolen time stood at 11,700 s.
Three tests of the fault suite failed in the race pass, all within the same two minutes. Two never finished their imports, so they had no fault.

Seven race clusters on seven processors, beside other load, repeated that:

| Run of the race suite, at a load average of 300 to 600 | Processors for each cluster | Failed tests |
|---|---|---|
| As it was | 1 | 12 of 21 |
| As it was | 2.2 | None |
| With the fixes below, but for the two of the clone | 1 | 6 of 21, all because the imports took over two minutes |

| Cause | Change |
|---|---|
| [The servers resigned in turn](bugs/leaders-resign-in-turn.md), and left gaps of 5 s with no leader | Product |
| [A clone took the session](bugs/clone-takes-session-during-worker-restart.md) of a host whose worker was being replaced | Product |
| Each clone [zeroed 8 GB of memory](bugs/clone-starves-in-fault-test.md) | It gets a small headroom |
| The wait for the imports failed at its first `unavailable`, or after a minute with no progress | None. It repeated its call for the third row above, but a second reviewer, a model, judged that less strict, since it would have hidden the first cause |
| Two processors for each cluster were about one on that machine. Reserving processors does not reserve the kernel's mount and journal locks | The suite runs alone, with five processors for each cluster |
| The other groups ran one test for each of their processors | They get all processors, and run one test for each two |

Running the suite alone is a change of its load after a failure. No limit, seed, workload or rule changed with it, but it loses the incidental starvation that showed the first two causes.

I had taken three green runs for evidence, but all three ran at one speed, and so said nothing of the margin. The table measures the margin: the suite passes with under half of what it now gets.
Admission by measured CPU pressure would adapt to any machine. It was not built, because a cluster's load begins seconds after its admission.

**Random delays.** In a scratch copy, every failpoint slept for up to 400 ms at one call in six. The whole fault suite ran against that three times, beside other load, and one test failed once.
Repeating that test showed faults of the product and of the suite: [a new host took flushed packs for lost](bugs/new-host-misses-flushed-packs.md), and [the checker reported a call that a restore had undone](bugs/checker-reports-undone-call.md).
