package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOverlayReturnsAfterADescriptorShortageInAnUnmount(t *testing.T) {
	t.Parallel()
	h, path := startHostWithJob(t)
	step := h.pauseAt("unmount-after-detach")
	waitForReply := h.startTine("unmount", "job")
	step.waitUntilReached()
	var limit unix.Rlimit
	require.NoError(t, unix.Prlimit(h.getWorkerPID(), unix.RLIMIT_NOFILE, nil, &limit))
	require.NoError(t, unix.Prlimit(h.getWorkerPID(), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: limit.Max}, nil))
	step.resume()
	require.NotZero(t, waitForReply().exitStatus)
	h.waitUntil("a failed attempt to attach the overlay", func() bool {
		log, _ := os.ReadFile(filepath.Join(h.node.Directory, "log")) // The wait ends with a timeout.
		return strings.Contains(string(log), "cannot set a mount's access")
	})
	require.NoError(t, unix.Prlimit(h.getWorkerPID(), unix.RLIMIT_NOFILE, &limit, nil))
	h.waitForFile(path+"/file", "snapshot\n")
	h.runTine("discard", "job")
	require.NoDirExists(t, path)
}
