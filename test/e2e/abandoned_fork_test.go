package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/devcluster/devclustertest"
)

func TestRunWithRmThatDiesWithTheWorkerDuringItsForkLeavesNothing(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	names := []string{"mount-after-lease", "mount-after-layer", "mount-after-overlay"}
	for _, name := range names {
		step := h.pauseAt(name)
		owner := h.newCommand("", devclustertest.GetBinary(), "run", "main", "--name", name, "--rm", "--", "true")
		require.NoError(t, owner.Start())
		step.waitUntilReached()
		require.NoError(t, owner.Process.Kill())
		require.Error(t, owner.Wait())
		h.killWorker()
		step.resume()
	}
	// A run that lives repeats its fork, and takes the lease that the restarted worker has claimed.
	step := h.pauseAt("mount-after-lease")
	owner := h.newCommand("", devclustertest.GetBinary(), "run", "main", "--name", "live", "--rm", "--", "true")
	require.NoError(t, owner.Start())
	step.waitUntilReached()
	h.killWorker()
	step.resume()
	require.NoError(t, owner.Wait())
	// Between these two deletions lies a whole pass of the reaper.
	for _, name := range []string{"first", "second"} {
		_, kill := h.startRun(name, 0, "--rm")
		kill()
		h.waitUntil("a pass of the reaper", func() bool { return h.tryTine("log", name).Error.Code == "not_found" })
	}
	for _, name := range append(names, "live") {
		require.Equal(t, "not_found", h.tryTine("log", name).Error.Code, "workspace %q has outlived its owner", name)
	}
}
