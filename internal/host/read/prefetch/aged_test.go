package prefetch_test

import (
	"flag"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/bench/treegen"
	"github.com/nuvola-labs/tine/internal/dev/bench/workload"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

var (
	fileCount   = flag.Int("aged.files", 20_000, "file count of TestAgedTrunkCostsLikeFreshImport")
	commitCount = flag.Int("aged.commits", 1000, "commit count of TestAgedTrunkCostsLikeFreshImport")
)

// measureColdJobs returns the mean round trips and fetched bytes of jobs that each run alone on a cold host.
func measureColdJobs(
	t *testing.T, packs *snapshottest.Packs, root tree.Entry, corpus *workload.Corpus,
) (roundTrips, fetchedBytes float64) {
	const jobCount = 30
	selector := corpus.NewSelector(1, 1000, 1)
	for index := range jobCount {
		runOnColdHost(t, packs, root, func(h *host) {
			for _, files := range selector.DrawWorkingSet(index) {
				for _, file := range files {
					roundTrips += h.readFiles(file.Path) / jobCount
				}
			}
			fetchedBytes += float64(h.waitForFetchedBytes()) / jobCount
		})
	}
	return roundTrips, fetchedBytes
}

func TestAgedTrunkCostsLikeFreshImport(t *testing.T) {
	generated := treegen.New(1, *fileCount)
	contents := snapshottest.Files{}
	for index := range generated.Packages {
		for _, file := range generated.ListFiles(index) {
			contents[file.Path] = snapshottest.NewFile(string(file.AppendContent(nil)))
		}
	}
	var packs snapshottest.Packs
	head := buildSnapshot(t, &packs, contents.GetChange(), nil).Root
	history := generated.NewHistory()
	corpus := workload.NewGeneratedCorpus(generated)
	var uploadedBytes int64
	for range *commitCount {
		changes := history.GenerateCommit()
		edits := snapshottest.Files{}
		corpus.ApplyChanges(changes)
		for _, change := range changes {
			edits[change.Path] = snapshottest.File{}
			delete(contents, change.Path)
			if !change.Removed {
				edits[change.Path] = snapshottest.NewFile(string(change.Content))
				contents[change.Path] = edits[change.Path]
			}
		}
		result := buildSnapshot(t, &packs, edits.GetEdits(), &head)
		head = result.Root
		uploadedBytes += result.GetUploadedBytes()
	}
	agedTrips, agedBytes := measureColdJobs(t, &packs, head, corpus)
	freshTrips, freshBytes := measureColdJobs(
		t, &packs, buildSnapshot(t, &packs, contents.GetChange(), nil).Root, corpus,
	)
	t.Logf("aged / fresh: %.1f / %.1f round trips, %.0f / %.0f KB a job; %d bytes uploaded a commit",
		agedTrips, freshTrips, agedBytes/1000, freshBytes/1000, uploadedBytes/int64(*commitCount))
	require.Less(t, agedTrips, 1.15*freshTrips)
}
