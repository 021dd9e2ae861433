package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/residency"
)

func TestOftenForkedWorkspaceWithNoPackOfItsOwnStaysForkable(t *testing.T) {
	t.Parallel()
	first, second, path := startStagingHosts(t)
	for range residency.ForkCount {
		first.runTine("fork", "job")
	}
	second.runScript(path, "echo one > new")
	require.NoError(t, first.cluster.Pause(t.Context(), "store0"))
	second.requireError("unavailable", "", "checkpoint", "job", "--timeout", "3s")
	first.runTine("fork", "job", "--no-mount")
	require.NoError(t, first.cluster.Resume("store0"))
	require.False(t, second.runTine("checkpoint", "job").Staged)
}
