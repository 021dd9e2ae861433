package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

const rollbackMessage = "has lost any change that was neither checkpointed nor synced"

// failLayerVolume drops what the shared volume has not committed, and returns once the mount at path is back.
func (h host) failLayerVolume(path string) {
	h.Helper()
	layers := h.openLayerVolume()
	require.NoError(h, layers.Shutdown())
	layers.Close()
	h.waitUntil("a writable mount", func() bool { return os.WriteFile(path+"/later", nil, 0o644) == nil })
}

func TestFirstSaveAfterARollbackFails(t *testing.T) {
	t.Parallel()
	h, path := startHostWithJob(t)
	otherPath := h.runTine("fork", "main", "--name", "other").Path
	h.runScript(path, "echo unsynced > result")
	h.failLayerVolume(path)
	h.waitForFile(otherPath+"/file", "snapshot\n")
	for range 2 { // The first reply may have been lost.
		h.killWorker()
		h.requireError("corrupt", rollbackMessage, "checkpoint", "job", "--request-id", "first")
	}
	h.runTine("checkpoint", "job")
	h.runTine("unmount", "job")

	h.requireError("corrupt", rollbackMessage, "unmount", "other")
	h.runTine("unmount", "other")
}

func TestRunFailsAfterARollbackThatAnotherCallerWasToldOf(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	signals := h.newDirectory()
	waitForReply := h.startTine("run", "main", "--name", "job", "--", "sh", "-ec",
		"echo unsynced > result; cd "+signals+"; touch written; until [ -e exit ]; do sleep 0.02; done")
	h.waitUntil("the job's write", func() bool {
		_, err := os.Stat(filepath.Join(signals, "written"))
		return !errors.Is(err, os.ErrNotExist)
	})
	path := h.runTine("status", "job").Path
	h.failLayerVolume(path)
	h.requireError("corrupt", rollbackMessage, "checkpoint", "job")
	h.runTine("checkpoint", "job")

	h.runScript(signals, "touch exit")
	require.Equal(t, 125, waitForReply().exitStatus)
	h.runTine("unmount", path, "--checkpoint")
}

func TestFirstSaveFailsAfterADiskFailureDuringAStop(t *testing.T) {
	t.Parallel()
	h, path := startHostWithJob(t)
	h.runScript(path, "tine checkpoint; echo unsynced > result")
	layers := h.openLayerVolume()
	supervisorPID := h.getWorkerStatus("PPid")
	step := h.pauseAt("stop-before-sync")
	require.NoError(t, errors.Join(layers.Sync(), syscall.Kill(supervisorPID, syscall.SIGTERM)))
	step.waitUntilReached()
	require.NoError(t, layers.Shutdown())
	layers.Close()
	step.resume()
	h.waitForDaemonExit(supervisorPID)
	require.NoError(t, h.startDaemon())
	h.waitForState("job", "writable")
	h.requireError("corrupt", rollbackMessage, "checkpoint", "job")
	h.runTine("checkpoint", "job")
}

// A supervisor kills a worker whose stop outlasts its timeout.
func TestKilledStopReportsARollbackOnlyIfTheDiskHasFailed(t *testing.T) {
	t.Parallel()
	h, path := startHostWithJob(t)
	for _, hasFailed := range []bool{false, true} {
		h.runScript(path, "echo unsynced >> result")
		layers := h.openLayerVolume()
		workerPID := h.getWorkerPID()
		supervisorPID := h.getWorkerStatus("PPid")
		step := h.pauseAt("stop-before-sync")
		require.NoError(t, syscall.Kill(supervisorPID, syscall.SIGTERM))
		step.waitUntilReached()
		if hasFailed {
			require.NoError(t, layers.Shutdown())
		}
		layers.Close()
		require.NoError(t, syscall.Kill(workerPID, syscall.SIGKILL))
		h.waitForDaemonExit(supervisorPID)
		step.resume()
		require.NoError(t, h.startDaemon())
		h.waitForState("job", "writable")
		if hasFailed {
			h.requireError("corrupt", rollbackMessage, "checkpoint", "job")
		}
		h.runTine("checkpoint", "job")
	}
}

func TestFirstRestoreAdvanceOrDrainAfterARollbackFails(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	source := t.TempDir()
	h.runScript(source, "git init -qb trunk; echo snapshot > file; git add file; "+
		"git -c user.name=test -c user.email=test@example.com commit -qm first")
	h.runTine("import", "--git", source, "main")
	var paths []string
	for _, name := range []string{"restored", "advanced", "idle", "busy"} {
		paths = append(paths, h.runTine("fork", "main", "--name", name).Path)
	}
	h.failLayerVolume(paths[0])
	for _, path := range paths {
		h.waitUntil("a writable mount", func() bool { return os.WriteFile(path+"/later", nil, 0o644) == nil })
	}
	for _, arguments := range [][]string{{"restore", "restored", "main"}, {"advance", "advanced", "main"}} {
		h.requireError("corrupt", rollbackMessage, arguments...)
		h.runTine(arguments...)
	}

	run, _ := h.startShell(paths[3])
	require.Equal(t, "0", run("echo $?"))
	for range 2 { // The first reply may have been lost.
		h.requireError("unsaved_changes", "could not save 2 of", "host", "drain", "--unmount", "--request-id", "first")
	}
	h.runScript(paths[2], "test -e later")
	h.runTine("host", "drain", "--unmount")
	h.requireError("not_found", "", "checkpoint", "idle")
	h.requireError("corrupt", rollbackMessage, "checkpoint", "busy")
}
