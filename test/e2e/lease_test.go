package e2e

import (
	"bufio"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

// startShell returns a function that runs one line in a shell that stays in directory, and returns one line of output.
func (h host) startShell(directory string) (run func(line string) string, stop func()) {
	const shellTimeout = 3 * waitTimeout
	shell := h.newCommand(directory, "bash")
	input, err := shell.StdinPipe()
	require.NoError(h, err)
	output, err := shell.StdoutPipe()
	require.NoError(h, err)
	require.NoError(h, shell.Start())
	lines := bufio.NewScanner(output)
	run = func(line string) string {
		_, err := fmt.Fprintln(input, line)
		require.NoError(h, err)
		require.NoError(h, output.(*os.File).SetReadDeadline(time.Now().Add(shellTimeout)))
		require.True(h, lines.Scan(), "no output for %q: %v", line, lines.Err())
		return lines.Text()
	}
	run("echo started")
	return run, func() {
		require.NoError(h, input.Close())
		_ = shell.Wait() // Its status is that of the last line.
	}
}

func TestOutageStopsWritesInAContainerAndThenResumesThem(t *testing.T) {
	first, second := startHosts(t, devcluster.Options{ServerCount: 1, Grace: shortGrace})
	first.importScript("main", "echo cold > uncached; touch log")
	mount := second.runTine("fork", "main", "--name", "job", "--owner", jobOwner)
	run, stop := second.inContainer(mount.Path).startShell(mount.Path)
	const write = "echo line >&3; a=$?; touch new; echo $a $?"
	require.Equal(t, "0 0", run("exec 3>> log; "+write))

	require.NoError(t, first.cluster.Kill(t.Context(), "server0"))
	second.waitForState("job", "read_only")
	require.Equal(t, "1 1", run(write))
	require.Equal(t, "cold", run("cat uncached"))
	require.Len(t, second.runTine("status", "job").Changes, 2)
	second.requireError("unavailable", "control service", "checkpoint", "job", "--timeout", "1s")
	second.requireError("unavailable", "control service", "fork", "main", "--timeout", "1s")
	second.waitUntil("the deadline", func() bool { return second.sumMetric("tine_host_grace_remaining_seconds") <= 0 })

	require.NoError(t, first.cluster.Start(t.Context(), "server0"))
	second.waitForState("job", "writable")
	require.Equal(t, "0 0", run(write))
	require.Equal(
		t, mount.Epoch, second.runTine("checkpoint", "job").Epoch, "the service's own downtime expires no lease",
	)
	second.requireError("busy", "", "unmount", "job", "--checkpoint")
	require.Equal(t, "0 0", run(write))
	stop()
	second.runTine("unmount", "job", "--checkpoint")
	require.Equal(t, "line\nline\nline\n", first.runScript(first.runTine("mount", "job").Path, "cat log"))
}

func TestBlockedEstimateDoesNotDelayTheReadOnlySwitch(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1, Grace: shortGrace})
	h.importScript("main", "true")
	path := h.runTine("fork", "main").Path + "/file"
	estimate := h.pauseAt("switch-estimate")
	defer estimate.resume()
	require.NoError(t, h.cluster.Kill(t.Context(), "server0"))
	estimate.waitUntilReached()
	h.waitUntil("a rejected write", func() bool { return os.WriteFile(path, nil, 0o644) != nil })
}

func TestLargeLayerIsReportedAsFencedOnlyOnceNoChangeSucceeds(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", "true")
	path := first.runTine("fork", "main", "--name", "job").Path
	run, _ := first.startShell(path)
	require.Equal(t, "0", run("touch {1..1001} && exec 3> log; echo $?"))
	step := first.pauseAt("flag-large-layer")
	second.runTine("mount", "job", "--force")
	step.waitUntilReached()
	require.NoError(t, os.Chmod(path+"/7", 0o600))
	require.Equal(t, "writable", first.runTine("status", "job").State)
	step.resume()
	first.waitForState("job", "fenced")
	require.ErrorIs(t, os.Chmod(path+"/7", 0o644), syscall.EPERM)
}

func TestFencedChangesCanBeRescued(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", "mkdir directory; echo base > directory/file")
	mount := first.runTine("fork", "main", "--name", "job")
	first.runScript(mount.Path, "echo saved > saved; tine checkpoint; mv directory moved; echo unsaved > unsaved")

	taken := second.runTine("mount", "job", "--force")
	require.Greater(t, taken.Epoch, mount.Epoch)
	first.requireError("fenced", "rescue", "checkpoint", "job")
	first.runScript(mount.Path, "! touch late 2> /dev/null")
	first.requireError("unsaved_changes", "rescue", "unmount", "job")
	second.runTine("unmount", "job")
	second.runTine("delete", "job")
	second.runTine("delete", "main")
	second.runTine("gc")

	rescued := first.runTine("rescue", "job", "--name", "rescued", "--request-id", "rescue")
	require.Equal(t, rescued, first.runTine("rescue", "job", "--name", "rescued", "--request-id", "rescue"))
	requireEqualTrees(t, mount.Path, second.runTine("mount", "rescued").Path)
	first.runTine("discard", "job")
	second.runTine("gc")
	second.runTine("verify", "rescued")
}

func TestMountSurvivesCrashesOfItsDaemon(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", "echo one > one; echo two > two")
	mount := second.runTine("fork", "main", "--name", "job")
	run, stop := second.startShell(mount.Path)
	second.runScript(mount.Path, "echo saved > saved; tine checkpoint; echo unsaved > unsaved")

	second.killWorker()
	require.Equal(t, "one", run("echo more >> unsaved; cat one"))
	second.runTine("host", "upgrade")
	require.Equal(t, "writable", second.runTine("status", "job").State)
	stop()

	require.NoError(t, second.cluster.Kill(t.Context(), "server0"))
	second.killDaemonAndWatchdog()
	require.NoError(t, second.cluster.Start(t.Context(), second.node.Name))
	status := second.runTine("status", "job")
	require.Equal(t, []change{{"unsaved", "added"}}, status.Changes)
	require.Equal(t, "read_only", status.State)
	require.Equal(t, "two\nunsaved\nmore\n", second.runScript(mount.Path, "cat two unsaved"))

	require.NoError(t, second.cluster.Start(t.Context(), "server0"))
	second.waitForState("job", "writable")
	second.runTine("checkpoint", "job")
	requireEqualTrees(t, mount.Path, first.runTine("fork", "job").Path)
}

func TestLayerLimitGivesENOSPCAndKeepsTheMountUsable(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", "true")
	mount := first.runTine("fork", "main", "--max-bytes", "20MiB")
	require.ErrorIs(t, os.WriteFile(mount.Path+"/large", make([]byte, 40<<20), 0o644), syscall.ENOSPC)
	first.runTine("checkpoint", mount.Workspace)
	requireEqualTrees(t, mount.Path, second.runTine("fork", mount.Workspace).Path)
	first.runScript(mount.Path, "rm large; head -c 10M /dev/zero > smaller")
}
