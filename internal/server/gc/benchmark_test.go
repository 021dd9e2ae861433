package gc_test

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"runtime"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/memory"
)

const (
	checkpointsPerJob = 10
	storeLatency      = 25 * time.Millisecond
)

// indexedStore lists from an index that is built once. The store in memory sorts all keys for each listing, as no real
// one does.
type indexedStore struct {
	store.Store
	index atomic.Pointer[[]store.Object]
}

func (s *indexedStore) List(ctx context.Context, prefix, startAfter string) iter.Seq2[store.Object, error] {
	index := s.index.Load()
	if index == nil {
		return s.Store.List(ctx, prefix, startAfter)
	}
	start := sort.Search(len(*index), func(position int) bool { return (*index)[position].Key > startAfter })
	return func(yield func(store.Object, error) bool) {
		for _, object := range (*index)[start:] {
			if !yield(object, nil) {
				return
			}
		}
	}
}

func (f *fixture) buildListingIndex() {
	var index []store.Object
	indexed := f.store.(*indexedStore)
	for object, err := range indexed.Store.List(context.Background(), "", "") {
		require.NoError(f.t, err)
		index = append(index, object)
	}
	indexed.index.Store(&index)
}

// newBenchmarkFixture has a trunk, and a store in memory that responds to the servers as slowly as S3.
func newBenchmarkFixture(b *testing.B, size int, configure func(int, *server.Config)) (*fixture, *writer) {
	f := newFixture(b, servertest.Options{Size: size, Store: &indexedStore{Store: memory.New()}, Configure: configure})
	f.setInterceptor(func(_ context.Context, _ store.Operation, _ string, proceed func() error) error {
		time.Sleep(storeLatency)
		return proceed()
	})
	return f, f.importContents("main", generateContents(1, 400, 500))
}

// publishPlaceholder publishes the head's root again with one unused pack. It saves the builder's time where nothing is
// traced.
func (f *fixture) publishPlaceholder(ctx context.Context, mount *servertest.Mount) error {
	request := mount.StartAttempt()
	id := pack.NewID(request.GetWorkspaceId(), request.GetEpoch(), request.GetAttempt())
	request.Root = mount.Workspace.GetHead().GetRoot()
	request.Packs = []*controlv1.Pack{{Id: contract.EncodePackID(id), Size: 1}}
	if err := f.store.Put(ctx, id.Key(f.cluster.ClusterID), []byte{0}); err != nil {
		return err
	}
	_, err := mount.Publish(ctx, request)
	return err
}

// addJobs leaves unmounted forks of the trunk with the given label, which have checkpointCount checkpoints in all.
func (f *fixture) addJobs(label string, checkpointCount int, save func(context.Context, *servertest.Mount) error) {
	f.addJobsOfSize(label, checkpointCount/checkpointsPerJob, checkpointsPerJob, save)
}

// addJobsOfSize counts the fork itself among the checkpointCount checkpoints of each job.
func (f *fixture) addJobsOfSize(
	label string, jobCount, checkpointCount int, save func(context.Context, *servertest.Mount) error,
) {
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(256)
	hosts := f.newHosts(fmt.Sprintf("job%x", rand.Uint32()), 1+jobCount/100)
	for index := range jobCount {
		group.Go(func() error {
			options := &controlv1.WorkspaceOptions{Labels: map[string]string{label: ""}}
			mount, err := hosts[index%len(hosts)].ForkMount(ctx, &controlv1.ForkRequest{Ref: "main", Options: options})
			for count := 1; err == nil && count < checkpointCount; count++ {
				err = save(ctx, mount)
			}
			if err != nil {
				return err
			}
			return mount.Release(ctx)
		})
	}
	require.NoError(f.t, group.Wait())
}

func (f *fixture) deleteLabelled(label string) {
	for request := (&controlv1.DeleteMatchingRequest{Filter: &controlv1.WorkspaceFilter{Selector: label}}); ; {
		page, err := f.host.DeleteMatching(context.Background(), request)
		require.NoError(f.t, err)
		request.PageToken = page.GetNextPageToken()
		if request.GetPageToken() == "" {
			return
		}
	}
}

