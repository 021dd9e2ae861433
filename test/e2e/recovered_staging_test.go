package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestRecoveryTakesAStagedPackFromAHostThatHasForkedIt(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1, Store: devcluster.StoreMinIO})
	cluster := first.cluster
	first.importScript("main", "echo base > base")
	path := first.runTine("fork", "main", "--name", "job").Path
	first.applyToRole(devcluster.RoleStore, cluster.Kill)
	first.runScript(path, "seq 20000 > result")
	saved := first.runTine("checkpoint", "job")
	require.True(t, second.runTine("fork", "job", "--name", "child").Staged)
	require.NoError(t, cluster.Kill(t.Context(), first.node.Name))

	second.applyToRole(devcluster.RoleServer, cluster.Kill)
	second.applyToRole(devcluster.RoleStore, cluster.Start)
	serverDirectory := cluster.ListNodes(devcluster.RoleServer)[0].Directory
	second.runScript(serverDirectory, "rm data/staged-packs; tine cluster recover --config server.toml")
	second.applyToRole(devcluster.RoleServer, cluster.Start)
	second.waitUntil("the flush", func() bool {
		status := second.tryTine("cluster", "status")
		return status.exitStatus == 0 && status.StagedPackCount == 0
	})
	for _, name := range []string{"job", "child"} {
		require.Equal(t, saved.Digest, second.runTine("fork", name, "--no-mount").Digest)
		second.runTine("verify", name)
	}
}

func TestRecoveryTakesAStagedPackFromItsHost(t *testing.T) {
	t.Parallel()
	// The upgrade ends the host's own upload.
	requireRecoveryFromWriter(t, func(writer host) { writer.runTine("host", "upgrade") })
}

func TestRecoveryTakesAStagedPackThatHasLeftItsHostsCache(t *testing.T) {
	t.Parallel()
	requireRecoveryFromWriter(t, func(writer host) {
		writer.runTine("unmount", "job")
		require.NoError(t, writer.cluster.WipeCache(t.Context(), writer.node.Name))
		require.NoError(t, writer.startDaemon())
	})
}

// requireRecoveryFromWriter calls restartWorker between a staged checkpoint and a recovery that lacks its pack.
func requireRecoveryFromWriter(t *testing.T, restartWorker func(writer host)) {
	first, second := startHosts(t, devcluster.Options{ServerCount: 1, Store: devcluster.StoreMinIO})
	cluster := first.cluster
	first.importScript("main", "echo base > base")
	path := first.runTine("fork", "main", "--name", "job").Path
	first.applyToRole(devcluster.RoleStore, cluster.Kill)
	first.runScript(path, "seq 20000 > result")
	saved := first.runTine("checkpoint", "job")
	require.True(t, saved.Staged)
	restartWorker(first)

	first.applyToRole(devcluster.RoleServer, cluster.Kill)
	first.applyToRole(devcluster.RoleStore, cluster.Start)
	serverDirectory := cluster.ListNodes(devcluster.RoleServer)[0].Directory
	first.runScript(serverDirectory, "rm data/staged-packs; tine cluster recover --config server.toml")
	first.applyToRole(devcluster.RoleServer, cluster.Start)
	require.NoError(t, cluster.WaitUntilReady(t.Context()))
	second.waitUntil("the flush", func() bool { return second.runTine("cluster", "status").StagedPackCount == 0 })
	require.Equal(t, saved.Digest, second.runTine("fork", "job", "--no-mount").Digest)
	second.runTine("verify", "job")
}
