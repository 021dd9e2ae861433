package e2e

import (
	"net"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

// forkWithControlSocket forks the workspace "job", and returns its path and a host that calls its control socket.
func (h host) forkWithControlSocket() (path string, job host) {
	h.importScript("main", "true")
	socket := h.newDirectory() + "/socket"
	mount := h.runTine("fork", "main", "--name", "job", "--owner", jobOwner, "--control-socket", socket)
	return mount.Path, h.asUser(jobUser).withSocket(socket)
}

// forkWithSocketInside forks the workspace "job" with the control socket "socket" in its root, and returns its path.
func (h host) forkWithSocketInside() (path string) {
	h.importScript("main", "true")
	path = h.newDirectory()
	h.runTine("fork", "main", path, "--name", "job", "--control-socket", path+"/socket")
	return path
}

func TestControlSocketAcceptsCallsBetweenWorkers(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	_, job := h.forkWithControlSocket()
	h.runTine("host", "upgrade")
	for range 2 {
		recovery := h.pauseAt("worker-before-recovery")
		h.killWorker()
		recovery.waitUntilReached()
		// Unlike the CLI, this connection has no retry.
		connection, err := new(net.Dialer).DialContext(t.Context(), "unix", job.node.Socket)
		require.NoError(t, err)
		require.NoError(t, connection.Close())
		waitForStatus := job.startTine("status", "job")
		recovery.resume()
		require.Equal(t, "job", waitForStatus().Workspace)
	}
}

func TestUpgradeFailsNoRunningCallOfAJob(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	path, job := h.forkWithControlSocket()
	job.runScript(path, "echo edit > file")
	capture := h.pauseAt("checkpoint-after-capture")
	var calls []func() reply
	for range 12 {
		calls = append(calls, job.startTine("checkpoint", "job"))
	}
	capture.waitUntilReached()
	h.runTine("host", "upgrade")
	capture.resume()
	for _, waitForReply := range calls {
		result := waitForReply()
		require.Zero(t, result.exitStatus, result.Error.Message)
		require.EqualValues(t, 1, result.Sequence)
	}
}

func TestControlSocketIsCreatedAgainAfterItsFileIsDeleted(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	_, job := h.forkWithControlSocket()
	require.NoError(t, os.Remove(job.node.Socket))
	for range 2 {
		h.runTine("host", "upgrade")
		job.runTine("status", "job")
	}
}

// The supervisor's copy of the socket must neither keep the mount busy nor block the socket that follows a rejection.
func TestControlSocketInsideItsMountAllowsUnmount(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	path := h.forkWithSocketInside()
	h.runTine("host", "upgrade")
	_, stop := h.startShell(path)
	h.requireError("busy", "", "unmount", "job", "--checkpoint")
	h.withSocket(path+"/socket").runTine("status", "job")
	stop()
	h.runTine("unmount", "job", "--checkpoint")
}

// The old worker has closed its listeners by the time that its unmount releases the socket.
func TestUnmountDuringUpgradeReleasesControlSocketInsideItsMount(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	path := h.forkWithSocketInside()
	detach := h.pauseAt("unmount-before-detach")
	waitForUnmount := h.startTine("unmount", "job", "--checkpoint")
	detach.waitUntilReached()
	hasListener := func() bool {
		return h.newCommand(
			"", "curl", "-sf", "--max-time", "0.3", "--unix-socket", path+"/socket", "--json", "{}",
			"http://tine/tine.v1.HostService/GetStatus",
		).Run() == nil
	}
	h.waitUntil("a response on the control socket", hasListener)
	waitForUpgrade := h.startTine("host", "upgrade")
	h.waitUntil("the old worker's shutdown", func() bool { return !hasListener() })
	detach.resume()
	for _, result := range []reply{waitForUnmount(), waitForUpgrade()} {
		require.Zero(t, result.exitStatus, result.Error.Message)
	}
}

func TestControlSocketInsideItsMountReturnsAfterRestart(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	path := h.forkWithSocketInside()
	h.restartDaemon()
	h.withSocket(path+"/socket").waitForState("job", "writable")
	h.runTine("unmount", "job", "--checkpoint")
}

func TestControlSocketOfMountDiscardedBeforeCrashRejectsCalls(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	_, job := h.forkWithControlSocket()
	h.runTine("host", "upgrade")
	h.runScript(h.node.Directory, "touch removal-after-record.crash")
	h.runTine("discard", "job")
	job.requireError("unavailable", "cannot reach", "status", "job")
}

func TestRestoreOnAControlSocketKeepsItsOutcomeAfterItsWorkspaceIsDeleted(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	path, job := first.forkWithControlSocket()
	job.runScript(path, "echo edit > edited")
	restore := []string{"restore", "job", "job@0", "--request-id", "restore"}
	restored := job.runTine(restore...)

	second.runScript("", "tine mount job --force; tine discard job; tine delete job")
	require.Equal(t, restored.Sequence, job.runTine(restore...).Sequence)
	second.runScript(second.runTine("fork", "main", "--name", "job").Path, "echo secret > other; tine checkpoint job")
	job.requireError("fenced", "", "restore", "job", "job@1")
	require.NoFileExists(t, path+"/other")
}

func TestCheckpointOnAControlSocketKeepsItsOutcomeAfterACrashAndATakeover(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	path, job := first.forkWithControlSocket()
	job.runScript(path, "echo edit > edited")
	checkpoint := []string{"checkpoint", "job", "--request-id", "save"}
	published := first.pauseAt("checkpoint-after-publish")
	waitForReply := job.startTine(checkpoint...)
	published.waitUntilReached()
	require.NoError(t, first.cluster.Kill(t.Context(), first.node.Name))
	require.Equal(t, "outcome_unknown", waitForReply().Error.Code)
	published.resume()
	taken := second.runTine("mount", "job", "--force")
	require.NoError(t, first.cluster.Start(t.Context(), first.node.Name))
	first.waitForState(path, "fenced")

	require.EqualValues(t, 1, taken.Sequence)
	require.Equal(t, taken.Digest, job.runTine(checkpoint...).Digest)
	// On the daemon's socket the id is another request, which has published nothing.
	first.requireError("fenced", "", checkpoint...)
}

// A bind mount rejects an unmount before that has closed the control socket.
func TestControlSocketClosesWithItsMountAfterRejectedUnmount(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	path, job := h.forkWithControlSocket()
	// Like a container's bind mount of the socket, the link outlasts the removal of the original name.
	linkedJob := job.withSocket(job.node.Socket + "-link")
	require.NoError(t, os.Link(job.node.Socket, linkedJob.node.Socket))
	unbind := h.bindMount(path, h.newDirectory())
	h.requireError("busy", "", "unmount", "job", "--checkpoint")
	linkedJob.runTine("status", "job")
	unbind()
	h.runTine("discard", "job")
	h.runTine("fork", "main", path, "--name", "later", "--owner", jobOwner)
	linkedJob.requireError("unavailable", "cannot reach", "status", "job")
}

func TestControlSocketInsideItsMountAllowsUnmountAfterBindMount(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	unbind := h.bindMount(h.forkWithSocketInside(), h.newDirectory())
	h.requireError("busy", "", "unmount", "job", "--checkpoint")
	unbind()
	h.runTine("unmount", "job", "--checkpoint")
}

func TestControlSocketOfAMountByDigestReachesNoWorkspace(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "echo public > file")
	other := h.runTine("fork", "main", "--name", "other-job")
	h.runTine("delete", "main")
	socket := h.newDirectory() + "/socket"
	h.runTine("mount", other.Digest, h.newDirectory(), "--read-only", "--control-socket", socket)
	h.runScript(other.Path, "echo private > secret")
	h.runTine("checkpoint", "other-job")
	reader := h.withSocket(socket)
	for _, arguments := range [][]string{
		{"log"}, {"diff", "other-job@0", "other-job"}, {"ls", "other-job"}, {"ls", "@1"},
	} {
		require.Equal(t, "permission_denied", reader.startTine(arguments...)().Error.Code, arguments)
	}
	reader.runTine("ls", other.Digest)
}
