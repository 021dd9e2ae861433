package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

// bindMount mounts source on the new directory target. unbind also removes the copies that other tests' mount
// namespaces have made, with that directory.
func (h host) bindMount(source, target string) (unbind func()) {
	h.runScript("", "mkdir -p "+target+"; mount --bind "+source+" "+target)
	h.Cleanup(func() { _ = unix.Unmount(target, unix.MNT_DETACH) }) // unbind may have run.
	return func() { h.runScript("", "umount "+target+"; rmdir "+target) }
}

func startHostWithJob(t *testing.T) (h host, path string) {
	h, _ = startHosts(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "echo snapshot > file")
	return h, h.runTine("fork", "main", "--name", "job").Path
}

func TestUnmountUnderABindMountLeavesTheOverlayAtItsPath(t *testing.T) {
	t.Parallel()
	h, path := startHostWithJob(t)
	// The second is where a chroot has it.
	for _, target := range []string{h.newDirectory(), h.newDirectory() + path} {
		unbind := h.bindMount(path, target)
		mountID := h.runScript("", "findmnt -no ID "+path)
		h.requireError("busy", target, "unmount", "job", "--checkpoint")
		require.Equal(t, mountID, h.runScript("", "findmnt -no ID "+path))
		h.runScript(target, "date +%N > new")
		unbind()
	}
	h.runTine("unmount", "job", "--checkpoint")
}

func TestUnmountTakesItsPropagatedCopiesWithIt(t *testing.T) {
	h, _ := startHostWithJob(t)
	shared := h.newDirectory()
	peer := h.newDirectory()
	h.bindMount(shared, shared)
	h.runScript("", "mount --make-shared "+shared)
	h.bindMount(shared, peer)
	h.runTine("fork", "main", shared+"/job", "--name", "shared")
	require.FileExists(t, peer+"/job/file")
	h.runTine("unmount", "shared")
	require.NoDirExists(t, peer+"/job")
}

func TestPathTakesNoWriteWhileAnUnmountCanStillFail(t *testing.T) {
	t.Parallel()
	h, path := startHostWithJob(t)
	before := h.pauseAt("unmount-before-detach")
	after := h.pauseAt("unmount-after-detach")
	waitForReply := h.startTine("unmount", "job")
	before.waitUntilReached()
	h.runScript(path, "touch unsaved")
	before.resume()
	after.waitUntilReached()
	_, readErr := os.ReadFile(path + "/file")
	writeErr := os.WriteFile(path+"/outside", nil, 0o600)
	after.resume()
	require.Equal(t, "unsaved_changes", waitForReply().Error.Code)
	require.ErrorIs(t, readErr, unix.ENOTCONN)
	require.ErrorIs(t, writeErr, unix.ENOTCONN)
	require.Equal(t, "file\nunsaved\n", h.runScript(path, "ls"))
	h.runTine("unmount", "job", "--checkpoint")
	require.NoDirExists(t, path)
}

func TestNewWorkerAdoptsNoBindMount(t *testing.T) {
	t.Parallel()
	h, path := startHostWithJob(t)
	container := h.newDirectory()
	unbind := h.bindMount(path, container)
	// A mount that is newer than the bind mount, and none at all, are what an interrupted unmount leaves at the path.
	for _, script := range []string{"mount --bind " + container + " " + path, "true"} {
		h.runScript("", "umount --lazy "+path+"; "+script)
		h.killWorker()
		h.waitForState("job", "writable")
		h.requireError("busy", container, "unmount", "job", "--checkpoint")
		h.runScript(container, "date +%N > new; cmp new "+path+"/new")
	}
	unbind()
	h.runTine("unmount", "job", "--checkpoint")
	require.NoDirExists(t, path)
}
