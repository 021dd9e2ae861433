package gc_test

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/knownbug"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/memory"
)

func TestFullStoreIsFreedWhileABackupWaitsForIt(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "overdue-backup-blocks-release", "the collection freed nothing") {
		return
	}
	objects := memory.New()
	f := newFixture(t, servertest.Options{Store: objects})
	trunk := f.importContents("main", generateContents(1, 20, 500))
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
}
