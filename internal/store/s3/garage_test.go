package s3_test

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptrace"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/dev/garage/garagetest"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/backend"
	"github.com/nuvola-labs/tine/internal/store/storetest"
)

func startGarage(t testing.TB) (*garagetest.Cluster, store.Store) {
	cluster := garagetest.Start(t)
	s, err := backend.Open(cluster.GetStoreConfig())
	require.NoError(t, err)
	return cluster, s
}

func TestConformanceWithGarage(t *testing.T) {
	t.Parallel()
	// The suite checks results, not latency, and its concurrent writes can saturate a slow disk for seconds.
	runConformanceSuite(t, garagetest.StartWithRPCTimeout(t, time.Minute).GetStoreConfig())
}

// rotatingStore sends each Put to the next of nodes, and other calls to Store.
type rotatingStore struct {
	store.Store
	nodes    []store.Store
	putCount atomic.Int64
}

func (s *rotatingStore) Put(ctx context.Context, key string, data []byte) error {
	return s.nodes[int(s.putCount.Add(1))%len(s.nodes)].Put(ctx, key, data)
}

// runConformanceSuite tests a client with all endpoints, but writes through one client for each. A client with several
// fails over when one stalls, and then rightly returns errcode.ErrWriteInDoubt or starts a second upload, whereas the
// suite's keys are fixed.
func runConformanceSuite(t *testing.T, config backend.Config, quirks ...storetest.Quirk) {
	all, err := backend.Open(config)
	require.NoError(t, err)
	s := &rotatingStore{Store: all}
	for _, endpoint := range config.Endpoints {
		config.Endpoints = []string{endpoint}
		node, err := backend.Open(config)
		require.NoError(t, err)
		s.nodes = append(s.nodes, node)
	}
	bucket, err := backend.OpenBucket(config)
	require.NoError(t, err)
	storetest.Run(t, s, func(key string) { require.NoError(t, bucket.StartUpload(t.Context(), key)) }, quirks...)
}

func TestGarageNodeFaultsCauseNoError(t *testing.T) {
	t.Parallel()
	type step func(*garagetest.Cluster)
	for name, steps := range map[string][]step{
		"paused": {
			func(c *garagetest.Cluster) { c.SignalNode(0, syscall.SIGSTOP) },
			func(c *garagetest.Cluster) { c.SignalNode(0, syscall.SIGCONT) },
		},
		"wiped": {func(c *garagetest.Cluster) { c.WipeNode(0) }, func(c *garagetest.Cluster) { c.StartNode(0) }},
		"wiped, then another paused": {
			func(c *garagetest.Cluster) { c.WipeNode(0) },
			func(c *garagetest.Cluster) { c.StartNode(0); c.WaitUntilReady() },
			func(c *garagetest.Cluster) { c.SignalNode(1, syscall.SIGSTOP) },
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, s := startGarage(t)
			objects := map[pack.ID][]byte{}
			writeAndReadAll(t, s, objects)
			for _, apply := range steps {
				apply(cluster)
				writeAndReadAll(t, s, objects)
			}
		})
	}
}

// uploadPack stores one frame as the host does, under a new key after each PUT in doubt.
func uploadPack(ctx context.Context, s store.Store, frame []byte) (pack.Info, error) {
	writer := pack.NewWriter(ctx, pack.WriterConfig{
		Upload: func(ctx context.Context, id pack.ID, data []byte) error { return s.Put(ctx, id.Key("cluster"), data) },
	}, 0)
	_, appendErr := writer.Append(pack.SmallFiles, frame)
	packs, err := writer.Finish()
	if err := errors.Join(appendErr, err); err != nil {
		return pack.Info{}, err
	}
	return packs[0], nil
}

// writeAndReadAll adds to objects, and checks all of them.
func writeAndReadAll(t *testing.T, s store.Store, objects map[pack.ID][]byte) {
	for range 8 {
		frame := storetest.GenerateData(uint64(len(objects)), 8000)
		info, err := uploadPack(t.Context(), s, frame)
		require.NoError(t, err)
		objects[info.ID] = frame
	}
	for id, expected := range objects {
		data, err := s.Get(t.Context(), id.Key("cluster"), int64(len(pack.Header)), store.ToEnd)
		require.NoError(t, err)
		require.Equal(t, expected, data)
	}
}

// A paused node's kernel accepts a PUT, which the node runs when it resumes, after the client has left.
func TestKeyThatAPausedGarageNodeReceivedIsNotAcknowledged(t *testing.T) {
	t.Parallel()
	cluster, s := startGarage(t)
	// A request goes to the endpoint with the fewest in flight. No PUT ends while all three nodes are paused, so PUTs
	// that are sent one after the other reach each of them.
	for node := range garagetest.NodeCount {
		cluster.SignalNode(node, syscall.SIGSTOP)
	}
	infos := make([]pack.Info, 12)
	var group errgroup.Group
	for index := range infos {
		sent, reportSent := context.WithCancel(t.Context())
		ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{
			WroteRequest: func(httptrace.WroteRequestInfo) { reportSent() },
		})
		group.Go(func() (err error) {
			defer reportSent()
			infos[index], err = uploadPack(ctx, s, storetest.GenerateData(uint64(index), 8000))
			return err
		})
		<-sent.Done()
	}
	cluster.SignalNode(1, syscall.SIGCONT)
	cluster.SignalNode(2, syscall.SIGCONT)
	require.NoError(t, group.Wait())
	require.True(t, slices.ContainsFunc(infos, func(info pack.Info) bool { return info.ID != info.OriginalID }))

	cluster.SignalNode(0, syscall.SIGCONT)
	cluster.WaitUntilReady()
	for index, info := range infos {
		data, err := s.Get(t.Context(), info.ID.Key("cluster"), int64(len(pack.Header)), store.ToEnd)
		require.NoError(t, err)
		require.Equal(t, storetest.GenerateData(uint64(index), 8000), data)
	}
}

// BenchmarkGarage reports the latency of serial requests to three local nodes, with one of them paused in the last
// runs.
func BenchmarkGarage(b *testing.B) {
	cluster, s := startGarage(b)
	require.NoError(b, s.Put(b.Context(), "pack", storetest.GenerateData(0, 8<<20)))
	keyCount := uint64(0)
	run := func(name string, call func(index uint64) error) {
		b.Run(name, func(b *testing.B) {
			var latencies []time.Duration
			for b.Loop() {
				keyCount++
				start := time.Now()
				require.NoError(b, call(keyCount))
				latencies = append(latencies, time.Since(start))
			}
			slices.Sort(latencies)
			testCases := map[string]int{
				"p50-ms": len(latencies) / 2,
				"p90-ms": len(latencies) * 9 / 10,
				"max-ms": len(latencies) - 1,
			}
			for unit, index := range testCases {
				b.ReportMetric(latencies[index].Seconds()*1000, unit)
			}
		})
	}
	for _, state := range []string{"healthy", "paused"} {
		if state == "paused" {
			cluster.SignalNode(0, syscall.SIGSTOP)
		}
		for _, length := range []int64{16 << 10, 256 << 10} {
			run(fmt.Sprintf("%s/get-%dKiB", state, length>>10), func(index uint64) error {
				_, err := s.Get(b.Context(), "pack", int64(index*7%32)<<18, length)
				return err
			})
		}
		for _, size := range []int{2 << 10, 16 << 10, 8 << 20} {
			run(fmt.Sprintf("%s/put-%dKiB", state, size>>10), func(index uint64) error {
				_, err := uploadPack(b.Context(), s, storetest.GenerateData(index, size))
				return err
			})
		}
	}
}
