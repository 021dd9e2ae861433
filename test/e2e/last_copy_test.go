package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestRestoreKeepsTheLastCopyOfALostPack(t *testing.T) {
	t.Parallel()
	h, path := startHostWithJob(t)
	h.runScript(path, "head -c 150000 /dev/urandom > saved; tine checkpoint")
	h.deleteLargestPack()
	h.requireError("corrupt", "", "verify", "job")
	require.NotZero(t, h.tryTine("restore", "job", "job@0").exitStatus, "the restore removed the last copy")
	h.runScript(path, "test $(wc -c < saved) = 150000")

	h.requireWarning("job@2 stored all of the mount's changed files again", "restore", "job", "job@0")
	h.runScript(path, "test ! -e saved")
	h.runTine("verify", "job@2")
	h.runScript(h.runTine("fork", "job@2").Path, "test $(wc -c < saved) = 150000")
}

func TestUnmountKeepsTheLastCopyOfATruncatedPack(t *testing.T) {
	t.Parallel()
	h, path := startHostWithJob(t)
	h.runScript(path, "head -c 150000 /dev/urandom > saved; tine checkpoint")
	expected := h.runScript(path, "sha256sum < saved")
	h.runScript(h.getStoreDirectory(), "truncate -s 75000 "+largestPack)
	h.requireError("corrupt", "", "verify", "job")
	h.runTine("unmount", "job")
	h.rescueKeptLayer("job", "may hold its last copy")
	h.runTine("verify", "rescued")
	require.Equal(t, expected, h.runScript("", "tine cat rescued saved | sha256sum"))
}

func TestUnmountKeepsACopiedUpFileWhoseBasePackIsLost(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "head -c 400000 /dev/urandom > large; echo small > small")
	path := h.runTine("fork", "main", "--name", "job").Path
	expected := h.runScript(path, "chmod 600 large; tine checkpoint > /dev/null; sha256sum < large")
	unchanged := h.runTine("fork", "main").Workspace
	h.deleteLargestPack()
	h.runTine("unmount", unchanged)
	h.waitForUnmountedLayers(0)
	require.Len(t, h.listLocalStates(), 1, "a layer with no copy of the file was kept")
	h.runTine("unmount", "job")
	h.rescueKeptLayer("job", "may hold its last copy")
	h.runTine("verify", "rescued")
	require.Equal(t, expected, h.runScript("", "tine cat rescued large | sha256sum"))
}

func TestLastCopyOutlastsRestartsBeforeAndAfterItsCheck(t *testing.T) {
	t.Parallel()
	h, path := startHostWithJob(t)
	expected := h.runScript(path, "head -c 150000 /dev/urandom | tee saved | sha256sum; tine checkpoint > /dev/null")
	h.deleteLargestPack()
	restartDaemon := func() {
		require.NoError(t, h.cluster.Kill(t.Context(), h.node.Name))
		require.NoError(t, h.startDaemon())
	}
	step := h.pauseAt("unmounted-before-scan")
	h.runTine("unmount", "job")
	step.waitUntilReached()
	restartDaemon()
	step.resume()
	h.waitForState("job", "fenced")
	restartDaemon()
	h.rescueKeptLayer("job", "may hold its last copy")
	h.runTine("verify", "rescued")
	require.Equal(t, expected, h.runScript("", "tine cat rescued saved | sha256sum"))
}

func TestAdvanceKeepsTheLastCopyOfALostPack(t *testing.T) {
	t.Parallel()
	const commit = " && git add -A && git -c user.name=test -c user.email=test@example.com commit -qm commit"
	h := startHost(t, devcluster.Options{ServerCount: 1})
	source := t.TempDir()
	h.runScript(source, "git init -qb trunk && echo first > tracked"+commit)
	h.runTine("import", "--git", source, "main")
	path := h.runTine("fork", "main", "--name", "job").Path
	h.runScript(source, "echo second > tracked"+commit)
	h.runTine("import", "--git", source, "main")
	h.runScript(path, "head -c 150000 /dev/urandom > tracked; git status; tine checkpoint")
	h.runScript(h.getStoreDirectory(), overwritePack)
	h.requireError("unsaved_changes", "may hold its last copy", "advance", "job", "main", "--force")
	h.runTine("advance", "job", "main", "--force")
	h.runTine("verify", "job@2")
	h.runTine("verify", "job")
	h.runScript(path, `test "$(cat tracked)" = second && test -z "$(git status --porcelain)"`)
}

func TestRescueStoresACopiedUpFileWhoseBasePackIsLost(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", "head -c 400000 /dev/urandom > large")
	first.runScript(first.runTine("fork", "main", "--name", "job").Path, "chmod 600 large")
	second.runTine("mount", "job", "--force")
	first.waitForState("job", "fenced")
	first.deleteLargestPack()
	first.runTine("rescue", "job", "--name", "rescued")
	second.runTine("verify", "rescued")
}

func TestRescueStoresAFileThatTheHeadHasAtAnotherPath(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", "mkdir data; head -c 400000 /dev/urandom > data/large")
	first.runScript(first.runTine("fork", "main", "--name", "job").Path, "mv data moved; chmod 600 moved/large")
	second.runTine("mount", "job", "--force")
	first.waitForState("job", "fenced")
	first.deleteLargestPack()
	first.runTine("rescue", "job", "--name", "rescued")
	second.runTine("verify", "rescued")
}

func TestUnmountDoesNotReadAMovedDirectoryOfItsBase(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "mkdir old; head -c 400000 /dev/urandom > old/large")
	h.runScript(h.runTine("mount", "main").Path, "mv old new; tine checkpoint")
	h.deleteLargestPack() // The layer has no copy of it.
	h.runTine("unmount", "main")
	h.waitForUnmountedLayers(0)
	require.Empty(t, h.listLocalStates())
}
