package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/devcluster"
)

func TestDrainCountsNewAndUnrecoveredMounts(t *testing.T) {
	t.Parallel()
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	const drain = "tine host drain --unmount --json | jq .mount_count"
	step := h.pauseAt("mount-before-lease")
	waitForReply := h.startTine("fork", "main", "--name", "job")
	step.waitUntilReached()
	count := h.runScript("", drain)
	step.resume()
	h.runScript(waitForReply().Path, "echo work > unsaved; sync -f .")
	require.Equal(t, "1\n", count)

	require.NoError(t, h.startAfter("truncate -s 5 mounts/*.json"))
	require.Equal(t, []string{"unrecovered"}, h.listLocalStates())
	require.Equal(t, "1\n", h.runScript("", drain))
}
