package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestRestoreKeepsWritesBesideARemovedWorkingDirectory(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "mkdir -p project/src; touch project/taken project/src/a")
	for setup, keptPaths := range map[string]string{
		"rm -r project/src": "project/result project/dist/a tine-conflict-*-taken",
		"mkdir other":       "tine-conflict-*-result tine-conflict-*-dist/a tine-conflict-*-taken",
	} {
		mount := h.runTine("fork", "main")
		h.runScript(mount.Path, "mkdir project/build; "+setup)
		run, _ := h.startShell(mount.Path + "/project/build")
		step := h.pauseAt("restore-before-commit")
		waitForReply := h.startTine("restore", mount.Workspace, "main")
		step.waitUntilReached()
		require.Equal(t, "job", run("mkdir ../dist; echo job | tee ../result ../taken ../dist/a"))
		step.resume()
		require.Zero(t, waitForReply().Error)
		require.Equal(t, "job\njob\njob\n", h.runScript(h.runTine("fork", mount.Workspace).Path, "cat "+keptPaths))
	}
}

// A new mount namespace has a copy of every test's mounts, so this does not run in parallel.
func TestRestoreDetachesNoVolumeOfAnotherNamespace(t *testing.T) {
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "echo base > secret")
	path := h.runTine("fork", "main", "--name", "job").Path
	h.runScript(path, "mkdir data; echo edit > secret")
	run, _ := h.startShell(path)
	require.Equal(t, "ready", run("exec unshare --mount bash -c 'echo ready; exec bash'"))
	const mountVolume = "mount -t tmpfs volume data && echo work | tee data/result"
	require.Equal(t, "work", run(mountVolume))
	h.requireError("busy", `"data" is a mount point`, "restore", "job", "main")
	require.Equal(t, "work", run("mount --bind data/result secret; umount data; cat secret"))
	h.requireError("busy", `"secret" is a mount point`, "restore", "job", "main")
	require.Equal(t, "edit", run("umount secret; cat secret"))

	step := h.pauseAt("restore-before-swap")
	waitForReply := h.startTine("restore", "job", "main")
	step.waitUntilReached()
	require.Equal(t, "work", run(mountVolume))
	step.resume()
	require.Equal(t, "busy", waitForReply().Error.Code)
	require.Equal(t, "work edit", run("echo $(cat data/result secret)"))
}

func TestHalfRestoredMountIsNotPublished(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	path, step, waitForReply := h.startPausedRestore()
	h.runScript(path, "mount --bind a a; echo job >> b")
	step.resume()
	require.Equal(t, "outcome_unknown", waitForReply().Error.Code)
	h.requireError("busy", `"a" is a mount point`, "checkpoint", "job")
	require.Len(t, h.runTine("log", "job").Checkpoints, 1)
	require.Contains(t, h.runScript("", "tine rescue job --name rescued 2>&1"), "files of both its target and job@0")
	require.Equal(t, "new\nold\njob\n", h.runScript(h.runTine("fork", "rescued").Path, "cat $(ls -A)"))

	h.runScript(path, "umount a")
	h.runTine("checkpoint", "job")
	require.Equal(t, "old\nold\njob\n", h.runScript(h.runTine("fork", "job").Path, "cat $(ls -A)"))
}

func TestRestoreKeepsAnExcludedFileOfTheBase(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("empty", "true")
	h.importScript("main", "mkdir -p tests/deep; echo fixture > tests/deep/expected.log; echo 1 > tests/a.c")
	path := h.runTine("fork", "main", "--name", "job", "--exclude", "*.log").Path
	h.runScript(path, "echo 2 > tests/a.c")
	h.runTine("restore", "job", "empty")
	require.Equal(t, "./tests/deep/expected.log\n", h.runScript(path, "find -type f"))
	const listExcluded = "tine status --json | jq -r '.excluded_changes[] | .kind + \" \" + .path'"
	require.Equal(t, "added tests/deep/expected.log\n", h.runScript(path, listExcluded))
	h.requireError("unsaved_changes", "expected.log", "unmount", "job")
	h.importScript("file", "echo 1 > tests")
	h.requireError("unsaved_changes", "expected.log", "restore", "job", "file")
	h.runTine("restore", "job", "job@1")
	require.Equal(t, "fixture\n2\n", h.runScript(path, "cat tests/deep/expected.log tests/a.c"))
	require.Empty(t, h.runScript(path, listExcluded))
	require.FileExists(t, h.runTine("fork", "job").Path+"/tests/deep/expected.log")
}

func TestRestoreHandlesFlagsOnEntriesThatStay(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "echo base | tee a newer; touch -d yesterday a")
	path := h.runTine("fork", "main", "--name", "job").Path
	h.runScript(path, "echo edit > a; : >> newer; chattr +a . newer")
	defer h.runScript(path, "chattr -a . newer")
	h.requireError("failed_precondition", "append-only", "restore", "job", "main")
	h.runTine("checkpoint", "job")
	h.runScript(path, "chattr -a .")
	h.requireError("failed_precondition", `"newer" is immutable or append-only`, "restore", "job", "main")
	h.runTine("restore", "job", "main", "--mtimes=now")
	require.Equal(t, "base\n", h.runScript(path, "cat a"))
}
