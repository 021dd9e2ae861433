package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

const operatorGroup = "4300"

func TestOperatorsActOnlyWithTheirOwnRights(t *testing.T) {
	t.Parallel()
	root := startHost(t, devcluster.Options{
		ServerCount:   1,
		HostArguments: []string{"--operator-group", operatorGroup},
	})
	operator := root.asUser(jobUser, operatorGroup)
	outsider := root.asUser("4243")
	secrets := root.importScript("main", "echo secret > secret; chmod 600 secret")
	foreign := root.newDirectory()
	own := root.newDirectory()
	root.runScript("", "chmod 777 "+foreign+"; chown "+jobOwner+" "+own+"; ln -s "+foreign+" "+own+"/link")
	root.runTine("fork", "main", "--name", "roots")

	outsider.requireError("permission_denied", "", "list")
	require.NoError(t, os.Chmod(root.node.Socket, 0o666))
	outsider.requireError("permission_denied", "operator group", "list")

	operator.requireError("permission_denied", "belongs to uid 0", "fork", "main", foreign)
	operator.requireError("permission_denied", "belongs to uid 0", "fork", "main", own+"/link")
	operator.requireError("permission_denied", "belongs to uid 0", "export", "main", foreign)
	operator.requireError("permission_denied", "", "export", "main", secrets+"/new")
	operator.requireError("permission_denied", "secret", "import", secrets, "stolen")
	operator.requireError("permission_denied", "only root", "fork", "main", "--owner", "0:0")
	operator.requireError("permission_denied", "", "fork", "main", "--control-socket", secrets+"/socket")
	operator.requireError("permission_denied", "belongs to uid 0", "discard", "roots")
	operator.requireError("permission_denied", "only root", "host", "upgrade")
	require.Len(t, root.runTine("list").Workspaces, 2)

	mount := operator.runTine("fork", "main", own+"/mount")
	require.Equal(
		t, jobUser+"\n", operator.runScript(mount.Path, "touch new; tine checkpoint > /dev/null; stat -c %u ."),
	)
}

func TestControlSocketReachesOnlyItsWorkspace(t *testing.T) {
	t.Parallel()
	root := startHost(t, devcluster.Options{ServerCount: 1})
	root.importScript("main", "echo base > file")
	socket := filepath.Join(root.newDirectory(), "control.sock")
	mount := root.runTine("fork", "main", "--name", "mine", "--owner", jobOwner, "--control-socket", socket)
	other := root.runTine("fork", "main", "--name", "other", "--owner", jobOwner)
	root.runScript(other.Path, "echo secret > secret")
	secret := root.runTine("checkpoint", "other", "--request-id", "shared-id")
	job := root.asUser(jobUser).withSocket(socket)

	job.runScript(
		mount.Path,
		"echo edit > file; tine checkpoint --request-id shared-id; tine log mine; "+
			"tine diff --patch mine@0 mine | grep -q edit; tine restore . mine@0",
	)
	require.Equal(t, "base\n", job.runScript(mount.Path, "cat file"))
	require.Equal(t, "mine", job.runTine("status", other.Path).Workspace)
	for _, arguments := range [][]string{
		{"log", "other"}, {"diff", "other", "mine"}, {"diff", secret.Digest}, {"restore", "mine", "other"},
		{"restore", "other", "mine"},
		{"checkpoint", "other"}, {"list"}, {"fork", "main"}, {"discard", "mine"}, {"delete", "other"},
		{"export", "other", root.newDirectory()}, {"verify", "--all"},
	} {
		job.requireError("permission_denied", "this socket", arguments...)
	}
	require.Contains(t, job.runScript("", "! tine export other - 2>&1 > /dev/null"), "this socket")
	root.asUser("4243").withSocket(socket).requireError("permission_denied", "", "status", "mine")
	root.runTine("unmount", "mine")
	require.NoFileExists(t, socket)
}

func TestSymlinkSwappedInDuringCheckpointsLeaksNothing(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	outside := first.newDirectory()
	first.runScript(outside, "yes SECRET | head -c 3M > file || true")
	first.importScript("main", "true")
	mount := first.runTine("fork", "main")
	first.runScript(mount.Path, "mkdir a; head -c 3M /dev/zero > a/file; ln -s "+outside+" b")
	swapper := first.newCommand(mount.Path, "/usr/bin/python3", "-c", `
import ctypes, os
while not os.path.exists("stop"):
    assert ctypes.CDLL(None).renameat2(-100, b"a", -100, b"b", 2) == 0`)
	require.NoError(t, swapper.Start())
	for range 15 {
		first.runTine("checkpoint", mount.Workspace)
		export := "tine export " + mount.Workspace + " -"
		script := export + " | tar -xO | wc -c; " + export + " | grep -c SECRET || true"
		require.Equal(t, "3145728\n0\n", second.runScript("", script))
	}
	first.runScript(mount.Path, "touch stop")
	require.NoError(t, swapper.Wait())
}
