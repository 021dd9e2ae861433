package e2e

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestWatchdogReplacesTheDeadlockedWorkerOfAStoppedSupervisor(t *testing.T) {
	t.Parallel()
	const grace = 8 * time.Second
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1, Grace: grace})
	h.importScript("main", "true")
	log, err := os.Create(h.runTine("fork", "main", "--name", "job").Path + "/log")
	require.NoError(t, err)
	defer func() { require.NoError(t, log.Close()) }()
	worker, err := procfs.NewProc(h.getWorkerPID())
	require.NoError(t, err)
	stat, err := worker.Stat()
	require.NoError(t, err)
	step := h.pauseAt("access-switch")
	defer step.resume()
	require.NoError(t, syscall.Kill(stat.PPID, syscall.SIGSTOP))
	defer func() { require.NoError(t, syscall.Kill(stat.PPID, syscall.SIGCONT)) }()
	require.NoError(t, h.cluster.Kill(t.Context(), "server0"))
	time.Sleep(grace) // The window began before the kill, so it has ended after this.
	_, err = log.WriteString("line\n")
	require.Error(t, err, "a write succeeded past the grace window")
}
