package overload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/limit"
	"github.com/nuvola-labs/tine/internal/store/s3"
	"github.com/nuvola-labs/tine/internal/store/storesim"
	"github.com/nuvola-labs/tine/internal/store/storetest"
)

const (
	linkBytesPerSecond = 90e6
	// checkpointBytes is the mean size of a pack in the generated storm.
	checkpointBytes = 47_000
	blockBytes      = 16 << 10
	packBytes       = 8 << 20
)

// content is incompressible.
var content = storetest.GenerateData(0, packBytes)

func TestMain(m *testing.M) {
	// The garbage collector would spend most of the time on the stacks of waiting jobs.
	debug.SetGCPercent(400)
	debug.SetMemoryLimit(12 << 30) // Otherwise that takes over 20 GB.
	err := errors.Join(os.Setenv("AWS_ACCESS_KEY_ID", "KEY"), os.Setenv("AWS_SECRET_ACCESS_KEY", "SECRET"),
		os.Unsetenv("AWS_PROFILE"), os.Unsetenv("AWS_CA_BUNDLE"))
	if err != nil {
		panic(err)
	}
	m.Run()
}

// fleet holds each host's view of one store.
type fleet []store.Store

// simulation is a store of four nodes.
type simulation struct {
	store   *storesim.Store
	cluster *simulatedCluster
	config  s3.Config
}

func simulate(t *testing.T, capacity storesim.Capacity, test func(*testing.T, *simulation)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := &simulation{store: storesim.New(emptyContents{}, capacity)}
		s.cluster = &simulatedCluster{handler: storesim.NewHandler(s.store), node: storesim.NewResource(1, 0)}
		s.config = s3.Config{
			Bucket:    "bucket",
			Endpoints: []string{"http://store0", "http://store1", "http://store2", "http://store3"},
		}
		defer s.cluster.requests.Wait()
		defer time.Sleep(time.Minute) // The last probes end.
		test(t, s)
	})
}

// openClient returns a client that does not wait for limiter.
func (s *simulation) openClient(t *testing.T, limiter *limit.Limiter, bytesPerSecond float64) store.Store {
	config := s.config
	config.Transport = newLink(s.cluster, bytesPerSecond)
	config.Limiter = limiter
	client, err := s3.Open(config)
	require.NoError(t, err)
	return client
}

// openHost returns the store of one of hostCount hosts.
func (s *simulation) openHost(t *testing.T, hostCount int, bytesPerSecond float64) store.Store {
	limiter := limit.New(limit.Config{HostCount: hostCount})
	return limiter.Wrap(s.openClient(t, limiter, bytesPerSecond))
}

func (s *simulation) openFleet(t *testing.T, hostCount int) fleet {
	hosts := make(fleet, hostCount)
	for index := range hosts {
		hosts[index] = s.openHost(t, hostCount, linkBytesPerSecond)
	}
	return hosts
}

// upload stores size bytes as the packs of one build.
func upload(ctx context.Context, host store.Store, size int) error {
	writer := pack.NewWriter(ctx, pack.WriterConfig{
		Upload: func(ctx context.Context, id pack.ID, data []byte) error {
			return host.Put(ctx, id.Key("cluster"), data)
		},
	}, 0)
	var appendErr error
	for ; size > 0 && appendErr == nil; size -= packBytes {
		_, appendErr = writer.Append(pack.LargeFiles, content[:min(size, packBytes)])
	}
	_, err := writer.Finish()
	return errors.Join(appendErr, err)
}

func uploadCheckpoint(ctx context.Context, host store.Store) error {
	return upload(ctx, host, checkpointBytes)
}

func readBlock(ctx context.Context, host store.Store) error {
	_, err := host.Get(ctx, "pack", 0, blockBytes)
	return err
}

// report describes a run of jobs. A latency starts at the job's scheduled arrival, and failed jobs have one too.
type report struct {
	latencies []time.Duration
	errors    []error
	duration  time.Duration
}

func (r report) getPercentile(percent int) time.Duration {
	return r.latencies[(len(r.latencies)-1)*percent/100].Round(100 * time.Microsecond)
}

func (r report) getGoodput() float64 {
	return float64(len(r.latencies)-len(r.errors)) / r.duration.Seconds()
}

func (r report) String() string {
	return fmt.Sprintf("%d jobs, %d errors, %.0f a second, p50 %v, p99 %v, max %v",
		len(r.latencies), len(r.errors), r.getGoodput(), r.getPercentile(50), r.getPercentile(99), r.getPercentile(100))
}

func (r report) requireNoError(t testing.TB) {
	t.Helper()
	require.NoError(t, errors.Join(r.errors[:min(len(r.errors), 3)]...), r)
}

// runJobs starts jobCount jobs on random hosts at random times within duration, and waits for them.
func (f fleet) runJobs(
	ctx context.Context, jobCount int, duration time.Duration, job func(context.Context, store.Store) error,
) report {
	random := rand.New(rand.NewPCG(1, uint64(jobCount)))
	start := time.Now()
	var result report
	var mutex sync.Mutex
	var jobs sync.WaitGroup
	for index := range jobCount {
		host := f[random.IntN(len(f))]
		arrival := start.Add(time.Duration(random.Float64() * float64(duration)))
		jobs.Go(func() {
			time.Sleep(time.Until(arrival))
			err := job(store.WithMount(ctx, fmt.Sprint(index)), host)
			mutex.Lock()
			defer mutex.Unlock()
			result.latencies = append(result.latencies, time.Since(arrival))
			if err != nil {
				result.errors = append(result.errors, err)
			}
		})
	}
	jobs.Wait()
	result.duration = time.Since(start)
	slices.Sort(result.latencies)
	return result
}

// measureGoodput returns the jobs that objects completes in a second, for clientCount clients that never pause.
func measureGoodput(
	t testing.TB, objects store.Store, clientCount, jobCount int, job func(context.Context, store.Store) error,
) float64 {
	jobsPerClient := jobCount / clientCount
	result := fleet{objects}.runJobs(t.Context(), clientCount, 0, func(ctx context.Context, host store.Store) error {
		for range jobsPerClient {
			if err := job(ctx, host); err != nil {
				return err
			}
		}
		return nil
	})
	result.requireNoError(t)
	return result.getGoodput() * float64(jobsPerClient)
}

// getPeakGoodput returns the requests of size bytes that a store of capacity serves in a second, at best.
func getPeakGoodput(capacity storesim.Capacity, emptyRequestsPerSecond float64, size int) float64 {
	return 1 / (1/emptyRequestsPerSecond + float64(size)/capacity.BytesPerSecond)
}

func getCheckpointGoodput(capacity storesim.Capacity) float64 {
	return getPeakGoodput(capacity, capacity.PutsPerSecond, checkpointBytes)
}
