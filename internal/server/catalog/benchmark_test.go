package catalog

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

var benchmarkCheckpointCount = flag.Int("checkpoints", 500_000, "size to which BenchmarkApply fills the catalog")

const (
	benchmarkHostCount = 1000
	mountsPerHost      = 100
	commandsPerBatch   = 16
	// benchmarkRootLength is that of a root with a typical layout.
	benchmarkRootLength = 200
)

// BenchmarkApply reports the applier's time per command on disk, at the design scale, as the catalog fills.
// It is one long run: use -benchtime=1x -v.
func BenchmarkApply(b *testing.B) {
	options := &pebble.Options{
		DisableWAL:            true,
		MemTableSize:          64 << 20,
		CacheSize:             512 << 20,
		L0StopWritesThreshold: 1000,
		Logger:                quietLogger{pebble.DefaultLogger},
	}
	options.CompactionConcurrencyRange = func() (int, int) { return 1, 4 }
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	database, err := pebble.Open(b.TempDir(), options)
	require.NoError(b, err)
	defer func() { require.NoError(b, database.Close()) }()
	f := &fixture{t: b, database: database, now: time.Now()}
	var hosts []*testHost
	var mounts []*testMount
	for range benchmarkHostCount {
		hosts = append(hosts, f.newHost(uuid.NewString()))
		for range mountsPerHost {
			mounts = append(mounts, hosts[len(hosts)-1].createWorkspace(uuid.NewString()))
		}
		f.log = nil
	}
	for step := 1; step <= 5; step++ {
		perCommand := f.measurePublish(mounts, *benchmarkCheckpointCount/5)
		b.Logf(
			"%d checkpoints: %s per Publish, %d MB on disk",
			len(mounts)+step**benchmarkCheckpointCount/5, perCommand, database.Metrics().DiskSpaceUsage()>>20,
		)
		b.ReportMetric(float64(perCommand.Nanoseconds())/1000, "us/publish")
	}
	start := time.Now()
	for _, host := range hosts {
		host.lapse()
	}
	b.ReportMetric(float64(time.Since(start).Microseconds())/benchmarkHostCount, "us/lapse")
	start = time.Now()
	for index, host := range hosts {
		request := host.buildReconcile(mounts[index*mountsPerHost:][:mountsPerHost]...)
		host.session = requireResponse[*controlv1.ReconcileResponse](f, host.name, request).GetSession()
	}
	b.ReportMetric(time.Since(start).Seconds(), "s/reconcile-all")
	start = time.Now()
	for index, host := range hosts {
		_, err := f.newReader().DescribeClaims(
			host.buildReconcile(mounts[index*mountsPerHost:][:mountsPerHost]...), host.session, host.name,
		)
		require.NoError(b, err)
	}
	b.ReportMetric(time.Since(start).Seconds(), "s/describe-all")
	b.ReportMetric(0, "ns/op")
}

func (f *fixture) measurePublish(mounts []*testMount, count int) time.Duration {
	var total time.Duration
	random := rand.NewChaCha8([32]byte{byte(f.index)})
	for range count / commandsPerBatch {
		batch := f.database.NewIndexedBatch()
		for range commandsPerBatch {
			mount := mounts[random.Uint64()%uint64(len(mounts))]
			request := mount.startAttempt()
			request.RequestId = uuid.Must(uuid.NewV7()).String()
			request.Root = make([]byte, benchmarkRootLength)
			_, _ = random.Read(request.Root) // It never fails.
			encoded, err := EncodeCommand(&catalogv1.Command{
				Time:      time.Now().UnixNano(),
				Caller:    mount.name,
				Operation: &catalogv1.Command_Publish{Publish: request},
			})
			require.NoError(f.t, err)
			f.index++
			start := time.Now()
			result := f.applyEncoded(batch, encoded)
			total += time.Since(start)
			require.NoError(f.t, result.Rejection)
			mount.workspace.Head.Sequence++
		}
		start := time.Now()
		require.NoError(f.t, batch.Commit(pebble.NoSync))
		require.NoError(f.t, batch.Close())
		total += time.Since(start)
	}
	return total / time.Duration(count)
}
