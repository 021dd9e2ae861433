package gc_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/servertest"
)

const trunkFileCount = 1500

// getTrunkPath gives each file a directory of its own.
func getTrunkPath(index int) string {
	return fmt.Sprintf("area%d/package%d/module%d/file", index/100, index/10, index)
}

// newTrunkFixture has a trunk that keeps one checkpoint, and has been traced once.
func newTrunkFixture(t *testing.T) (f *fixture, trunk *writer, countTracedNodes func() float64) {
	registry := prometheus.NewRegistry()
	f, _ = newMemoryFixture(t, servertest.Options{
		Configure: func(_ int, config *server.Config) { config.Registerer = registry },
	})
	trunk = f.importContents("main", generateFiles(1, trunkFileCount, 2000, getTrunkPath))
	f.setKeepLast("main", 1)
	trunk.save(contents{getTrunkPath(0): "first"})
	f.collect()
	return f, trunk, func() float64 { return getMetricValue(t, registry, "tine_gc_traced_nodes_total") }
}

func TestReleaseOfATrunkCheckpointReadsOnlyTheNewTrees(t *testing.T) {
	f, trunk, countTracedNodes := newTrunkFixture(t)
	firstCount := countTracedNodes()
	require.Greater(t, firstCount, float64(trunkFileCount))
	overwritten := trunk.save(contents{getTrunkPath(700): "overwritten"}).GetPacks()[0].GetId()
	kept := trunk.save(contents{getTrunkPath(700): "kept"}).GetPacks()[0].GetId()
	forked := trunk.save(contents{getTrunkPath(900): "forked"}).GetPacks()[0].GetId()
	job := trunk.fork("job")
	trunk.save(contents{getTrunkPath(900): "last"})
	f.collect()
	require.Equal(t, [3]bool{false, true, true}, [3]bool{f.hasPack(overwritten), f.hasPack(kept), f.hasPack(forked)})
	job.save(contents{"note": "data"})
	job.requireIntact()
	job.releaseAndDelete()
	f.collect()
	require.False(t, f.hasPack(forked))
	trunk.requireIntact()
	require.Less(t, countTracedNodes()-firstCount, float64(50))
	trunk.releaseAndDelete()
	f.requireEmpty()
}

func TestTrunkThatIsTracedByDifferenceStillGetsRewriteHints(t *testing.T) {
	f, trunk, _ := newTrunkFixture(t)
	_, liveBytes := f.listPacks()
	random := rand.New(rand.NewPCG(2, 0))
	for range 40 {
		edits := contents{}
		for range 40 {
			edits[getTrunkPath(random.IntN(trunkFileCount))] = generateData(random, 2000)
		}
		trunk.save(edits)
		f.collect()
	}
	_, storedBytes := f.listPacks()
	require.LessOrEqual(t, float64(storedBytes)/float64(liveBytes), maxSpaceRatio)
	trunk.requireIntact()
}
