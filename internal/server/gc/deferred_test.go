package gc_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/store"
)

func TestNewestBackupKeepsItsPacks(t *testing.T) {
	f, _ := newMemoryFixture(t, servertest.Options{})
	original := generateContents(1, 20, 500)
	trunk := f.importContents("main", original)
	head := trunk.getHead()
	f.backUpCatalog()
	later := trunk.save(generateContents(2, 20, 500))
	trunk.releaseAndDelete()
	require.NotZero(t, f.collect().GetDeferredPackCount())
	f.collect()
	require.False(t, f.hasPack(later.GetPacks()[0].GetId()), "no backup has this pack")

	f.restoreCatalog()
	f.cluster.Restart(0)
	require.Empty(t, f.waitForAudit().GetCorruptCheckpoints())
	f.requireContents(head, generateContents(1, 20, 500))
}

func (f *fixture) failBackups() {
	f.setInterceptor(func(_ context.Context, operation store.Operation, key string, proceed func() error) error {
		if operation == store.OperationPut && strings.Contains(key, "/manifests/") {
			return errcode.NoSpace
		}
		return proceed()
	})
}

func TestNextCompleteBackupReleasesThePacks(t *testing.T) {
	f, _ := newMemoryFixture(t, servertest.Options{})
	first := f.importContents("first", generateContents(1, 20, 500))
	second := f.importContents("second", generateContents(2, 20, 500))
	f.backUpCatalog()
	first.releaseAndDelete()
	require.Zero(t, f.collect().GetDeletedPackCount())
	f.failBackups()
	_, err := f.host.Backup(t.Context(), &controlv1.BackupRequest{})
	require.Error(t, err)
	require.Zero(t, f.collect().GetDeletedPackCount())

	f.interceptor.Store(nil)
	second.releaseAndDelete()
	f.backUpCatalog()
	require.Zero(t, f.collect().GetDeferredPackCount())
	f.requireEmpty()
}

func TestCollectionDuringABackupKeepsItsPacks(t *testing.T) {
	f, _ := newMemoryFixture(t, servertest.Options{})
	trunk := f.importContents("main", generateContents(1, 20, 500))
	isCopied := make(chan struct{})
	resume := make(chan struct{})
	f.setInterceptor(func(_ context.Context, operation store.Operation, key string, proceed func() error) error {
		if operation == store.OperationPut && strings.Contains(key, "/manifests/") {
			close(isCopied)
			<-resume
		}
		return proceed()
	})
	var backups errgroup.Group
	backups.Go(func() error {
		_, err := f.host.Backup(t.Context(), &controlv1.BackupRequest{})
		return err
	})
	<-isCopied
	trunk.releaseAndDelete()
	f.collect()
	close(resume)
	require.NoError(t, backups.Wait())
	f.collect()
	trunk.requireIntact()
}

func TestRestoredCatalogIsBackedUpBeforeItCollects(t *testing.T) {
	f, _ := newMemoryFixture(t, servertest.Options{})
	older, err := f.host.Backup(t.Context(), &controlv1.BackupRequest{})
	require.NoError(t, err)
	f.importContents("lost", generateContents(1, 20, 500))
	f.backUpCatalog()
	f.cluster.Stop(0)
	f.cluster.Directories[0] = t.TempDir()
	require.NoError(t, server.Restore(t.Context(), f.cluster.BuildConfig(0), older.GetName(), f.cluster.Members))
	f.cluster.Restart(0)
	_, err = f.host.SetCollection(t.Context(), &controlv1.SetCollectionRequest{})
	require.NoError(t, err)
	f.failBackups()
	for range 2 {
		require.Zero(t, f.collect().GetOrphanPackCount())
	}
	f.interceptor.Store(nil)
	require.NotZero(t, f.collect().GetOrphanPackCount())

	f.restoreCatalog()
	f.cluster.Restart(0)
	require.Empty(t, f.waitForAudit().GetCorruptCheckpoints())
}

