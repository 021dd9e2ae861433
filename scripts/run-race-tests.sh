#!/usr/bin/env bash
# Runs the tests again with the race detector. The end-to-end and fault tests then build their daemons with it too.
# It makes code that handles file data about ten times slower, so this leaves out the tests that do little else.
set -euo pipefail
cd "$(dirname "$0")/.."

# These move gigabytes, make hundreds of thousands of files or calls, or assert a bound on memory, space or requests.
# TestChecksCatch…Bugs test the suite, with daemons that are wrong on purpose.
omitted_tests=(
  TestBulkImportsShareAMemoryBudgetAndDelayNoSmallCheckpoint
  TestCheckpointSurvivesTheLossOfItsHost
  TestCheckpointsWaitForAPausedStoreAndAreUploadedOnce
  TestChecksCatchBugs
  TestChecksCatchStagingBugs
  TestCompatibility
  TestDaemonMemoryFollowsTheChange
  TestEqualContentIsUploadedOnce
  TestFreshStormReadsNoPackFromTheStore
  TestFullHostDiskLosesNoAcceptedWrite
  TestJobFillsTheHostDisk
  TestJoiningStormReadsNoPackFromTheStore
  TestRepeatedDiscardKeepsALaterMountAfterManyOtherCalls
  TestSpaceUnderKeepLast
  TestStatusAndDiffListMoreChangesThanOnePageHolds
  TestWipedStormReadsEachStoredByteAboutOnce
)
# The tests of layer and peer take over five minutes each. Their code runs with the detector in the daemons.
mapfile -t packages < <(go list ./internal/... | grep -vE '/(bench(/.*)?|layer|peer)$')

exec scripts/run-test-groups.sh -race -skip "^($(IFS='|' && echo "${omitted_tests[*]}"))\$" -- \
  ./test/e2e ./test/fault "${packages[@]}"
