package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

// findWatchdogPID returns 0 if the host has no watchdog process.
func (h host) findWatchdogPID() int {
	output := h.runScript("", "pgrep -nf '^grace-watchdog "+h.node.DataDirectory+" ' || true")
	pid, _ := strconv.Atoi(strings.TrimSpace(output)) // It is 0 without a match.
	return pid
}

func (h host) signalWatchdog(signal syscall.Signal) {
	h.Helper()
	pid := h.findWatchdogPID()
	require.NotZero(h, pid)
	require.NoError(h, syscall.Kill(pid, signal))
}

// killDaemonAndWatchdog ends the FUSE connection too, so the next start must replace every overlay.
func (h host) killDaemonAndWatchdog() {
	h.Helper()
	require.NoError(h, h.cluster.Kill(h.Context(), h.node.Name))
	if pid := h.findWatchdogPID(); pid != 0 {
		_ = syscall.Kill(pid, syscall.SIGKILL) // It exits by itself if the host has no mount.
	}
	h.waitUntil("the end of the watchdog", func() bool { return h.findWatchdogPID() == 0 })
}

func TestJobKeepsReadingAfterItsDaemonRestarts(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.pauseAt("connection-timeout") // On an overloaded machine a restart can take longer than that timeout.
	h.importScript("main", "for name in first second third; do mkdir $name; echo $name > $name/file; done")
	run, _ := h.startShell(h.runTine("fork", "main", "--name", "job").Path)
	require.Equal(t, "0", run("exec 3> log; echo $?"))
	require.NoError(t, errors.Join(h.cluster.Kill(t.Context(), h.node.Name), h.startDaemon()))
	// The output follows the end of cat, which would otherwise still need the daemon that is killed next.
	require.Equal(t, "first", run("echo $(cat first/file 2>&1)"), "the job's read failed")

	// This read starts while no daemon runs, and the restart comes in a control outage.
	require.NoError(t, errors.Join(h.cluster.Kill(t.Context(), "server0"), h.cluster.Kill(t.Context(), h.node.Name)))
	require.Equal(t, "started", run("cat second/file >&3 2>&1 & echo started"))
	require.NoError(t, h.startDaemon())
	require.Equal(t, "second", run("wait; cat log"))
	require.Equal(t, "0", run("cat third/file >&3; echo $?"), "the grace window has not ended")

	require.NoError(t, h.cluster.Start(t.Context(), "server0"))
	h.waitForState("job", "writable")
	h.runTine("checkpoint", "job")
	require.Equal(t, "second\nthird\n", h.runScript(h.runTine("fork", "job").Path, "cat log"))
}

func TestJobOutlastsACrashAfterItsWatchdogWasReplaced(t *testing.T) {
	t.Parallel()
	h, path := startHostWithJob(t)
	h.pauseAt("connection-timeout")
	run, _ := h.startShell(path)
	h.signalWatchdog(syscall.SIGKILL)
	h.waitUntil("the record of a new watchdog", func() bool {
		pid := h.findWatchdogPID()
		saved := h.runScript(h.node.Directory, "cat $(find . -xdev -maxdepth 3 -type f -name connection)")
		return pid != 0 && strings.Contains(saved, `"pid":`+strconv.Itoa(pid)+",")
	})
	require.NoError(t, errors.Join(h.cluster.Kill(t.Context(), h.node.Name), h.startDaemon()))
	require.Equal(t, "snapshot", run("cat file 2>&1"))
}

// The other tests of a restart suspend the connection's timeout, so they pass with any value of it.
func TestConnectionTimeoutDoesNotExpireEarly(t *testing.T) {
	t.Parallel()
	const connectionTimeout, downtime = 30 * time.Second, 5 * time.Second
	h, _ := startHostWithJob(t)
	expiry := h.pauseAt("connection-timeout")
	defer expiry.resume()
	killTime := time.Now()
	require.NoError(t, h.cluster.Kill(t.Context(), h.node.Name))
	time.Sleep(downtime) // A late check cannot fail the test, since the elapsed time has only a lower bound.
	// A watchdog that exits reaches this step too, so the check precedes the restart.
	if _, err := os.Stat(expiry.path + ".reached"); err == nil {
		require.GreaterOrEqual(t, time.Since(killTime), connectionTimeout, "the connection's timeout expired early")
	}
	require.NoError(t, h.startDaemon())
}

func TestReadsFailOnceACrashedDaemonStaysDown(t *testing.T) {
	t.Parallel()
	h, path := startHostWithJob(t)
	require.NoError(t, os.WriteFile(filepath.Join(h.node.Directory, "zero-connection-timeout"), nil, 0o600))
	require.NoError(t, h.cluster.Kill(t.Context(), h.node.Name))
	_, err := os.ReadFile(path + "/file")
	require.True(t, errors.Is(err, syscall.ENOTCONN) || errors.Is(err, syscall.ECONNABORTED), "error: %v", err)
	require.NoError(t, h.startDaemon())
	h.waitForFile(path+"/file", "snapshot\n")
}

// A killed worker with a thread inside its own mount cannot exit, and so keeps the FUSE device open as this test does.
func TestConnectionOfACrashedDaemonEndsWhileItsDeviceIsOpen(t *testing.T) {
	t.Parallel()
	const heldDeviceDescriptor = 3
	h, path := startHostWithJob(t)
	process, err := unix.PidfdOpen(h.findWatchdogPID(), 0)
	require.NoError(t, err)
	device, err := unix.PidfdGetfd(process, heldDeviceDescriptor, 0)
	require.NoError(t, errors.Join(err, unix.Close(process)))
	defer func() { require.NoError(t, unix.Close(device)) }()
	require.NoError(t, os.WriteFile(filepath.Join(h.node.Directory, "zero-connection-timeout"), nil, 0o600))
	require.NoError(t, h.cluster.Kill(t.Context(), h.node.Name))
	h.waitUntil("the abort of the connection", func() bool {
		polled := []unix.PollFd{{Fd: int32(device)}}
		_, _ = unix.Poll(polled, 0) // It fails only if there is no event.
		return polled[0].Revents&unix.POLLERR != 0
	})
	require.NoError(t, h.startDaemon())
	h.waitForFile(path+"/file", "snapshot\n")
}

func TestShutdownAfterACrashSealsTheMounts(t *testing.T) {
	t.Parallel()
	h, path := startHostWithJob(t)
	log, err := os.Create(path + "/log")
	require.NoError(t, err)
	defer func() { require.NoError(t, log.Close()) }()
	step := h.pauseAt("watchdog-after-crash")
	require.NoError(t, h.cluster.Kill(t.Context(), h.node.Name))
	step.waitUntilReached()
	step.resume()
	h.signalWatchdog(syscall.SIGTERM)
	h.waitUntil("the end of the watchdog", func() bool { return h.findWatchdogPID() == 0 })
	_, err = log.WriteString("line\n")
	require.ErrorIs(t, err, syscall.EPERM)
}
