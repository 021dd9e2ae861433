package gc_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/memory"
	"github.com/nuvola-labs/tine/internal/store/storetest"
)

func (f *fixture) copyStore() store.Store {
	copied := memory.New()
	storetest.CopyObjects(f.t, f.store, copied)
	return copied
}

func (f *fixture) restartWithStore(objects store.Store) {
	f.cluster.Store = objects
	f.cluster.Restart(0)
}

func TestCollectionOnAnOldCopyOfTheStoreLosesNothing(t *testing.T) {
	f, _ := newMemoryFixture(t, servertest.Options{})
	survivor := f.makeMixedGarbage()
	trimmed := f.importContents("trimmed", generateContents(5, 20, 500))
	f.setKeepLast("trimmed", 1)
	copied := f.copyStore()
	trimmed.save(contents{"new": "only in the original"})

	f.restartWithStore(copied)
	response := f.collect()
	require.NotZero(t, response.GetDeletedPackCount())
	require.EqualValues(t, 1, response.GetDamagedWorkspaceCount())

	f.restartWithStore(f.store)
	response, err := f.host.Collect(t.Context(), &controlv1.CollectRequest{FullScan: true})
	require.NoError(t, err)
	require.Zero(t, response.GetDamagedWorkspaceCount())
	survivor.requireIntact()
	trimmed.requireIntact()
	keys, _ := f.listPacks()
	require.Len(t, keys, int(f.getStatus().GetPackCount()), "packs whose rows went with the copy's are orphans")
}

// A test restore makes a second catalog with the cluster's id. To it, the original's newer packs are orphans.
func TestCatalogThatIsRestoredOnACopyDeletesNothingInTheOriginal(t *testing.T) {
	f, _ := newMemoryFixture(t, servertest.Options{})
	_, err := f.host.Backup(t.Context(), &controlv1.BackupRequest{})
	require.NoError(t, err)
	copied := f.copyStore()
	newer := f.importContents("newer", contents{"file": "data"})

	f.cluster.Stop(0)
	f.cluster.Store = copied
	f.cluster.Directories[0] = t.TempDir()
	require.NoError(t, server.Restore(t.Context(), f.cluster.BuildConfig(0), "", f.cluster.Members))
	f.restartWithStore(copied)
	require.Eventually(t, func() bool { return !f.getStatus().GetAuditing() }, waitTimeout, pollInterval)
	_, err = f.host.SetCollection(t.Context(), &controlv1.SetCollectionRequest{})
	require.NoError(t, err)
	f.collect()

	f.restartWithStore(f.store)
	_, err = f.host.Collect(t.Context(), &controlv1.CollectRequest{FullScan: true})
	newer.requireIntact()
	require.ErrorContains(t, err, "no marker")
}
