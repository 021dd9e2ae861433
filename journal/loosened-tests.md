# Tests that were loosened after a failure, and the validator's exemptions, could hide faults

A model reviewer listed the tests that became weaker between 0.1.0 and 0.2.0, and the exemptions of the fault suite's validator. Another model, which
had written none of those tests and none of the fixes, checked each against the code of 0.3.0. No stricter check showed a new fault.

## Made stricter

| Check | What could pass | Now |
|---|---|---|
| Writes while the daemon is stopped | Any write past the grace window | The exemption went with [its fault](bugs/stopped-daemon-writes-past-grace.md) |
| Checkpoints from before a backup | A corrupt head under `--keep-last`. This **did hide** [a fault](bugs/known-restored-backup-is-corrupt.md) | The new fault `newest-backup-restore` allows no corrupt checkpoint and no report of a missing pack. `catalog-restore` restores an older backup on purpose and keeps the exemption: 5 of 5 such rounds had corrupt workspaces |
| Stale leases after a restore of the catalog | A checkpoint of a mount that began between the backup and the restore | Only a lease that the restored catalog granted may save |
| Linearizability after that restore | Anything | It holds for new workspaces. For older ones the model still lacks the jump in sequences |
| A failed restore | Any contents, after all codes but four | The mount must be unchanged, except after `fenced`, `internal`, no reply, or a result that the catalog has lost |
| A rejected discard | A mount that vanished | The mount must stay |
| `TestInvalidMembershipChangesAreRejected` (e4c4ffb) | Its wait **did hide** [a fault](bugs/remove-server-counts-dead-voter.md) | The wait is gone. 100 of 100 runs pass, 40 of them with the race detector |
| `TestMixedLoadFollowsRealMountsThroughAnOutage` (fd4b275) | 13 quick successes in 14 turns | The median turn must fail or wait. In six runs 10 to 12 turns failed. A turn may rightly wait, so no failure is required |

Six cases of `TestExemptionsCoverOnlyTheirCases` fail with the earlier rules. With the new ones, 35 rounds with 457 faults and 48,912 acknowledged
checkpoints had no violation; 15 of the rounds restored the newest backup. They had no rejected discard, and no restore that failed with `busy` or `internal`,
so only scripted histories have exercised those branches.

My first attempt removed the exemption for backups altogether. That would have ended the only test under load of a catalog that has lost packs.

## Left as they are

| Check | Why |
|---|---|
| Two tests of mapped files do not run on Linux 6.1 (4cc7d6e) | **Both still fail there.** Ordinary mapped files are now stopped on 6.1 too. What remains is a write through an open descriptor to a database's mapped lock table or to an unlinked file, without the BPF deadline. The manual named only the latter |
| BPF guests have one processor (287f690), and other tests have no BPF (d6a79d6) | **Not settled.** I did not try to reproduce the lockup, and this machine may load BPF only in guests. No test runs the programs on several processors |
| A read may fail at once when a store outage is 12.5 s old (e0f6d2c) | A read [shares the timeout](bugs/lookup-waiters-unkillable.md) of one that has just failed, so its own duration proves nothing. The history does not say what was cached |
| Reads may fail for 5 s after a daemon's restart; reads and outages are unchecked without fault records | Mounts return after the daemon does, and without records the validator cannot tell an outage from a fault |
| `outage` requires no rejection | An isolation lasts about 6 s, and a call may wait for its end. `test/e2e/lease_test.go` requires `unavailable` |
| Temporary files of a restore (79e9042, 8ef79b1) | They are ignored only in a fenced mount or after an old disk, and never in a checkpoint |
| The suite discards kept layers after a restore of the catalog (519bd95) | Such a layer can be the last copy of a lost checkpoint, so the host must keep it |
| `cluster restore` is retried (540ab8e) | Only after `unavailable`, which changes nothing |
| Each restore call allows one entry beyond `--keep-last`, and over 16 end the check of overwritten checkpoints | A failed restore saves first. The first half can hide only surplus retention, and the traffic retires a workspace at 24 checkpoints |
| `TestChecksCatchBugs` has no staging (4b4acb1) | With staging it caught each of its five bugs too, in two runs of two |
| Four end-to-end tests have no staging (20ba66a) | They test checkpoints that wait for the store. Staging has its own tests of an outage and a replaced bucket |
| `TestOverlayShowsSnapshot` (27e630d) | It passed 40 of 40 runs with no request in any later fork, but the cause of its rare failure is still unknown. It counts requests; contents are checked as before |
| `TestStatusShowsEachMountsOwnReadsBySource` (53f5c36) | The first try read from the peer in 20 of 20 runs. A slow peer is rightly skipped, so the retry stays |
| `TestCloneOfARunningHostIsFenced` (20b95c7) | `TestStalledOriginalIsFencedByItsClone` covers the other outcome |
| Bounds of reads from peers and S3 (4ae4449, 5938620) | They follow timeouts that were raised on purpose |
| The sweep in `TestConcurrentAttachAndDetach`, the fleet cache's disk and waits, repeated captures (27e630d, eefd9fb, a4aca3e, edcea9f) | They set up the tested state, and each try keeps its assertions |

