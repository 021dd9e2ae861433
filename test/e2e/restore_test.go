package e2e

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/devcluster/devclustertest"
)

func TestRestoreKeepsARunningShellAndSavesFirst(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", "mkdir -p sub/deep; echo base > sub/file; echo base > sub/deep/file; ln -s sub link")
	mount := first.runTine("fork", "main", "--name", "job", "--owner", jobOwner)
	winner := second.runTine("fork", "main", "--name", "winner")
	second.runScript(
		winner.Path, "echo winner > sub/file; rm -r sub/deep link; head -c 1M /dev/urandom > link; mkdir -m 500 new",
	)
	expected := second.runTine("checkpoint", "winner")
	run, stop := first.asUser(jobUser).startShell(mount.Path + "/sub")
	defer stop()
	run("echo unsaved > file; echo")

	restored := first.runTine("restore", "job", "winner", "--request-id", "adopt")
	require.Equal(t, expected.Digest, restored.Digest)
	require.Equal(t, restored, first.runTine("restore", "job", "winner", "--request-id", "adopt"))
	require.Equal(t, "winner "+jobUser, run("echo $(cat file; stat -c %u file)"))
	requireEqualContents(t, winner.Path, mount.Path)
	requireEqualTrees(t, winner.Path, second.runTine("fork", "job").Path)

	first.runTine("restore", "job", "job@1")
	require.Equal(t, "unsaved base", run("echo $(cat file deep/file)"))
	run("exec 3>> file; echo")
	first.requireError("unsaved_changes", "sub/file", "restore", "job", "main")
	require.Equal(t, "unsaved", run("cat file"))
}

func TestRestoreFinishesAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	for _, stepName := range []string{"restore-after-swap", "restore-before-commit", "restore-before-checkpoint"} {
		t.Run(stepName, func(t *testing.T) { checkPowerLossInARestore(t, stepName) })
	}
}

func checkPowerLossInARestore(t *testing.T, stepName string) {
	t.Parallel()
	first, second, diskPath := startHostsWithSmallDisk(t)
	second.importScript("main", "seq 1000 > replaced")
	expected := second.importScript("target", "seq 2 100000 > replaced; seq 50 > added")
	mount := first.runTine("fork", "main", "--name", "job")

	step := first.pauseAt(stepName)
	restore := first.newCommand("", devclustertest.GetBinary(), "restore", "job", "target")
	require.NoError(t, restore.Start())
	step.waitUntilReached()
	// This commits the renames, as ext4 does every 5 s.
	first.runScript(mount.Path, "sync .")
	require.NoError(t, restore.Process.Kill())
	require.Error(t, restore.Wait())
	first.cutPower(diskPath)
	step.resume()

	first.waitForState("job", "writable")
	require.Equal(t, second.runTine("log", "target").Checkpoints[0].Digest, first.runTine("checkpoint", "job").Digest)
	requireEqualContents(t, expected, mount.Path)
	requireEqualTrees(t, expected, first.runTine("fork", "job").Path)
}

func TestPowerLossAfterARolledBackRestoreLeavesNoStagingDirectory(t *testing.T) {
	t.Parallel()
	first, second, diskPath := startHostsWithSmallDisk(t)
	second.importScript("main", "echo base > replaced")
	second.importScript("target", "echo target > replaced; echo target > added")
	mount := first.runTine("fork", "main", "--name", "job")

	step := first.pauseAt("restore-before-swap")
	restore := first.newCommand("", devclustertest.GetBinary(), "restore", "job", "target")
	require.NoError(t, restore.Start())
	step.waitUntilReached()
	first.runScript(mount.Path, "echo job > replaced; sync replaced")
	step.resume()
	require.Error(t, restore.Wait())
	require.Equal(t, "replaced\njob\n", first.runScript(mount.Path, "ls -A; cat replaced"))
	first.cutPower(diskPath)

	first.waitForState("job", "writable")
	require.Equal(t, "replaced\njob\n", first.runScript(mount.Path, "ls -A; cat replaced"))
}

func TestRestoreBeyondTheQuotaChangesNothing(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	h.importScript("target", "echo new > a; mkdir new; head -c 8M /dev/urandom > new/large")
	mount := h.runTine("fork", "main", "--name", "job", "--owner", jobOwner, "--max-bytes", "4MiB")
	h.requireError("no_space", "new/large", "restore", "job", "target")
	require.Empty(t, h.runScript(mount.Path, "ls -A"))
	require.Equal(t, mount.Digest, h.runTine("checkpoint", "job").Digest)
}

func TestRestoreWithNoSpaceForTheExchangeLeavesNoTemporaryFile(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "head -c 200M < <(yes) > large")
	h.importScript("target", "echo small > large")
	mount := h.runTine("fork", "main", "--name", "job", "--max-bytes", "4MiB")
	h.requireError("no_space", "large", "restore", "job", "target")
	require.Equal(t, "large\n", h.runScript(mount.Path, "ls -A"))
}

func TestRestoreBeyondTheInodeLimitIsRejected(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1, HostArguments: []string{"--max-layer-inodes=16384"}})
	h.importScript("main", "true")
	h.importScript("target", "mkdir new; cd new; seq 30000 | xargs touch")
	mount := h.runTine("fork", "main", "--name", "job")
	h.requireError("no_space", `30001 of them at or below "new"`, "restore", "job", "target")
	require.Empty(t, h.runScript(mount.Path, "ls -A"))
	h.runScript(mount.Path, "echo data > later; tine checkpoint")
	requireEqualTrees(t, mount.Path, h.runTine("fork", "job").Path)
}

