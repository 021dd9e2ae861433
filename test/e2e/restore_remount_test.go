package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

// remountOn moves a workspace to target, and returns the new path.
func (h host) remountOn(target host, workspace string) string {
	h.Helper()
	h.runTine("unmount", workspace)
	return target.runTine("mount", workspace).Path
}

// listChangedSince returns the files that a build tool takes as newer than the file at markerPath.
func (h host) listChangedSince(path, markerPath string) string {
	h.Helper()
	return h.runScript(path, "find . -type f -newer "+markerPath+" | sort | xargs")
}

func TestRestoredFilesStayNewInLaterMounts(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", `mkdir -p gone/sub kept; echo 1 | tee a b c d gone/sub/e kept/f linked
		ln linked gone/name; ln -s a symlink; find . -exec touch -h -d @1000 {} +`)
	markers := first.newDirectory()
	// mark returns once later writes are newer than the marker, whatever the resolution of the clock.
	mark := func(name string) string {
		first.runScript(markers, "touch "+name+"; until touch now; [ now -nt "+name+" ]; do :; done")
		return markers + "/" + name
	}
	for _, workspace := range []string{"keep-all", "keep-last"} {
		path := first.runTine("fork", "main", "--name", workspace).Path
		if workspace == "keep-last" {
			first.runTine("set", workspace, "--keep-last", "1")
		}
		first.runScript(path, "echo 2 | tee a c linked; rm -r gone/sub symlink")
		beforeFirst := mark("first")
		first.runTine("restore", workspace, "main")
		first.runScript(path, "echo 2 > b")
		beforeSecond := mark("second")
		first.runTine("restore", workspace, "main")
		afterSecond := mark("third")
		first.runScript(path, "echo 3 > c")
		if workspace == "keep-all" { // Only the restore's own checkpoint tells this file from a restored one.
			first.runScript(path, "cp -p d copy")
		}
		head := first.runTine("checkpoint", workspace)

		for _, move := range [][2]host{{first, second}, {second, first}} {
			path = move[0].remountOn(move[1], workspace)
			require.Equal(
				t, "./a ./b ./c ./gone/name ./gone/sub/e ./linked\n", first.listChangedSince(path, beforeFirst),
			)
			require.Equal(t, "./b ./c\n", first.listChangedSince(path, beforeSecond))
			require.Equal(t, "./c\n", first.listChangedSince(path, afterSecond))
			first.runScript(path, "test linked -ef gone/name")
			require.Empty(t, move[1].runTine("status", workspace).Changes)
			require.Equal(t, head.Sequence, move[1].runTine("checkpoint", workspace).Sequence)
		}
		requireEqualContents(t, path, second.runTine("fork", workspace).Path)
	}
}

func TestMountOfARestoredWorkspaceCopiesNoLargeDirectory(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", `mkdir removed emptied; head -c 80M /dev/urandom | split -b 1M - removed/
		cp removed/* emptied; find . -exec touch -d @1000 {} +`)
	mount := first.runTine("fork", "main")
	first.runScript(mount.Path, "rm -r removed emptied/*")
	first.runTine("restore", mount.Workspace, "main")
	first.runTine("unmount", mount.Workspace)
	path := second.runTine("mount", mount.Workspace, "--max-bytes", "40MiB").Path
	require.Equal(t, "160\n", second.runScript(path, "find . -type f -newermt @2000 | wc -l"))
}

func TestWorkerCrashDuringTheMountOfARestoredWorkspace(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	local := h.importScript("main", "mkdir one two; echo 1 | tee file one/a two/b; touch -d @1000 file */* one two")
	mount := h.runTine("fork", "main")
	h.runScript(mount.Path, "rm -r file one two")
	head := h.runTine("restore", mount.Workspace, "main")
	h.runTine("unmount", mount.Workspace)

	step := h.pauseAt("restore-after-swap")
	waitForReply := h.startTine("mount", mount.Workspace, "--request-id", "mount")
	step.waitUntilReached()
	h.killWorker()
	step.resume()
	waitForReply()
	path := h.runTine("mount", mount.Workspace, "--request-id", "mount").Path
	require.Equal(t, "3\n", h.runScript(path, "find . -type f -newermt @2000 | wc -l"))
	requireEqualContents(t, local, path)
	require.Equal(t, head.Sequence, h.runTine("checkpoint", mount.Workspace).Sequence)
}

func TestMountThatIsFencedInItsReplayKeepsAWriteInASlot(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1, HostCount: 2})
	first.importScript("main", "mkdir sub; touch -d @1000 sub/file")
	first.runScript(first.runTine("fork", "main", "--name", "job").Path, "rm -r sub")
	first.runTine("restore", "job", "main")
	first.runTine("unmount", "job")

	path := first.newDirectory()
	beforeSwap := first.pauseAt("restore-before-swap")
	afterSwap := first.pauseAt("restore-after-swap")
	waitForReply := first.startTine("mount", "job", path, "--timeout", "15s")
	beforeSwap.waitUntilReached()
	first.runScript(path, "echo job > sub/file")
	beforeSwap.resume()
	afterSwap.waitUntilReached()
	second.runTine("mount", "job", "--force")
	first.waitForState(path, "fenced")
	first.killWorker()

	require.Equal(t, "outcome_unknown", waitForReply().Error.Code)
	require.Equal(t, "unsaved_changes", first.startTine("unmount", path)().Error.Code)
	first.runTine("rescue", path, "--name", "rescued")
	require.Equal(t, "job\n", second.runScript(second.runTine("mount", "rescued").Path, "cat tine-conflict-*/file"))
}

// After the replay's first exchange the two names are different files, which is no job's write.
func TestMountThatIsFencedWhileItsReplayReplacesAHardLinkIsRemoved(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1, HostCount: 2})
	first.importScript("main", "mkdir sub; echo old > sub/a; ln sub/a sub/b; touch -d @1000 sub/a")
	first.runScript(first.runTine("fork", "main", "--name", "job").Path, "echo new > sub/a")
	first.runTine("restore", "job", "main")
	first.runTine("unmount", "job")

	path := first.newDirectory()
	afterSwap := first.pauseAt("restore-after-swap")
	waitForReply := first.startTine("mount", "job", path)
	afterSwap.waitUntilReached()
	second.runTine("mount", "job", "--force")
	first.waitForState(path, "fenced")
	first.killWorker()

	failure := waitForReply().Error
	require.Equal(t, "fenced", failure.Code, failure.Message)
	require.Empty(t, first.runTine("list", "--local").Workspaces)
}
