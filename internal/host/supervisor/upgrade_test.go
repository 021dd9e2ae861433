package supervisor

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func (h *host) copyBinary(name string) string {
	data, err := os.ReadFile(h.binary)
	require.NoError(h.t, err)
	h.writeFile(name, data)
	return h.getPath(name)
}

func (h *host) upgrade(binary string) workerInfo {
	pid := h.waitForWorker(0).pid
	h.perform("upgrade", binary)
	return h.waitForWorker(pid)
}

func TestUpgradeUnderLiveMount(t *testing.T) {
	h := startHost(t)
	binary := h.copyBinary("new")
	fork := h.fork()
	var job errgroup.Group
	job.Go(func() error { return h.checkFiles(fork, h.paths) })
	info := h.upgrade(binary)
	require.Equal(t, workerInfo{pid: info.pid, isResumed: true, binary: "new"}, info)
	require.NoError(t, job.Wait())
	require.Equal(t, "new", h.replaceWorker(syscall.SIGKILL).binary)
}

func TestFailedUpgradeFallsBackToReplacedBinary(t *testing.T) {
	h := createHost(t)
	h.binary = h.copyBinary("installed")
	h.start()
	fork := h.fork()
	for content, expected := range map[string]string{
		"#!/bin/sh\nexit 3\n":         "exited with status 3",
		"#!/bin/sh\nexec sleep 100\n": "no heartbeat",
		"not a program":               "exec format error",
	} {
		h.writeFile("download", []byte(content))
		require.NoError(t, os.Rename(h.getPath("download"), h.binary))
		require.Contains(t, h.upgrade(h.binary).upgradeError, expected)
	}
	require.NoError(t, h.checkFiles(fork, h.paths))
}

// A script shows the limit that the dynamic loader gets. A Go program would raise its own.
func TestWorkerStartsWithRaisedFileLimit(t *testing.T) {
	h := createHost(t)
	h.prefix = []string{"prlimit", "--nofile=64:201"}
	h.start()
	h.writeFile("script", []byte("#!/bin/sh\nexit $(ulimit -Sn)\n"))
	require.Regexp(t, "exited with status 20[01]", h.upgrade(h.getPath("script")).upgradeError)
}

func TestUpgradeRejectsBadPath(t *testing.T) {
	h := startHost(t)
	pid := h.waitForWorker(0).pid
	for path, expected := range map[string]string{
		"relative":           "not absolute",
		h.getPath("missing"): "no such file",
		h.directory:          "expected an executable regular file",
	} {
		result, err := h.sendAction("upgrade", path)
		require.NoError(t, err)
		require.Contains(t, result, expected)
	}
	require.Equal(t, pid, h.waitForWorker(0).pid)
}
