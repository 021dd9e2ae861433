package server_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/control"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/consensus"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/store/memory"
	"github.com/nuvola-labs/tine/internal/store/storetest"
)

const shortOutageTimeout = 2 * time.Second

// newClientWithState returns a client of server 0 that starts from state.
func newClientWithState(t *testing.T, cluster *servertest.Cluster, state control.State) *control.Client {
	config := cluster.BuildClientConfig("observer")
	config.Servers = config.Servers[:1]
	config.OutageTimeout = shortOutageTimeout
	client, err := control.NewClient(config)
	require.NoError(t, err)
	client.SetState(state)
	t.Cleanup(client.Close)
	return client
}

func waitForRejection(t *testing.T, client *control.Client, expectedText string) {
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		_, err := client.GetClusterStatus(t.Context(), &controlv1.GetClusterStatusRequest{})
		assert.ErrorIs(collector, err, errcode.Unavailable)
		assert.ErrorContains(collector, err, expectedText)
	}, waitTimeout, pollInterval)
}

func putPack(t *testing.T, cluster *servertest.Cluster) (key string) {
	key = pack.ID{Workspace: 1, Epoch: 1, Attempt: 1}.Key(cluster.ClusterID)
	require.NoError(t, cluster.Store.Put(t.Context(), key, []byte("data")))
	return key
}

func TestNewCatalogRejectsAStoreThatIsInUse(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"pack", "backup"} {
		t.Run(kind, func(t *testing.T) {
			cluster, host := startParallel(t, servertest.Options{})
			if kind == "pack" {
				putPack(t, cluster)
			} else {
				restorer{t, cluster, host}.createBackup()
			}
			cluster.Stop(0)
			cluster.Directories[0] = t.TempDir()
			require.NoError(t, server.Bootstrap(cluster.BuildConfig(0), cluster.Members))
			cluster.Restart(0)
			client := newClientWithState(t, cluster, control.State{})
			waitForRejection(t, client, "the store has this cluster's "+kind)
			_, err := client.Collect(t.Context(), &controlv1.CollectRequest{FullScan: true})
			require.ErrorContains(t, err, "tine cluster restore")
		})
	}
}

func TestRecoveryIsRejectedBesideALiveCatalog(t *testing.T) {
	cluster, host := startParallel(t, servertest.Options{Size: 3})
	require.Eventually(t, func() bool { return countServers(t, host, "follower") == 2 }, waitTimeout, pollInterval)
	restorer{t, cluster, host}.createBackup()
	cluster.Stop(0)
	cluster.WaitForLeader()
	for _, members := range [][]consensus.Member{cluster.Members, cluster.Members[:1]} {
		config := cluster.BuildConfig(0)
		require.ErrorContains(t, server.Recover(config, members), "is running")
		config.Directory = t.TempDir()
		require.ErrorContains(t, server.Restore(t.Context(), config, "", members), "is running")
	}

	onCopy := cluster.BuildConfig(0)
	onCopy.Directory = t.TempDir()
	onCopy.Store = memory.New()
	storetest.CopyObjects(t, cluster.Store, onCopy.Store)
	require.NoError(t, server.Restore(t.Context(), onCopy, "", cluster.Members[:1]))

	cluster.Restart(0)
	require.Eventually(t, func() bool { return countServers(t, host, "follower") == 2 }, waitTimeout, pollInterval)
}

func TestUnreachableServerOfTheOldCatalogNeedsAConfirmation(t *testing.T) {
	cluster, host := startParallel(t, servertest.Options{Size: 2})
	require.Eventually(t, func() bool { return countServers(t, host, "follower") == 1 }, waitTimeout, pollInterval)
	restorer{t, cluster, host}.createBackup()
	cluster.Stop(0)
	cluster.Stop(1)
	config := cluster.BuildConfig(0)
	config.AssumesStopped = false
	otherErr := syscall.EHOSTUNREACH
	config.Dial = func(_ context.Context, address string) (net.Conn, error) {
		if address == cluster.Members[0].Address {
			return nil, syscall.ECONNREFUSED
		}
		return nil, otherErr
	}
	expected := "still run: " + cluster.Members[1].Name + " at " + cluster.Members[1].Address + ". "
	require.ErrorContains(t, server.Recover(config, cluster.Members[:1]), expected)
	config.Directory = t.TempDir()
	require.ErrorContains(t, server.Restore(t.Context(), config, "", cluster.Members[:1]), expected)

	otherErr = syscall.ECONNREFUSED
	require.NoError(t, server.Restore(t.Context(), config, "", cluster.Members[:1]))
}

