package gc_test

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/memory"
)

func TestFullStoreIsFreedWhileABackupWaitsForIt(t *testing.T) {
	t.Parallel()
	objects := memory.New()
	f := newFixture(t, servertest.Options{Store: objects})
	trunk := f.importContents("main", generateContents(1, 20, 500))
	needed := f.importContents("needed", generateContents(2, 20, 500))
	newest, err := f.host.Backup(t.Context(), &controlv1.BackupRequest{})
	require.NoError(t, err)
	trunk.releaseAndDelete()
	require.Zero(t, f.collect().GetDeletedPackCount())
	prefix := f.cluster.ClusterID + "/backups/"
	require.NoError(t, objects.Delete(t.Context(), []string{prefix + "manifests/" + newest.GetName() + ".json"}))

	var isBlocking atomic.Bool
	blocked := make(chan struct{})
	f.setInterceptor(func(_ context.Context, operation store.Operation, key string, proceed func() error) error {
		if operation != store.OperationPut {
			return proceed()
		}
		if strings.HasPrefix(key, prefix) && !isBlocking.Swap(true) {
			close(blocked)
			<-t.Context().Done()
		}
		return errcode.Unavailable
	})
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() { _, _ = f.host.Backup(t.Context(), &controlv1.BackupRequest{}) }) // The test's end fails it.
	<-blocked
	require.NotZero(t, f.collect().GetDeletedPackCount(), "the collection freed nothing")

	// The running backup has this workspace.
	needed.releaseAndDelete()
	require.NotZero(t, f.collect().GetDeferredPackCount())
	require.Zero(t, f.collect().GetDeletedPackCount())
}

func TestBackupThatWaitsForStagedPacksDefersNoPack(t *testing.T) {
	t.Parallel()
	f := newStagingFixture(t, 1)
	rejectPacks := *f.interceptor.Load()
	f.endOutage()
	_, err := f.host.Backup(t.Context(), &controlv1.BackupRequest{})
	require.NoError(t, err)
	garbage := f.importContents("garbage", generateContents(1, 20, 500))
	f.setInterceptor(rejectPacks)
	f.saveStaged(0)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err = f.host.Backup(ctx, &controlv1.BackupRequest{})
	require.Error(t, err)
	garbage.releaseAndDelete()
	require.NotZero(t, f.collect().GetDeletedPackCount())
}