func TestRepairedCheckpointLosesItsMark(t *testing.T) {
	f, objects := newMemoryFixture(t, servertest.Options{})
	f.importContents("main", generateContents(1, 20, 500))
	f.backUpCatalog()
	keys, _ := f.listPacks()
	data, err := objects.Get(t.Context(), keys[0], 0, store.ToEnd)
	require.NoError(t, errors.Join(err, objects.Delete(t.Context(), keys[:1])))
	f.restoreCatalog()
	f.cluster.Restart(0)
	require.Equal(t, []string{"main@1"}, f.waitForAudit().GetCorruptCheckpoints())
	require.NoError(t, objects.Put(t.Context(), keys[0], data))
	f.cluster.WaitForStatus(func(status *controlv1.GetClusterStatusResponse) bool {
		return status.GetCorruptCheckpointCount() == 0
	})
}

func TestSuspensionEndsTheRunningDeletion(t *testing.T) {
	f, _ := newMemoryFixture(t, servertest.Options{})
	f.importContents("main", generateContents(1, 20, 500)).releaseAndDelete()
	var isDeleting atomic.Bool
	f.setInterceptor(func(ctx context.Context, operation store.Operation, _ string, proceed func() error) error {
		if operation != store.OperationDelete || ctx.Err() != nil {
			return proceed()
		}
		// This stands for the store's own retries.
		isDeleting.Store(true)
		defer isDeleting.Store(false)
		<-ctx.Done()
		return ctx.Err()
	})
	var collection errgroup.Group
	collection.Go(func() error {
		_, err := f.host.Collect(t.Context(), &controlv1.CollectRequest{})
		return err
	})
	require.Eventually(t, isDeleting.Load, waitTimeout, pollInterval)
	_, err := f.host.SetCollection(t.Context(), &controlv1.SetCollectionRequest{Suspended: true})
	require.NoError(t, err)
	require.False(t, isDeleting.Load())
	require.ErrorContains(t, collection.Wait(), "collection is suspended")
}

func TestFullStoreIsFreedOnceTheNewestBackupIsDeleted(t *testing.T) {
	f, objects := newMemoryFixture(t, servertest.Options{})
	trunk := f.importContents("main", generateContents(1, 20, 500))
	f.backUpCatalog()
	newest, err := f.host.Backup(t.Context(), &controlv1.BackupRequest{})
	require.NoError(t, err)
	f.failRequests(store.OperationPut, "")
	trunk.releaseAndDelete()
	_, err = f.host.Backup(t.Context(), &controlv1.BackupRequest{})
	require.Error(t, err)
	require.Zero(t, f.collect().GetDeletedPackCount())

	manifestKey := f.cluster.ClusterID + "/backups/manifests/" + newest.GetName() + ".json"
	require.NoError(t, objects.Delete(t.Context(), []string{manifestKey}))
	f.requireEmpty()
}

func (f *fixture) requireDryRunMatchesCollection() {
	backupPrefix := f.cluster.ClusterID + "/backups/manifests/"
	manifests, _ := f.listObjects(backupPrefix)
	predicted, err := f.host.Collect(f.t.Context(), &controlv1.CollectRequest{DryRun: true})
	require.NoError(f.t, err)
	laterManifests, _ := f.listObjects(backupPrefix)
	require.Equal(f.t, manifests, laterManifests, "the dry run wrote a backup")
	_, err = f.host.SetCollection(f.t.Context(), &controlv1.SetCollectionRequest{})
	require.NoError(f.t, err)
	actual := f.collect()
	require.NotZero(f.t, actual.GetDeletedPackCount())
	require.Equal(f.t, actual.GetDeletedPackCount(), predicted.GetDeletedPackCount())
	require.Equal(f.t, actual.GetDeferredPackCount(), predicted.GetDeferredPackCount())
}

func TestDryRunAfterARestoreReportsWhatIsDeleted(t *testing.T) {
	f, _ := newMemoryFixture(t, servertest.Options{})
	trunk := f.importContents("main", generateContents(1, 20, 500))
	trunk.release()
	f.backUpCatalog()
	f.restoreCatalog()
	f.cluster.Restart(0)
	f.waitForAudit()
	f.deleteWorkspace("main")
	f.requireDryRunMatchesCollection()
}

func TestDryRunReportsThePacksOfADeletedBackup(t *testing.T) {
	f, objects := newMemoryFixture(t, servertest.Options{})
	trunk := f.importContents("main", generateContents(1, 20, 500))
	f.backUpCatalog()
	trunk.releaseAndDelete()
	manifests, _ := f.listObjects(f.cluster.ClusterID + "/backups/manifests/")
	require.NoError(t, objects.Delete(t.Context(), manifests))
	f.requireDryRunMatchesCollection()
}
