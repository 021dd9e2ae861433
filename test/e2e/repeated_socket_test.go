package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/devcluster"
	"github.com/nuvola-labs/tine/internal/devcluster/devclustertest"
	"github.com/nuvola-labs/tine/internal/knownbug"
)

func TestRepeatedForkFailsWithoutItsControlSocket(t *testing.T) {
	t.Parallel()
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "touch file; mkdir directory")
	forkWithCrash := func(path, socket string) (errorCode string) {
		step := h.pauseAt("mount-after-overlay")
		waitForReply := h.startTine("fork", "main", path, "--control-socket", path+socket)
		step.waitUntilReached()
		h.killWorker()
		step.resume()
		return waitForReply().Error.Code
	}
	path := h.newDirectory()
	require.Equal(t, "failed_precondition", forkWithCrash(path, "/file/socket"))
	require.NoFileExists(t, path+"/file")
	require.Empty(t, forkWithCrash(path, "/directory/socket"))
	h.runScript("", "tine --socket "+path+"/directory/socket status")
}

func TestRepeatedForkKeepsAMountThatHasLostItsControlSocket(t *testing.T) {
	t.Parallel()
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "touch file")
	directory := h.newDirectory()
	fork := []string{"fork", "main", "--request-id", "fork", "--control-socket", directory + "/socket"}
	path := h.runTine(fork...).Path
	h.runScript(directory, "rm socket; touch socket; tine host upgrade")
	require.Equal(t, path, h.runTine(fork...).Path)
}

func TestForkRepeatedAfterARebootFailsWithoutItsControlSocket(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "repeated-fork-lacks-control-socket", "the fork succeeded without its socket") {
		return
	}
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "touch file")
	path := h.newDirectory()
	arguments := []string{"fork", "main", path, "--request-id", "fork", "--control-socket", path + "/file/socket"}
	step := h.pauseAt("mount-after-overlay")
	fork := h.newCommand("", append([]string{devclustertest.GetBinary()}, arguments...)...)
	require.NoError(t, fork.Start())
	step.waitUntilReached()
	require.NoError(t, fork.Process.Kill())
	require.Error(t, fork.Wait())
	h.killForReboot()
	// A reboot empties the runtime directory.
	require.NotEmpty(t, h.runScript(h.node.Directory, "find . -xdev -name 'pending-socket-*' -print -delete"))
	step.resume()
	require.NoError(t, h.startDaemon())
	h.waitForHealth(h.node, "200", "")
	code := h.tryTine(arguments...).Error.Code
	require.NotEmpty(t, code, "the fork succeeded without its socket")
	require.Equal(t, "failed_precondition", code)
}

func TestForkThatFailsInItsRepetitionDeletesItsWorkspace(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "failed-repetition-keeps-workspace", "the failed fork has left its workspace") {
		return
	}
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "touch file")
	path := h.newDirectory()
	step := h.pauseAt("mount-after-overlay")
	waitForReply := h.startTine("fork", "main", path, "--name", "job", "--control-socket", path+"/file/socket")
	step.waitUntilReached()
	h.killWorker()
	step.resume()
	require.Equal(t, "failed_precondition", waitForReply().Error.Code)
	require.Equal(t, "not_found", h.tryTine("log", "job").Error.Code, "the failed fork has left its workspace")
}
