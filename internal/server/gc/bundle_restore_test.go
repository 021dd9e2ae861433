package gc_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/store"
)

// deferAndCompact leaves a backup of which some jobs are deleted since, and all objects are compacted.
// It returns the name of the backup and the keys that it names.
func (f *bundleFixture) deferAndCompact(beforeCompaction func()) (backupName string, oldKeys []string) {
	oldKeys, _ = f.listBundleObjects()
	f.backUpCatalog()
	f.deleteJobs(4)
	f.collect() // Their packs are deferred until the next backup.
	backup, err := f.host.Backup(f.t.Context(), &controlv1.BackupRequest{})
	require.NoError(f.t, err)
	f.deleteWorkspace(f.jobs[0].Workspace.GetName())
	beforeCompaction()
	_, _ = f.host.Collect(f.t.Context(), &controlv1.CollectRequest{}) // beforeCompaction may make it fail.
	return backup.GetName(), oldKeys
}

// requireRestoredJobsIntact deletes deletedKeys after the audit, as a late DELETE or a PUT in doubt can.
func (f *bundleFixture) requireRestoredJobsIntact(backupName string, deletedKeys []string) {
	f.restoreBackup(backupName)
	require.NoError(f.t, f.store.Delete(f.t.Context(), deletedKeys))
	f.requireJobsIntact()
	f.resumeCollection()
	require.Empty(f.t, f.collectWithFullScan().GetFirstFailure())
	f.requireJobsIntact()
}

// listNewKeys returns the objects of bundles that are not among oldKeys, of which there must be one.
func (f *fixture) listNewKeys(oldKeys []string) []string {
	keys, _ := f.listBundleObjects()
	keys = slices.DeleteFunc(keys, func(key string) bool { return slices.Contains(oldKeys, key) })
	require.NotEmpty(f.t, keys)
	return keys
}

func TestNewestBackupRestoresAfterItsBundlesWereCompacted(t *testing.T) {
	t.Parallel()
	f := newBundleFixture(t)
	backupName, oldKeys := f.deferAndCompact(func() {})
	f.requireRestoredJobsIntact(backupName, f.listNewKeys(oldKeys))
}

func TestObjectsOfALostCatalogAreOrphans(t *testing.T) {
	t.Parallel()
	f := newBundleFixture(t)
	backupName, oldKeys := f.deferAndCompact(func() {})
	lostKeys := f.listNewKeys(oldKeys)
	f.requireRestoredJobsIntact(backupName, nil)
	for _, key := range lostKeys {
		require.NotContains(t, f.readBundleObjects(), key)
	}
}

func TestLateDeleteOfACompactedObjectAfterARestore(t *testing.T) {
	t.Parallel()
	f := newBundleFixture(t)
	backupName, oldKeys := f.deferAndCompact(func() {
		f.failRequests(store.OperationDelete, pack.GetBundleKeyPrefix(f.cluster.ClusterID)) // The request is delayed.
	})
	var sentKeys []string
	for keys, err := range f.getBackups().ListDeletions(t.Context()) {
		require.NoError(t, err)
		sentKeys = append(sentKeys, keys...)
	}
	require.NotEmpty(t, sentKeys)
	require.Subset(t, oldKeys, sentKeys)
	f.requireRestoredJobsIntact(backupName, append(sentKeys, f.listNewKeys(oldKeys)...))
}

func TestCompactedObjectIsNeverDeletedWithoutARecord(t *testing.T) {
	t.Parallel()
	f := newBundleFixture(t, func(_ int, config *server.Config) { config.BackupCount = 1 })
	var sentCount atomic.Int64
	var isCompacted atomic.Bool
	f.deferAndCompact(func() {
		f.setInterceptor(func(_ context.Context, operation store.Operation, key string, proceed func() error) error {
			isBundle := strings.Contains(key, "/bundles/")
			switch {
			case operation == store.OperationPut && isBundle:
				isCompacted.Store(true)
			case operation == store.OperationPut && isCompacted.Load():
				return errcode.NoSpace
			case operation == store.OperationDelete && isBundle && isCompacted.Load():
				sentCount.Add(1)
			}
			return proceed()
		})
	})
	require.True(t, isCompacted.Load())
	require.Zero(t, sentCount.Load())
}

func TestOrphanWithTheOnlyCopyOfAPackStays(t *testing.T) {
	t.Parallel()
	f := newBundleFixture(t)
	original := f.readBundleObjects()
	f.deleteJobs(4)
	f.collect()
	keys, _ := f.listBundleObjects()
	require.NoError(t, f.store.Delete(t.Context(), keys))
	for key, data := range original {
		f.replaceObject(key, data)
	}
	f.collect()
	f.requireJobsIntact()
}
