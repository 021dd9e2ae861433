package e2e

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/devcluster"
	"github.com/nuvola-labs/tine/internal/devcluster/devclustertest"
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

func TestRestoreFinishesAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	first, second, diskPath := startHostsWithSmallDisk(t)
	second.importScript("main", "seq 1000 > replaced")
	expected := second.importScript("target", "seq 2 100000 > replaced; seq 50 > added")
	mount := first.runTine("fork", "main", "--name", "job")

	step := first.pauseAt("restore-before-checkpoint")
	restore := first.newCommand("", devclustertest.GetBinary(), "restore", "job", "target")
	require.NoError(t, restore.Start())
	step.waitUntilReached()
	// This commits the renames, as ext4 does every 5 s. It leaves the files' data unwritten for up to 30 s.
	first.runScript(mount.Path, "sync .")
	require.NoError(t, restore.Process.Kill())
	require.Error(t, restore.Wait())
	first.cutPower(diskPath)
	step.resume()

	first.waitForState("job", "writable")
	require.Equal(t, second.runTine("log", "target").Checkpoints[0].Digest, first.runTine("checkpoint", "job").Digest)
	requireEqualTrees(t, expected, mount.Path)
}

func TestStoppedRestoreLeavesNewDirectoriesToTheirOwner(t *testing.T) {
	t.Parallel()
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	h.importScript("target", "mkdir new; head -c 8M /dev/urandom > new/large")
	mount := h.runTine("fork", "main", "--name", "job", "--owner", jobOwner, "--max-bytes", "4MiB")
	h.requireError("no_space", "new/large", "restore", "job", "target")
	require.Equal(t, "./new\n", h.asUser(jobUser).runScript(mount.Path, "find . -mindepth 1"))
}

func TestRestoreWithNoSpaceForTheExchangeLeavesNoTemporaryFile(t *testing.T) {
	t.Parallel()
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "head -c 8M /dev/urandom > large")
	h.importScript("target", "echo small > large")
	mount := h.runTine("fork", "main", "--name", "job", "--max-bytes", "4MiB")
	h.requireError("no_space", "rename", "restore", "job", "target")
	require.Equal(t, "large\n", h.runScript(mount.Path, "ls -A"))
}

func TestRestoreBeyondTheInodeLimitIsRefused(t *testing.T) {
	t.Parallel()
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1, HostArguments: []string{"--max-layer-inodes=16384"}})
	h.importScript("main", "true")
	h.importScript("target", "mkdir new; cd new; seq 30000 | xargs touch")
	mount := h.runTine("fork", "main", "--name", "job")
	h.requireError("no_space", "new/", "restore", "job", "target")
	h.runTine("checkpoint", "job")
	h.runScript(mount.Path, "rm -r new; echo data > later; tine checkpoint")
	requireEqualTrees(t, mount.Path, h.runTine("fork", "job").Path)
}

// startPausedRestore returns a restore of the workspace "job" that has added the file a, and holds b's old version under a temporary name.
func (h host) startPausedRestore() (path string, step pausedStep, waitForReply func() reply) {
	h.Helper()
	h.importScript("main", "echo old > b")
	h.importScript("target", "echo new > a; echo new > b")
	path, step = h.runTine("fork", "main", "--name", "job").Path, h.pauseAt("restore-after-swap")
	waitForReply = h.startTine("restore", "job", "target", "--request-id", "restore")
	step.waitUntilReached()
	return path, step, waitForReply
}

func TestRestoreThatStopsAfterACrashLeavesNoTemporaryFile(t *testing.T) {
	t.Parallel()
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1})
	path, step, waitForReply := h.startPausedRestore()
	h.runScript(path, "echo job > a")
	h.killWorker()
	step.resume()
	waitForReply()

	saved := h.runTine("checkpoint", "job")
	assert.Equal(t, "a\nb\n", h.runScript(path, "ls -A"))
	assert.Equal(t, "a\nb\njob\n", h.runScript(h.runTine("fork", "job").Path, "ls -A; cat a"))
	h.runScript(path, "echo edit > b")
	require.Equal(t, saved.Digest, h.runTine("restore", "job", saved.Digest).Digest)
}

func TestWriteThatACrashedRestoreMovedAsideIsSaved(t *testing.T) {
	t.Parallel()
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1})
	path, step, waitForReply := h.startPausedRestore()
	// This is the state that a write between the restore's check and its exchange leaves.
	h.runScript(path, "echo job > .tine-swap-*")
	h.killWorker()
	step.resume()
	waitForReply()

	h.runTine("unmount", "job", "--checkpoint")
	require.Equal(t, "job\n", h.runScript(h.runTine("mount", "job").Path, "cat tine-conflict-*"))
}

func TestRestoreThatIsFencedInTheMiddleEnds(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	_, step, waitForReply := first.startPausedRestore()
	second.runTine("mount", "job", "--force")
	first.waitForState("job", "fenced")
	first.killWorker()
	step.resume()
	waitForReply()

	first.requireError("fenced", "rescue", "restore", "job", "target", "--request-id", "restore")
	first.runTine("rescue", "job", "--name", "rescued")
	require.Equal(t, "a\nb\n", second.runScript(second.runTine("mount", "rescued").Path, "ls -A"))
}

func TestRestoreStopsAtAFileWithOnlyAWritableMapping(t *testing.T) {
	t.Parallel()
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "mkdir sub; echo old > sub/file")
	h.importScript("target", "mkdir sub; echo new > sub/file")
	path := h.runTine("fork", "main", "--name", "job").Path + "/sub/file"
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	mapping, err := unix.Mmap(int(file.Fd()), 0, 3, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, errors.Join(err, file.Close()))
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()

	h.requireError("unsaved_changes", "sub/file", "restore", "job", "target")
	copy(mapping, "job")
	require.Equal(t, "job\n", h.runScript("", "cat "+path))
}

