// Package kernels runs other packages' tests on the oldest supported kernels, under qemu's software emulation.
// The tests with the build tag "guest" run only there: they load BPF programs, or need an old kernel.
package kernels

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster/devclustertest"
)

const (
	layerGuestCount          = 5
	daemonDeadlineGuestCount = 2
	layerCoreCount           = 2
	// bpfCoreCount is for most guests that attach BPF programs. That patches the kernel's code, which with several
	// processors risks errStaleBreakpoint.
	bpfCoreCount = 1
)

// slowLayerTests take from half a minute to many minutes each under emulation.
var slowLayerTests = []string{
	"TestAcceptedWritesSurviveFullDiskWithNoManager",
	"TestBusyLayerSurvivesDiskFilledByAnotherProgram",
	"TestBusyWriterIsSavedBesideStalledWrite",
	"TestChangedSinceCoversRandomOperations",
	"TestCheckpointsConvergeAfterConcurrentOperations",
	"TestCheckpointsEqualMountUnderRandomOperations",
	"TestCheckpointsFollowThePolicyUnderRandomOperations",
	"TestEmptyFilesOnSmallDiskSurviveStalledAllocator",
	"TestEmptyFilesSurviveFullDiskWithNoManager",
	"TestFragmentedFilesSurviveAtTheLimit",
	"TestFullLayerWithManyChangedLinksIsMounted",
	"TestHintedScansEqualFullScansUnderLoadAndRestarts",
	"TestLargeGrowingFileIsSavedWithoutCopy",
	"TestLargeLayerLosesItsUnmarkedFlagsInTheBackground",
	"TestLargeLayerStopsWritesBeforeItsFilesAreFlagged",
	"TestLargeLayerReportsItsUnflaggedFiles",
	"TestLargeWriteSurvivesDiskFilledByAnotherProgram",
	"TestLayerWithNoFreeInodeIsSavedAndMounted",
	"TestManyWritersSurviveFullDiskWithStalledAllocator",
	"TestRepeatedRewritesSurviveStalledAllocator",
	"TestReplacedFileSurvivesStalledAllocator",
	"TestSyncedLayerSurvivesPowerLoss",
	"TestWalkIsEstimatedByTheLayersOwnFiles",
	"TestWriteThatStallsAsFreezeStartsHoldsNoNeighbour",
}

// notificationTests need fanotify to report opens through an overlay, which Linux 6.1 does not do.
var notificationTests = []string{
	"TestCanceledScanLosesNoHint",
	"TestChangedSinceReportsExactPaths",
	"TestDescriptorsOfMappedFilesTakeNoWrite",
	"TestDestroyLeavesNothing",
	"TestDestroyStopsWriterInContainer",
	"TestLostEventsCauseFullScan",
	"TestNeighbourCostsNoScan",
	"TestPowerLossDuringASealLeavesNoImmutableFile",
	"TestRenamedDirectoryCostsNoContent",
	"TestScanCostFollowsChanges",
	"TestSealOfALargeLayerEndsAfterAFailedSync",
	"TestSwitchStopsOtherChangesBesideStalledWrites",
	"TestUnlinkedFilesTakeNoWrite",
	"TestVerificationFindsLostHint",
}

// errorNumberTests expect ENOSPC from a rejected open, which is EPERM before Linux 6.14.
var errorNumberTests = []string{
	"TestLayerOverItsSizeLimitCanOnlyShrink",
	"TestLayerThatFillsTheDiskLeavesRoomForOthers",
	"TestOneLayerCannotTakeAllInodes",
}

// abortTests need a failed write of data to abort the journal, which it does from Linux 6.15 on.
var abortTests = []string{
	"TestFailureOfADeviceOutlastsItsMountAndFsck",
	"TestRepeatedFailureOfAnIdleImageOutlastsItsMount",
}

// xfsTests need a module that the guests lack.
var xfsTests = []string{"TestHeadroomSurvivesRestartOnXFS"}