## Tests of 0.2.0 that changed since

Two changes had lost strictness, and both are repaired. The supervisor's test of a freeze went with its code, and nothing showed that a freeze ends while
the worker hangs: `TestVolumeIsThawedAfterFreezeTimeout` does, and fails without the helper's timeout. The catalog's fixture let some rejected commands
write any row; it now allows only those of the request id.

The validator has two new exemptions, each for behaviour that a fix requires: the target of a failed restore may stay beyond `--keep-last`, and a mount is gone
after a repeated unmount that reports its checkpoint as lost. Two bounds on cost went with fixes: the count of GETs in a storm of checkpoints
([read-back](read-back.md)), and the mtimes of newer, unchanged files [after a restore](bugs/restore-stale-build.md).

## Tests that changed after fe583cb

A third model, which wrote none of these changes, read each of them up to 93644c3. It found none that hides a loss or a wrong result.

| Weaker check | Verdict |
|---|---|
| `TestCachedNamesOfAHardLinkAreListedWithoutTheStore` counts the links before the outage | Its first form would still fail. A snapshot that is first mounted in an outage needs every directory with a hard link, which is a [recorded cost](bugs/hard-link-checkpoint-needs-store.md) in availability |
| `TestNoSessionStartsUntilItsFlushBasesAreSaved` injects another error than a full disk | A fix requires that. `TestFullDiskDelaysOnlyTheSaveOfFlushBases` has the full disk |
| `TestRunningCloneReleasesOnlyItsOwnMounts` and `TestCloneReleasesNoBaseThatOnlyItsOriginalHolds` let the workspace go (7fef932) | That fault is [open](bugs/clone-releases-trimmed-base.md), with a marked test. The pins are still checked |
| `TestRemovedHostIDStaysRejectedAfterARestore` waits for the store's record | The wait skips a [recorded gap](bugs/restore-readmits-removed-host.md): a removal was acknowledged after 2 s without that record. The gap and the wait are gone |
| `TestRemovalByIDRejectsANameThatOnlyAnOlderLapsedIDShares` gives all ids one address | A fix requires that, and another test has two addresses |
| `TestBusyWriterOutsideThePIDNamespaceOfTheDaemonIsSaved` takes 10 checkpoints, not 100 | It passed with 100 too, in one run |
| `TestWritersResumeAfterWorkerDiesInPause` lost its case of inode locks (b79d0c0) | That case passed 5 of 5 runs, outside a guest. `TestInodeLocksEndWithTheirWorker` replaces it, without a busy writer |
| `TestRestoreKeepsARenameOverAFileOfTheBaseThatItDeletes` expects the job's `mv` to fail at the last step | The fix rejects it there. The job's file is checked at both steps |
| `TestLinkedWorktreeOfAForkCommitsIntoThatFork` reads the parent in its container | The parent keeps git's absolute paths now. Its commits are checked as before |

These are as strict as before: the tests that now kill the watchdog with the daemon, and so keep their case of a replaced overlay; the [session of the cloned host](bugs/clone-starves-in-fault-test.md);
the [wait for a second copy](bugs/read-source-test-precedes-second-copy.md); the [earlier reading of a deadline](bugs/deadline-test-waits-for-paused-worker.md); and the split of the guests.
Two new tests of `internal/layer` run in no guest. The list of tests without the race detector is unchanged.

