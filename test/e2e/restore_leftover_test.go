package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

// startDirectoryRemoval starts a restore of the workspace job that removes its directory out, and returns once that has
// reached stepName. slotPath is then the working directory of a job that had entered out.
func (h host) startDirectoryRemoval(stepName string) (slotPath string, step pausedStep, waitForReply func() reply) {
	h.Helper()
	h.importScript("main", "mkdir out; echo base > out/base")
	h.importScript("empty", "true")
	path := h.runTine("fork", "main", "--name", "job").Path
	h.runScript(path, "echo layer > out/edited; mkdir out/volume")
	step = h.pauseAt(stepName)
	waitForReply = h.startTine("restore", "job", "empty")
	step.waitUntilReached()
	return h.runScript(path, "printf %s $PWD/.tine-restore-*/0"), step, waitForReply
}

func TestRescueKeepsWritesOfAMountThatIsFencedInTheCleanUp(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ script, expected string }{
		"no write": {script: "true"},
		"writes": {
			"echo inside > new; echo beside > ../new; echo appended >> ../verified-*",
			"appended\nbeside\ninside\nlayer\n",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first, second := startHosts(t, devcluster.Options{ServerCount: 1})
			slotPath, step, waitForReply := first.startDirectoryRemoval("restore-before-deletion")
			first.runScript(slotPath, "rm -f base; "+test.script)
			second.runTine("mount", "job", "--force")
			first.waitForState("job", "fenced")
			step.resume()
			require.Equal(t, "fenced", waitForReply().Error.Code)

			first.runTine("rescue", "job", "--name", "rescued")
			rescuedPath := second.runTine("mount", "rescued").Path
			require.Equal(t, test.expected, second.runScript(rescuedPath, "find -type f -exec cat {} + | sort"))
		})
	}
}

func TestWriteOutlastsAFailedCleanUp(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	slotPath, step, waitForReply := h.startDirectoryRemoval("restore-before-commit")
	h.runScript(slotPath, "echo job > new; mount --bind volume volume")
	step.resume()
	require.Zero(t, waitForReply().Error)
	h.requireError("unsaved_changes", "restore has moved", "restore", "job", "main")
	h.requireError("unsaved_changes", "restore has moved", "unmount", "job", "--checkpoint")

	h.runScript(slotPath, "umount volume")
	h.requireError("unsaved_changes", "such as to", "unmount", "job")
	h.runTine("unmount", "job", "--checkpoint")
	require.Equal(t, "out/new:job\n", h.runScript(h.runTine("fork", "job").Path, "grep -r ."))
}

func TestRestoreKeepsARenameOverAFileOfTheBaseThatItDeletes(t *testing.T) {
	t.Parallel()
	for stepName, test := range map[string]struct{ script, expected string }{
		"restore-before-protection":  {"mv draft base", "out/base:job\n"},
		"restore-before-base-unlink": {"if mv draft base; then exit 1; fi", "out/draft:job\n"},
	} {
		t.Run(stepName, func(t *testing.T) {
			t.Parallel()
			h := startHost(t, devcluster.Options{ServerCount: 1})
			slotPath, step, waitForReply := h.startDirectoryRemoval(stepName)
			h.runScript(slotPath, "echo job > draft; "+test.script)
			step.resume()
			require.Zero(t, waitForReply().Error)
			require.Equal(t, test.expected, h.runScript(h.runTine("fork", "job").Path, "grep -r ."))
		})
	}
}

func TestCrashAmongTheUnlinksOfARestoreLeavesNoFlag(t *testing.T) {
	t.Parallel()
	for name, crash := range map[string]func(host){"worker": host.killWorker, "daemon": host.restartDaemon} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := startHost(t, devcluster.Options{ServerCount: 1})
			slotPath, step, waitForReply := h.startDirectoryRemoval("restore-before-base-unlink")
			h.runScript(slotPath, "echo job > new")
			crash(h)
			step.resume()
			waitForReply()
			h.waitForState("job", "writable")
			h.runTine("checkpoint", "job")
			const script = "mv out/new out/moved; grep -r .; ls -A"
			require.Equal(t, "out/moved:job\nout\n", h.runScript(h.runTine("status", "job").Path, script))
		})
	}
}
