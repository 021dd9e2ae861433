package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/devcluster/devclustertest"
)

// startRun returns once the command of `tine run` has written a file. kill sends SIGKILL to `tine run`.
func (h host) startRun(name string, cloneFlags uintptr, flags ...string) (process *exec.Cmd, kill func()) {
	h.Helper()
	ready := filepath.Join(h.newDirectory(), "ready")
	process = h.newCommand(h.cluster.ScratchDirectory, slices.Concat(
		[]string{devclustertest.GetBinary(), "run", "main", "--name", name}, flags,
		[]string{"--", "sh", "-c", "echo data > file; cd /; touch " + ready + "; exec sleep infinity"})...)
	process.SysProcAttr = &syscall.SysProcAttr{Cloneflags: cloneFlags}
	require.NoError(h, process.Start())
	kill = func() {
		_ = process.Process.Kill() // It may have been killed before.
		_ = process.Wait()
	}
	h.Cleanup(kill)
	h.waitUntil("the start of "+name, func() bool {
		_, err := os.Stat(ready)
		return err == nil
	})
	return process, kill
}

func (h host) waitForNames(expected []string, flags ...string) {
	h.Helper()
	h.waitUntil("the expected workspaces", func() bool {
		listed := h.tryTine(append([]string{"list"}, flags...)...)
		return listed.exitStatus == 0 && slices.EqualFunc(listed.Workspaces, expected,
			func(workspace reply, name string) bool { return workspace.Name == name })
	})
}

func TestKilledRunWithRmLeavesNothingAndOtherMountsStay(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	alive, _ := h.startRun("alive", syscall.CLONE_NEWPID, "--rm")
	_, killKept := h.startRun("kept", 0)
	_, killFirst := h.startRun("first", syscall.CLONE_NEWPID, "--rm", "--request-id", "first")
	_, killSecond := h.startRun("second", 0, "--rm")
	repeated := h.tryTine("run", "main", "--name", "first", "--rm", "--request-id", "first", "--", "true")
	require.Equal(t, "failed_precondition", repeated.Error.Code)
	require.Contains(t, repeated.Error.Message, "belongs to process")
	killKept()
	killFirst()
	h.waitForNames([]string{"alive", "kept", "main", "second"})

	// The owner dies while the daemon and the control service are down.
	server := h.cluster.ListNodes(devcluster.RoleServer)[0].Name
	require.NoError(t, h.cluster.Kill(t.Context(), server))
	require.NoError(t, h.cluster.Kill(t.Context(), h.node.Name))
	killSecond()
	require.NoError(t, h.cluster.Start(t.Context(), h.node.Name))
	require.NoError(t, h.cluster.Start(t.Context(), server))
	h.waitForNames([]string{"alive", "kept", "main"})

	daemon := client.New(client.Config{Socket: h.node.Socket})
	local, err := daemon.ListWorkspaces(t.Context(), &tinev1.ListWorkspacesRequest{Local: true})
	require.NoError(t, err)
	require.Len(t, local.GetWorkspaces(), 2)
	require.EqualValues(t, alive.Process.Pid, local.GetWorkspaces()[0].GetOwnerPid())
	require.Nil(t, local.GetWorkspaces()[1].OwnerPid)
	require.Regexp(t, `(?m)^alive .* \d+s +root +`+strconv.Itoa(alive.Process.Pid)+` .*\nkept .* \d+s +root `,
		h.runScript("", "tine list --local"))
}

func TestForkOverHTTPGoesWithItsOwnerProcess(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	const fork = `fork() {
		curl -s --unix-socket "$TINE_SOCKET" --json "{\"ref\": \"main\", $1}" http://tine/tine.v1.HostService/Fork |
			jq -r '.code // .mount.state'
	}; `
	require.Equal(t, "unimplemented\ninvalid_argument\n",
		h.runScript("", fork+`fork '"owner_pid": 4194305'; fork '"no_mount": true, "owner_pid": '$$`))

	// The daemon dies between the removal of the mount and that of the workspace.
	step := h.pauseAt("reap-before-workspace")
	require.Equal(t, "writable\n", h.runScript("", fork+`fork '"name": "job", "owner_pid": '$$; true`))
	step.waitUntilReached()
	h.waitForNames(nil, "--local")
	require.NoError(t, h.cluster.Kill(t.Context(), h.node.Name))
	step.resume()
	require.NoError(t, h.cluster.Start(t.Context(), h.node.Name))
	h.waitForNames([]string{"main"})
}

func TestKilledRunKeepsAWorkspaceThatAnotherMountTook(t *testing.T) {
	t.Parallel()
	h, other := startHosts(t, devcluster.Options{ServerCount: 1, HostCount: 2})
	h.importScript("main", "true")
	_, killTaken := h.startRun("taken", 0, "--rm")
	other.runScript(other.runTine("mount", "taken", other.newDirectory(), "--force").Path, "touch saved")
	other.runTine("unmount", "taken", "--checkpoint")
	killTaken()
	h.waitForNames(nil, "--local")
	h.waitUntil("the end of the deletion", func() bool { return h.runScript(h.node.DataDirectory, "ls mounts") == "" })
	require.Equal(t, []change{{"saved", "added"}}, h.runTine("diff", "taken").Changes)
}

// startWaitingRun returns once the command of `tine run` has started. finish ends it, and returns the result of `run`.
func (h host) startWaitingRun(flags ...string) (finish func() reply) {
	h.Helper()
	directory := h.newDirectory()
	h.runScript(directory, "mkfifo ready end")
	script := "cd " + directory + "; echo > ready; read -r _ < end"
	waitForReply := h.startTine(slices.Concat([]string{"run", "main"}, flags, []string{"--", "sh", "-c", script})...)
	h.runScript(directory, "timeout 60 cat ready")
	return func() reply {
		h.runScript(directory, "echo > end")
		return waitForReply()
	}
}

