package server_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/store"
)

func TestRestoredCatalogDeletesTheReserveOfAFullStore(t *testing.T) {
	var isFull atomic.Bool
	cluster, host := startParallel(t, servertest.Options{Configure: func(_ int, config *server.Config) {
		config.Store = store.WithInterceptor(config.Store,
			func(_ context.Context, operation store.Operation, key string, proceed func() error) error {
				if operation == store.OperationPut && isFull.Load() {
					return errcode.NoSpace
				}
				if operation == store.OperationDelete && strings.Contains(key, "/backups/reserves/") {
					isFull.Store(false)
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
