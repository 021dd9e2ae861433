package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/devcluster/devclustertest"
)

func TestRepeatedCallNeverActsOnALaterMountOfItsWorkspace(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	oldPath := h.runTine("fork", "main", "--name", "job").Path
	h.runScript(oldPath, "touch first")
	calls := [][]string{
		{"checkpoint", "job", "--request-id", "checkpoint"},
		{"restore", "job", "main", "--request-id", "restore"},
		{"unmount", "job", "--checkpoint", "--request-id", "unmount"},
	}
	require.NoError(t, h.cluster.Kill(t.Context(), "server0"))
	for _, arguments := range calls {
		code := h.tryTine(append([]string{"--timeout", "2s"}, arguments...)...).Error.Code
		require.Contains(t, []string{"unavailable", "outcome_unknown"}, code)
	}
	require.NoError(t, h.cluster.Start(t.Context(), "server0"))
	newPath := h.runTine("mount", "job", h.newDirectory(), "--force").Path
	h.runScript(newPath, "touch second")
	h.waitForState(oldPath, "fenced")

	h.requireError("fenced", "", calls[0]...)
	h.requireError("fenced", "", calls[1]...)
	h.requireError("invalid_argument", oldPath, calls[2]...)
	h.runTine("discard", oldPath)
	for _, arguments := range calls {
		h.requireError("not_found", "", arguments...)
	}
	require.Equal(t, []change{{"second", "added"}}, h.runTine("status", "job").Changes)
	// The failed calls changed nothing, so their ids are free for other calls.
	require.EqualValues(t, 1, h.runTine("checkpoint", "job", "--request-id", "restore").Sequence)
}

func TestRepeatedRestoreKeepsTheTargetOfItsFirstTry(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "echo good > file")
	path := h.runTine("fork", "main", "--name", "job").Path
	run, _ := h.startShell(path)
	require.Equal(t, "0", run("exec 3> file; echo broken >&3; echo $?"))
	restore := []string{"restore", "job", "job", "--request-id", "restore"}
	h.requireError("unsaved_changes", "", restore...)
	require.Equal(t, "0", run("exec 3>&-; echo $?"))
	h.killWorker()

	h.runTine(restore...)
	require.Equal(t, "good\n", h.runScript(path, "cat file"))

	// A retry with a new request id has that target too, unless a checkpoint has accepted the head.
	for _, expected := range []string{"good\n", "broken\n"} {
		require.Equal(t, "0", run("exec 3> file; echo broken >&3; echo $?"))
		h.requireError("unsaved_changes", "", "restore", "job", "job")
		require.Equal(t, "0", run("exec 3>&-; echo $?"))
		h.killWorker()
		if expected == "broken\n" {
			h.runTine("checkpoint", "job")
		}
		h.runTine("restore", "job", "job")
		require.Equal(t, expected, h.runScript(path, "cat file"))
	}
}

func TestRepetitionMayUseAMountIDOrAShortRef(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	h.runScript(h.runTine("fork", "main", "--name", "job").Path, "touch file")
	mountID := h.getStatus("job").GetMount().GetMountId()
	saved := h.runTine("checkpoint", "job", "--request-id", "checkpoint")
	restored := h.runTine("restore", "job", "@0", "--request-id", "restore")
	h.runTine("unmount", "job")

	t.Run("mount id", func(t *testing.T) {
		require.Equal(t, saved, h.withTest(t).runTine("checkpoint", mountID, "--request-id", "checkpoint"))
	})
	t.Run("short ref", func(t *testing.T) {
		require.Equal(t, restored, h.withTest(t).runTine("restore", "job", "@0", "--request-id", "restore"))
	})
	h.requireError("not_found", "", "restore", "job", "@0", "--request-id", "another")
}

func TestUnmountThatCrashedBeforeItsCommitIsNotFoundAfterADiscard(t *testing.T) {
	t.Parallel()
	h, path := startHostWithJob(t)
	h.runScript(path, "touch first")
	unmount := []string{"unmount", "job", "--checkpoint", "--request-id", "unmount"}
	step := h.pauseAt("unmount-before-removal")
	// The CLI would repeat the call after the crash.
	client := h.newCommand("", append([]string{devclustertest.GetBinary()}, unmount...)...)
	require.NoError(t, client.Start())
	step.waitUntilReached()
	require.NoError(t, client.Process.Kill())
	require.Error(t, client.Wait())
	h.killWorker()
	step.resume()
	h.waitForState("job", "writable")
	h.runScript(path, "touch second")
	h.runTine("discard", "job")
	h.requireError("not_found", "another call has removed", unmount...)
}
