//go:build guest

package supervisor

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// These tests need a kernel before Linux 6.9.

func TestWithoutResendAKilledWorkerFailsOnlyItsOwnRequests(t *testing.T) {
	h := startHost(t)
	fork := h.fork()
	h.writeFile(stallFileName, nil)
	result := make(chan error, 1)
	go func() { result <- h.checkFiles(fork, h.paths[1:2]) }()
	waitUntil(t, "the worker has a request", func() bool { return isPresent(h.getPath(stallFileName + ".reached")) })

	require.True(t, h.replaceWorker(syscall.SIGKILL).isResumed)
	require.ErrorIs(t, <-result, unix.ECONNABORTED)
	require.NoError(t, os.Remove(h.getPath(stallFileName)))
	require.NoError(t, h.checkFiles(fork, h.paths[:50]))
}

func TestWithoutResendAWorkerBlockedInItsOwnMountEndsTheConnection(t *testing.T) {
	h := startHost(t)
	oldFork := h.fork()
	pid := h.waitForWorker(0).pid
	h.blockWorkerInMount(oldFork)
	require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
	require.NoError(t, os.Remove(h.getPath(stallFileName)))

	require.False(t, h.waitForWorker(pid).isResumed)
	require.ErrorIs(t, h.checkFiles(oldFork, h.paths[:50]), unix.ENOTCONN)
	require.NoError(t, h.checkFiles(h.fork(), h.paths[:50]))
}
