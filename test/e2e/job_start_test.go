package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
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

// This also runs on the old kernels, whose overlayfs takes no detached layers.
func TestIsolatedJobsNestAndWriteBack(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "echo data > file")
	require.Equal(t, "1\ndata\noutput\n", h.runScript(h.newDirectory(), `mkdir home tmp
		export HOME=$PWD/home TMPDIR=$PWD/tmp; run="tine run main --rm --at $PWD/job --"
		$run $run $run sh -c 'echo $PPID; cat file >$TMPDIR/output; touch ~/output ~/.state' 2>notices
		grep -q 'discarded .*/.state' notices || cat notices; cat tmp/output; ls -A home`))
}