// recentKernelTests have been verified only on recent kernels.
var recentKernelTests = []string{
	"TestCopiesOfSparseFilesExceedTheLargestFileOfExt4",
	"TestCopyUpKeepsAnMtimeOutsideTheRangeOfExt4",
	"TestDirectWriteInFlightIsSaved",
	"TestHardLinkKeepsItsCountAfterACopyUpInAFullLayer",
	"TestHardLinkKeepsItsCountIfItIsEvictedBeforeItsRepair",
	"TestJobFlagOutlastsTheReadOnlySwitch",
	"TestOverrunEndsWithItsUnlinkedFiles",
	"TestOverrunIsSuspendedDuringARestore",
	"TestSignalDoesNotInterruptACopyUp",
	"TestTreeDeeperThanTheDescriptorLimitBecomesReadOnly",
	"TestTreeDeeperThanTheDescriptorLimitBecomesWritable",
	"TestTrustedAttributeOfAnyEntryGivesAWarning",
	"TestUsedBytesHideNoUnlinkedFileFromTheLimiter",
}

// testCase is one top-level test of the package whose import path ends in program.
type testCase struct{ program, name string }

var (
	mainJobTests = []testCase{
		{"e2e", "TestWorkspaceLifecycle"},
		{"e2e", "TestMountSurvivesCrashesOfItsDaemon"},
		{"e2e", "TestIsolatedJobsNestAndWriteBack"},
	}
	// The first of deadlineTests expects a kernel with no BPF program.
	deadlineTests = []testCase{
		{"layer", "TestDeadlineEndsWithItsOverlay"},
		{"layer", "TestDeadlineRejectsEveryWriteWithNoManager"},
		{"layer", "TestDeadlineDoesNotReverseTheReadOnlySwitch"},
		{"layer", "TestDeadlineStopsConcurrentWritersOnEveryProcessor"},
		{"layer", "TestDeadlineCoversAHeldSymlinkInBothDirections"},
		{"layer", "TestDeadlineStopsChangesBeforeALargeLayerIsFlagged"},
	}
	daemonDeadlineTests = []testCase{
		{"e2e", "TestDaemonExitsUnlessItLoadsTheBPFDeadline"},
		{"e2e", "TestWritesStopWhileTheDaemonAndItsWatchdogAreDead"},
		{"e2e", "TestGraceDeadlineHoldsWhileTheDaemonIsPausedOrDead"},
		{"e2e", "TestRenewalsExtendTheKernelsDeadline"},
	}
	// pauseTests are slow too, but only an old kernel has coarse ctimes, so each gets a guest of its own.
	pauseTests = []testCase{
		{"layer", "TestCheckpointIsPointInTimeUnderEveryWriter"},
		{"layer", "TestCheckpointIsPointInTimeWithoutNotification"},
		{"layer", "TestWritersResumeAfterWorkerDiesInPause"},
		{"layer", "TestBusyLayersOfOneVolumeAreSavedConcurrently"},
	}
	// placeholderTests replace overlays, which Linux 6.1 must do without mounting beneath them.
	placeholderTests = []testCase{
		{"e2e", "TestMountsReturnAfterTheirJournalAborts"},
		{"e2e", "TestPathOfADetachedMountFailsEveryAccess"},
	}
	// sharedDirectoryTests depend on how the kernel moves and revalidates a directory's dentry.
	sharedDirectoryTests = []testCase{
		{"lowerfs", "TestSharedDirectoryCostsOneLookupInTheNextSnapshot"},
		{"lowerfs", "TestSharedDirectoryOutlivesTheCollectionOfItsLatestParent"},
		{"lowerfs", "TestSharedDirectoryIsPopulatedAndFreedAfterItsFirstSnapshot"},
		{"lowerfs", "TestSharedDirectoryIsPopulatedBelowADetachedParent"},
		{"lowerfs", "TestSharedDirectoryExcludesHardLinks"},
		{"lowerfs", "TestSharedDirectoryMovesDuringEvictionsAndRestarts"},
	}
	// batchTests depend on the kernel passing on a directory offset that its cached listing does not have.
	batchTests = []testCase{
		{"lowerfs", "TestPreloadFillsOnlyWhatItIsGiven"},
		{"lowerfs", "TestListingGivesFilesInodesOnlyWhileJobUsesThem"},
		{"lowerfs", "TestJobThatSeeksToBatchOffsetGetsEndOfDirectory"},
	}
	// leaseTests depend on the order of the steps of an open.
	leaseTests = []testCase{
		{"gate", "TestNoWriteLeaseIsGrantedBetweenCheckAndOpen"},
		{"gate", "TestWaitingOpenKeepsWriteLease"},
	}
	noResendTests = []testCase{
		{"supervisor", "TestWithoutResendAKilledWorkerFailsOnlyItsOwnRequests"},
		{"supervisor", "TestWithoutResendAWorkerBlockedInItsOwnMountEndsTheConnection"},
	}
)

