package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/devcluster"
	"github.com/nuvola-labs/tine/internal/devcluster/devclustertest"
	"github.com/nuvola-labs/tine/internal/knownbug"
)

func TestRunWithRmThatDiesWithTheWorkerDuringItsForkLeavesNothing(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "crashed-fork-keeps-owned-workspace", "the workspace has outlived its owner") {
		return
	}
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	step := h.pauseAt("mount-after-lease")
	owner := h.newCommand("", devclustertest.GetBinary(), "run", "main", "--name", "job", "--rm", "--", "true")
	require.NoError(t, owner.Start())
	step.waitUntilReached()
	require.NoError(t, owner.Process.Kill())
	require.Error(t, owner.Wait())
	h.killWorker()
	step.resume()
	// Between these two deletions lies a whole pass of the reaper.
	for _, name := range []string{"first", "second"} {
		_, kill := h.startRun(name, 0, "--rm")
		kill()
		h.waitUntil("a pass of the reaper", func() bool { return h.tryTine("log", name).Error.Code == "not_found" })
	}
	require.Equal(t, "not_found", h.tryTine("log", "job").Error.Code, "the workspace has outlived its owner")
}
