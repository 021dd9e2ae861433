package gc_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/server/servertest"
)

const (
	churnFileCount = 4000
	churnFileSize  = 2000
	// maxSpaceRatio bounds the store's size in multiples of a fresh import of the live data.
	maxSpaceRatio = 1.5
)

// getChurnPath gives packages of 100 files in modules of 20.
func getChurnPath(index int) string {
	return fmt.Sprintf("package%d/module%d/file%d", index/100, index/20, index)
}

func generateEdits(random *rand.Rand, editCount int) contents {
	edits := contents{}
	for range editCount {
		edits[getChurnPath(random.IntN(churnFileCount))] = generateData(random, churnFileSize)
	}
	return edits
}

// measureChurn returns the worst ratio of the store's size after a collection to that of the first import.
// step edits the workspace or replaces it by a fork.
func measureChurn(t *testing.T, stepCount int, step func(w *writer, random *rand.Rand) *writer) (worstRatio float64) {
	f, _ := newMemoryFixture(t, servertest.Options{})
	w := f.importContents("main", generateFiles(1, churnFileCount, churnFileSize, getChurnPath))
	_, liveBytes := f.listPacks()
	random := rand.New(rand.NewPCG(2, 0))
	var rowCounts []uint64
	for index := range stepCount {
		w = step(w, random)
		if index%5 == 4 {
			f.collect()
			_, storedBytes := f.listPacks()
			worstRatio = max(worstRatio, float64(storedBytes)/float64(liveBytes))
			status := f.getStatus()
			rowCounts = append(rowCounts, status.GetCheckpointCount()+status.GetPackCount())
		}
	}
	t.Logf(
		"worst ratio %.2f; checkpoint and pack rows: %d halfway, %d at the end",
		worstRatio, rowCounts[len(rowCounts)/2], rowCounts[len(rowCounts)-1],
	)
	require.Less(
		t, rowCounts[len(rowCounts)-1], uint64(stepCount/2), "the rows must not follow the number of checkpoints",
	)
	w.requireIntact()
	w.releaseAndDelete()
	f.requireEmpty()
	return worstRatio
}

func TestSpaceUnderKeepLast(t *testing.T) {
	ratio := measureChurn(t, 400, func(w *writer, random *rand.Rand) *writer {
		if w.Attempt == 1 {
			w.fixture.setKeepLast("main", 1)
		}
		w.save(generateEdits(random, 5))
		return w
	})
	require.LessOrEqual(t, ratio, maxSpaceRatio)
}

func TestSpaceUnderAChainOfDeletedParents(t *testing.T) {
	ratio := measureChurn(t, 200, func(parent *writer, random *rand.Rand) *writer {
		child := parent.fork(fmt.Sprintf("generation%d", parent.Workspace.GetId()))
		parent.releaseAndDelete()
		child.save(generateEdits(random, 5))
		child.save(generateEdits(random, 5))
		return child
	})
	require.LessOrEqual(t, ratio, maxSpaceRatio)
}

func TestSpaceUnderAChainOfJobs(t *testing.T) {
	ratio := measureChurn(t, 140, func(parent *writer, random *rand.Rand) *writer {
		parent.fixture.writesJobs = true
		child := parent.fork(fmt.Sprintf("generation%d", parent.Workspace.GetId()))
		parent.releaseAndDelete()
		child.save(generateEdits(random, 12))
		return child
	})
	require.LessOrEqual(t, ratio, maxSpaceRatio)
}

func TestLongChainIsTracedOncePerWorkspace(t *testing.T) {
	f, _ := newMemoryFixture(t, servertest.Options{})
	const length = 60
	w := f.importContents("main", generateFiles(1, churnFileCount, churnFileSize, getChurnPath))
	random := rand.New(rand.NewPCG(2, 0))
	for index := range length {
		child := w.fork(fmt.Sprintf("generation%d", index))
		w.releaseAndDelete()
		child.save(generateEdits(random, 2))
		w = child
	}
	predicted, err := f.host.Collect(t.Context(), &controlv1.CollectRequest{DryRun: true})
	require.NoError(t, err)
	require.LessOrEqual(t, predicted.GetTracedWorkspaceCount(), uint64(length+1))
	require.Equal(t, predicted.String(), f.collect().String())
	w.requireIntact()
}
