package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/host/supervisor"
)

func (h host) getWorkerPID() int {
	pid, err := supervisor.ReadWorkerPID(h.node.DataDirectory)
	require.NoError(h, err)
	return pid
}

// killWorker returns once the supervisor has started another.
func (h host) killWorker() {
	h.Helper()
	pid := h.getWorkerPID()
	require.NoError(h, syscall.Kill(pid, syscall.SIGKILL))
	h.waitUntil("a new worker", func() bool { return h.getWorkerPID() != pid })
}

// getWorkerStatus returns a numeric field of the worker's /proc/PID/status.
func (h host) getWorkerStatus(field string) int {
	value, err := strconv.Atoi(
		h.runScript("", fmt.Sprintf(`awk '/^%s:/ { printf "%%s", $2 }' /proc/%d/status`, field, h.getWorkerPID())),
	)
	require.NoError(h, err)
	return value
}

// stopDaemon stops a running daemon as systemd does.
func (h host) stopDaemon() {
	h.Helper()
	supervisorPID := h.getWorkerStatus("PPid")
	require.NoError(h, syscall.Kill(supervisorPID, syscall.SIGTERM))
	h.waitForDaemonExit(supervisorPID)
}

// waitForDaemonExit waits for the supervisor's last thread. Until then Start takes the node for a running one, or finds
// its data directory locked.
func (h host) waitForDaemonExit(supervisorPID int) {
	h.Helper()
	h.waitUntil("the daemon's exit", func() bool {
		process, _ := procfs.NewProc(supervisorPID) // Stat fails too.
		stat, err := process.Stat()
		return err != nil || stat.State == "Z" && stat.NumThreads == 1
	})
}

func (h host) restartDaemon() {
	h.Helper()
	require.NoError(h, h.cluster.Kill(h.Context(), h.node.Name))
	require.NoError(h, h.cluster.DetachMounts(h.Context(), h.node.Name))
	require.NoError(h, h.cluster.Start(h.Context(), h.node.Name))
}

// pausedStep is a failpoint that blocks the host's worker.
type pausedStep struct {
	host host
	path string
}

func (h host) pauseAt(name string) pausedStep {
	step := pausedStep{host: h, path: filepath.Join(h.node.Directory, name)}
	require.NoError(h, os.WriteFile(step.path+".pause", nil, 0o600))
	return step
}

func (s pausedStep) waitUntilReached() {
	s.host.Helper()
	s.host.waitUntil(s.path, func() bool { return os.Remove(s.path+".reached") == nil })
}

func (s pausedStep) resume() { require.NoError(s.host, os.Remove(s.path+".pause")) }