func TestRescueKeepsAWriteThatAFencedRestoreMovedAside(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ targetScript, jobScript, readScript string }{
		"replaced file":       {"echo new > sub/b", "echo job > b", "cat tine-conflict-*"},
		"removed file":        {"true", "echo job > b", "cat tine-conflict-*"},
		"same size and mtime": {"echo new > sub/b", `time=$(stat -c %y b); echo job > b; touch -d "$time" b`, "cat tine-conflict-*"},
		"directory":           {"echo new > sub/b", "rm b; mkdir b; echo job > b/file", "cat tine-conflict-*/file"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first, second := startHosts(t, devcluster.Options{ServerCount: 1})
			first.importScript("main", "mkdir sub; echo old > sub/b")
			first.importScript("target", "mkdir sub; "+test.targetScript)
			path := first.runTine("fork", "main", "--name", "job", "--exclude", ".*").Path + "/sub"
			beforeSwap, afterSwap := first.pauseAt("restore-before-swap"), first.pauseAt("restore-after-swap")
			waitForReply := first.startTine("restore", "job", "target")
			beforeSwap.waitUntilReached()
			first.runScript(path, test.jobScript)
			beforeSwap.resume()
			afterSwap.waitUntilReached()
			second.runTine("mount", "job", "--force")
			first.waitForState("job", "fenced")
			afterSwap.resume()
			require.Equal(t, "fenced", waitForReply().Error.Code)
			expectedNames := first.runScript(path, "ls -A | sed s/^.tine-swap-/tine-conflict-/ | sort")

			first.killWorker()
			first.runTine("rescue", "job", "--name", "rescued")
			first.runTine("discard", "job")
			rescuedPath := second.runTine("mount", "rescued").Path + "/sub"
			assert.Equal(t, expectedNames, second.runScript(rescuedPath, "ls -A | sort"))
			assert.Equal(t, "job\n", second.runScript(rescuedPath, test.readScript))
		})
	}
}

func TestRescueOmitsASwapFileThatASnapshotHolds(t *testing.T) {
	t.Parallel()
	for stepName, expected := range map[string]string{"restore-before-swap": "b\nold\n", "restore-after-swap": "b\nnew\n"} {
		t.Run(stepName, func(t *testing.T) {
			t.Parallel()
			first, second := startHosts(t, devcluster.Options{ServerCount: 1})
			first.importScript("main", "mkdir sub; echo old > sub/b")
			first.importScript("target", "mkdir sub; echo new > sub/b")
			path, step := first.runTine("fork", "main", "--name", "job").Path, first.pauseAt(stepName)
			waitForReply := first.startTine("restore", "job", "target")
			step.waitUntilReached()
			second.runTine("mount", "job", "--force")
			first.waitForState("job", "fenced")
			step.resume()
			require.Equal(t, "fenced", waitForReply().Error.Code)
			first.runScript(path, "ls sub/.tine-swap-*")

			first.killWorker()
			first.runTine("rescue", "job", "--name", "rescued")
			require.Equal(t, expected, second.runScript(second.runTine("mount", "rescued").Path+"/sub", "ls -A; cat b"))
		})
	}
}

func TestCheckpointKeepsASwapFileThatARestoreCouldNotFind(t *testing.T) {
	t.Parallel()
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1})
	path, step, waitForReply := h.startPausedRestore()
	h.runScript(path, "echo job > .tine-swap-*; mkdir moved; mv .tine-swap-* moved")
	h.killWorker()
	step.resume()
	waitForReply()

	h.runTine("checkpoint", "job")
	require.Empty(t, h.runTine("status", "job").Changes)
	require.Equal(t, "job\n", h.runScript(h.runTine("fork", "job").Path, "cat moved/tine-conflict-*"))
	h.runScript(path, "mv moved/.tine-swap-* moved/kept")
	h.runTine("unmount", "job", "--checkpoint")
	require.Equal(t, "kept\njob\n", h.runScript(h.runTine("mount", "job").Path, "ls -A moved; cat moved/kept"))
}

func TestRescueOmitsASwapFileThatACrashLeftPartial(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", "echo old > b")
	first.importScript("target", "echo new > b")
	path, step := first.runTine("fork", "main", "--name", "job").Path, first.pauseAt("restore-before-swap")
	waitForReply := first.startTine("restore", "job", "target")
	step.waitUntilReached()
	// A power loss leaves this state, unless the read-only switch has synced the layer before it.
	first.runScript(path, `time=$(stat -c %y .tine-swap-*); truncate -s 0 .tine-swap-*; touch -d "$time" .tine-swap-*`)
	second.runTine("mount", "job", "--force")
	first.waitForState("job", "fenced")
	first.killWorker()
	step.resume()
	waitForReply()

	first.runTine("rescue", "job", "--name", "rescued")
	require.Equal(t, "b\nold\n", second.runScript(second.runTine("mount", "rescued").Path, "ls -A; cat b"))
}

func TestSwapFileOfAFinishedRestoreIsNoConflict(t *testing.T) {
	t.Parallel()
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1})
	path, step, waitForReply := h.startPausedRestore()
	copyDirectory := h.newDirectory()
	h.runScript(path, "cp -p .tine-swap-* "+copyDirectory)
	step.resume()
	require.Zero(t, waitForReply().Error)
	// An old disk can bring the file back, while the control service reports the restore as finished.
	h.runScript(copyDirectory, "cp -p .tine-swap-* "+path)

	h.killWorker()
	h.runTine("checkpoint", "job")
	require.Equal(t, "a\nb\n", h.runScript(h.runTine("fork", "job").Path, "ls -A"))
}