These are stricter: no read may fail while a daemon is killed or paused, so the 5 s above now follow only a reboot or a wrong store; killing a node no longer aborts its FUSE connection after 0.5 s;
and `TestBusyWritersOfAMappedFileAreStopped`, one of the two tests of mapped files above, now runs on Linux 6.1. The retries of `TestOnlyOneOfTwoNewCatalogsUsesTheStore` accepted a call that the second catalog had acknowledged. They no longer do, and it passed 5 of 5 runs.

## Tests that changed after 2bfc7214

A fourth model, which wrote none of these changes, read each of them up to 5a5eb2e9. Three could hide a fault, and are strict again. The stricter checks showed none.

| Weaker check | Verdict |
|---|---|
| The fault suite suspends the connection's timeout during a restart (38ab88e3) | **Could hide a timeout that expires early**, since the end-to-end tests suspend it too: with a timeout of 0, all 22 tests of crashes, recovery and the watchdog that I ran passed. `TestConnectionTimeoutDoesNotExpireEarly` fails then. A restart that takes over 30 s still goes unreported, since the suite cannot tell it from overload |
| A hold lasts 300 s in the tests of inode locks, and in their worker (981c37ba) | **Could hide a hold that ends minutes late.** Two bounds had grown from 10 s to 300 s, and are now 30 s. `TestWritersResumeAfterWorkerDiesInPause` had no bound, so the timeout could stand in for the worker's death; it has 30 s now. The other tests are stricter, since no timeout ends their holds |
| `TestImportBehindAnotherImportGetsNoFinalError` lost its case of a first import (d51149b5) | **Could hide a final error** for a workspace with no head, which takes another branch. The case is back, and passed 5 of 5 runs |
| `TestDrainTrimsNoCheckpointOfAMountInUse` lets an idle mount with excluded files be saved (165687a9) | The fix requires that, and `--keep-last` trims it like any idle mount. The mount in use is checked as before, and so is its warning now |
| A guest boots again (f4357d8c) | Only if qemu exits with 0 before a line that precedes all of Tine's code. The cause of that one failure is still unknown |
| The benchmark omits a canceled renewal (36eed53a) | Only the host's `Stop` cancels one, and a timeout still counts |
| The suite removes replaced instances before it checks deletions; their pins no longer expire (ae7a3185) | That is the [operator's step](bugs/clone-releases-trimmed-base.md) which the fix requires, and only in rounds that lose disks. It can hide a needless pin there, [a known issue](bugs/old-disk-leaks-pins.md), but no loss |
| The collector's soak test loses no reply during its first import | That import is setup, and may rightly fail as `unavailable` |
| `TestBackupWithAStagedPackRestoresWhole` stages its pack after the backup has begun (8cc3d4f5) | A backup now waits for earlier packs, so only this order reaches the tested case |
| `TestIDsGrowWhicheverBackupIsRestored` counts restores, not their records | The count is only a wait. The ids are checked as before |
| `TestUnmountKeepsTheLastCopyOfALostPack` lets `unmount --checkpoint` succeed | That now repairs the loss, and another host verifies the result |
| The upgrade script uses each host's own `run`, and ignores restored mtimes in a fork (f15774fe) | The new `run` on a daemon of 0.1.0 gives `unsupported`. The script no longer tries it on 0.2.0; by hand it worked there, and on f4357d8c. Contents are compared as before |
| `TestPagerReadsTheTerminalAfterAPrompt` is gone (450f298e) | Its fix was undone. The bug is [open](bugs/prompt-stops-pager.md), with a marked test of a script |
| The marked tests of a large mount's mtimes and of a layer without inodes have larger inputs | Their old cases are fixed, and have passing tests |

Running the guests, and the tests that make mount namespaces, by themselves changes no assertion. `make test` still runs them all.

## Tests that changed after 5a5eb2e9

A fifth model, which wrote none of these changes, read each of them up to a1c272b7. One could hide a failure, and no longer can. Three others still check less than before.

| Changed check | Verdict |
|---|---|
| A guest [boots again](bugs/guest-locks-up.md) after a lockup | **Could hide a test that had failed earlier in that boot.** Such a guest no longer boots again. **It can still hide** a rare lockup of the kernel that Tine causes |
| `TestFirstImportOutlastsItsTimeoutOnASlowStore` is gone | It could pass only on a fast machine. Its replacement has a fake leader, so nothing checked the leader's count; `TestClaimCountsTheRequestsThatTheStoreHasServed` now does. **No test shows** that the daemon makes the call |
| The suite discards [the kept layers of an old disk](bugs/old-disk-revives-kept-layer.md) (f6df3010) | Only on that host, and of mounts from before its return. **It can hide** a layer that was needlessly kept there, but no loss: the read-back follows. The trigger was seen once, and never reproduced |
| The differential test lists untracked files without git's cache when the monitor is off | The old form did show a wrong result, which has since been [fixed](bugs/untracked-cache-misses-same-second.md), and the test is strict again. Tracked files, seeds and every status with the monitor are compared as before |
| The fixtures of `gc` and `snapshot` give [rewrites an hour](bugs/space-test-depends-on-rewrite-budget.md) | Workloads and bounds are the same. The default budget bounds optional work |
| The test of [a paused Garage node](bugs/garage-test-misses-paused-node.md) pauses all three at first | The assertions are the same, and a third of the uploads now always reach that node |
| `TestBackupThatAnotherLeaderHasEndedGetsNoManifest` makes one try | Stricter: any error passed before, its own timeout too |
| `TestFlushedPackIsRecordedBeforeTheRestOfItsBatch` waits longer | The rest of the batch is held for the whole wait, so the bound proves nothing |
| `TestFileBeyondTheMemoryBudgetIsCapturedOnFullDisk` has random content; the marked tests of a worktree and of a TTL have other cases | Their old cases are fixed, and have passing tests |
| `TestRebootReleasesAForkThatWasInFlight` moved to `test/e2e`; `TestRepeatedForkThatCannotBeMountedGetsAFinalError` mounts its first try | The fixes need a real host, and delete a workspace that was never mounted. Another test checks that deletion |
| `TestCorruptObjectNeverReachesAJob` expects two errors; `TestForkCreatesItsLayerDuringTheFlushAndAttachesAfterIt` holds the flush until an earlier step | Fixes require both. The count is still exact, and the attachment still follows the flush |
| The simulated network ends a connection with its node; a stalled write blocks signals; a measurement of space holds the allocator | They set up the tested state, and change no assertion |

The same model read the tests that were added after ca63b7f6 for ways to fail by chance, and made these changes itself. No other model has checked them.

| Test | Change |
|---|---|
| The fault suite's check for kept layers before a restore of the catalog | It skips the layers of an old disk too, by the rule above. `TestRandomFaultsWithoutStaging` may draw both faults. No run has had such a layer |
| `TestGitSurvivesTheWorkersDeath`, an older test | It failed with the delay below. It now waits for the new worker's watch, which only makes git faster here, with commands that write no index |
| `TestLeftoverBelowAWrapperGetsSIGTERM` | It waits until the signalled process has closed its output. `timeout` could exit before its child; that was reasoned, not seen |
| `TestWatchdogStopsWritesToAnOverlayThatLeftItsPathBeforeTheCrash` | Its last write created a file, which an empty directory accepts too. It now truncates the mount's file |

Repetition found no failure: 4 runs of each new test on a cluster, 10 in `internal/layer`, and 40 with the race detector in 13 other packages.
A delay of 4 s in the goroutine that renews the watch on git's files did: two tests of worktrees then failed, because a restore returned before that watch. That is a fault of the product, so no wait was added.

## The last reviews

A sixth model, which wrote none of these changes, checked the fifth's own changes and the last ones to other tests.

| Changed check | Verdict |
|---|---|
| The fault suite skips an old disk's layers before a restore too (adc1e2c0) | **Looser**, but acceptable. The exemption covers every kept layer that was mounted before that host's last return on an old disk |
| `TestGitSurvivesTheWorkersDeath` | Slightly looser, and justified |
| `TestRepeatedForkFailsWithoutItsControlSocket`, `TestDatabaseReaderOutlastsTheGraceWindow`, `TestJobPathOfAKilledRunIsNotGeneratedWhileItsChildSurvives` | Stricter |
| `TestLeftoverBelowAWrapperGetsSIGTERM` called `terminateDescendants` with no delay | **Would have passed** if `terminateChildren` never signalled a deeper descendant |
| `TestForkCreatesItsLayerDuringTheFlushAndAttachesAfterIt` | **Passes without the wait for the flush**, as it did before 64c9da33 |

A seventh model closed the last two gaps, and no other model has checked that. The first test now calls `terminateChildren` on a simulated clock, and fails if the deeper descendants get no signal.
The second is unchanged, since only a delay could show that a fork is waiting. The new `TestForkAttachesNothingIfTheFlushFails` fails without the wait.

The seventh model also read e5843e8c, which it did not write: the fault suite's scan [lists a restore's locks below their staging directory](bugs/fault-scan-follows-restore-lock.md). It ran no fault test for this.
**The suite is as strict as before about lost or wrong data.** The workload creates no symlink, so its own files, locks included, are compared as before. A lock is excused only if its target has the form of a staging directory's name,
and only where that directory is: in the rescue of a fenced restore or of an old disk, and in a scan while a replay may resume. It is slightly looser in two ways:

