package gc_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/server"
)

func TestLeaderThatLacksAStagedPackIsRepairing(t *testing.T) {
	t.Parallel()
	f := newStagingFixture(t, 1)
	f.saveStaged(0)
	require.Equal(t, "leader", f.getStatus().GetServers()[0].GetState())
	f.cluster.Stop(0)
	require.NoError(t, os.Remove(filepath.Join(f.cluster.Directories[0], server.StagingFileName)))
	f.cluster.Restart(0)
	client := f.newClient(0)
	require.Eventually(t, func() bool {
		state, _ := client.GetState(t.Context(), f.cluster.Members[0].Name)
		return state.GetIncarnation() != 0 && state.GetMissingCount() == 1
	}, waitTimeout, pollInterval)
	status := f.getStatus()
	require.Equal(t, "repairing", status.GetServers()[0].GetState())
	require.Equal(t, status.GetLeaderName(), status.GetServers()[0].GetName())
}
