package gc_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/backup"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/knownbug"
	"github.com/nuvola-labs/tine/internal/pack"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/store"
)

// failRequests makes the servers' requests with failedOperation and a key under prefix fail as in doubt.
func (f *fixture) failRequests(failedOperation store.Operation, prefix string) {
	f.setInterceptor(func(_ context.Context, operation store.Operation, key string, proceed func() error) error {
		if operation == failedOperation && strings.HasPrefix(key, prefix) {
			return errcode.Unavailable
		}
		return proceed()
	})
}

func (f *fixture) getBackups() backup.Repository {
	return backup.Repository{Store: f.store, ClusterID: f.cluster.ClusterID}
}

func (f *fixture) countPendingDeletions() (count int) {
	for _, err := range f.getBackups().ListDeletions(f.t.Context()) {
		require.NoError(f.t, err)
		count++
	}
	return count
}

// restoreBackup ends all faults of the store, and returns once the audit has found no corruption.
func (f *fixture) restoreBackup(name string) {
	t := f.t
	f.cluster.Stop(0)
	f.interceptor.Store(nil)
	f.cluster.Directories[0] = t.TempDir()
	require.NoError(t, server.Restore(t.Context(), f.cluster.BuildConfig(0), name, f.cluster.Members))
	f.cluster.Restart(0)
	require.Empty(t, f.waitForAudit().GetCorruptCheckpoints())
	session, err := f.host.Reconcile(t.Context(), &controlv1.ReconcileRequest{HostId: "reader"})
	require.NoError(t, err)
	f.flushBases = session.GetFlushBases()
}

func TestLateDeleteAfterTheRestoreOfAnOlderBackup(t *testing.T) {
	f, objects := newMemoryFixture(t, servertest.Options{})
	trunk := f.importContents("main", generateContents(1, 20, 500))
	older, err := f.host.Backup(t.Context(), &controlv1.BackupRequest{})
	require.NoError(t, err)
	keys, _ := f.listPacks()
	trunk.releaseAndDelete()
	f.backUpCatalog()
	f.failRequests(store.OperationDelete, pack.GetKeyPrefix(f.cluster.ClusterID)) // The request is delayed.
	for range 2 {
		_, err = f.host.Collect(t.Context(), &controlv1.CollectRequest{})
		require.Error(t, err)
		require.Equal(t, 1, f.countPendingDeletions())
	}
	f.restoreBackup(older.GetName())
	fork, err := f.host.Fork(t.Context(), &controlv1.ForkRequest{Ref: "main", Name: "fork"})
	require.NoError(t, err)

	require.NoError(t, objects.Delete(t.Context(), keys))
	f.requireContents(fork.GetWorkspace().GetHead(), generateContents(1, 20, 500))

	_, err = f.host.SetCollection(t.Context(), &controlv1.SetCollectionRequest{})
	require.NoError(t, err)
	f.deleteWorkspace("main")
	f.deleteWorkspace("fork")
	_, err = f.host.RemoveHost(t.Context(), &controlv1.RemoveHostRequest{Host: f.host.ID})
	require.NoError(t, err)
	f.collect()
	f.backUpCatalog()
	f.requireEmpty()
	require.NoError(t, f.getBackups().PruneDeletions(t.Context(), time.Now()))
	require.Equal(t, 1, f.countPendingDeletions(), "only the DELETE in doubt has a record")
	require.NoError(t, f.getBackups().PruneDeletions(t.Context(), time.Now().Add(2*backup.DeletionRetention)))
	require.Zero(t, f.countPendingDeletions())
}

func TestLateDeleteFromAStoreThatAcceptedNoWrite(t *testing.T) {
	if knownbug.ExpectFailure(t, "late-delete-after-restore", "the fork has lost its packs") {
		return
	}
	f, objects := newMemoryFixture(t, servertest.Options{})
	trunk := f.importContents("main", generateContents(1, 20, 500))
	older, err := f.host.Backup(t.Context(), &controlv1.BackupRequest{})
	require.NoError(t, err)
	trunk.releaseAndDelete()
	f.backUpCatalog()
	keys, _ := f.listPacks()
	var isSent atomic.Bool
	f.setInterceptor(func(_ context.Context, operation store.Operation, key string, proceed func() error) error {
		isPack := strings.HasPrefix(key, pack.GetKeyPrefix(f.cluster.ClusterID))
		if operation == store.OperationDelete && isPack {
			isSent.Store(true) // The request is delayed.
		} else if operation != store.OperationPut {
			return proceed()
		}
		return errcode.Unavailable
	})
	_, err = f.host.Collect(t.Context(), &controlv1.CollectRequest{})
	require.Error(t, err)
	f.restoreBackup(older.GetName())
	fork, err := f.host.Fork(t.Context(), &controlv1.ForkRequest{Ref: "main", Name: "fork"})
	require.NoError(t, err)
	if isSent.Load() {
		require.NoError(t, objects.Delete(t.Context(), keys))
	}
	_, err = f.readContents(fork.GetWorkspace().GetHead())
	require.NoError(t, err, "the fork has lost its packs")
}

func TestOneFailedRecordLeavesNoDeletionUnrecorded(t *testing.T) {
	f, _ := newMemoryFixture(t, servertest.Options{})
	f.importContents("main", generateContents(1, 20, 500)).releaseAndDelete()
	var hasFailed atomic.Bool
	f.setInterceptor(func(_ context.Context, operation store.Operation, key string, proceed func() error) error {
		isRecord := operation == store.OperationPut && strings.Contains(key, "/backups/deletions/")
		if operation == store.OperationDelete && strings.HasPrefix(key, pack.GetKeyPrefix(f.cluster.ClusterID)) {
			assert.NotZero(t, f.countPendingDeletions(), "the DELETE has no record")
		} else if isRecord && !hasFailed.Swap(true) {
			return errcode.Unavailable
		}
		return proceed()
	})
	require.NotZero(t, f.collect().GetDeletedPackCount())
	require.Zero(t, f.countPendingDeletions())
}

func TestStoreThatAcceptsNoWriteIsStillCollected(t *testing.T) {
	f, _ := newMemoryFixture(t, servertest.Options{})
	f.importContents("main", generateContents(1, 20, 500)).releaseAndDelete()
	f.failRequests(store.OperationPut, "")
	f.requireEmpty()
}