- There it accepts a lock whose staging directory is gone, since the scan does not check that the directory exists.
- A lock that was listed but could not be read failed the scan as a file error, which is no violation. After this review it is "listed but absent" again.

## The three looser checks of the fault suite, tightened

| Check | Was | Is |
|---|---|---|
| A host's restart | The connection's timeout of 30 s was suspended, so the tested daemon differed from the shipped one | The timeout runs, and a restart of over 30 s fails the run |
| A restore's lock | Any symlink named `*.lock` was listed under the directory that it names | Only if that directory exists |
| An old disk's kept layer | Every layer that was mounted before the disk's return was exempt | Only one whose status says that the catalog has no record of its mount |

## Tests that changed after e982b66b

An eighth model, which wrote none of these changes, read those up to 1ab2e9e1 in `test/fault`, `test/git`, and the packages below `internal/` for layers, captures, restores, stores and git.
It did not run these tests. It found none that hides a loss. The three checks above are as strict as their table says, and the suite's new check of the scrub only adds to it.

| Changed check | Verdict |
|---|---|
| The validator accepts one `corrupt` for an unclean stop per mount and power loss (3e2fe09f, 04d766fb) | **Looser**, as the fix requires. Lost synced writes are still found. It does not check that the named file had an unsynced write, so **it can hide** a needless report. A replaced disk arms it too |
| `TestCaptureSeesStoresThatAreRevertedBetweenItsReads` lost its mark, and its stores stop once the capture freezes (c8a54cdc) | **Narrower** than the marked test: it has mapped and unknown access, but no direct writes, which would have to overlap. A freeze does end pending faults, so the reason holds. The simulated pause is trusted here |
| The other tests of `newUnpausedTracker` have direct access instead of the default | **Narrower**: they no longer take the default's path, which now freezes. Their assertions are the same, and the test above has that path |
| `TestStoresThroughMappingAreSaved` expects a pause for a mapping of several pages | Exact in both cases, and the saved bytes are checked as before. It gives up a bound on cost, which the fix requires |
| `TestFailureOfADeviceOutlastsItsMountAndFsck` expects a suspect file, not a failed layer; so does the formerly marked test of a reboot | **Looser**: such a layer can now be saved with zeros after one rejection. That is the documented mitigation, since this failure cannot be told from a power loss. The first test's failure was permanent in 0.3.0, so that case has lost protection. A failure whose record survives is still permanent |
| The marked tests of a held symlink and of `chmod` in a large layer are gone (30811e65) | Their replacements need the BPF deadline, and run only in a guest. Without it, `TestLargeLayerReportsItsUnflaggedFiles` checks the report and the later rejection, and **no test has a symlink that was held before the switch**. With `bpf_deadline = false` both faults remain, under the general limit of that setting |
| The marked test of stores to shared memory is now two tests that expect some stores to succeed | A limit replaces the bug. The first has nine exact cases, and the second shows that a capture is unaffected. The reason holds |
| The tests of lock tables write a real header first, and use other offsets | As strict: the product now tests that header |
| `TestReusedDeviceNumberIsNoOverlay` and `TestRegistryPrunesOnlyItsOldestOwnerFiles` are gone | Their code is gone. The two remaining tests of detached overlays still require that nothing is left |
| `TestReplacedExcludedFileMovesWithItsParentAfterARestart` became seven cases | Stricter: it reopens the layer, and compares contents. No case has a layer of 0.3.0, or a restore between the renames; in both, a run of real processes lost the excluded file's saved version |
| `TestOldOutputStaysStaleBeyondTheCopyLimit` and `TestStaleOutputStaysStaleOrIsRejected` expect a rejection (81dd23cb) | Stricter than a warning, and the mount must be unchanged. But "too many files" now succeeds, so only the free space causes a rejection here, and **no test of this package reaches the limit of 1 GiB** |
| The fixtures of `TestRecentOutputStaysStaleBeyondTheCopyLimit` and `TestCopiesForNewTimesLeaveHalfOfTheFreeSpace` say that git tracks the old files | **Narrower**, as the new rejection requires. The untracked case is in the row above |
| `TestRenamedDirectoryIsRenamedBack` uses `--mtimes=stored` | **Narrower**: the default mode no longer renames back. The changelog states that cost |
| `TestOutsideWorktreeFollowsRestoresRescuesAndExplicitRepairs` repairs the rescue's worktree, and `TestOwnerRepairsAnOutsideWorktreeThatItListedBesideAnUnwritableMount` uses a forced mount, not a rescue (69b38f36) | A rescue rightly owns no worktree now, and `TestRescueKeepsTheOutsideWorktreeOfItsSource` checks that. The first also requires that `prune` keeps it |
| `TestOutsideWorktreeIsKeptAfterARestartAndInAReadOnlyMount` lost its wait; the differential test's status without the monitor uses the untracked cache again | Stricter |
| `TestOnlyAnOldGitLosesTheMonitor` counts trivial replies, not the hook's failures (3240af93) | As strict: the hook no longer fails. Its own reply would count as 0 too, but the added `count_examined` excludes that for `status`. **Nothing excludes it** for `diff --stat`, or for a new git's `diff HEAD`; that would cost only time |
| `TestReplyGoesOnlyIntoAPipe` expects the hook's own reply in the file, not an empty file | As strict: a reply of the daemon would come first, with another token |
| `TestStatusWithoutTheMonitorSeesTwoChangesInOneSecond` and the tests that only lost their marks | Stricter. The first now compares the whole status, in three settings |

