package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/devcluster"
)

func TestRestoreKeepsARunningShellAndSavesFirst(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", "mkdir -p sub/deep; echo base > sub/file; echo base > sub/deep/file; ln -s sub link")
	mount := first.runTine("fork", "main", "--name", "job", "--owner", jobOwner)
	winner := second.runTine("fork", "main", "--name", "winner")
	second.runScript(winner.Path, "echo winner > sub/file; rm -r sub/deep link; head -c 1M /dev/urandom > link; mkdir -m 500 new")
	expected := second.runTine("checkpoint", "winner")
	run, stop := first.asUser(jobUser).startShell(mount.Path + "/sub")
	defer stop()
	run("echo unsaved > file; echo")

	restored := first.runTine("restore", "job", "winner", "--request-id", "adopt")
	require.Equal(t, expected.Digest, restored.Digest)
	require.Equal(t, restored, first.runTine("restore", "job", "winner", "--request-id", "adopt"))
	require.Equal(t, "winner "+jobUser, run("echo $(cat file; stat -c %u file)"))
	requireEqualTrees(t, winner.Path, mount.Path)

	first.runTine("restore", "job", "job@1")
	require.Equal(t, "unsaved base", run("echo $(cat file deep/file)"))
	run("exec 3>> file; echo")
	first.requireError("unsaved_changes", "sub/file", "restore", "job", "main")
	require.Equal(t, "unsaved", run("cat file"))
}

func TestExcludedFilesAreKeptButNeverSaved(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", "true")
	mount := first.runTine("fork", "main", "--name", "job", "--exclude", "node_modules/", "--exclude", "*.log", "--autosave", "200ms")
	first.runScript(mount.Path, "mkdir node_modules; touch node_modules/f build.log; touch kept")
	first.waitUntil("an autosave", func() bool { return len(first.runTine("status", "job").Changes) == 0 })

	fork := second.runTine("fork", "job")
	require.Equal(t, "kept\n", second.runScript(fork.Path, "ls"))
	second.runScript(fork.Path, "touch inherited.log other")
	require.Equal(t, []change{{"other", "added"}}, second.runTine("status", fork.Workspace).Changes)
	first.requireError("unsaved_changes", "--discard-excluded", "unmount", "job")
	first.runTine("unmount", "job", "--discard-excluded")
}

func TestWorkspacesOfOneHostShareAnInstallation(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", "true")
	dependencies := first.newDirectory()
	first.runScript(dependencies, "for i in $(seq 100); do head -c 30000 /dev/urandom > $i; done")
	install := func(name string) (mount, saved reply) {
		mount = first.runTine("fork", "main", "--name", name)
		first.runScript(mount.Path, "cp -r "+dependencies+" vendor")
		return mount, first.runTine("checkpoint", name)
	}
	install("a")
	_, saved := install("b")
	require.Less(t, saved.UploadedBytes, uint64(50_000))

	first.runTine("unmount", "a")
	first.runTine("delete", "a")
	first.runTine("gc")
	mount, _ := install("c")
	requireEqualTrees(t, mount.Path, second.runTine("fork", "c").Path)
	second.runTine("verify", "--all")
}

func TestDrainSavesAndRefusesNewMounts(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", "true")
	first.runScript(first.runTine("fork", "main", "--name", "job").Path, "echo unsaved > file")
	first.runTine("host", "drain", "--unmount")
	first.requireError("unavailable", "draining", "fork", "main")
	require.Equal(t, "unsaved\n", second.runScript(second.runTine("mount", "job").Path, "cat file"))
	first.runTine("host", "resume")
	first.runTine("fork", "main")
}
