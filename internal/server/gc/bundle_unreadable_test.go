package gc_test

import (
	"context"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
)

func (f *fixture) failReadsOfKeys(keys []string) {
	f.setInterceptor(func(_ context.Context, operation store.Operation, key string, proceed func() error) error {
		if operation == store.OperationGet && slices.Contains(keys, key) {
			return errcode.Unavailable
		}
		return proceed()
	})
}

// addUnreadableOrphans compacts the bundle, and stores its old objects again. It returns the old and the new keys.
func (f *bundleFixture) addUnreadableOrphans() (orphanKeys, recordedKeys []string) {
	original := f.readBundleObjects()
	f.deleteJobs(4)
	f.collectWithFullScan()
	recordedKeys, _ = f.listBundleObjects()
	maps.DeleteFunc(original, func(key string, _ []byte) bool { return slices.Contains(recordedKeys, key) })
	orphanKeys = slices.Collect(maps.Keys(original))
	require.NotEmpty(f.t, orphanKeys)
	f.failReadsOfKeys(orphanKeys)
	for key, data := range original {
		f.replaceObject(key, data)
	}
	return orphanKeys, recordedKeys
}

func TestUnreadableOrphanIsDeleted(t *testing.T) {
	t.Parallel()
	f := newBundleFixture(t)
	_, recordedKeys := f.addUnreadableOrphans()
	require.Empty(t, f.collectWithFullScan().GetFirstFailure())
	keys, _ := f.listBundleObjects()
	require.Equal(t, recordedKeys, keys)
	f.requireJobsIntact()
}

func TestUnreadableOrphanThatMayHaveTheOnlyCopyStays(t *testing.T) {
	t.Parallel()
	f := newBundleFixture(t)
	_, recordedKeys := f.addUnreadableOrphans()
	require.NoError(t, f.store.Delete(t.Context(), recordedKeys))
	require.Empty(t, f.collectWithFullScan().GetFirstFailure())
	f.failReadsOfKeys(nil)
	f.requireJobsIntact()
}

func TestAuditFindsMovedPacksPastAnUnreadableObject(t *testing.T) {
	t.Parallel()
	f := newBundleFixture(t)
	backupName, oldKeys := f.deferAndCompact(func() {})
	lostKeys := f.listNewKeys(oldKeys)
	f.restoreBackupWithUnreadableKeys(backupName, oldKeys)
	require.NoError(t, f.store.Delete(t.Context(), lostKeys))
	f.requireJobsIntact()
}
