package profile

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs"
	"github.com/nuvola-labs/tine/internal/host/read/residency"
	"github.com/nuvola-labs/tine/internal/protocol/hint"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

const testFileBytes = 100

// testHost is a Service whose Lower records the preloaded reads.
type testHost struct {
	*Service
	t           *testing.T
	mutex       sync.Mutex
	reads       []access
	accessCount int
	preloadTime time.Duration
	attachCount int
	isBusy      atomic.Bool
}

func (h *testHost) Attach(tree.Entry, uint32, uint32) (string, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.attachCount++
	return "", nil
}

func (h *testHost) Detach(string) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.attachCount--
	return nil
}

func (h *testHost) HasPendingRequests() bool { return h.isBusy.Load() }

func (h *testHost) Preload(_ string, accesses iter.Seq[lowerfs.PathAccess]) {
	time.Sleep(h.preloadTime)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for next := range accesses {
		h.accessCount++
		if next.Kind == lowerfs.AccessRead {
			h.reads = append(h.reads, newReadAccess(next.Path, uint64(next.Offset)))
		}
	}
}

// takeReads returns the reads since its last call, once the simulated clock has let all loads finish.
func (h *testHost) takeReads() []access {
	time.Sleep(2 * loadTimeout)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	ownerCount := 0
	for _, trunk := range h.ListTrunks() {
		ownerCount += len(trunk.Owners)
	}
	require.LessOrEqual(h.t, h.attachCount, ownerCount, "only a view keeps a snapshot attached")
	reads := h.reads
	h.reads = nil
	return reads
}

// missReads reports reads of files in root as misses of the mount with tag.
func (h *testHost) missReads(tag uint32, root tree.Entry, reads ...access) {
	for _, read := range reads {
		parent, err := h.config.Reader.ResolvePath(h.t.Context(), root, path.Dir(read.path))
		require.NoError(h.t, err)
		file, err := h.config.Reader.ResolvePath(h.t.Context(), root, read.path)
		require.NoError(h.t, err)
		directory := &lowerfs.Directory{Entry: *parent, Parent: &lowerfs.Directory{Entry: root}}
		h.ObserveAccess(lowerfs.Access{Tag: tag, Kind: lowerfs.AccessRead, Directory: directory, File: file.Ref})
	}
}

type testFleet struct {
	packs       snapshottest.Packs
	coordinator *Coordinator
	// hints is shared by all hosts, unless it is nil.
	hints *hint.Board
	// isStoreDown makes every fetch fail.
	isStoreDown   atomic.Bool
	isMachineBusy atomic.Bool
	fetchedBytes  atomic.Int64
	// isStalled makes every call to the coordinator wait until its context ends.
	isStalled bool
	// preloadTime is how long each Preload takes on the hosts that start later.
	preloadTime time.Duration
}

// buildSnapshot returns a snapshot with a distinct file for each of reads.
func (f *testFleet) buildSnapshot(t *testing.T, reads []access) tree.Entry {
	files := snapshottest.Files{}
	for _, read := range reads {
		files[read.path] = snapshottest.NewFile(strings.Repeat(read.path, testFileBytes)[:testFileBytes])
	}
	reader := snapshot.NewReader(&f.packs, snapshot.ReaderConfig{})
	config := snapshot.BuildConfig{Packs: f.packs.GetWriterConfig()}
	result, err := snapshot.Build(t.Context(), reader, files.GetChange(), config)
	require.NoError(t, err)
	return result.Root
}

func init() { pack.PreallocateCodecs() }

