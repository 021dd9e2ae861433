package server_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/control"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/store/limit"
)

// startSecondCatalog bootstraps another catalog of cluster on its store, and returns a host that knows only that one.
func startSecondCatalog(t *testing.T, cluster *servertest.Cluster) *servertest.Host {
	index := cluster.AddMember()
	require.NoError(t, server.Bootstrap(cluster.BuildConfig(index), cluster.Members[index:]))
	cluster.Restart(index)
	config := cluster.BuildClientConfig("second")
	config.Servers = []string{cluster.Members[index].Address}
	config.OutageTimeout = shortOutageTimeout
	client, err := control.NewClient(config)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	host := &servertest.Host{Client: client, ID: "second"}
	require.Eventually(t, func() bool {
		status, _ := host.GetClusterStatus(t.Context(), &controlv1.GetClusterStatusRequest{})
		return status.GetStoreMarker() != ""
	}, waitTimeout, pollInterval)
	return host
}

func TestOnlyOneOfTwoNewCatalogsUsesTheStore(t *testing.T) {
	t.Parallel()
	for name, use := range map[string]func(*testing.T, *servertest.Host) error{
		"collection": func(t *testing.T, host *servertest.Host) error {
			_, err := host.Collect(t.Context(), &controlv1.CollectRequest{FullScan: true})
			return err
		},
		"backup": func(t *testing.T, host *servertest.Host) error {
			_, err := host.Backup(t.Context(), &controlv1.BackupRequest{})
			return err
		},
		"claim": func(t *testing.T, host *servertest.Host) error {
			_, err := host.ClaimStore(t.Context(), &controlv1.ClaimStoreRequest{})
			return err
		},
		"publication": func(t *testing.T, host *servertest.Host) error {
			if _, err := host.StartSession(t.Context()); err != nil {
				return err
			}
			mount, err := host.StartImport(t.Context(), "main")
			if err == nil {
				_, err = mount.Publish(t.Context(), mount.StartAttempt())
			}
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, first := startParallel(t, servertest.Options{})
			second := startSecondCatalog(t, cluster)
			createWorkspace(t, first, "main")
			key := putPack(t, cluster)

			// A call can also time out, since the client's timeout is short.
			require.Eventually(t, func() bool {
				useErr := use(t, second)
				assert.Error(t, useErr, "the second catalog has acknowledged a call")
				code := errcode.Classify(useErr)
				_, err := second.GetClusterStatus(t.Context(), &controlv1.GetClusterStatusRequest{})
				return code == errcode.Unavailable && err != nil
			}, waitTimeout, pollInterval)
			waitForRejection(t, second.Client, "another catalog of this cluster has claimed the store")
			_, err := cluster.Store.Get(t.Context(), key, 0, 1)
			require.NoError(t, err)
			createWorkspace(t, first, "later")
		})
	}
}

func TestClaimCountsTheRequestsThatTheStoreHasServed(t *testing.T) {
	_, host := startParallel(t, servertest.Options{Configure: func(_ int, config *server.Config) {
		config.Store = limit.New(limit.Config{}).Wrap(config.Store) // The limiter reports each served request.
	}})
	_, err := host.ClaimStore(t.Context(), &controlv1.ClaimStoreRequest{})
	require.NoError(t, err)
	response, err := host.ClaimStore(t.Context(), &controlv1.ClaimStoreRequest{OnlyProgress: true})
	require.NoError(t, err)
	require.Positive(t, response.GetServedCount())
}

func TestCatalogThatNeverUsedItsStoreCanBeReplaced(t *testing.T) {
	cluster, _ := startParallel(t, servertest.Options{})
	cluster.Stop(0)
	cluster.Directories[0] = t.TempDir()
	require.NoError(t, server.Bootstrap(cluster.BuildConfig(0), cluster.Members))
	cluster.Restart(0)
	cluster.WaitForStatus(func(status *controlv1.GetClusterStatusResponse) bool {
		return status.GetStoreMarker() != ""
	})
	createWorkspace(t, cluster.NewHost(t, "later"), "main")
}
