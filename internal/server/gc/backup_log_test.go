package gc_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/store"
)

// newLogFixture has a server that ships its log every logInterval, and makes no named backup.
func newLogFixture(t *testing.T, logInterval time.Duration) *fixture {
	f, _ := newMemoryFixture(t, servertest.Options{Configure: func(_ int, config *server.Config) {
		config.BackupInterval = time.Hour
		config.BackupLogInterval = logInterval
	}})
	return f
}

// waitForLog returns once the store has every acknowledged command.
func (f *fixture) waitForLog() {
	calledAt := time.Now()
	_, err := f.host.SetOptions(context.Background(), &controlv1.SetOptionsRequest{Name: "main"})
	require.NoError(f.t, err)
	f.cluster.WaitForStatus(func(status *controlv1.GetClusterStatusResponse) bool {
		return status.GetBackup().GetNewestChangeAt().AsTime().After(calledAt)
	})
}

func (f *fixture) requireRestoredHead(name string, expected contents) {
	f.restoreCatalog()
	f.cluster.Restart(0)
	require.Empty(f.t, f.waitForAudit().GetCorruptCheckpoints())
	resolved, err := f.host.Resolve(context.Background(), &controlv1.ResolveRequest{Ref: name})
	require.NoError(f.t, err)
	f.requireContents(resolved.GetCheckpoint(), expected)
}

func TestRestoreReplaysTheLogAcrossRestartsAndRestores(t *testing.T) {
	f := newLogFixture(t, 10*time.Millisecond)
	trunk := f.importContents("main", generateContents(1, 20, 500))
	f.waitForLog()
	f.cluster.Restart(0)
	f.cluster.WaitForLeader()
	trunk.save(generateContents(2, 20, 500))
	f.waitForLog()
	bases, err := f.getBackups().GetBases().ListNames(t.Context())
	require.NoError(t, err)
	require.Len(t, bases, 1)
	f.requireRestoredHead("main", generateContents(2, 20, 500))

	_, err = f.host.StartSession(t.Context())
	require.NoError(t, err)
	f.importContents("later", generateContents(3, 20, 500))
	f.waitForLog()
	f.requireRestoredHead("later", generateContents(3, 20, 500))
}

// trimShippedHead returns a fixture whose log ends with a head that has since become garbage. Each PUT of a key
// that contains keyPart fails with putErr.
func trimShippedHead(t *testing.T, keyPart string, putErr error) *fixture {
	f := newLogFixture(t, time.Hour)
	f.importContents("garbage", generateContents(0, 20, 500)).releaseAndDelete()
	trunk := f.importContents("main", generateContents(1, 20, 500))
	f.setKeepLast("main", 1)
	require.NotZero(t, f.collect().GetDeletedPackCount())
	f.setInterceptor(func(_ context.Context, operation store.Operation, key string, proceed func() error) error {
		if operation == store.OperationPut && strings.Contains(key, keyPart) {
			return putErr
		}
		return proceed()
	})
	trunk.save(generateContents(2, 20, 500))
	trunk.release()
	return f
}

func TestDeletionWaitsUntilTheLogHasTheRelease(t *testing.T) {
	f := trimShippedHead(t, "/backups/log/", errcode.Unavailable)
	_, err := f.host.Collect(t.Context(), &controlv1.CollectRequest{})
	require.ErrorContains(t, err, "the backup of the catalog's last changes")
	f.interceptor.Store(nil)
	require.NotZero(t, f.collect().GetDeletedPackCount())
	f.requireRestoredHead("main", generateContents(2, 20, 500))
}

func TestStoreThatIsTooFullForTheLogIsCollectedAndTheAuditSaysSo(t *testing.T) {
	f := trimShippedHead(t, "/backups/log/", errcode.NoSpace)
	require.NotZero(t, f.collect().GetDeletedPackCount())
	f.restoreCatalog()
	f.cluster.Restart(0)
	require.Equal(t, []string{"main@1"}, f.waitForAudit().GetCorruptCheckpoints())
}

func TestStoreThatAcceptsNoWriteKeepsTheLogAndItsPacks(t *testing.T) {
	for name, putErr := range map[string]error{"full": errcode.NoSpace, "throttled": errcode.Unavailable} {
		t.Run(name, func(t *testing.T) {
			f := trimShippedHead(t, "", putErr)
			_, err := f.host.Collect(t.Context(), &controlv1.CollectRequest{})
			require.ErrorContains(t, err, "/backups/log/ by hand")
			f.cluster.Stop(0)
			f.interceptor.Store(nil)
			f.requireRestoredHead("main", generateContents(1, 20, 500))
		})
	}
}

