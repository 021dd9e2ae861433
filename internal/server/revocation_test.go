package server_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/backup"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/store"
)

func (r restorer) revokeToken(tokenID string) error {
	_, err := r.host.RevokeToken(r.t.Context(), &controlv1.RevokeTokenRequest{TokenId: tokenID})
	return err
}

func (r restorer) listRevokedTokens() []string {
	response, err := r.host.GetFleet(r.t.Context(), &controlv1.GetFleetRequest{})
	require.NoError(r.t, err)
	return response.GetRevokedTokenIds()
}

// startWithFailingRecords starts a cluster whose store fails operation on the revocations while isFailing is true.
func startWithFailingRecords(t *testing.T, operation store.Operation, isFailing *atomic.Bool) restorer {
	cluster, host := startParallel(t, servertest.Options{Configure: func(_ int, config *server.Config) {
		config.Store = store.WithInterceptor(config.Store,
			func(_ context.Context, called store.Operation, key string, proceed func() error) error {
				if called == operation && isFailing.Load() && strings.Contains(key, "revoked-tokens") {
					return errcode.NoSpace
				}
				return proceed()
			})
	}})
	return restorer{t, cluster, host}
}

func TestTokenStaysRevokedAfterARestore(t *testing.T) {
	cluster, host := startParallel(t, servertest.Options{})
	r := restorer{t, cluster, host}
	require.NoError(t, r.revokeToken("EARLIER"))
	name := r.createBackup()
	require.NoError(t, r.revokeToken("LATER"))

	cluster.Stop(0)
	cluster.Directories[0] = t.TempDir()
	require.NoError(t, server.Restore(t.Context(), cluster.BuildConfig(0), name, cluster.Members))
	// Without the records, only the restore itself can have applied them.
	for object, err := range cluster.Store.List(t.Context(), cluster.ClusterID+"/backups/revoked-tokens/", "") {
		require.NoError(t, err)
		require.NoError(t, cluster.Store.Delete(t.Context(), []string{object.Key}))
	}
	cluster.Restart(0)
	require.Equal(t, []string{"EARLIER", "LATER"}, r.listRevokedTokens())
}

func TestRevocationSucceedsOnlyWithItsRecordInTheStore(t *testing.T) {
	var isFailing atomic.Bool
	isFailing.Store(true)
	r := startWithFailingRecords(t, store.OperationPut, &isFailing)
	err := r.revokeToken("TOKEN")
	require.Equal(t, errcode.OutcomeUnknown, errcode.Classify(err), "%v", err)
	require.ErrorContains(t, err, "token TOKEN is revoked")
	require.Equal(t, []string{"TOKEN"}, r.listRevokedTokens())

	isFailing.Store(false)
	backups := backup.Repository{Store: r.cluster.Store, ClusterID: r.cluster.ClusterID}
	require.Eventually(t, func() bool {
		recorded, _ := backups.ListRevokedTokens(t.Context())
		return recorded["TOKEN"]
	}, waitTimeout, pollInterval)
}

func TestRecoveryInAStoreOutageGetsItsRevocationsAfterwards(t *testing.T) {
	var isFailing atomic.Bool
	r := startWithFailingRecords(t, store.OperationList, &isFailing)
	r.cluster.Stop(0)
	backups := backup.Repository{Store: r.cluster.Store, ClusterID: r.cluster.ClusterID}
	require.NoError(t, backups.RecordRevokedToken(t.Context(), "TOKEN"))
	isFailing.Store(true)
	require.NoError(t, server.Recover(r.cluster.BuildConfig(0), r.cluster.Members))
	r.cluster.Restart(0)
	require.Empty(t, r.listRevokedTokens())
	isFailing.Store(false)
	require.Eventually(t, func() bool { return slices.Contains(r.listRevokedTokens(), "TOKEN") },
		waitTimeout, pollInterval)
}
