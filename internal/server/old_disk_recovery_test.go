package server_test

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/backup"
	"github.com/nuvola-labs/tine/internal/server/consensus"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/store"
)

// stopWithOldDisk returns a stopped server whose log in the store has the workspace "later", and the configuration of
// a copy of its directory that lacks that workspace.
func stopWithOldDisk(t *testing.T) (cluster *servertest.Cluster, oldDisk server.Config) {
	cluster, host := startParallel(t, servertest.Options{Configure: func(_ int, config *server.Config) {
		config.BackupInterval = time.Hour
		config.BackupLogInterval = 10 * time.Millisecond
	}})
	createWorkspace(t, host, "main")
	restorer{t, cluster, host}.createBackup()
	cluster.Stop(0)
	oldDisk = cluster.BuildConfig(0)
	oldDisk.Directory = t.TempDir()
	require.NoError(t, os.CopyFS(oldDisk.Directory, os.DirFS(cluster.Directories[0])))
	cluster.Restart(0)
	_, err := host.Fork(t.Context(), &controlv1.ForkRequest{Ref: "main", Name: "later"})
	require.NoError(t, err)
	cluster.Stop(0)
	current, err := consensus.InspectDirectory(consensus.Config{
		Directory: cluster.Directories[0], ClusterID: cluster.ClusterID, Name: cluster.Members[0].Name,
	})
	require.NoError(t, err)
	cluster.Restart(0)
	backups := backup.Repository{Store: cluster.Store, ClusterID: cluster.ClusterID}
	require.Eventually(t, func() bool {
		index, _ := backups.FindLastEntryIndex(t.Context(), current.Generation, 0)
		return index >= current.LastIndex
	}, waitTimeout, pollInterval)
	cluster.Stop(0)
	return cluster, oldDisk
}

func TestRecoveryRejectsADiskThatLacksEntriesOfTheStore(t *testing.T) {
	cluster, oldDisk := stopWithOldDisk(t)
	err := server.Recover(oldDisk, cluster.Members)
	require.ErrorIs(t, err, errcode.FailedPrecondition)
	require.ErrorContains(t, err, "would lose the changes")

	cluster.Directories[0] = t.TempDir()
	require.NoError(t, server.Restore(t.Context(), cluster.BuildConfig(0), "", cluster.Members))
	cluster.Restart(0)
	_, err = cluster.NewClient(t, "host1").Resolve(t.Context(), &controlv1.ResolveRequest{Ref: "later"})
	require.NoError(t, err)
}

func TestRecoveryRejectsADiskThatPrecedesAnotherRecovery(t *testing.T) {
	cluster, oldDisk := stopWithOldDisk(t)
	require.NoError(t, server.Recover(cluster.BuildConfig(0), cluster.Members))
	cluster.Restart(0)
	require.Eventually(t, func() bool { return len(restorer{t, cluster, nil}.listRestoreRecords()) > 0 },
		waitTimeout, pollInterval)
	cluster.Stop(0)
	require.ErrorContains(t, server.Recover(oldDisk, cluster.Members), "precedes an earlier restore or recovery")
}

func TestRecoveryTakesAnOldDiskIfTheOperatorAcceptsTheLoss(t *testing.T) {
	cluster, oldDisk := stopWithOldDisk(t)
	oldDisk.AcceptsLoss = true
	require.NoError(t, server.Recover(oldDisk, cluster.Members))
}

func TestRecoveryTakesAnOldDiskInAStoreOutage(t *testing.T) {
	cluster, oldDisk := stopWithOldDisk(t)
	oldDisk.Store = store.WithInterceptor(oldDisk.Store,
		func(context.Context, store.Operation, string, func() error) error { return errcode.Unavailable })
	require.NoError(t, server.Recover(oldDisk, cluster.Members))
}
