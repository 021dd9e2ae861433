package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/knownbug"
)

const (
	copyRuleScript     = "echo 'output: input; cp input output' > Makefile; "
	buildOutputScript  = "make >/dev/null; cat output"
	staleOutputMessage = "make has kept a stale output"
)

func TestRestoredOutputOfAnExcludedInputIsRebuilt(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "restore-excluded-input", staleOutputMessage) {
		return
	}
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", copyRuleScript+"echo 1 > output")
	path := h.runTine("fork", "main", "--name", "job", "--exclude", "input").Path
	h.runScript(path, "echo 2 | tee input output; tine restore main")
	require.Equal(t, "2\n", h.runScript(path, buildOutputScript), staleOutputMessage)
}

func TestRestoreThatWouldSaveAStaleExcludedOutputIsRejected(t *testing.T) {
	t.Parallel()
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1})
	h.importScript("built", copyRuleScript+"echo 1 > input; make")
	h.importScript("built", copyRuleScript+"echo 2 > input; make")
	h.runTine("fork", "built", "--name", "job", "--exclude", "output")
	h.requireError("failed_precondition", "fork the checkpoint", "restore", "job", "built@1")
	require.Equal(t, "2\n2\n", h.runScript(h.runTine("fork", "job").Path, "cat input; "+buildOutputScript))
}

func TestOutputOfARestoredSymlinkThatLeavesTheMountIsRebuilt(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "restore-external-symlink-stale", staleOutputMessage) {
		return
	}
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1})
	external := h.newDirectory()
	h.runScript(external, "echo 1 > first; echo 2 > second")
	h.importScript("main", copyRuleScript+"ln -s "+external+"/first input")
	path := h.runTine("fork", "main", "--name", "job", "--exclude", "output").Path
	h.runScript(path, "ln -sf "+external+"/second input; make; tine restore main")
	require.Equal(t, "1\n", h.runScript(path, buildOutputScript), staleOutputMessage)
}