func (f *testFleet) callCoordinator(ctx context.Context, _ uint64, payload []byte) ([]byte, error) {
	if f.isStalled {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return f.coordinator.HandleCall(payload), nil
}

func (f *testFleet) fetchExtents(_ context.Context, extents ...pack.Extent) error {
	f.fetchedBytes.Add(pack.SumLengths(extents))
	if f.isStoreDown.Load() {
		return errcode.Unavailable
	}
	return nil
}

func (f *testFleet) startHost(t *testing.T, cacheBytes int64) *testHost {
	h := &testHost{t: t, preloadTime: f.preloadTime}
	h.Service = NewService(Config{
		Reader: snapshot.NewReader(&f.packs, snapshot.ReaderConfig{}), Lower: h,
		Fetch: f.fetchExtents, FetchShared: f.fetchExtents, Hints: cmp.Or(f.hints, hint.NewBoard()),
		CacheBytes: cacheBytes, Call: f.callCoordinator, IsMachineBusy: f.isMachineBusy.Load,
		JobLoads: &JobLoads{},
	})
	var group sync.WaitGroup
	group.Go(func() { h.Run(t.Context()) })
	t.Cleanup(group.Wait)
	return h
}

func TestStaleProfileLoadsWhatRemains(t *testing.T) {
	fleet := &testFleet{coordinator: newTestCoordinator()}
	reads := slices.Concat(listReads("a", 10), listReads("removed", 10), listReads("c", 20))
	remaining := slices.Concat(reads[:10], reads[21:])
	oldRoot := fleet.buildSnapshot(t, reads)
	newRoot := fleet.buildSnapshot(t, remaining)
	synctest.Test(t, func(t *testing.T) {
		first := fleet.startHost(t, 1<<30)
		first.StartJob(Job{Root: oldRoot, Tag: 1}, nil)
		first.missReads(1, oldRoot, reads...)
		require.Empty(t, first.takeReads())

		second := fleet.startHost(t, 1<<30)
		second.StartJob(Job{Root: newRoot, Tag: 1}, nil)
		second.missReads(1, newRoot, reads[:3]...)
		require.ElementsMatch(t, slices.Concat(reads[3:10], reads[21:30], reads[31:39]), second.takeReads())
		second.missReads(1, newRoot, reads[30], reads[39])
		require.Empty(t, second.takeReads())

		third := fleet.startHost(t, 1<<30)
		third.StartJob(Job{Root: newRoot, Tag: 1}, nil)
		third.missReads(1, newRoot, reads[:3]...)
		require.ElementsMatch(t, remaining[3:], third.takeReads())
	})
}

func TestLoaderLeavesTheRestOfABatchToTheJobThatHasReachedIt(t *testing.T) {
	const listingCount = 4 * batchLength
	const reachedIndex = minHitCount + batchLength + 2
	var reads, listings []access
	for index := range listingCount {
		name := fmt.Sprintf("d%02d", index)
		reads = append(reads, listReads(name, 1)...)
		listings = append(listings, access{lowerfs.AccessList, name})
	}
	fleet := &testFleet{coordinator: newTestCoordinator()}
	root := fleet.buildSnapshot(t, reads)
	fleet.coordinator.handleReport(report{reportHeader{Source: residency.GetWorkspace(root)}, addSizes(listings)})
	synctest.Test(t, func(t *testing.T) {
		h := fleet.startHost(t, 1<<30)
		missListing := func(index int) {
			entry, err := h.config.Reader.ResolvePath(t.Context(), root, listings[index].path)
			require.NoError(t, err)
			directory := &lowerfs.Directory{Entry: *entry, Parent: &lowerfs.Directory{Entry: root}}
			h.ObserveAccess(lowerfs.Access{Tag: 1, Kind: lowerfs.AccessList, Directory: directory})
		}
		// The tasks wait for a slot until the job has reached the second batch.
		for range maxPreloadTaskCount {
			h.preloadSlots <- struct{}{}
		}
		h.StartJob(Job{Root: root, Tag: 1}, nil)
		for index := range minHitCount {
			missListing(index)
		}
		synctest.Wait()
		missListing(reachedIndex)
		for range maxPreloadTaskCount {
			<-h.preloadSlots
		}
		require.Empty(t, h.takeReads())

		const probeCount = 2
		const skippedCount = minHitCount + 2*batchLength - (reachedIndex + 1)
		const predictedCount = listingCount - minHitCount - probeCount
		loadedCount := testutil.ToFloat64(h.metrics.loadedAccesses.WithLabelValues(reasonPredicted))
		require.EqualValues(t, 2*predictedCount-skippedCount, loadedCount, "the root has a lookup of each")
	})
}

func TestExcludedJobReportsRarelyAndLoadsItsPrefetchPaths(t *testing.T) {
	fleet := &testFleet{coordinator: newTestCoordinator()}
	reads := listReads("a", 40)
	misses := listReads("b", 40)
	root := fleet.buildSnapshot(t, slices.Concat(reads, misses))
	fleet.coordinator.getSampler(residency.GetWorkspace(root)).unconfirmedCount = maxUnconfirmedCount
	synctest.Test(t, func(t *testing.T) {
		h := fleet.startHost(t, 1<<30)
		h.StartJob(Job{Root: root, Tag: 1, PrefetchPaths: []string{"a"}}, nil)
		for batch := range slices.Chunk(misses, minHitCount) {
			h.missReads(1, root, batch...)
			time.Sleep(maxReportDelay)
		}
		require.ElementsMatch(t, reads, h.takeReads())
		const maxReportCount = 2 + 14*maxReportDelay/excludedReportDelay
		require.LessOrEqual(t, testutil.ToFloat64(h.metrics.reports), float64(maxReportCount))
		require.Zero(t, fleet.coordinator.profiles.Len())
	})
}

func TestJobThatWaitsForTheStoreIsNotReportedAsIdle(t *testing.T) {
	fleet := &testFleet{coordinator: newTestCoordinator()}
	reads := listReads("a", minJudgedMissCount)
	root := fleet.buildSnapshot(t, reads)
	synctest.Test(t, func(t *testing.T) {
		h := fleet.startHost(t, 1<<30)
		h.StartJob(Job{Root: root, Tag: 1}, nil)
		h.missReads(1, root, reads...)
		for expectedCount, isBusy := range []bool{true, false} {
			h.isBusy.Store(isBusy)
			time.Sleep(10 * idleTimeout)
			synctest.Wait()
			require.Equal(t, expectedCount, fleet.coordinator.getSampler(residency.GetWorkspace(root)).unconfirmedCount)
		}
	})
}

func TestMissesInAnotherSnapshotAreNotReported(t *testing.T) {
	fleet := &testFleet{coordinator: newTestCoordinator()}
	own := fleet.buildSnapshot(t, listReads("a", 10))
	other := fleet.buildSnapshot(t, listReads("secret", 10))
	synctest.Test(t, func(t *testing.T) {
		h := fleet.startHost(t, 1<<30)
		h.StartJob(Job{Root: own, Tag: 1}, nil)
		h.missReads(1, other, listReads("secret", 10)...)
		h.missReads(1, own, listReads("a", 4)...)
		require.Empty(t, h.takeReads())
	})
	require.Len(t, fleet.coordinator.records, 4)
}

func TestPrefetchPathsStayWithinBudgetAndNeedNoCoordinator(t *testing.T) {
	fleet := &testFleet{isStalled: true}
	reads := listReads("a", 40)
	misses := listReads("b", 40)
	root := fleet.buildSnapshot(t, slices.Concat(reads, misses))
	synctest.Test(t, func(t *testing.T) {
		h := fleet.startHost(t, 2*10*testFileBytes)
		h.StartJob(Job{Root: root, Tag: 1, PrefetchPaths: []string{"missing", "a/"}}, nil)
		h.missReads(1, root, misses...)
		require.ElementsMatch(t, reads[:10], h.takeReads())
	})
}

func TestCheckPrefetchPaths(t *testing.T) {
	require.NoError(t, CheckPrefetchPaths([]string{".", "./a/", "a/../b", "with space"}))
	tooMany := slices.Repeat([]string{"a"}, maxPrefetchPathCount+1)
	for _, paths := range [][]string{{""}, {"/a"}, {".."}, {"a\x00"}, {strings.Repeat("a", maxPathLength+1)}, tooMany} {
		require.ErrorIs(t, CheckPrefetchPaths(paths), errcode.InvalidArgument)
	}
}

func TestBusyCoordinatorGetsOneReportOfAJob(t *testing.T) {
	fleet := &testFleet{}
	reads := listReads("a", 40)
	root := fleet.buildSnapshot(t, reads)
	synctest.Test(t, func(t *testing.T) {
		fleet.coordinator = newTestCoordinator()
		require.True(t, fleet.coordinator.jobLimit.AllowN(time.Now(), maxJobBurst))
		h := fleet.startHost(t, 1<<30)
		h.StartJob(Job{Root: root, Tag: 1}, nil)
		for batch := range slices.Chunk(reads, minHitCount) {
			h.missReads(1, root, batch...)
			time.Sleep(maxReportDelay)
		}
		require.Empty(t, h.takeReads())
		require.Equal(t, 1.0, testutil.ToFloat64(h.metrics.reports))
	})
}
