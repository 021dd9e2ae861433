package server_test

import (
	"context"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/dev/knownbug"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/servertest"
)

// startWithOldDisk returns a stopped sole voter, and a copy of its directory that lacks the workspace "later".
// Every start has StartsAlone.
func startWithOldDisk(t *testing.T, backsUpLater bool) (cluster *servertest.Cluster, oldDirectory string) {
	cluster, host := startParallel(t, servertest.Options{Configure: func(_ int, config *server.Config) {
		config.StartsAlone = true
	}})
	createWorkspace(t, host, "main")
	restorer{t, cluster, host}.createBackup()
	cluster.Stop(0)
	oldDirectory = t.TempDir()
	require.NoError(t, os.CopyFS(oldDirectory, os.DirFS(cluster.Directories[0])))
	cluster.Restart(0)
	_, err := host.Fork(t.Context(), &controlv1.ForkRequest{Ref: "main", Name: "later"})
	require.NoError(t, err)
	if backsUpLater {
		restorer{t, cluster, host}.createBackup()
	}
	cluster.Stop(0)
	return cluster, oldDirectory
}

func TestDiskThatPrecedesTheBackupsDoesNotStartAlone(t *testing.T) {
	cluster, oldDirectory := startWithOldDisk(t, true)
	config := cluster.BuildConfig(0)
	config.Directory = oldDirectory
	config.ListenAddress = "127.0.0.1:0"
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	err := server.Run(ctx, config)
	require.ErrorIs(t, err, errcode.FailedPrecondition)
	require.ErrorContains(t, err, "is old")

	cluster.Restart(0)
	cluster.WaitForLeader()
}

func TestDiskThatLacksOnlyRecentCommandsDoesNotStartAlone(t *testing.T) {
	if knownbug.ExpectFailure(t, "start-alone-second-history", "a second history has used the name again") {
		return
	}
	cluster, oldDirectory := startWithOldDisk(t, false)
	cluster.Directories[0] = oldDirectory
	cluster.Restart(0)
	_, err := cluster.NewClient(t, "host1").Fork(t.Context(), &controlv1.ForkRequest{Ref: "main", Name: "later"})
	require.Error(t, err, "a second history has used the name again")
}