func TestCatalogStopsAfterARestoreOnOtherServers(t *testing.T) {
	cluster, host := startParallel(t, servertest.Options{})
	r := restorer{t, cluster, host}
	r.createBackup()
	cluster.Pause(0)
	added := cluster.AddMember()
	require.NoError(t, server.Restore(t.Context(), cluster.BuildConfig(added), "", cluster.Members[added:]))
	cluster.Restart(added)
	require.Eventually(t, func() bool { return len(r.listRestoreRecords()) > 0 }, waitTimeout, pollInterval)
	key := putPack(t, cluster)
	cluster.Resume(0)

	client := newClientWithState(t, cluster, control.State{})
	_, err := client.Collect(t.Context(), &controlv1.CollectRequest{FullScan: true})
	require.ErrorIs(t, err, errcode.Unavailable)
	_, err = cluster.Store.Get(t.Context(), key, 0, 1)
	require.NoError(t, err)
	waitForRejection(t, client, "the store records a restore")
	require.Equal(t, added, cluster.WaitForLeader())

	// The operator abandons the restore, as the error describes.
	cluster.Stop(added)
	records := r.listRestoreRecords()
	waitForRejection(t, client, records[0][:strings.LastIndexByte(records[0], '-')])
	require.NoError(t, cluster.Store.Delete(t.Context(), records))
	cluster.Restart(0)
	require.Zero(t, cluster.WaitForLeader())
}

func TestClientOfANewerGenerationIsRejectedAlone(t *testing.T) {
	cluster, host := startParallel(t, servertest.Options{})
	state := control.State{CatalogVersion: control.CatalogVersion{Generation: 2, CommandIndex: 1 << 40}}
	waitForRejection(t, newClientWithState(t, cluster, state), "restored or recovered on other servers")
	createWorkspace(t, host, "main")
}

func TestServerOnAnOldDiskStopsWhenAClientHasSeenMore(t *testing.T) {
	cluster, host := startParallel(t, servertest.Options{})
	cluster.Stop(0)
	oldDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(oldDirectory, os.DirFS(cluster.Directories[0])))
	cluster.Restart(0)
	for index := range 10 {
		createWorkspace(t, host, fmt.Sprint("lost", index))
	}
	cluster.Stop(0)
	cluster.Directories[0] = oldDirectory
	cluster.Restart(0)

	state := control.State{CatalogVersion: host.GetCatalogVersion()}
	waitForRejection(t, newClientWithState(t, cluster, state), "its disk is old")
	waitForRejection(t, newClientWithState(t, cluster, control.State{}), "its disk is old")

	cluster.Stop(0)
	require.NoError(t, server.Recover(cluster.BuildConfig(0), cluster.Members))
	cluster.Restart(0)
	_, err := host.StartSession(t.Context())
	require.NoError(t, err)
}

func TestRestoreSucceedsOnOnlyOneServer(t *testing.T) {
	cluster, host := startParallel(t, servertest.Options{Size: 3})
	restorer{t, cluster, host}.createBackup()
	for index := range cluster.Members {
		cluster.Stop(index)
	}
	// A failed restore reserves nothing.
	require.ErrorContains(t, server.Restore(t.Context(), cluster.BuildConfig(1), "", cluster.Members), "already holds")
	for index := range cluster.Members {
		cluster.Directories[index] = t.TempDir()
	}
	require.NoError(t, server.Restore(t.Context(), cluster.BuildConfig(0), "", cluster.Members))
	err := server.Restore(t.Context(), cluster.BuildConfig(1), "", cluster.Members)
	require.ErrorContains(t, err, `"server0" has just restored`)
	for index := range cluster.Members {
		cluster.Restart(index)
	}
	require.Eventually(t, func() bool { return countServers(t, host, "follower") == 2 }, waitTimeout, pollInterval)
}

func TestRestoreRecordOfAnEarlierReleaseStopsNoCatalog(t *testing.T) {
	cluster, host := startParallel(t, servertest.Options{})
	key := cluster.ClusterID + "/backups/restores/1800000000000000-ABCDEFGH"
	require.NoError(t, cluster.Store.Put(t.Context(), key, []byte("record")))
	// A backup checks the records before its manifest.
	restorer{t, cluster, host}.createBackup()
	createWorkspace(t, host, "main")
}

func TestRestoreIsRejectedBesideALeaderThatTheBackupLacks(t *testing.T) {
	cluster, host := startParallel(t, servertest.Options{Size: 3})
	require.Eventually(t, func() bool { return countServers(t, host, "follower") == 2 }, waitTimeout, pollInterval)
	restorer{t, cluster, host}.createBackup()
	added := cluster.AddMember()
	config := cluster.BuildConfig(added)
	// Only the followers respond, as when the leader joined after the backup.
	status, err := host.GetClusterStatus(t.Context(), &controlv1.GetClusterStatusRequest{})
	require.NoError(t, err)
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		for _, member := range status.GetServers() {
			if member.GetAddress() == address && member.GetName() != status.GetLeaderName() {
				return new(net.Dialer).DialContext(ctx, "tcp", address)
			}
		}
		return nil, errcode.Unavailable
	}
	require.ErrorContains(t, server.Restore(t.Context(), config, "", cluster.Members[added:]), "is running")
}
