package profile

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs"
	"github.com/nuvola-labs/tine/internal/protocol/hint"
)

const trunkID = 7

func listReads(directory string, count int) []access {
	reads := make([]access, count)
	for index := range reads {
		reads[index] = access{lowerfs.AccessRead, fmt.Sprintf("%s/%03d", directory, index)}
	}
	return reads
}

func addSizes(accesses []access) (sized []sizedAccess) {
	for _, next := range accesses {
		sized = append(sized, sizedAccess{access: next, kibibytes: 1})
	}
	return sized
}

// testHostCount makes an access hot at its second miss.
const testHostCount = 4

func getTestHostCount() uint64 { return testHostCount }

func newTestCoordinator() *Coordinator { return NewCoordinator(hint.NewBoard(), getTestHostCount) }

// testJob sends the reports of one job, in a workspace of its own.
type testJob struct {
	t           *testing.T
	coordinator *Coordinator
	header      reportHeader
}

func newTestJob(t *testing.T, coordinator *Coordinator) *testJob {
	return &testJob{t, coordinator, reportHeader{Source: trunkID, Workspace: rand.Uint64(), JobID: rand.Uint64()}}
}

func (j *testJob) sendReport(misses ...access) reply {
	response, err := decodeReply(j.coordinator.HandleCall(report{j.header, addSizes(misses)}.encode()))
	require.NoError(j.t, err)
	return response
}

func (j *testJob) sendIdleReport() {
	j.header.IsIdle = true
	j.sendReport()
}

// runUnrelatedJobs runs jobs that share no access with any other, and returns how many of them were recorded.
func runUnrelatedJobs(t *testing.T, coordinator *Coordinator, jobCount int) (recordedCount int) {
	for range jobCount {
		job := newTestJob(t, coordinator)
		if !job.sendReport(listReads(fmt.Sprint(job.header.JobID), minJudgedMissCount)...).IsExcluded {
			job.sendIdleReport()
			recordedCount++
		}
	}
	return recordedCount
}

func TestJobThatBeginsAlikeGetsTheRestExceptProbes(t *testing.T) {
	coordinator := newTestCoordinator()
	reads := listReads("a", 40)
	first := newTestJob(t, coordinator)
	require.Empty(t, first.sendReport(reads[:20]...).predicted)
	newTestJob(t, coordinator).sendReport(listReads("b", 40)...)

	second := newTestJob(t, coordinator)
	require.Empty(t, second.sendReport(reads[:2]...).predicted)
	require.Equal(t, slices.Concat(reads[3:15], reads[16:19]), second.sendReport(reads[2]).predicted)
	first.sendReport(reads[20:]...)
	require.Equal(t, slices.Concat(reads[20:30], reads[31:39]), second.sendReport(reads[15]).predicted)

	ofOtherTrunk := newTestJob(t, coordinator)
	ofOtherTrunk.header.Source++
	require.Empty(t, ofOtherTrunk.sendReport(reads[:10]...).predicted)
}

func TestDifferenceFromAProfileBecomesAProfile(t *testing.T) {
	coordinator := newTestCoordinator()
	shared := listReads("shared", 40)
	own := listReads("own", 40)
	newTestJob(t, coordinator).sendReport(shared...)
	for _, isPredicted := range []bool{false, true} {
		job := newTestJob(t, coordinator)
		job.sendReport(shared[:10]...)
		predicted := job.sendReport(own[:3]...).predicted
		require.Equal(t, isPredicted, slices.Contains(predicted, own[10]))
		job.sendReport(own[3:20]...)
	}
}

func TestSharedDirectoryInTheMiddleOfAProfilePredictsNothing(t *testing.T) {
	coordinator := newTestCoordinator()
	popular := listReads("popular", 10)
	newTestJob(t, coordinator).sendReport(slices.Concat(listReads("a", 40), popular, listReads("b", 40))...)
	require.Empty(t, newTestJob(t, coordinator).sendReport(popular...).predicted)
}