func buildPrograms(t *testing.T) (directory string) {
	directory = t.TempDir()
	flags := []string{"-tags", "failpoint,guest", "-buildvcs=false", "-ldflags=-w", "-o", directory + "/"}
	runCommand(t, repositoryRoot, slices.Concat([]string{"go", "build"}, flags, []string{"./cmd/tine"})...)
	packages := []string{
		"./internal/host/layer", "./internal/host/read/lowerfs",
		"./internal/host/supervisor", "./internal/host/layer/writers/gate",
		"./test/e2e",
	}
	runCommand(t, repositoryRoot, slices.Concat([]string{"go", "test", "-c"}, flags, packages)...)
	return directory
}

// listLayerTests returns the tests of package layer that no other guest runs, without excluded, which must exist.
func listLayerTests(t *testing.T, programs string, excluded []string) (tests []testCase) {
	output, err := exec.CommandContext(t.Context(), filepath.Join(programs, "layer.test"), "-test.list=^Test").Output()
	require.NoError(t, err)
	names := strings.Fields(string(output))
	require.Subset(t, names, excluded)
	for _, name := range names {
		test := testCase{"layer", name}
		if !slices.Contains(excluded, name) && !slices.Contains(slices.Concat(pauseTests, deadlineTests), test) {
			tests = append(tests, test)
		}
	}
	return tests
}

func divideTests(tests []testCase, shardCount int) [][]testCase {
	shards := make([][]testCase, shardCount)
	for index, test := range tests {
		shards[index%shardCount] = append(shards[index%shardCount], test)
	}
	return shards
}

// runTests runs tests one after another in one guest.
func runTests(t *testing.T, machine guest, programs string, tests []testCase) {
	script := fmt.Sprintf("cd /guest/programs; export %s=$PWD/tine; uname -r\n", devclustertest.BinaryVariable)
	script += heartbeatScript
	for _, test := range tests {
		// The timeout makes a test that hangs print its stacks.
		script += fmt.Sprintf("./%s.test -test.v -test.timeout=6m -test.run '^%s$' || status=1\n",
			test.program, test.name)
	}
	console := runGuest(t, machine, programs, script+"exit $status")
	t.Log(console)
	require.Contains(t, "\n"+console, "\n"+machine.version+".")
	for _, test := range tests {
		require.Contains(t, console, "--- PASS: "+test.name+" ")
	}
}

func TestOldKernels(t *testing.T) {
	t.Parallel()
	programs := buildPrograms(t)
	var guests sync.WaitGroup // Unlike t.Parallel, it starts every guest at once.
	defer guests.Wait()
	startGuest := func(version, name string, coreCount int, tests []testCase, kernelArguments ...string) {
		machine := guest{version, coreCount, strings.Join(kernelArguments, " ")}
		guests.Go(func() {
			t.Run(version+"/"+name, func(t *testing.T) { runTests(t, machine, programs, tests) })
		})
	}
	startGuest("6.1", "replacement", bpfCoreCount, slices.Concat(placeholderTests, noResendTests, leaseTests))
	alwaysExcluded := slices.Concat(slowLayerTests, xfsTests, abortTests, errorNumberTests, recentKernelTests)
	for version, excluded := range map[string][]string{
		"6.1":  slices.Concat(alwaysExcluded, notificationTests),
		"6.12": alwaysExcluded,
	} {
		for index, test := range mainJobTests {
			startGuest(version, fmt.Sprint("main-job", index), bpfCoreCount, []testCase{test})
		}
		startGuest(version, "deadline", layerCoreCount, deadlineTests, "lsm=bpf", "preempt=full")
		startGuest(version, "tracing-deadline", layerCoreCount, deadlineTests, "lsm=yama", "preempt=voluntary")
		for index, tests := range divideTests(daemonDeadlineTests, daemonDeadlineGuestCount) {
			startGuest(version, fmt.Sprint("daemon-deadline", index), bpfCoreCount, tests)
		}
		startGuest(version, "shared-directory", layerCoreCount, slices.Concat(sharedDirectoryTests, batchTests))
		for index, test := range pauseTests {
			startGuest(version, fmt.Sprint("pause", index), layerCoreCount, []testCase{test})
		}
		for index, tests := range divideTests(listLayerTests(t, programs, excluded), layerGuestCount) {
			startGuest(version, fmt.Sprint("layer", index), layerCoreCount, tests)
		}
	}
}
