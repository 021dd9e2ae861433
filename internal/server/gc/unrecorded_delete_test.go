package gc_test

import (
	"context"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/dev/knownbug"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/store"
)

func TestUnrecordedDeleteMissesThePacksOfARecoveredDisk(t *testing.T) {
	const message = "the fork has lost its packs"
	if knownbug.ExpectFailure(t, "unrecorded-delete-after-recovery", message) {
		return
	}
	f, objects := newMemoryFixture(t, servertest.Options{})
	f.backUpCatalog()
	trunk := f.importContents("main", generateContents(1, 20, 500))
	f.cluster.Stop(0)
	oldDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(oldDirectory, os.DirFS(f.cluster.Directories[0])))
	f.cluster.Restart(0)
	trunk.releaseAndDelete()
	keys, _ := f.listPacks()
	var isSent atomic.Bool
	f.setInterceptor(func(_ context.Context, operation store.Operation, key string, proceed func() error) error {
		if operation == store.OperationDelete && strings.HasPrefix(key, pack.GetKeyPrefix(f.cluster.ClusterID)) {
			isSent.Store(true) // The request is delayed.
		} else if operation != store.OperationPut {
			return proceed()
		}
		return errcode.Unavailable
	})
	_, err := f.host.Collect(t.Context(), &controlv1.CollectRequest{})
	require.Error(t, err)
	f.cluster.Stop(0)
	f.interceptor.Store(nil)
	f.cluster.Directories[0] = oldDirectory
	require.NoError(t, server.Recover(f.cluster.BuildConfig(0), f.cluster.Members))
	f.cluster.Restart(0)
	require.Empty(t, f.waitForAudit().GetCorruptCheckpoints())
	fork, err := f.host.Fork(t.Context(), &controlv1.ForkRequest{Ref: "main", Name: "fork"})
	require.NoError(t, err)
	if isSent.Load() {
		require.NoError(t, objects.Delete(t.Context(), keys))
	}
	_, err = f.readContents(fork.GetWorkspace().GetHead())
	require.NoError(t, err, message)
}
