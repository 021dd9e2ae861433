package e2e

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestRestoreKeepsWritesInARemovedWorkingDirectory(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "mkdir -p out/deep out/other; echo base | tee out/base out/deep/base out/other/base")
	h.importScript("empty", "true")
	h.importScript("file", "touch out")
	for name, test := range map[string]struct {
		target, keptPattern string
		killsWorker         bool
	}{
		"the path is free":  {target: "empty", keptPattern: "out"},
		"the path is taken": {target: "file", keptPattern: "tine-conflict-*"},
		"the worker dies":   {target: "empty", keptPattern: "out", killsWorker: true},
	} {
		t.Run(name, func(t *testing.T) {
			h := h.withTest(t)
			mount := h.runTine("fork", "main")
			h.runScript(mount.Path, "echo layer | tee out/edited out/open out/untouched")
			run, _ := h.startShell(mount.Path + "/out")
			step := h.pauseAt("restore-before-commit")
			waitForReply := h.startTine("restore", mount.Workspace, test.target)
			step.waitUntilReached()
			require.Equal(t, "0", run("echo job | tee -a new edited deep/base >/dev/null && exec 3>>open; echo $?"))
			if test.killsWorker {
				h.runScript(h.node.Directory, "touch restore-before-deletion.crash")
			}
			step.resume()
			require.Zero(t, waitForReply().Error)
			require.Equal(t, "./deep/base\n./edited\n./new\n./open\n",
				h.runScript(mount.Path, "cd "+test.keptPattern+"; find -type f | sort"))
			require.Equal(t, "0", run("echo job >&3; echo $?"))

			h.runTine("checkpoint", mount.Workspace)
			require.Equal(t, "job layer job base job layer job\n", h.runScript(h.runTine("fork", mount.Workspace).Path,
				"cd "+test.keptPattern+"; echo $(cat new edited deep/base open)"))
		})
	}
}

func TestRestoreIsRejectedWhileAnOpenForWritingWaits(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "echo old > log")
	path := h.runTine("fork", "main", "--name", "job").Path
	h.runScript(path, "echo new > log; tine checkpoint")
	reader, err := os.Open(path + "/log")
	require.NoError(t, err)
	_, err = unix.FcntlInt(reader.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	require.NoError(t, err)
	writer := h.newCommand(path, "sh", "-c", "echo job >> log")
	require.NoError(t, writer.Start())
	h.waitUntil("the writer's open", func() bool {
		state, _ := unix.FcntlInt(reader.Fd(), unix.F_GETLEASE, 0)
		return state == unix.F_UNLCK
	})

	code := h.tryTine("restore", "job", "main").Error.Code
	_, err = unix.FcntlInt(reader.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
	require.NoError(t, errors.Join(err, reader.Close(), writer.Wait()))
	require.Equal(t, "new\njob\n", h.runScript(path, "cat log"))
	require.Equal(t, "unsaved_changes", code)
}

// An O_PATH descriptor is what a thread holds between the lookup of its open and the open itself.
func TestOpenThatResolvedItsPathBeforeARestoreLosesNoWrite(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "mkdir out; echo base | tee replaced edited removed out/{base,edited,a}; ln out/a out/b")
	h.importScript("target", "echo target | tee replaced edited")
	path := h.runTine("fork", "main", "--name", "job").Path
	h.runScript(path, "echo layer | tee edited new out/edited out/new out/c; ln out/c out/d")
	resolvedPaths := map[string]string{}
	for _, name := range strings.Fields(h.runScript(path, "find -type f")) {
		resolved, err := os.OpenFile(path+"/"+name, unix.O_PATH, 0)
		require.NoError(t, err)
		defer func() { _ = resolved.Close() }()
		resolvedPaths[name] = fmt.Sprint("/proc/self/fd/", resolved.Fd())
	}
	require.Len(t, resolvedPaths, 11)

	h.runTine("restore", "job", "target")
	for name, resolvedPath := range resolvedPaths {
		assert.Error(t, os.WriteFile(resolvedPath, []byte("lost"), 0), name)
	}
	require.Equal(t, "edited\nreplaced\ntarget\ntarget\n", h.runScript(path, "ls -A; cat *"))
	h.runScript(path, "echo job | tee edited replaced")
}

func TestRestoreRejectsAnImmutableFileAndCheckpointsGoOn(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	path := h.runTine("fork", "main", "--name", "job").Path
	h.runScript(path, "mkdir test; touch test/file; chattr +i test/file")
	for range 2 {
		h.requireError("failed_precondition", `"test/file" is immutable`, "restore", "job", "main")
	}
	h.runScript(path, "touch later; tine checkpoint; chattr -i test/file; tine restore main")
	require.Empty(t, h.runScript(path, "ls -A"))
}