// startPausedRestore returns a restore of the workspace "job" that has exchanged the file a, and has yet to exchange b.
func (h host) startPausedRestore() (path string, step pausedStep, waitForReply func() reply) {
	h.Helper()
	h.importScript("main", "echo old | tee a b")
	h.importScript("target", "echo new | tee a b")
	path = h.runTine("fork", "main", "--name", "job").Path
	step = h.pauseAt("restore-after-swap")
	waitForReply = h.startTine("restore", "job", "target", "--request-id", "restore")
	step.waitUntilReached()
	return path, step, waitForReply
}

func TestCrashedRestoreKeepsEveryWrite(t *testing.T) {
	t.Parallel()
	// A write to the slot is what a write between the restore's check and its exchange leaves.
	for name, test := range map[string]struct{ script, expected string }{
		"no write":          {"true", "new\nnew\n"},
		"exchanged file":    {"echo job > a", "job\nold\n"},
		"file yet to come":  {"echo job > b", "old\njob\n"},
		"slot":              {"echo job > .tine-restore-*/0", "job\nold\n"},
		"slot and its path": {"echo early > .tine-restore-*/0; echo late > a", "late\nold\nearly\n"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := startHost(t, devcluster.Options{ServerCount: 1})
			path, step, waitForReply := h.startPausedRestore()
			h.runScript(path, test.script)
			h.killWorker()
			step.resume()
			expected := test.expected
			// A repetition that follows the daemon's own rollback starts again, and saves the write before it restores.
			if restored := waitForReply(); restored.exitStatus == 0 && test.script != "true" {
				replaced := h.runTine("fork", fmt.Sprint("job@", restored.Sequence-1))
				assert.Equal(t, expected, h.runScript(replaced.Path, "cat $(ls -A)"))
				expected = "new\nnew\n"
			}

			saved := h.runTine("checkpoint", "job")
			assert.Equal(t, expected, h.runScript(path, "cat $(ls -A)"))
			assert.Equal(t, expected, h.runScript(h.runTine("fork", "job").Path, "cat $(ls -A)"))
			h.runScript(path, "echo edit > b")
			require.Equal(t, saved.Digest, h.runTine("restore", "job", saved.Digest).Digest)
		})
	}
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
	h := startHost(t, devcluster.Options{ServerCount: 1})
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
		"replaced file": {"echo new > sub/b", "echo job > b", "cat tine-conflict-*"},
		"removed file":  {"true", "echo job > b", "cat tine-conflict-*"},
		"same size and mtime": {
			"echo new > sub/b", `time=$(stat -c %y b); echo job > b; touch -d "$time" b`, "cat tine-conflict-*",
		},
		"directory": {"echo new > sub/b", "rm b; mkdir b; echo job > b/file", "cat tine-conflict-*/file"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first, second := startHosts(t, devcluster.Options{ServerCount: 1})
			first.importScript("main", "mkdir sub; echo old > sub/b")
			first.importScript("target", "mkdir sub; "+test.targetScript)
			path := first.runTine("fork", "main", "--name", "job", "--exclude", ".*").Path + "/sub"
			beforeSwap := first.pauseAt("restore-before-swap")
			afterSwap := first.pauseAt("restore-after-swap")
			waitForReply := first.startTine("restore", "job", "target")
			beforeSwap.waitUntilReached()
			first.runScript(path, test.jobScript)
			beforeSwap.resume()
			afterSwap.waitUntilReached()
			second.runTine("mount", "job", "--force")
			first.waitForState("job", "fenced")
			afterSwap.resume()
			require.Equal(t, "fenced", waitForReply().Error.Code)
			expectedNames := first.runScript(path, "ls -A")

			first.killWorker()
			first.runTine("rescue", "job", "--name", "rescued")
			first.runTine("discard", "job")
			rescuedPath := second.runTine("mount", "rescued").Path
			assert.Equal(t, expectedNames, second.runScript(rescuedPath, "ls -A sub"))
			assert.Equal(t, "job\n", second.runScript(rescuedPath, test.readScript))
		})
	}
}

func TestRescueOmitsASlotThatASnapshotHolds(t *testing.T) {
	t.Parallel()
	for stepName, expected := range map[string]string{
		"restore-before-swap": "sub\nold\n",
		"restore-after-swap":  "sub\nnew\n",
	} {
		t.Run(stepName, func(t *testing.T) {
			t.Parallel()
			first, second := startHosts(t, devcluster.Options{ServerCount: 1})
			first.importScript("main", "mkdir sub; echo old > sub/b")
			first.importScript("target", "mkdir sub; echo new > sub/b")
			path := first.runTine("fork", "main", "--name", "job").Path
			step := first.pauseAt(stepName)
			waitForReply := first.startTine("restore", "job", "target")
			step.waitUntilReached()
			second.runTine("mount", "job", "--force")
			first.waitForState("job", "fenced")
			step.resume()
			require.Equal(t, "fenced", waitForReply().Error.Code)
			first.runScript(path, "ls .tine-restore-*/0")

			first.killWorker()
			first.runTine("rescue", "job", "--name", "rescued")
			require.Equal(t, expected, second.runScript(second.runTine("mount", "rescued").Path, "ls -A; cat sub/*"))
		})
	}
}

// The read-only switch may be undone between a failed rollback and the daemon's look at the mount's state.
func TestRestoreWhoseRollBackIsRejectedInAWritableMountIsFinishedLater(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	path, step, waitForReply := h.startPausedRestore()
	h.runScript(path, "chattr +i .")
	step.resume()
	assert.Equal(t, "outcome_unknown", waitForReply().Error.Code)
	h.runScript(path, "chattr -i .")

	h.runTine("checkpoint", "job")
	require.Equal(t, "new\nnew\n", h.runScript(path, "cat $(ls -A)"))
	require.Equal(t, "new\nnew\n", h.runScript(h.runTine("fork", "job").Path, "cat $(ls -A)"))
}