The renaming of `Sealer` to `Enforcer`, the new return values of `EstimateReadOnlyDuration` and `FindEvidence`, and the additions to `FuzzReadIndex` and the S3 fixture weaken no assertion.

### The other packages

A ninth model, which wrote none of these changes, read those up to 892d66bf in `test/e2e`, `test/recipes`, `test/operations`, `test/kernels`, `client`, and the packages below `internal/` for the catalog, the host,
leases, the server and collection, and those after 1ab2e9e1 in `test/fault`. It read the hunks that remove or replace a line, and did not run these tests. It found none that hides a loss.

| Changed check | Verdict |
|---|---|
| `TestBusyMappingOutsideThePIDNamespaceOfTheDaemonIsSaved`, a marked test, is gone (b123d2c7) | **Looser.** The daemon now rejects a caller outside its PID namespace, but a writer there needs no call. The fault remains as a stated limit, and no test here shows that its checkpoint is `unavailable`. The test of system calls still has ten checkpoints |
| The three other tests of a caller outside that namespace became one, which expects `unsupported` | The contract changed, and the changelog says so. It checks that nothing was created |
| The marked tests of a dead watchdog and of a watched symlink left the ordinary suite (30811e65) | **Narrower**: they need the BPF deadline, and run only in a guest. Their replacement holds the symlink in a layer's test, so no daemon's outage has an inotify watch. Without BPF the faults remain |
| `TestEffectsChangeOnlyWithTheFormatVersion` has `-update-digests`, and replays version 4's logs as version 5 | **Looser** until the release: the flag accepts any new effect, and only its help text forbids that later. Those logs have no token, route or other command of version 5, so **a change of their effects is not detected**. The test of earlier versions is stricter by one file |
| The catalog's fixture requires an empty batch only for the rejection of a private request id | As the new contract requires. Every rejection must still change only request rows and the clock |
| Two tests of a rejection that blocks earlier tries, and the client's tests of the send time, are gone (4dd834b2) | Their mechanism is gone. Four tests in `rejection_test.go` check the stronger rule, and the late deletion now also requires that the id stays rejected |
| The model's check for leaked rows allows the event table | Justified. `TestNewEventDeletesTheOldest` checks that table's bound |
| `TestOnlyMountsOfAnotherInstanceKeepTheirPins` reports its mount as ended | The old form released an unclaimed mount, which was the bug. A new test keeps that effect for version 4 |
| Five tests of publications and staging with hosts of 0.2.0 or earlier are gone (10480f36), and `TestClientKeepsItsFirstGenerationAfterARestore` | Their code is gone. `TestServersRejectAHostBelowTheMinimumVersion` checks the rejection that replaces it |
| A response without a generation is `outcome_unknown` after a restore, not `failed_precondition` | Stricter overall: it is exact for both orders of upgrade and restore, and neither may report success |
| `TestRestoreInAnOutageKeepsTheLastCopyOfALostPack` expects success, not any error | Stricter: the same digest must be in another pack. It does not read that copy back |
| `TestForkAttachesNothingIfTheFlushFails` looks for `FinishLayer`, not `Mount` (97ee3830) | **Looser alone**, since it no longer observes the attachment. The test beside it requires that nothing is attached at `FinishLayer`, so the two are as strict |
| The tests of activation became tests of one commit and of a lost reply; those that deleted a map entry restart the worker | Stricter: the order of the steps is exact, and the restart is real |
| `waitForReaper` waits until no reconciler has a step, instead of deleting two forks | It trusts the product's own state. A test that requires a deletion still fails if there is none, but one that requires a workspace to stay **can miss** a deletion that the reconcilers do not yet know of |
| `TestReaperKeepsAWorkspaceThatWasUnmountedDuringItsStep` unmounts during the lease's confirmation | As strict: there is no list of a pass any more, and that is the remaining race |
| `checkNothingIsLeft` requires no record and no layer | Stricter: removed ones passed before |
| `TestRebootReleasesAForkThatWasInFlight` expects the fork to be finished if it has its lease | The contract changed. A mount that no caller has received now stays until somebody unmounts it, and the changelog says so |
| `TestWriteThatFailsAfterACrashIsReportedAfterAReboot` saves after one rejection | **Looser**, as for the layer's tests above. The watchdog's record of the failure is no longer checked here. The repeated request id must be rejected too |
| `TestStartOfALostForkHasNoSecondMeaning`, `TestRestartedLeaderKnowsAnOftenForkedWorkspace`, the repeated unmount on another host | Stricter: each has an exact result |
| The tests of a stale excluded output and of an immutable file expect a rejection; one test of a warning uses `--mtimes=now` | Stricter than a warning, and the first still builds in a fork |
| `TestForkFailsIfItCannotBeHiddenFromAJob` forks at a chosen path; two tests of a killed runner's survivor use `--no-isolation` | **Narrower**, with reason: a generated path needs no hiding, and an isolated job has no survivor |
| `TestSurvivorOfARemovedJobCannotReachTheNextMountAtItsJobPath` requires the same path, not another | As strict: the late write must still be absent, in the harder case |
| `TestRunWithoutRoot` succeeds without propagation; six tests of terminals also run isolated | Stricter |
| `TestWriteThroughAMappingAfterAnUnmountCanBeRescued` uses a real lock table | As strict: only such a file still takes the store |
| A guest boots again only for a stale breakpoint, not for every lockup | Stricter. On several cores **any** `int3` panic counts as the emulator's, so one that the BPF programs cause now and then could be hidden |
| Seeded inputs, moved tests of limits and of lost packs, the record's legacy test, one wrapped line in `test/fault`, and tests that only lost their marks | No assertion is weaker |

