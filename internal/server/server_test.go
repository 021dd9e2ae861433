package server_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/control"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/backup"
	"github.com/nuvola-labs/tine/internal/server/consensus"
	"github.com/nuvola-labs/tine/internal/server/servertest"
)

func startParallel(t *testing.T, options servertest.Options) (*servertest.Cluster, *servertest.Host) {
	t.Parallel()
	cluster := servertest.Start(t, options)
	return cluster, cluster.NewHost(t, "host0")
}

func renew(t *testing.T, host *servertest.Host, peerListVersion uint64) *controlv1.RenewResponse {
	response, err := host.Renew(t.Context(), &controlv1.RenewRequest{HostId: host.ID, PeerListVersion: peerListVersion})
	require.NoError(t, err)
	return response
}

func TestIdleHostLapsesOnlyAfterItsGraceWindow(t *testing.T) {
	const grace = 3 * time.Second
	cluster, idle := startParallel(t, servertest.Options{Grace: grace})
	stopRenewing := idle.KeepRenewing(t)
	mount := createWorkspace(t, idle, "main")
	other := cluster.NewHost(t, "host1")
	other.KeepRenewing(t)
	stopRenewing()
	sentAt := time.Now()
	before := renew(t, idle, 0)
	require.False(t, before.GetMustReconcile())
	require.Len(t, before.GetPeers(), 2)
	require.Empty(t, renew(t, other, before.GetPeerListVersion()).GetPeers())

	require.Eventually(t, func() bool {
		_, err := other.AcquireMount(t.Context(), &controlv1.AcquireRequest{Name: "main"})
		return err == nil
	}, waitTimeout, 50*time.Millisecond)
	require.Greater(t, time.Since(sentAt), grace)
	after := renew(t, idle, before.GetPeerListVersion())
	require.True(t, after.GetMustReconcile())
	require.Equal(t, []string{mount.ID}, after.GetLostMountIds())
	require.Empty(t, after.GetPeers(), "a host that must reconcile gets no list")
	require.Len(t, renew(t, other, before.GetPeerListVersion()).GetPeers(), 1)
}

func TestOutageLapsesNoLease(t *testing.T) {
	const grace = 2 * time.Second
	for name, interrupt := range map[string]func(*servertest.Cluster, int, func()){
		"restart": func(cluster *servertest.Cluster, index int, wait func()) {
			cluster.Stop(index)
			wait()
			cluster.Restart(index)
		},
		"pause": func(cluster *servertest.Cluster, index int, wait func()) {
			cluster.Pause(index)
			wait()
			cluster.Resume(index)
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, host := startParallel(t, servertest.Options{Size: 2, Grace: grace})
			host.KeepRenewing(t)
			mount := createWorkspace(t, host, "main")
			// The duration is the fault.
			interrupt(cluster, 1-cluster.WaitForLeader(), func() { time.Sleep(2 * grace) })
			require.False(t, renew(t, host, 0).GetMustReconcile())
			_, err := mount.Publish(t.Context(), mount.StartAttempt())
			require.NoError(t, err)
		})
	}
}

func TestOverloadDelaysCallsWithoutFailingThem(t *testing.T) {
	_, host := startParallel(t, servertest.Options{
		Configure: func(_ int, config *server.Config) { config.MaxConcurrentCommands = 4 },
	})
	createWorkspace(t, host, "main")
	var forks errgroup.Group
	for range 150 {
		forks.Go(func() error {
			_, err := host.Fork(t.Context(), &controlv1.ForkRequest{Ref: "main"})
			return err
		})
	}
	require.False(t, renew(t, host, 0).GetMustReconcile())
	require.NoError(t, forks.Wait())
	status, err := host.GetClusterStatus(t.Context(), &controlv1.GetClusterStatusRequest{})
	require.NoError(t, err)
	require.EqualValues(t, 151, status.GetWorkspaceCount())
}

