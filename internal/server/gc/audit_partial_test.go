package gc_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/store"
)

func TestAuditRejectsAPackThatIsPutBackInPart(t *testing.T) {
	f, objects := newMemoryFixture(t, servertest.Options{Configure: auditOnlyForCalls})
	trunk := f.importContents("main", generateContents(1, 20, 500))
	keys, _ := f.listPacks()
	rootKey := f.getRootPack(trunk).Key(f.cluster.ClusterID)
	require.Len(t, keys, 2)
	filesKey := keys[1-slices.Index(keys, rootKey)]
	files, err := objects.Get(t.Context(), filesKey, 0, store.ToEnd)
	require.NoError(t, err)
	root, err := objects.Get(t.Context(), rootKey, 0, store.ToEnd)
	require.NoError(t, err)
	f.backUpCatalog()
	f.restoreCatalog()
	require.NoError(t, objects.Delete(t.Context(), keys))
	f.cluster.Restart(0)
	require.Equal(t, []string{"main@1"}, f.waitForAudit().GetCorruptCheckpoints())

	f.replaceObject(rootKey, root)
	preallocated := slices.Clone(files)
	clear(preallocated[len(files)/2:])
	for _, partial := range [][]byte{preallocated, {}, files[:len(files)-1]} {
		f.replaceObject(filesKey, partial)
		_, err = f.host.Fork(t.Context(), &controlv1.ForkRequest{Ref: "main"})
		require.ErrorIs(t, err, errcode.Corrupt, "%d bytes", len(partial))
	}

	// A second copy starts over with the pack that the audits have found whole.
	f.replaceObject(rootKey, root[:len(root)-1])
	var isRootRead atomic.Bool
	f.setInterceptor(func(_ context.Context, operation store.Operation, key string, proceed func() error) error {
		if operation == store.OperationGet && key == rootKey {
			isRootRead.Store(true)
		}
		return proceed()
	})
	require.Eventually(t, func() bool { // An audit that has passed the root must end first.
		_, _ = f.host.Fork(t.Context(), &controlv1.ForkRequest{Ref: "main"})
		return isRootRead.Load()
	}, waitTimeout, pollInterval)
	f.replaceObject(filesKey, files)
	_, err = f.host.Fork(t.Context(), &controlv1.ForkRequest{Ref: "main"})
	require.ErrorIs(t, err, errcode.Corrupt)

	f.replaceObject(rootKey, root)
	require.Eventually(t, func() bool { // The audit of the first call may have begun before the copy.
		_, err = f.host.Fork(t.Context(), &controlv1.ForkRequest{Ref: "main"})
		return err == nil
	}, waitTimeout, pollInterval)
}

func TestAuditOfATruncatedBundleNamesTheCheckpointsPastItsEnd(t *testing.T) {
	t.Parallel()
	f := newBundleFixture(t)
	var heads []*controlv1.Checkpoint
	for _, job := range f.jobs {
		child := job.fork(job.Workspace.GetName() + "-child")
		child.save(contents{"other": "file"}) // It needs the bundle for file data only.
		heads = append(heads, child.getHead())
	}
	f.backUpCatalog()
	f.restoreCatalog()
	for key, data := range f.readBundleObjects() {
		f.replaceObject(key, data[:len(data)/2])
	}
	f.cluster.Restart(0)
	corruptRefs := f.waitForAudit().GetCorruptCheckpoints()
	lostCount := 0
	for _, head := range heads {
		if _, err := f.readContents(head); err != nil {
			require.Contains(t, corruptRefs, naming.FormatRef(head))
			lostCount++
		}
	}
	require.Positive(t, lostCount)
}

func TestOrphanStaysWhileTheRecordedObjectIsTruncated(t *testing.T) {
	t.Parallel()
	f := newBundleFixture(t)
	original := f.readBundleObjects()
	f.deleteJobs(4)
	f.collect()
	for key, data := range f.readBundleObjects() {
		f.replaceObject(key, data[:len(data)-1])
	}
	for key, data := range original {
		f.replaceObject(key, data)
	}
	f.collectWithFullScan()
	keys, _ := f.listBundleObjects()
	for key := range original {
		require.Contains(t, keys, key)
	}
}
