package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/devcluster/devclustertest"
)

func TestRaceInAWorkerIsFoundIfTestsHaveTheDetector(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	require.NoError(t, devclustertest.FindRaces(h.node.LogPath))
	h.runScript(h.node.Directory, "touch mount-after-lease.race")
	h.runTine("fork", "main")
	err := devclustertest.FindRaces(h.node.LogPath)
	if devclustertest.HasRaceDetector() {
		require.ErrorContains(t, err, "runDataRace")
	} else {
		require.NoError(t, err)
	}
	// The cluster's cleanup would fail this test for the same report.
	require.NoError(t, os.Truncate(h.node.LogPath, 0))
}