func TestLeaderExpiresRequestIDs(t *testing.T) {
	_, host := startParallel(t, servertest.Options{
		Configure: func(_ int, config *server.Config) { config.RequestRetention = 2 * time.Second },
	})
	createWorkspace(t, host, "main")
	request := &controlv1.ForkRequest{RequestId: control.NewRequestID(), Ref: "main"}
	first, err := host.Fork(t.Context(), request)
	require.NoError(t, err)
	deadline := time.Now().Add(waitTimeout)
	for ; err == nil && time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		var repeated *controlv1.ForkResponse
		repeated, err = host.Fork(t.Context(), request)
		if err == nil {
			require.Equal(t, first.GetWorkspace().GetId(), repeated.GetWorkspace().GetId())
		}
	}
	require.ErrorIs(t, err, errcode.FailedPrecondition)
}

func TestRemovedHostIsRejectedEverywhere(t *testing.T) {
	cluster, removed := startParallel(t, servertest.Options{})
	createWorkspace(t, removed, "main")
	other := cluster.NewHost(t, "host1")
	version := renew(t, other, 0).GetPeerListVersion()
	_, err := other.RemoveHost(t.Context(), &controlv1.RemoveHostRequest{Host: "host0"})
	require.NoError(t, err)
	require.Equal(t, []string{"host0"}, renew(t, other, version).GetRemovedNames())

	_, renewError := removed.Renew(t.Context(), &controlv1.RenewRequest{HostId: "new"})
	_, readError := removed.Resolve(t.Context(), &controlv1.ResolveRequest{Ref: "main"})
	_, writeError := removed.Fork(t.Context(), &controlv1.ForkRequest{Ref: "main"})
	_, operationError := removed.RemoveServer(t.Context(), &controlv1.RemoveServerRequest{Name: "server0"})
	for _, err := range []error{renewError, readError, writeError, operationError} {
		require.ErrorIs(t, err, errcode.PermissionDenied)
	}
}

func TestHostCannotReachReplication(t *testing.T) {
	cluster, _ := startParallel(t, servertest.Options{})
	transport := &http.Transport{TLSClientConfig: cluster.BuildClientConfig("host0").TLS}
	defer transport.CloseIdleConnections()
	response, err := (&http.Client{Transport: transport}).Get(
		"https://" + cluster.Members[0].Address + consensus.PathPrefix,
	)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusForbidden, response.StatusCode)
}

func TestHealthFollowsTheQuorum(t *testing.T) {
	healths := []*server.Health{{}, {}}
	cluster, _ := startParallel(t, servertest.Options{
		Size:      2,
		Configure: func(index int, config *server.Config) { config.Health = healths[index] },
	})
	waitForCode := func(health *server.Health, expected int) {
		require.Eventually(t, func() bool {
			recorder := httptest.NewRecorder()
			health.ServeHTTP(recorder, nil)
			return recorder.Code == expected
		}, waitTimeout, pollInterval)
	}
	waitForCode(healths[0], http.StatusOK)
	cluster.Stop(1)
	waitForCode(healths[0], http.StatusServiceUnavailable)
	waitForCode(healths[1], http.StatusServiceUnavailable)
}

func TestClientFollowsAReplacedServer(t *testing.T) {
	cluster, host := startParallel(t, servertest.Options{Size: 2})
	mount := createWorkspace(t, host, "main")
	for range 2 {
		index := cluster.AddMember()
		cluster.Restart(index)
		_, err := host.AddServer(t.Context(), &controlv1.AddServerRequest{
			Name:    cluster.Members[index].Name,
			Address: cluster.Members[index].Address,
		})
		require.NoError(t, err)
	}
	// The client knows only the first two servers. Remove leaders until neither leads.
	for leader := cluster.WaitForLeader(); leader < 2; leader = cluster.WaitForLeader() {
		require.Eventually(
			t, func() bool { return countServers(t, host, "unreachable") == 0 }, waitTimeout, pollInterval,
		)
		if countServers(t, host, "follower") == 3 {
			_, err := host.RemoveServer(t.Context(), &controlv1.RemoveServerRequest{
				Name: fmt.Sprintf("server%d", leader),
			})
			require.NoError(t, err)
			continue
		}
		cluster.Restart(leader)
	}
	_, err := mount.Publish(t.Context(), mount.StartAttempt())
	require.NoError(t, err)
}

