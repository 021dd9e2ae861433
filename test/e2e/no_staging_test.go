package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestMountWithoutStagingBuildsOnNoStagedCheckpoint(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1, Store: devcluster.StoreMinIO})
	h.importScript("main", "echo base > base")
	jobPath := h.runTine("fork", "main", "--name", "job").Path
	h.runTine("fork", "main", "--name", "restored", "--no-staging")
	h.applyToRole(devcluster.RoleStore, h.cluster.Kill)
	h.runScript(jobPath, "seq 20000 > result")
	require.True(t, h.runTine("checkpoint", "job").Staged)

	commands := [][]string{
		{"fork", "job", "--name", "child", "--no-staging"},
		{"restore", "restored", "job"},
		{"mount", "idle", "--no-staging"},
	}
	h.runTine("fork", "job", "--name", "idle", "--no-mount")
	for _, command := range commands {
		h.requireError("unavailable", "not yet in the object store", append(command, "--timeout", "8s")...)
	}
	h.applyToRole(devcluster.RoleStore, h.cluster.Start)
	for _, command := range commands {
		require.False(t, h.runTine(command...).Staged, "%v", command)
	}
}
