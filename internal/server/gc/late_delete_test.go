package gc_test

import (
	"context"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/backup"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/memory"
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
func (f *fixture) restoreBackup(name string) { f.restoreBackupWithUnreadableKeys(name, nil) }

// restoreBackupWithUnreadableKeys is restoreBackup, after which each GET of keys fails.
func (f *fixture) restoreBackupWithUnreadableKeys(name string, keys []string) {
	t := f.t
	f.cluster.Stop(0)
	f.failReadsOfKeys(keys)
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

// leaveGarbageOfAnOlderBackup returns the name of a backup that needs packs which a newer one has released.
func (f *fixture) leaveGarbageOfAnOlderBackup() (olderName string) {
	trunk := f.importContents("main", generateContents(1, 20, 500))
	older, err := f.host.Backup(f.t.Context(), &controlv1.BackupRequest{})
	require.NoError(f.t, err)
	trunk.releaseAndDelete()
	f.backUpCatalog()
	return older.GetName()
}

func TestFullStoreIsCollectedOnceItsOlderBackupsAreDeleted(t *testing.T) {
	f, objects := newMemoryFixture(t, servertest.Options{})
	olderName := f.leaveGarbageOfAnOlderBackup()
	f.failRequests(store.OperationPut, "")
	_, err := f.host.Collect(t.Context(), &controlv1.CollectRequest{})
	require.ErrorContains(t, err, "delete by hand every manifest that precedes")
	require.NoError(t, objects.Delete(t.Context(), []string{f.getBackups().GetManifestKey(olderName)}))
	f.requireEmpty()
}

func TestReserveMakesRoomForTheRecordOfADeletion(t *testing.T) {
	f, _ := newMemoryFixture(t, servertest.Options{})
	f.leaveGarbageOfAnOlderBackup()
	var hasRoom atomic.Bool
	f.setInterceptor(func(_ context.Context, operation store.Operation, key string, proceed func() error) error {
		switch {
		case operation == store.OperationPut && !hasRoom.Load():
			return errcode.NoSpace
		case operation != store.OperationDelete:
		case strings.Contains(key, "/backups/reserves/"):
			hasRoom.Store(true)
		case strings.HasPrefix(key, pack.GetKeyPrefix(f.cluster.ClusterID)):
			assert.NotZero(t, f.countPendingDeletions(), "the DELETE has no record")
		}
		return proceed()
	})
	f.requireEmpty()
}

func TestNoUnrecordedDeletionWhileAServerLags(t *testing.T) {
	f, _ := newMemoryFixture(t, servertest.Options{Size: 3})
	trunk := f.importContents("main", generateContents(1, 20, 500))
	lagging := (f.cluster.WaitForLeader() + 1) % 3
	f.cluster.Stop(lagging)
	trunk.releaseAndDelete()
	f.failRequests(store.OperationPut, "")
	_, err := f.host.Collect(t.Context(), &controlv1.CollectRequest{})
	require.ErrorContains(t, err, "is behind")
	f.cluster.Restart(lagging)
	require.Eventually(t, func() bool {
		_, err := f.host.Collect(t.Context(), &controlv1.CollectRequest{})
		return err == nil
	}, time.Minute, 10*time.Millisecond)
	f.requireEmpty()
}

func TestRecoveryFromAnOldDiskIsRejectedAfterAnUnrecordedDeletion(t *testing.T) {
	f, _ := newMemoryFixture(t, servertest.Options{})
	trunk := f.importContents("main", generateContents(1, 20, 500))
	f.cluster.Stop(0)
	oldDisk := f.cluster.BuildConfig(0)
	oldDisk.Directory = t.TempDir()
	require.NoError(t, os.CopyFS(oldDisk.Directory, os.DirFS(f.cluster.Directories[0])))
	f.cluster.Restart(0)
	trunk.releaseAndDelete()
	f.backUpCatalog()
	f.failRequests(store.OperationPut, "")
	f.requireEmpty()
	f.cluster.Stop(0)
	f.interceptor.Store(nil)
	require.ErrorContains(t, server.Recover(oldDisk, f.cluster.Members), "older than backup")
	require.NoError(t, server.Recover(f.cluster.BuildConfig(0), f.cluster.Members))
}

// flippingStore changes one byte in the first reply with more than a byte of a pack.
type flippingStore struct {
	store.Store
	isArmed atomic.Bool
}

func (s *flippingStore) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	data, err := s.Store.Get(ctx, key, offset, length)
	if len(data) > 1 && strings.Contains(key, "/packs/") && s.isArmed.Swap(false) {
		data[len(data)/2] ^= 1
	}
	return data, err
}

func TestCopyAfterARestoreIsVerified(t *testing.T) {
	t.Parallel()
	objects := &flippingStore{Store: memory.New()}
	f := newFixture(t, servertest.Options{Store: objects})
	trunk := f.importContents("main", generateContents(1, 20, 500))
	older, err := f.host.Backup(t.Context(), &controlv1.BackupRequest{})
	require.NoError(t, err)
	keys, _ := f.listPacks()
	trunk.releaseAndDelete()
	f.backUpCatalog()
	f.failRequests(store.OperationDelete, pack.GetKeyPrefix(f.cluster.ClusterID)) // The request is delayed.
	_, err = f.host.Collect(t.Context(), &controlv1.CollectRequest{})
	require.Error(t, err)

	objects.isArmed.Store(true)
	f.restoreBackup(older.GetName())
	require.False(t, objects.isArmed.Load())
	require.NoError(t, objects.Delete(t.Context(), keys))
	fork, err := f.host.Fork(t.Context(), &controlv1.ForkRequest{Ref: "main", Name: "fork"})
	require.NoError(t, err)
	f.requireContents(fork.GetWorkspace().GetHead(), generateContents(1, 20, 500))
}
