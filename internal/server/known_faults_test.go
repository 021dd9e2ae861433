package server_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/dev/knownbug"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/store"
)

func TestCatalogThatIsCutOffFromARestoreAcknowledgesNothing(t *testing.T) {
	if knownbug.ExpectFailure(t, "second-catalog-collects-live-packs", "the old catalog has acknowledged a fork") {
		return
	}
	var isCutOff atomic.Bool
	cluster, host := startParallel(t, servertest.Options{Configure: func(index int, config *server.Config) {
		config.Store = store.WithInterceptor(config.Store,
			func(_ context.Context, _ store.Operation, _ string, proceed func() error) error {
				if index == 0 && isCutOff.Load() {
					return errcode.Unavailable
				}
				return proceed()
			})
	}})
	createWorkspace(t, host, "main")
	r := restorer{t, cluster, host}
	r.createBackup()
	isCutOff.Store(true)
	cluster.Stop(0)
	added := cluster.AddMember()
	require.NoError(t, server.Restore(t.Context(), cluster.BuildConfig(added), "", cluster.Members[added:]))
	cluster.Restart(added)
	require.Eventually(t, func() bool { return len(r.listRestoreRecords()) > 0 }, waitTimeout, pollInterval)
	cluster.Restart(0)

	_, err := host.Fork(t.Context(), &controlv1.ForkRequest{Ref: "main", Name: "job"})
	require.Error(t, err, "the old catalog has acknowledged a fork")
}

func TestStartOfALostForkHasNoSecondMeaning(t *testing.T) {
	cluster, host := startParallel(t, servertest.Options{})
	createWorkspace(t, host, "first")
	createWorkspace(t, host, "second")
	r := restorer{t, cluster, host}
	name := r.createBackup()
	_, err := host.Fork(t.Context(), &controlv1.ForkRequest{Ref: "first", Name: "job"})
	require.NoError(t, err)
	r.restoreBackup(name)
	_, err = host.SetCollection(t.Context(), &controlv1.SetCollectionRequest{})
	require.NoError(t, err)
	_, err = host.Fork(t.Context(), &controlv1.ForkRequest{Ref: "second", Name: "job"})
	require.NoError(t, err)

	_, err = host.Resolve(t.Context(), &controlv1.ResolveRequest{Ref: "job@0"})
	require.ErrorIs(t, err, errcode.NotFound)
	require.ErrorContains(t, err, "job@start")
	start, err := host.Resolve(t.Context(), &controlv1.ResolveRequest{Ref: "job@start"})
	require.NoError(t, err)
	require.Contains(t, start.GetCheckpoint().GetForkedFrom(), "second@")
}

func TestRestoredCatalogForksOnAFullStore(t *testing.T) {
	if knownbug.ExpectFailure(t, "recovery-on-full-store", "delete its oldest backups by hand") {
		return
	}
	var isFull atomic.Bool
	cluster, host := startParallel(t, servertest.Options{Configure: func(_ int, config *server.Config) {
		config.Store = store.WithInterceptor(config.Store,
			func(_ context.Context, operation store.Operation, _ string, proceed func() error) error {
				if operation == store.OperationPut && isFull.Load() {
					return errcode.NoSpace
				}
				return proceed()
			})
	}})
	createWorkspace(t, host, "main")
	name := restorer{t, cluster, host}.createBackup()
	cluster.Stop(0)
	cluster.Directories[0] = t.TempDir()
	require.NoError(t, server.Restore(t.Context(), cluster.BuildConfig(0), name, cluster.Members))
	isFull.Store(true)
	cluster.Restart(0)
	cluster.WaitForLeader()
	_, err := host.Fork(t.Context(), &controlv1.ForkRequest{Ref: "main", Name: "job"})
	require.NoError(t, err)
}