## Tests that changed after 2badc9e7

A model reviewer, which wrote none of these changes, read each change to an existing test or to `test/fault` up to 1cda594b. It did not run these tests, and found none that hides a loss.

| Changed check | Verdict |
|---|---|
| `TestOldDataDirectoryDeletesNoLayerAndInventsNone` deletes the records before it copies the old ones back (2053e644) | **Narrower**, with reason: a discard's record now stays until its release is confirmed, and an old disk would not have it. The old records beside that one are no longer tried. The assertions are unchanged |
| `TestNoRefGetsASecondMeaning` uses `@start` in place of `@0` (27e96bfd) | The contract changed, and the manual says so. The diff and the digest are checked as before. This test does not require that `later@0` is `not_found` |
| The test of a killed `run` expects retained files, not deleted ones (cc56b4b6) | The contract changed, and the test requires the file and the log line. Only the two tests in `retention_test.go` now check that such files are deleted, and they run no daemon |
| The Python case of `TestOrchestratorsAdoptTheSameWinner` moved to `test/sdk` (e617a7a6) | **Slightly looser.** It checks the winner, its files and the remaining workspaces, but not `git status`, or that a second run with the same name fails. The cases of Go and curl keep both |
| `TestBuiltTrunkFollowsTheHistoryOfThisRepository` builds another package (2053e644) | As strict: it has the same assertions, and its wait now has a bound |
| `TestIdleCopyKeepsNoMountFromReturning` allows `.nested` in the mount directory (2053e644) | As strict: `find` still lists everything below that directory |
| The terminal's test has four shells, the monitoring test has a gateway, and the tests of routes, replicas and recovered requests have more assertions | Stricter |
| `findPins` lists the host's mounts in its error; a getter in the gateway's test of rules; `MountID` in an expected mount | No condition is weaker. That id is copied from the result, so it is not checked there |