func TestOnlyAJobThatRepeatsConfirmsAProfile(t *testing.T) {
	coordinator := newTestCoordinator()
	reads := listReads("a", 40)
	newTestJob(t, coordinator).sendReport(reads...)
	requireConfirmation := func(isExpected bool) {
		t.Helper()
		job := newTestJob(t, coordinator)
		require.Equal(t, isExpected, slices.Contains(job.sendReport(reads[20:23]...).predicted, reads[39]))
		coordinator.profiles.Remove(jobKey{trunkID, job.header.JobID})
	}

	diverging := newTestJob(t, coordinator)
	require.NotEmpty(t, diverging.sendReport(reads[:3]...).predicted)
	diverging.sendIdleReport()
	requireConfirmation(false)

	mostlyUnpredicted := newTestJob(t, coordinator)
	mostlyUnpredicted.sendReport(reads[:3]...)
	mostlyUnpredicted.sendReport(append(listReads("b", 40), reads[39])...)
	mostlyUnpredicted.sendIdleReport()
	requireConfirmation(false)

	repeating := newTestJob(t, coordinator)
	repeating.sendReport(reads[:3]...)
	repeating.sendReport(reads[30], reads[39])
	repeating.sendIdleReport()
	requireConfirmation(true)
}

func TestEvictedProfileIsNotConfirmed(t *testing.T) {
	coordinator := newTestCoordinator()
	reads := listReads("a", 40)
	first := newTestJob(t, coordinator)
	first.sendReport(reads...)
	second := newTestJob(t, coordinator)
	require.NotEmpty(t, second.sendReport(reads[:3]...).predicted)
	coordinator.profiles.Remove(jobKey{trunkID, first.header.JobID})
	second.sendIdleReport()
	require.False(t, coordinator.getSampler(trunkID).hasConfirmation)
}

func TestJobsThatNeverRepeatAreSampled(t *testing.T) {
	coordinator := newTestCoordinator()
	require.Equal(t, maxUnconfirmedCount+10, runUnrelatedJobs(t, coordinator, maxUnconfirmedCount+10*sampleInterval))
	require.Equal(t, maxUnconfirmedCount+10, coordinator.profiles.Len())

	ofOtherTrunk := newTestJob(t, coordinator)
	ofOtherTrunk.header.Source++
	require.False(t, ofOtherTrunk.sendReport(listReads("a", 40)...).IsExcluded)
}

func TestSlowJobsAreSampledBeforeAnyEnds(t *testing.T) {
	coordinator := newTestCoordinator()
	jobs := make([]*testJob, maxUnconfirmedCount+10*sampleInterval)
	for index := range jobs {
		jobs[index] = newTestJob(t, coordinator)
		require.False(t, jobs[index].sendReport(listReads(fmt.Sprint(index), minHitCount)...).IsExcluded)
	}
	for index, job := range jobs {
		job.sendReport(listReads(fmt.Sprint(index), maxUnpredictedCount)...)
	}
	require.Equal(t, maxUnconfirmedCount+10, coordinator.profiles.Len())
}

func TestSampledJobsLoadAProfileOnlyAfterItsConfirmation(t *testing.T) {
	coordinator := newTestCoordinator()
	reads := listReads("a", 40)
	newTestJob(t, coordinator).sendReport(reads...)
	runUnrelatedJobs(t, coordinator, maxUnconfirmedCount)
	runSampledJob := func(laterReads ...access) {
		require.Zero(t, runUnrelatedJobs(t, coordinator, sampleInterval-1))
		job := newTestJob(t, coordinator)
		require.Equal(t, reply{}, job.sendReport(reads[:3]...))
		require.Equal(t, reply{}, job.sendReport(laterReads...))
		job.sendIdleReport()
	}
	runSampledJob(append(listReads("b", 10), reads[39])...)
	runSampledJob(reads[3:]...)
	require.Equal(t, maxUnconfirmedCount, runUnrelatedJobs(t, coordinator, maxUnconfirmedCount+sampleInterval-1))

	// Sampling has begun again, and the confirmed profile still serves every job.
	for range 2 * sampleInterval {
		job := newTestJob(t, coordinator)
		require.Equal(t, reads[3:], job.sendReport(reads[:3]...).predicted)
		job.sendIdleReport()
	}
}

