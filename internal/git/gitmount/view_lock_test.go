package gitmount

import (
	"context"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestViewLockIsHeldUntilItsProcessExits(t *testing.T) {
	t.Parallel()
	holder := exec.CommandContext(t.Context(), "sleep", "infinity")
	require.NoError(t, holder.Start())
	defer func() { _ = holder.Wait() }()
	defer func() { _ = holder.Process.Kill() }()
	// With this context, acquire fails exactly if it has to wait.
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	var lock viewLock
	require.NoError(t, lock.acquire(canceled, holder.Process.Pid, "/container", time.Hour))
	require.ErrorIs(t, lock.acquire(canceled, os.Getpid(), "/host", time.Hour), context.Canceled)

	lock.queueMutex.Lock()
	require.NoError(t, lock.acquire(canceled, holder.Process.Pid, "/container", time.Hour))
	lock.queueMutex.Unlock()

	require.NoError(t, holder.Process.Kill())
	require.NoError(t, unix.Waitid(unix.P_PID, holder.Process.Pid, nil, unix.WEXITED|unix.WNOWAIT, nil))
	require.NoError(t, lock.acquire(canceled, os.Getpid(), "/host", time.Hour))
}

func TestViewLockIsTakenOverAfterTheTimeout(t *testing.T) {
	t.Parallel()
	var lock viewLock
	require.NoError(t, lock.acquire(t.Context(), os.Getpid(), "/container", 0))
	require.NoError(t, lock.acquire(t.Context(), os.Getppid(), "/host", 0))
	require.Equal(t, []processIdentity{identifyProcess(os.Getppid())}, lock.holders)
}
