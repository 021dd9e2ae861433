package overload

import (
	"fmt"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/garage/garagetest"
	"github.com/nuvola-labs/tine/internal/dev/minio"
	"github.com/nuvola-labs/tine/internal/store/backend"
	"github.com/nuvola-labs/tine/internal/store/limit"
	"github.com/nuvola-labs/tine/internal/store/storetest"
)

// BenchmarkMinIO loads four MinIO nodes. Their address must not be a loopback one, so it needs a new network namespace:
//
//	unshare --net sh -c 'ip link set lo up && go test -run - -bench MinIO -benchtime 1x ./test/overload'
func BenchmarkMinIO(b *testing.B) {
	links, err := exec.Command("ip", "-oneline", "link", "show", "up").Output()
	require.NoError(b, err)
	require.Regexp(b, `^1: lo: [^\n]*\n$`, string(links), "the network namespace must have no link but lo")
	require.NoError(b, exec.Command("ip", "address", "replace", "192.0.2.1/32", "dev", "lo").Run())
	nodes := storetest.NewNodes(b, 4)
	var members []minio.Node
	for index, directory := range nodes.DataDirectories {
		members = append(members, minio.Node{Address: fmt.Sprint("192.0.2.1:", 9000+index), DataDirectory: directory})
	}
	cluster, err := minio.Open(b.TempDir(), members)
	require.NoError(b, err)
	nodes.StartAll(cluster, nil)
	benchmarkStore(b, cluster.GetStoreConfig(), nodes, 5000)
}

// BenchmarkGarage loads three Garage nodes that sync their writes.
func BenchmarkGarage(b *testing.B) {
	cluster := garagetest.Start(b)
	benchmarkStore(b, cluster.GetStoreConfig(), cluster.Nodes, 2000)
}

func benchmarkStore(b *testing.B, config backend.Config, nodes *storetest.Nodes, jobCount int) {
	for _, clientCount := range []int{16, 64, 250, 1000} {
		b.Run(fmt.Sprint("unlimited/clients=", clientCount), func(b *testing.B) {
			bucket, err := backend.OpenBucket(config)
			require.NoError(b, err)
			defer bucket.CloseIdleConnections()
			b.ReportMetric(measureGoodput(b, bucket, clientCount, jobCount, uploadCheckpoint), "jobs/s")
		})
	}
	for _, hostCount := range []int{50, 600, 1000} {
		b.Run(fmt.Sprint("burst/hosts=", hostCount), func(b *testing.B) {
			runOnRealStore(b, config, hostCount, jobCount, 3*time.Second)
		})
		b.Run(fmt.Sprint("paused/hosts=", hostCount), func(b *testing.B) {
			time.AfterFunc(5*time.Second, func() { nodes.SignalNode(0, syscall.SIGSTOP) })
			time.AfterFunc(25*time.Second, func() { nodes.SignalNode(0, syscall.SIGCONT) })
			runOnRealStore(b, config, hostCount, jobCount, 30*time.Second)
		})
	}
}

// runOnRealStore reports a run of checkpoints, and the latency 2 s after it.
func runOnRealStore(b *testing.B, config backend.Config, hostCount, jobCount int, duration time.Duration) {
	registry := prometheus.NewRegistry()
	hosts := make(fleet, hostCount)
	for index := range hosts {
		config.Limiter = limit.New(limit.Config{HostCount: hostCount})
		config.Registerer = prometheus.WrapRegistererWith(prometheus.Labels{"host": fmt.Sprint(index)}, registry)
		bucket, err := backend.OpenBucket(config)
		require.NoError(b, err)
		defer bucket.CloseIdleConnections()
		hosts[index] = config.Limiter.Wrap(bucket)
	}
	result := hosts.runJobs(b.Context(), jobCount, duration, uploadCheckpoint)
	b.ReportMetric(result.getGoodput(), "jobs/s")
	b.ReportMetric(float64(len(result.errors)), "errors")
	b.ReportMetric(result.getPercentile(99).Seconds(), "p99-s")
	b.ReportMetric(countPutAttempts(b, registry)/float64(jobCount), "puts/job")
	if len(result.errors) > 0 {
		b.Log(result.errors[0])
	}
	time.Sleep(2 * time.Second)
	later := hosts.runJobs(b.Context(), 40, time.Second, uploadCheckpoint)
	b.ReportMetric(later.getPercentile(50).Seconds()*1000, "later-p50-ms")
	b.ReportMetric(later.getPercentile(100).Seconds()*1000, "later-max-ms")
}

func countPutAttempts(b *testing.B, registry *prometheus.Registry) float64 {
	families, err := registry.Gather()
	require.NoError(b, err)
	var count float64
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			for _, label := range metric.GetLabel() {
				if family.GetName() == "tine_store_attempts_total" && label.GetValue() == "put" {
					count += metric.GetCounter().GetValue()
				}
			}
		}
	}
	return count
}