func TestRunLeavesALaterMountOfItsNameAndPath(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	for name, flag := range map[string]string{"removed": "--rm", "saved": "--discard-excluded"} {
		finish := h.startWaitingRun("--name", name, flag)
		h.runTine("discard", name)
		h.runTine("delete", name)
		h.runScript(h.runTine("fork", "main", "--name", name).Path, "touch unsaved")
		result := finish()
		require.Equal(t, 125, result.exitStatus)
		require.Contains(t, result.Error.Message, "another call has removed its mount")
		require.Equal(t, []change{{"unsaved", "added"}}, h.runTine("status", name).Changes)
	}
}

func TestRunWithRmDeletesOnlyItsOwnWork(t *testing.T) {
	t.Parallel()
	h, other := startHosts(t, devcluster.Options{ServerCount: 1, HostCount: 2})
	digest := h.runTine("import", h.newDirectory(), "main").Digest
	h.runTine("run", digest, "--rm", "--", "true")
	require.Len(t, h.runTine("list").Workspaces, 1)

	finish := h.startWaitingRun("--name", "taken", "--rm")
	other.runScript(other.runTine("mount", "taken", "--force").Path, "touch saved")
	other.runTine("unmount", "taken", "--checkpoint")
	require.Zero(t, finish().exitStatus)
	require.Equal(t, []change{{"saved", "added"}}, h.runTine("diff", "taken").Changes)

	// The same request id, during the first run, after it, and on another host.
	repeated := []string{"run", "main", "--name", "kept", "--request-id", "kept", "--rm", "--", "true"}
	finish = h.startWaitingRun("--name", "kept", "--request-id", "kept")
	h.runScript(h.runTine("status", "kept").Path, "touch saved")
	require.Equal(t, "invalid_argument", h.tryTine(repeated...).Error.Code)
	require.Zero(t, finish().exitStatus)
	require.Equal(t, "invalid_argument", h.tryTine(repeated...).Error.Code)
	require.Equal(t, "invalid_argument", other.tryTine(repeated...).Error.Code)
	require.Equal(t, []change{{"saved", "added"}}, h.runTine("diff", "kept").Changes)
}

func TestRepeatedDiscardDeletesItsWorkspaceAfterAnOutage(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	daemon := client.New(client.Config{Socket: h.node.Socket, Timeout: 2 * time.Second})
	h.runTine("fork", "main", "--name", "job")
	readOnly := h.runTine("mount", "main", "--read-only").Path
	_, err := daemon.Discard(t.Context(), &tinev1.DiscardRequest{Mount: readOnly, DeleteWorkspace: true})
	require.ErrorIs(t, err, client.InvalidArgument)

	server := h.cluster.ListNodes(devcluster.RoleServer)[0].Name
	require.NoError(t, h.cluster.Kill(t.Context(), server))
	_, err = daemon.Discard(t.Context(), &tinev1.DiscardRequest{RequestId: "id", Mount: "job", DeleteWorkspace: true})
	require.ErrorIs(t, err, client.OutcomeUnknown)
	require.NoError(t, h.cluster.Start(t.Context(), server))
	// The first call may outlast the outage, and then the repetition returns its response, which has the mount's usage.
	h.waitUntil("the repeated discard", func() bool {
		return h.runScript("", `curl -s --unix-socket "$TINE_SOCKET" http://tine/tine.v1.HostService/Discard \
			--json '{"request_id": "id", "mount": "job", "delete_workspace": true}' | jq -c 'del(.usage)'`) == "{}\n"
	})
	require.Len(t, h.runTine("list").Workspaces, 1)
}

func TestListShowsStoredBytes(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "head -c 300000 /dev/urandom > file")
	path := h.runTine("fork", "main", "--name", "job").Path
	listStoredBytes := func() (sizes []uint64) {
		listed, err := client.New(client.Config{Socket: h.node.Socket}).ListWorkspaces(t.Context(),
			&tinev1.ListWorkspacesRequest{})
		require.NoError(t, err)
		for _, workspace := range listed.GetWorkspaces() {
			sizes = append(sizes, workspace.GetStoredBytes())
		}
		return sizes
	}
	require.Zero(t, listStoredBytes()[0])
	var uploadedBytes uint64
	for range 2 {
		h.runScript(path, "head -c 50000 /dev/urandom > new")
		uploadedBytes += h.runTine("checkpoint", "job").UploadedBytes
	}
	require.Equal(t, uploadedBytes, listStoredBytes()[0])
	require.InDelta(t, 300_000, listStoredBytes()[1], 5000)
	require.Regexp(t, `STORED.*\njob .* \d+ KiB.*\nmain .* 29\d KiB`, h.runScript("", "tine list"))
}

// The owner's id and start time are those of a live process, as they may be after a reboot.
func TestForkOfAnOwnerFromAnEarlierBootIsRemoved(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	_, err := client.New(client.Config{Socket: h.node.Socket}).Fork(t.Context(),
		&tinev1.ForkRequest{Ref: "main", Name: "job", OwnerPid: uint32(os.Getpid())})
	require.NoError(t, err)
	require.NoError(t, h.startAfter(`sed -i 's/"boot_id":"/&earlier-/' mounts/*.json`))
	h.waitForNames([]string{"main"})
	h.waitForNames(nil, "--local")
}
