package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/devcluster"
	"github.com/nuvola-labs/tine/internal/knownbug"
)

func TestRepeatedForkFailsWithoutItsControlSocket(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "repeated-fork-lacks-control-socket", "the fork succeeded without its socket") {
		return
	}
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "touch file")
	path := h.newDirectory()
	step := h.pauseAt("mount-after-overlay")
	waitForReply := h.startTine("fork", "main", path, "--control-socket", path+"/file/socket")
	step.waitUntilReached()
	h.killWorker()
	step.resume()
	require.NotZero(t, waitForReply().Error, "the fork succeeded without its socket")
}
