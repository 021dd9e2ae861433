package server_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/backup"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/store"
)

func TestBackupThatAnotherLeaderHasEndedGetsNoManifest(t *testing.T) {
	health := &server.Health{}
	var isArmed atomic.Bool
	cluster, _ := startParallel(t, servertest.Options{Configure: func(_ int, config *server.Config) {
		config.Health = health
		// A backup lists the manifests after it has begun.
		config.Store = store.WithInterceptor(config.Store,
			func(ctx context.Context, operation store.Operation, key string, proceed func() error) error {
				if operation == store.OperationList && strings.Contains(key, "/manifests/") && isArmed.Load() {
					assert.NoError(t, health.EndRunningBackup(ctx))
				}
				return proceed()
			})
	}})
	isArmed.Store(true)
	err := health.CreateBackup(t.Context())
	isArmed.Store(false)
	require.ErrorContains(t, err, "another leader has ended the backup")
	names, err := backup.Repository{Store: cluster.Store, ClusterID: cluster.ClusterID}.ListNames(t.Context())
	require.NoError(t, err)
	require.Empty(t, names)
}

func TestBackupThatWaitsDoesNotReportAnOutageOfTheControlService(t *testing.T) {
	health := &server.Health{}
	startParallel(t, servertest.Options{Configure: func(_ int, config *server.Config) { config.Health = health }})
	err := health.BackUpBehindAnother(t.Context(), 100*time.Millisecond)
	require.ErrorContains(t, err, "an earlier one that it waits for")
}
