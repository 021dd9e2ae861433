//go:build guest

package e2e

import (
	"io"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestGraceDeadlineHoldsWhileTheDaemonIsPausedOrDead(t *testing.T) {
	const grace = 8 * time.Second
	h := startHost(t, devcluster.Options{ServerCount: 1, Grace: grace})
	h.importScript("main", "true")
	path := h.runTine("fork", "main", "--name", "job").Path
	log, err := os.Create(path + "/log")
	require.NoError(t, err)
	writeLine := func() error {
		_, err := log.WriteString("line\n")
		return err
	}
	requireWritesStop := func() {
		for deadline := time.Now().Add(grace); ; time.Sleep(pollInterval) {
			isLate := time.Now().After(deadline)
			if err := writeLine(); err != nil {
				require.ErrorIs(t, err, syscall.EROFS)
				return
			}
			require.False(t, isLate, "a write was accepted after the grace window")
		}
	}

	require.NoError(t, h.cluster.Pause(t.Context(), h.node.Name))
	requireWritesStop()
	require.NoError(t, h.cluster.Resume(h.node.Name))
	h.waitUntil("an accepted write", func() bool { return writeLine() == nil })
	require.NoError(t, h.cluster.Kill(t.Context(), h.node.Name))
	requireWritesStop()

	written, err := log.Seek(0, io.SeekCurrent)
	require.NoError(t, err)
	require.NoError(t, log.Close())
	require.NoError(t, h.cluster.Start(t.Context(), h.node.Name))
	h.waitForState("job", "writable")
	require.Len(t, h.runScript(path, "cat log; touch new"), int(written))
}

func TestRenewalsExtendTheKernelsDeadline(t *testing.T) {
	const grace = 20 * time.Second // No stall of a loaded machine may begin the switch.
	h := startHost(t, devcluster.Options{ServerCount: 1, Grace: grace})
	h.importScript("main", "true")
	path := h.runTine("fork", "main").Path
	require.Contains(t, h.runScript("", "findmnt --types bpf"), h.node.Directory)
	for end := time.Now().Add(grace * 5 / 4); time.Now().Before(end); time.Sleep(pollInterval) {
		require.NoError(t, os.WriteFile(path+"/file", nil, 0o644))
	}
}

func TestWritesStopWhileTheDaemonAndItsWatchdogAreDead(t *testing.T) {
	const grace = 20 * time.Second // No stall of a loaded machine may begin the switch before the kill.
	h := startHost(t, devcluster.Options{ServerCount: 1, Grace: grace})
	h.importScript("main", "true")
	log, err := os.Create(h.runTine("fork", "main", "--name", "job").Path + "/log")
	require.NoError(t, err)
	defer func() { require.NoError(t, log.Close()) }()
	_, err = log.WriteString("early")
	require.NoError(t, err)
	h.killDaemonAndWatchdog()
	time.Sleep(grace) // The window began before the kill, so it has ended after this.
	_, err = log.WriteAt([]byte("late"), 0)
	require.ErrorIs(t, err, syscall.EROFS)
}

func TestDaemonExitsUnlessItLoadsTheBPFDeadline(t *testing.T) {
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	path := h.runTine("fork", "main", "--name", "job").Path
	require.NoError(t, h.cluster.Kill(t.Context(), h.node.Name))
	require.NoError(t, syscall.Mount("empty", "/sys/kernel/btf", "tmpfs", syscall.MS_RDONLY, ""))
	defer func() { require.NoError(t, syscall.Unmount("/sys/kernel/btf", 0)) }()

	// The crashed daemon's programs must go, or its last deadline would stay.
	t.Setenv("TINE_BPF_DEADLINE", "false")
	require.NoError(t, h.cluster.Start(t.Context(), h.node.Name))
	h.waitForState("job", "writable")
	require.NoDirExists(t, h.node.Directory+"/run/bpf")
	h.runScript(path, "touch new")

	require.NoError(t, h.cluster.Kill(t.Context(), h.node.Name))
	t.Setenv("TINE_BPF_DEADLINE", "true")
	require.ErrorContains(t, h.cluster.Start(t.Context(), h.node.Name), "bpf_deadline = false")
}