## The fault suite since e982b66b, read again as a whole

A model reviewer, which wrote none of those changes, read the whole difference of `test/fault` and `internal/dev/devcluster`, and ran the suite. It found no change that hides a loss.

| Changed check | Verdict |
|---|---|
| `TestCheckpointsSurviveTheWritersOfTheirBundles` | **Could pass with no fault**, since a step that is not reached is not counted. It now requires a crash and a pause |
| Every recorder's collection became a full scan | **Narrower**: no ordinary `tine gc` ran under faults. Recorders with an odd index send that again |
| One `corrupt` for an unclean stop per mount and power loss | **Still looser**, and it had no test. Three scripted cases now show its limits. It cannot require an unsynced write, because the daemon may report every layer with data |
| `log-restore`, and `replaceCatalog` in `inject/catalog_restore.go` | As strict: the older restores still name their backup, and only `unavailable` is repeated. The new fault takes the leader's word that the log has arrived, and the read-back checks that. It waits up to 90 s, so **it does not check the log's lag** |
| `scenario/schedule.go` | It only adds `log-restore`, by name. Intervals, weights of older faults and the seeds that restore a catalog are the same. The two faults at a bundle's steps change which faults a seed draws |
| A mutating call stays on its control socket while the mount exists | As strict: on the other socket it was another request. A call that is answered `unavailable` must still have changed nothing |
| The restart's duration, the revived layers, the restore's lock, the scrub, the bundles' prefix | Stricter |
| At most one cluster for two processors, and a session for each recorder | Less contention, and no other check |
| `devcluster` | Gateways and another store. No wait or limit is longer |

The same model added two kinds of traffic. `TestDeletions` has a job that sets a retention policy, and checks what must stay. With `--restore-paths`, half of the restores are of chosen paths,
and the result must have those paths of the ref and all others as they were saved.

Another model reviewed the scan's acceptance of a restore's `commondir` lock, which it had not written. **It is as strict**: the lock counts as a file of its staging directory, so it passes only where that directory does, and one that outlives the directory is an error.
The workload's `.git` has no `HEAD`, so no restore of the suite takes that lock. Only `test/git` checks it.
Three campaigns with that flag, one of them on Garage, had 635 faults, 31,485 checkpoints, 1,373 such restores and no violation. No test of CI sets it, and the check skips a restore if the contents
of a checkpoint that it needs are unknown. The scan now lists a restore's `commondir` symlink like its other locks (7a88a23b), under the same condition.
