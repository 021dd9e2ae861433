package e2e

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/devcluster"
	"github.com/nuvola-labs/tine/internal/fd"
	"github.com/nuvola-labs/tine/internal/knownbug"
)

// startJobWithSymlink returns the path of a symlink in a mount that has a writer, and so turns read-only by flags.
func startJobWithSymlink(t *testing.T) (h host, symlinkPath string) {
	h, _ = startHosts(t, devcluster.Options{ServerCount: 1, Grace: 8 * time.Second})
	h.importScript("main", "true")
	path := h.runTine("fork", "main", "--name", "job").Path
	run, _ := h.startShell(path)
	require.Equal(t, "0", run("ln -s target link && exec 3> log; echo $?"))
	return h, path + "/link"
}

func watchSymlink(t *testing.T, path string) {
	watcher, err := unix.InotifyInit1(unix.IN_CLOEXEC)
	require.NoError(t, err)
	t.Cleanup(func() { fd.Close(watcher) })
	_, err = unix.InotifyAddWatch(watcher, path, unix.IN_DONT_FOLLOW|unix.IN_DELETE_SELF)
	require.NoError(t, err)
}

func TestWatchedSymlinkCannotChangeAfterTheGraceWindow(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "watched-symlink-ignores-switch", "lchown succeeded") {
		return
	}
	h, path := startJobWithSymlink(t)
	watchSymlink(t, path)
	require.NoError(t, h.cluster.Kill(t.Context(), "server0"))
	h.waitForState("job", "read_only")
	require.Error(t, os.Lchown(path, 7, 7), "lchown succeeded")
}

func TestSymlinkWatchedDuringAnOutageCanBeRemovedAfterIt(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "watched-symlink-ignores-switch", "the symlink is still immutable") {
		return
	}
	h, path := startJobWithSymlink(t)
	require.NoError(t, h.cluster.Kill(t.Context(), "server0"))
	h.waitForState("job", "read_only")
	watchSymlink(t, path)
	require.NoError(t, h.cluster.Start(t.Context(), "server0"))
	h.waitForState("job", "writable")
	require.NoError(t, os.Remove(path), "the symlink is still immutable")
}
