package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestRepeatedForkFailsWithoutItsControlSocket(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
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
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "touch file")
	directory := h.newDirectory()
	fork := []string{"fork", "main", "--request-id", "fork", "--control-socket", directory + "/socket"}
	path := h.runTine(fork...).Path
	h.runScript(directory, "rm socket; touch socket; tine host upgrade")
	require.Equal(t, path, h.runTine(fork...).Path)
}

func TestForkRepeatedAfterARebootFailsWithoutItsControlSocket(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "touch file")
	path := h.newDirectory()
	arguments := []string{"fork", "main", path, "--request-id", "fork", "--control-socket", path + "/file/socket"}
	h.killDuring("mount-after-overlay", arguments...)
	require.NoError(t, h.startDaemon())
	h.waitForHealth(h.node, "200", "")
	code := h.tryTine(arguments...).Error.Code
	require.NotEmpty(t, code, "the fork succeeded without its socket")
	require.Equal(t, "failed_precondition", code)
}

func TestForkThatFailsInItsRepetitionDeletesItsWorkspace(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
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