func TestStoreThatAcceptsNoWriteIsCollectedOnceItsLogIsDeleted(t *testing.T) {
	f := trimShippedHead(t, "", errcode.Unavailable)
	logKeys, _ := f.listObjects(f.cluster.ClusterID + "/backups/log/")
	require.NoError(t, f.store.Delete(t.Context(), logKeys))
	require.NotZero(t, f.collect().GetDeletedPackCount())
	_, err := f.getBackups().PlanReplay(t.Context(), "")
	require.ErrorIs(t, err, errcode.NotFound)
}

func TestScheduledBackupIsIncrementalAndKeepsItsPacks(t *testing.T) {
	backupInterval := 20 * time.Millisecond
	f, _ := newMemoryFixture(t, servertest.Options{Configure: func(_ int, config *server.Config) {
		config.BackupInterval = backupInterval
		config.BackupLogInterval = 10 * time.Millisecond
	}})
	trunk := f.importContents("main", generateContents(1, 20, 500))
	importedAt := time.Now()
	require.Eventually(t, func() bool {
		newest, err := f.getBackups().ReadManifest(t.Context(), "")
		return err == nil && newest.CreatedAt.After(importedAt) && newest.Log != nil
	}, waitTimeout, pollInterval)
	backupInterval = time.Hour
	f.cluster.Restart(0)
	f.cluster.WaitForLeader()
	newest, err := f.getBackups().ReadManifest(t.Context(), "")
	require.NoError(t, err)
	partKeys, _ := f.listObjects(f.cluster.ClusterID + "/backups/parts/" + newest.Name)
	require.Empty(t, partKeys)
	head := trunk.getHead()
	trunk.releaseAndDelete()
	require.NotZero(t, f.collect().GetDeferredPackCount())
	f.restoreBackup(newest.Name)
	f.requireContents(head, generateContents(1, 20, 500))
	require.EqualValues(t, 1, f.getStatus().GetWorkspaceCount())
}

func TestStagedHeadAtTheEndOfTheLogIsFoundOrRolledBack(t *testing.T) {
	t.Parallel()
	for name, reachesStore := range map[string]bool{"stored later": true, "lost": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newStagingFixture(t, 1, func(_ int, config *server.Config) {
				config.BackupInterval = time.Hour
				config.BackupLogInterval = 10 * time.Millisecond
			})
			f.saveStaged(0)
			f.waitForLog()
			expected := contents{"first": "file"}
			if reachesStore {
				expected = f.job.expected
				f.failRequests(store.OperationPut, f.cluster.ClusterID+"/backups/log/")
				f.waitForFlush()
			}
			f.cluster.Stop(0)
			f.endOutage()
			f.restoreCatalog()
			f.cluster.Restart(0)
			f.requireStoredHead(expected)
			require.Equal(t, reachesStore, len(f.getStatus().GetStaging().GetRolledBackRefs()) == 0)
		})
	}
}

func TestBackupLagCoversAStagedPack(t *testing.T) {
	t.Parallel()
	registry := prometheus.NewRegistry()
	f := newStagingFixture(t, 1, func(_ int, config *server.Config) {
		config.BackupInterval = time.Hour
		config.BackupLogInterval = 10 * time.Millisecond
		config.Registerer = registry
	})
	f.saveStaged(0)
	f.waitForLog()
	stagedSeconds := f.getStatus().GetStaging().GetOldestSeconds()
	require.Positive(t, stagedSeconds)
	require.GreaterOrEqual(t, f.getStatus().GetBackup().GetLagSeconds(), stagedSeconds)
	families, err := registry.Gather()
	require.NoError(t, err)
	var gaugeSeconds float64
	for _, family := range families {
		if family.GetName() == "tine_server_backup_lag_seconds" {
			gaugeSeconds = family.GetMetric()[0].GetGauge().GetValue()
		}
	}
	require.GreaterOrEqual(t, gaugeSeconds, stagedSeconds)

	f.endOutage()
	f.cluster.WaitForStatus(func(status *controlv1.GetClusterStatusResponse) bool {
		return status.GetBackup().GetLagSeconds() == 0
	})
}