// measureCollection reports the rate of one collection, and the latency of publications before and during it.
func (f *fixture) measureCollection(b *testing.B, trunk *writer) {
	const publishRate = 2500
	mounts := trunk.forkMany(1000)
	idleCtx, cancel := context.WithTimeout(b.Context(), 2*time.Second)
	defer cancel()
	reportLatencies(b, "idle", f.measurePublish(idleCtx, mounts, publishRate))
	f.store.(*indexedStore).index.Store(&[]store.Object{}) // The search for orphans is not timed.
	collectionCtx, cancel := context.WithCancel(b.Context())
	go func() {
		defer cancel()
		start := time.Now()
		response := f.collect()
		b.ReportMetric(float64(response.GetDeletedCheckpointCount())/time.Since(start).Seconds(), "checkpoints/s")
		b.ReportMetric(float64(response.GetDeletedPackCount())/time.Since(start).Seconds(), "packs/s")
	}()
	reportLatencies(b, "collecting", f.measurePublish(collectionCtx, mounts, publishRate))
	b.ReportMetric(0, "ns/op")
}

// newHosts returns enough hosts for 2,500 calls a second, since each limits its own concurrent calls.
func (f *fixture) newHosts(prefix string, maxCount int) (hosts []*servertest.Host) {
	for index := range min(maxCount, 50) {
		hosts = append(hosts, f.cluster.NewHost(f.t, fmt.Sprintf("%s-%d", prefix, index)))
	}
	return hosts
}

func (w *writer) forkMany(count int) chan *servertest.Mount {
	hosts := w.fixture.newHosts("publisher", count)
	mounts := make(chan *servertest.Mount, count)
	for index := range count {
		request := &controlv1.ForkRequest{Ref: w.Workspace.GetName()}
		mount, err := hosts[index%len(hosts)].ForkMount(context.Background(), request)
		require.NoError(w.fixture.t, err)
		mounts <- mount
	}
	return mounts
}

func reportLatencies(b *testing.B, name string, latencies []time.Duration) {
	b.ReportMetric(getQuantile(latencies, 0.5), name+"-p50-ms")
	b.ReportMetric(getQuantile(latencies, 0.99), name+"-p99-ms")
}

// Each benchmark here is one long run: use -benchtime=1x and -count.

// BenchmarkFreeBesideCreation times one collection, beside 2,500 publications a second.
func BenchmarkFreeBesideCreation(b *testing.B) {
	for _, checkpointCount := range []int{2, checkpointsPerJob} {
		b.Run(fmt.Sprintf("deleted=%d", checkpointCount), func(b *testing.B) {
			f, trunk := newBenchmarkFixture(b, 3, nil)
			f.addJobsOfSize("garbage", 20_000/(checkpointCount-1), checkpointCount, f.publishPlaceholder)
			f.deleteLabelled("garbage")
			f.measureCollection(b, trunk)
		})
	}
	b.Run("trimmed", func(b *testing.B) {
		f, trunk := newBenchmarkFixture(b, 3, nil)
		f.addJobs("trimmed", 20_000, func(ctx context.Context, mount *servertest.Mount) error {
			if mount.Attempt == 0 {
				request := &controlv1.SetOptionsRequest{Name: mount.Workspace.GetName(), KeepLast: new(uint64(1))}
				if _, err := mount.Host.SetOptions(ctx, request); err != nil {
					return err
				}
			}
			w := f.newWriter(mount, nil)
			edits := contents{getFilePath(rand.IntN(3)): fmt.Sprint(rand.Uint64())}
			request, err := w.upload(edits)
			if err != nil {
				return err
			}
			return w.publish(request, edits)
		})
		f.measureCollection(b, trunk)
	})
}

func BenchmarkSmallCycle(b *testing.B) {
	for _, retainedCount := range []int{10_000, 1_000_000} {
		b.Run(fmt.Sprintf("retained=%d", retainedCount), func(b *testing.B) {
			f, trunk := newBenchmarkFixture(b, 1, nil)
			f.addJobs("retained", retainedCount, f.publishPlaceholder)
			f.buildListingIndex()
			f.setKeepLast("main", 1)
			var durations []time.Duration
			for round := range uint64(9) {
				trunk.save(generateContents(2+round, 3, 500))
				job := trunk.fork("job")
				job.save(contents{"file": "data"})
				job.releaseAndDelete()
				start := time.Now()
				require.NotZero(b, f.collect().GetDeletedPackCount())
				durations = append(durations, time.Since(start))
			}
			b.ReportMetric(getQuantile(durations, 0.5), "median-ms")
			b.ReportMetric(getQuantile(durations, 1), "max-ms")
			b.ReportMetric(0, "ns/op")
		})
	}
}