func TestNameOfOneWorkspaceNeverLeavesTheCoordinator(t *testing.T) {
	coordinator := newTestCoordinator()
	private := access{lowerfs.AccessMissing, "a/secret-plan.txt"}
	searched := access{lowerfs.AccessMissing, "a/stdio.h"}
	reads := listReads("a", 40)
	first := newTestJob(t, coordinator)
	for range 2 { // These are two mounts of one workspace.
		first.header.JobID++
		first.sendReport(slices.Concat(reads[:10], []access{private, searched}, reads[10:])...)
	}
	for _, isShared := range []bool{false, true} {
		job := newTestJob(t, coordinator)
		predicted := job.sendReport(reads[:3]...).predicted
		require.Equal(t, isShared, slices.Contains(predicted, searched))
		job.sendReport(searched, reads[29], reads[39])
		job.sendIdleReport()
		require.NotContains(t, predicted, private)
	}
}

func TestCoordinatorMemoryIsBounded(t *testing.T) {
	coordinator := newTestCoordinator()
	for index := range 50 {
		reads := listReads(fmt.Sprint(strings.Repeat("x", 1000), index), 1000)
		newTestJob(t, coordinator).sendReport(reads...)
		repeating := newTestJob(t, coordinator)
		require.NotEmpty(t, repeating.sendReport(reads[:3]...).predicted)
		repeating.sendReport(reads[750], reads[999])
		repeating.sendIdleReport()
	}
	require.LessOrEqual(t, coordinator.byteCount, maxProfileBytes)
	require.Less(t, len(coordinator.records), maxProfileBytes/1000)
}

func TestInvalidMessagesAreRejected(t *testing.T) {
	for _, path := range []string{"", "/etc", "a/../..", "a//b", "a\x00", strings.Repeat("x", maxPathLength+1)} {
		_, err := decodeReply(reply{predicted: []access{{lowerfs.AccessRead, path}}}.encode())
		require.ErrorIs(t, err, errcode.Corrupt, "%q", path)
	}
	payload := report{}.encode()
	payload[0]++
	_, err := decodeReport(payload)
	require.ErrorIs(t, err, errcode.Unsupported)
	require.Nil(t, newTestCoordinator().HandleCall(payload))
}

func FuzzHandleCall(f *testing.F) {
	reads := addSizes(listReads("a", 9))
	f.Add(report{reportHeader{JobID: 1}, reads}.encode(), report{reportHeader{IsIdle: true}, reads[:3]}.encode())
	f.Fuzz(func(t *testing.T, first, second []byte) {
		coordinator := newTestCoordinator()
		for _, payload := range [][]byte{first, second, first} {
			_, requestErr := decodeReport(payload)
			_, replyErr := decodeReply(coordinator.HandleCall(payload))
			require.Equal(t, requestErr == nil, replyErr == nil)
		}
	})
}

func TestConfirmedPredictionCountsForTheHotSet(t *testing.T) {
	coordinator := newTestCoordinator()
	reads := listReads("a", 40)
	newTestJob(t, coordinator).sendReport(reads...)
	repeating := newTestJob(t, coordinator)
	repeating.sendReport(reads[:3]...)
	repeating.sendReport(reads[30], reads[39])
	trunk, _ := coordinator.hotSets.trunks.Get(trunkID)
	require.Len(t, trunk.members, 5)
	repeating.sendIdleReport()
	expected := addSizes(reads)
	for index := range expected {
		expected[index].group = groupID(repeating.header.JobID)
	}
	require.ElementsMatch(t, expected, trunk.listAccesses())
}
