package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestJobStartsAtThePathOfAMountThatIsBeingUnmounted(t *testing.T) {
	t.Parallel()
	h, path := startHostWithJob(t)
	step := h.pauseAt("unmount-after-detach")
	waitForReply := h.startTine("unmount", "job")
	step.waitUntilReached()
	results := []reply{
		h.tryTine("run", "main", "--rm", "--at", path, "--", "test", "-e", path+"/file"),
		h.tryTine("run", "main", "--rm", "--at", path+"/below", "--", "test", "-e", path+"/below/file"),
	}
	step.resume()
	for _, result := range append(results, waitForReply()) {
		require.Zero(t, result.exitStatus, result.Error.Message)
	}
}