func getQuantile(durations []time.Duration, quantile float64) (milliseconds float64) {
	slices.Sort(durations)
	return durations[int(quantile*float64(len(durations)-1))].Seconds() * 1000
}

// measurePublish returns the latencies of rate publications a second, each from its scheduled arrival, until ctx ends.
func (f *fixture) measurePublish(
	ctx context.Context, mounts chan *servertest.Mount, rate float64,
) (latencies []time.Duration) {
	var mutex sync.Mutex
	var calls errgroup.Group
	drawInterval := func() time.Duration { return time.Duration(rand.ExpFloat64() * float64(time.Second) / rate) }
	for arrival := time.Now(); ctx.Err() == nil; arrival = arrival.Add(drawInterval()) {
		time.Sleep(time.Until(arrival))
		mount := <-mounts
		scheduledAt := arrival
		calls.Go(func() error {
			err := f.publishPlaceholder(context.WithoutCancel(ctx), mount)
			mounts <- mount
			mutex.Lock()
			defer mutex.Unlock()
			latencies = append(latencies, time.Since(scheduledAt))
			return err
		})
	}
	require.NoError(f.t, calls.Wait())
	return latencies
}

func BenchmarkPublishDuringCollection(b *testing.B) {
	for _, rate := range []float64{250, 2500} {
		b.Run(fmt.Sprintf("rate=%.0f", rate), func(b *testing.B) { comparePublishLatency(b, rate) })
	}
}

// comparePublishLatency alternates between periods with and without collection.
func comparePublishLatency(b *testing.B, rate float64) {
	f, trunk := newBenchmarkFixture(b, 3, nil)
	mounts := trunk.forkMany(1000)
	f.buildListingIndex()
	var idle, collecting []time.Duration
	for range 4 {
		f.addJobs("garbage", 10_000, f.publishPlaceholder)
		f.deleteLabelled("garbage")
		idleCtx, cancel := context.WithTimeout(b.Context(), 3*time.Second)
		idle = append(idle, f.measurePublish(idleCtx, mounts, rate)...)
		cancel()
		collectionCtx, cancel := context.WithCancel(b.Context())
		go func() {
			defer cancel()
			f.collect()
		}()
		collecting = append(collecting, f.measurePublish(collectionCtx, mounts, rate)...)
	}
	reportLatencies(b, "idle", idle)
	reportLatencies(b, "collecting", collecting)
	b.ReportMetric(0, "ns/op")
}

// BenchmarkReleaseTrunkCheckpoint times the first trace of a trunk with 300,000 files, and the next one.
func BenchmarkReleaseTrunkCheckpoint(b *testing.B) {
	const fileCount = 300_000
	getPath := func(index int) string {
		return fmt.Sprintf("area%d/package%d/module%d/file%d", index/10_000, index/200, index/13, index)
	}
	f, _ := newBenchmarkFixture(b, 1, nil)
	trunk := f.importContents("trunk", generateFiles(1, fileCount, 300, getPath))
	f.setKeepLast("trunk", 100)
	for _, name := range []string{"first", "next"} {
		for range 100 {
			trunk.save(contents{getPath(rand.IntN(fileCount)): fmt.Sprint(rand.Uint64())})
		}
		var before, after runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&before)
		start := time.Now()
		require.NotZero(b, f.collect().GetDeletedCheckpointCount())
		b.ReportMetric(time.Since(start).Seconds(), name+"-s")
		runtime.GC()
		runtime.ReadMemStats(&after)
		b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/(1<<20), name+"-allocated-MiB")
		b.ReportMetric((float64(after.HeapAlloc)-float64(before.HeapAlloc))/(1<<20), name+"-retained-MiB")
	}
	b.ReportMetric(0, "ns/op")
}
