package e2e

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/devcluster/devclustertest"
)

// startHostInPIDNamespace returns a host whose daemon sees none of the test's processes, and whose workspace "main" is
// empty. The shell command enter runs its arguments in the daemon's namespaces, and root leads to its mounts.
// A new mount namespace has a copy of every test's mounts, so the tests of this file do not run in parallel.
func startHostInPIDNamespace(t *testing.T) (h host, enter, root string) {
	h, _ = startHosts(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	h.stopDaemon()
	daemon := h.newCommand("/", "unshare", "--pid", "--fork", "--kill-child", "--mount-proc",
		devclustertest.GetBinary(), "host", "--config", h.node.ConfigPath)
	daemon.Env = append(os.Environ(), "TINE_BPF_DEADLINE=false", "AWS_EC2_METADATA_DISABLED=true")
	daemon.Stderr = t.Output()
	require.NoError(t, daemon.Start())
	t.Cleanup(func() { _ = daemon.Wait() }) // The end of the test kills it.
	enter = fmt.Sprintf("nsenter --mount=/proc/%[1]d/ns/mnt --pid=/proc/%[1]d/ns/pid_for_children ", daemon.Process.Pid)
	h.runScript("", "until "+enter+"tine list; do ((SECONDS < 60)); sleep 0.05; done")
	return h, enter, fmt.Sprint("/proc/", daemon.Process.Pid, "/root")
}

func TestCallerOutsideThePIDNamespaceOfTheDaemonIsRejected(t *testing.T) {
	h, enter, _ := startHostInPIDNamespace(t)
	for _, arguments := range [][]string{{"run", "main", "--rm", "--", "true"}, {"fork", "main"}} {
		rejected := h.tryTine(arguments...)
		require.Equal(t, "unsupported", rejected.Error.Code, "tine %q: %s", arguments, rejected.Error.Message)
		require.Contains(t, rejected.Error.Message, "--pid=host")
	}
	require.Equal(t, "main\n", h.runScript("", enter+"tine list --json | jq -r '.workspaces[].name'"))
}

func TestBusyWriterOutsideThePIDNamespaceOfTheDaemonIsSaved(t *testing.T) {
	h, enter, root := startHostInPIDNamespace(t)
	path := root + h.runScript("", enter+"tine fork main --name job --json | jq -j .path")
	writer := h.newCommand(path, "python3", "-c", `import os
table = os.open("table", os.O_RDWR | os.O_CREAT)
os.write(table, os.urandom(32 << 20))
os.mkdir("started")
while True: os.pwrite(table, os.urandom(8), 0)`)
	require.NoError(t, writer.Start())
	t.Cleanup(func() { _ = writer.Wait() }) // The end of the test kills it.
	h.waitUntil("the writer", func() bool { return os.Remove(path+"/started") == nil })
	// A checkpoint finds a gap in the writes if the writer is not scheduled.
	for range 10 {
		h.runScript("", enter+"tine checkpoint job")
	}
}
