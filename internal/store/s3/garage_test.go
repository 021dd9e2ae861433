package s3_test

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/garage/garagetest"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/backend"
	"github.com/nuvola-labs/tine/internal/store/s3"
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
	config := garagetest.Start(t).GetStoreConfig()
	// The suite checks results, not latency, and its concurrent writes can saturate a slow disk for seconds.
	s, err := s3.Open(s3.Config{
		Bucket: config.Bucket, Endpoints: config.Endpoints, Region: config.Region, CredentialsFile: config.CredentialsFile,
		Timeout: 2 * time.Minute,
	})
	require.NoError(t, err)
	client, err := minio.NewCore(strings.TrimPrefix(config.Endpoints[0], "http://"), &minio.Options{
		Creds: credentials.NewFileAWSCredentials(config.CredentialsFile, "default"), Region: config.Region,
	})
	require.NoError(t, err)
	storetest.Run(t, s, func(key string) {
		_, err := client.NewMultipartUpload(t.Context(), config.Bucket, key, minio.PutObjectOptions{})
		require.NoError(t, err)
	})
}

func TestGarageNodeFaultsCauseNoError(t *testing.T) {
	t.Parallel()
	type step func(*garagetest.Cluster)
	for name, steps := range map[string][]step{
		"paused": {func(c *garagetest.Cluster) { c.SignalNode(0, syscall.SIGSTOP) }, func(c *garagetest.Cluster) { c.SignalNode(0, syscall.SIGCONT) }},
		"wiped":  {func(c *garagetest.Cluster) { c.WipeNode(0) }, func(c *garagetest.Cluster) { c.StartNode(0) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, s := startGarage(t)
			objectCount := writeAndReadAll(t, s, 0)
			for _, apply := range steps {
				apply(cluster)
				objectCount = writeAndReadAll(t, s, objectCount)
			}
		})
	}
}

// writeAndReadAll adds to objectCount earlier objects, checks all of them, and returns their number.
func writeAndReadAll(t *testing.T, s store.Store, objectCount uint64) uint64 {
	for range 8 {
		require.NoError(t, s.Put(t.Context(), fmt.Sprint("object", objectCount), storetest.GenerateData(objectCount, 8000)))
		objectCount++
	}
	for index := range objectCount {
		data, err := s.Get(t.Context(), fmt.Sprint("object", index), 0, store.ToEnd)
		require.NoError(t, err)
		require.Equal(t, storetest.GenerateData(index, 8000), data)
	}
	return objectCount
}

// BenchmarkGarage reports the latency of serial requests to three local nodes, with one of them paused in the last runs.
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
			for unit, index := range map[string]int{"p50-ms": len(latencies) / 2, "p90-ms": len(latencies) * 9 / 10, "max-ms": len(latencies) - 1} {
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
				return s.Put(b.Context(), fmt.Sprint("object", index), storetest.GenerateData(index, size))
			})
		}
	}
}