// requireFenced checks the state after a restore or recovery whose newest checkpoint of mount has the given sequence.
func requireFenced(t *testing.T, host *servertest.Host, mount *servertest.Mount, sequence uint64) {
	require.True(t, renew(t, host, 0).GetMustReconcile())
	results, err := host.StartSession(t.Context(), mount)
	require.NoError(t, err)
	require.Equal(t, controlv1.ClaimState_CLAIM_STATE_LOST, results[0].GetState())
	_, err = host.Collect(t.Context(), &controlv1.CollectRequest{})
	require.ErrorIs(t, err, errcode.FailedPrecondition)
	resumed, err := host.AcquireMount(t.Context(), &controlv1.AcquireRequest{Name: "main"})
	require.NoError(t, err)
	require.Equal(t, sequence, resumed.Workspace.GetHead().GetSequence())
	require.Greater(t, resumed.Workspace.GetEpoch(), mount.Workspace.GetEpoch())
	_, err = resumed.Publish(t.Context(), resumed.StartAttempt())
	require.NoError(t, err)
}

func TestRestoreFromABackup(t *testing.T) {
	cluster, host := startParallel(t, servertest.Options{})
	mount := createWorkspace(t, host, "main")
	saved, err := host.Backup(t.Context(), &controlv1.BackupRequest{})
	require.NoError(t, err)
	_, err = mount.Publish(t.Context(), mount.StartAttempt())
	require.NoError(t, err)
	lost := createWorkspace(t, host, "lost")

	cluster.Stop(0)
	require.ErrorIs(
		t, server.Restore(t.Context(), cluster.BuildConfig(0), saved.GetName(), cluster.Members), errcode.AlreadyExists,
	)
	cluster.Directories[0] = t.TempDir()
	require.NoError(t, server.Restore(t.Context(), cluster.BuildConfig(0), "", cluster.Members))
	cluster.Restart(0)
	requireFenced(t, host, mount, 1)
	require.Greater(t, createWorkspace(t, host, "lost").Workspace.GetId(), lost.Workspace.GetId())
}

func TestRecoverFromOneServer(t *testing.T) {
	cluster, host := startParallel(t, servertest.Options{Size: 3})
	mount := createWorkspace(t, host, "main")
	survivor := cluster.WaitForLeader()
	for index := range cluster.Members {
		if index != survivor {
			cluster.Stop(index)
			cluster.Directories[index] = t.TempDir()
		}
	}
	cluster.Stop(survivor) // The others would otherwise commit entries that it lacks.
	require.NoError(t, server.Recover(cluster.BuildConfig(survivor), cluster.Members))
	for index := range cluster.Members {
		cluster.Restart(index)
	}
	requireFenced(t, host, mount, 1)
	require.Eventually(t, func() bool { return countServers(t, host, "follower") == 2 }, waitTimeout, pollInterval)
}

func TestScheduledBackupsArePruned(t *testing.T) {
	cluster, _ := startParallel(t, servertest.Options{Configure: func(_ int, config *server.Config) {
		config.BackupInterval = 50 * time.Millisecond
		config.BackupCount = 2
	}})
	backups := backup.Repository{Store: cluster.Store, ClusterID: cluster.ClusterID}
	seen := map[string]bool{}
	require.Eventually(t, func() bool {
		names, err := backups.ListNames(t.Context())
		for _, name := range names {
			seen[name] = true
		}
		return err == nil && len(seen) >= 4 && len(names) == 2
	}, waitTimeout, pollInterval)
}
