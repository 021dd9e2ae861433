package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestRecoveredLayerIsCountedUntilItIsVerified(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	h.runTine("fork", "main", "--name", "job")
	step := h.pauseAt("unmounted-before-scan")
	h.runTine("unmount", "job")
	step.waitUntilReached()
	require.NoError(t, h.cluster.Kill(t.Context(), h.node.Name))
	require.NoError(t, h.startDaemon())
	const statusCount = "tine host status --json | jq .mount_count"
	require.Equal(t, "1\n", h.runScript("", statusCount))
	const drain = "tine host drain --json | jq -c '[.mount_count, (.warnings | length)]'"
	require.Equal(t, "[1,1]\n", h.runScript("", drain))
	step.resume()
	h.waitUntil("the deletion of the layer", func() bool { return h.runScript("", statusCount) == "0\n" })
}
