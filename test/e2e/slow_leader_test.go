package e2e

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestLeaderThatRunsATenthOfTheTimeResigns(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 3})
	h.importScript("main", "true")
	servers := h.cluster.ListNodes(devcluster.RoleServer)
	hasResigned := func(server devcluster.Node) bool {
		log, err := os.ReadFile(server.LogPath)
		require.NoError(t, err)
		return strings.Contains(string(log), "its process is often paused")
	}
	// On a busy machine an ordinary election may come first, so each round looks for the leader again.
	pauseLeader := func() {
		leader := h.runScript("", "until tine cluster status --json | jq -er .leader_name; do ((SECONDS < 60)); done")
		for range 8 {
			require.NoError(t, h.cluster.Pause(t.Context(), strings.TrimSpace(leader)))
			time.Sleep(180 * time.Millisecond)
			require.NoError(t, h.cluster.Resume(strings.TrimSpace(leader)))
			time.Sleep(20 * time.Millisecond)
		}
	}
	start := time.Now()
	for ; !slices.ContainsFunc(servers, hasResigned); pauseLeader() {
		require.Less(t, time.Since(start), 2*time.Minute, "no leader resigned")
	}
	// Its successors stay, because the pauses follow the leadership.
	for range 3 {
		pauseLeader()
	}
	resigned := slices.DeleteFunc(servers, func(server devcluster.Node) bool { return !hasResigned(server) })
	require.LessOrEqual(t, len(resigned), 1+int(time.Since(start)/time.Minute))
	h.runTine("fork", "main", "--no-mount")
}
