package gc_test

import (
	"context"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/memory"
)

const (
	backupLoadRate     = 2500
	backupLoadDuration = 15 * time.Second
)

func getProcessorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkBackupLog publishes on three servers with and without the backups' log, and then loses their disks.
func BenchmarkBackupLog(b *testing.B) {
	for _, name := range []string{"off", "on"} {
		b.Run(name, func(b *testing.B) {
			f, trunk := newBenchmarkFixture(b, 3, func(_ int, config *server.Config) {
				if name == "on" {
					config.BackupInterval = time.Hour
				}
			})
			mounts := trunk.forkMany(1000)
			before := f.measureBackups()
			ctx, cancel := context.WithTimeout(b.Context(), backupLoadDuration)
			defer cancel()
			var sampler sync.WaitGroup
			sampler.Go(func() { f.reportMaxLag(ctx, b) })
			latencies := f.measurePublish(ctx, mounts, backupLoadRate)
			sampler.Wait()
			count := float64(len(latencies))
			reportLatencies(b, "publish", latencies)
			processorTime := getProcessorTime(b) - before.processorTime
			b.ReportMetric(float64(processorTime.Microseconds())/count, "cpu-us/checkpoint")
			b.ReportMetric(0, "ns/op")
			if name == "on" {
				after := f.measureBackups()
				b.ReportMetric(float64(after.logBytes-before.logBytes)/count, "log-B/checkpoint")
				b.ReportMetric(float64(after.fullBytes-before.fullBytes)/count, "copy-B/checkpoint")
				f.measureRestore(b, mounts)
			}
		})
	}
}

type backupSizes struct {
	logBytes, fullBytes int64
	processorTime       time.Duration
}

// measureBackups deletes the full backup that it makes, so that a restore takes the log.
func (f *fixture) measureBackups() (sizes backupSizes) {
	ctx := context.Background()
	full, err := f.host.Backup(ctx, &controlv1.BackupRequest{})
	require.NoError(f.t, err)
	require.NoError(f.t, f.store.Delete(ctx, []string{f.getBackups().GetManifestKey(full.GetName())}))
	f.cluster.WaitForStatus(func(status *controlv1.GetClusterStatusResponse) bool {
		backup := status.GetBackup()
		return backup == nil || backup.GetNewestChangeAt().AsTime().After(full.GetCreatedAt().AsTime())
	})
	_, sizes.logBytes = f.listObjects(f.cluster.ClusterID + "/backups/log/segments/")
	sizes.fullBytes = int64(full.GetSize())
	sizes.processorTime = getProcessorTime(f.t.(*testing.B))
	return sizes
}

// reportMaxLag reports the greatest age of the newest change in the store, which under load is what a restore loses.
func (f *fixture) reportMaxLag(ctx context.Context, b *testing.B) {
	var maxLag time.Duration
	for time.Sleep(3 * time.Second); ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		if changedAt := f.getStatus().GetBackup().GetNewestChangeAt(); changedAt != nil {
			maxLag = max(maxLag, time.Since(changedAt.AsTime()))
		}
	}
	b.ReportMetric(maxLag.Seconds(), "max-loss-s")
}

func (f *fixture) measureRestore(b *testing.B, mounts chan *servertest.Mount) {
	ctx, cancel := context.WithTimeout(b.Context(), 3*time.Second)
	defer cancel()
	f.measurePublish(ctx, mounts, backupLoadRate)
	acknowledgedCount := f.getStatus().GetCheckpointCount()
	slowStore := *f.interceptor.Load()
	f.setInterceptor(func(ctx context.Context, operation store.Operation, key string, proceed func() error) error {
		if operation == store.OperationPut && strings.Contains(key, "/backups/log/") {
			return context.Canceled // The servers stop one after another, and lose their disks at this instant.
		}
		return slowStore(ctx, operation, key, proceed)
	})
	for index := range f.cluster.Members {
		f.cluster.Stop(index)
		f.cluster.Directories[index] = b.TempDir()
	}
	f.setInterceptor(slowStore)
	start := time.Now()
	f.restoreCatalog()
	b.ReportMetric(time.Since(start).Seconds(), "restore-s")
	for index := range f.cluster.Members {
		f.cluster.Restart(index)
	}
	f.cluster.WaitForLeader()
	start = time.Now()
	status := f.waitForAudit()
	require.Zero(b, status.GetCorruptCheckpointCount())
	b.ReportMetric(time.Since(start).Seconds(), "audit-s")
	b.ReportMetric(float64(status.GetCheckpointCount()), "restored")
	b.ReportMetric(float64(acknowledgedCount-status.GetCheckpointCount()), "lost")
}

// BenchmarkAuditOfBundles restores 10,000 checkpoints whose packs are in bundles.
func BenchmarkAuditOfBundles(b *testing.B) {
	base, _ := newBenchmarkFixture(b, 1, func(_ int, config *server.Config) { config.StagingBytes = 1 << 30 })
	f := &stagingFixture{fixture: base}
	f.waitForRepair(0)
	client := f.newClient(0)
	f.addJobs("job", 10_000, func(ctx context.Context, mount *servertest.Mount) error {
		return f.saveBundled(ctx, client, mount)
	})
	f.waitForFlush()
	f.backUpCatalog()
	f.restoreCatalog()
	objects := f.store.(*indexedStore).Store.(*memory.Store)
	before := objects.GetStatistics()
	f.cluster.Restart(0)
	f.cluster.WaitForLeader()
	start := time.Now()
	require.Zero(b, f.waitForAudit().GetCorruptCheckpointCount())
	b.ReportMetric(time.Since(start).Seconds(), "audit-s")
	b.ReportMetric(float64(objects.GetStatistics().GetCount-before.GetCount), "GETs")
	keys, _ := f.listPacks()
	b.ReportMetric(float64(len(keys)), "objects")
	b.ReportMetric(0, "ns/op")
}

// BenchmarkFreeWithBackupLog is BenchmarkFreeBesideCreation with and without the wait of each deletion for the log.
func BenchmarkFreeWithBackupLog(b *testing.B) {
	for name, interval := range map[string]time.Duration{"off": -1, "on": time.Hour} {
		b.Run(name, func(b *testing.B) {
			configure := func(_ int, config *server.Config) { config.BackupInterval = interval }
			f, trunk := newBenchmarkFixture(b, 3, configure)
			f.addJobs("garbage", 20_000, f.publishPlaceholder)
			f.deleteLabelled("garbage")
			f.measureCollection(b, trunk)
		})
	}
}
