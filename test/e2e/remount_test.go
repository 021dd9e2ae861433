package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/host/layer/volume"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

func (h host) startDaemon() error { return h.cluster.Start(h.Context(), h.node.Name) }

func (h host) waitForFile(path, expected string) {
	h.Helper()
	h.waitUntil("the return of "+path, func() bool {
		content, _ := os.ReadFile(path) // It fails while the mount is away.
		return string(content) == expected
	})
}

// The namespaces copy every mount of the machine, so the test is not parallel.
func TestIdleCopyKeepsNoMountFromReturning(t *testing.T) {
	h, path := startHostWithJob(t)
	h.runScript(path, "printf work > unsaved")
	for _, setup := range []struct{ flags, script string }{
		{"--user --map-root-user", "true"}, {"", "mount -t tmpfs cover " + path}, {"", "cd " + path},
	} {
		run, stop := h.startShell("/")
		require.Equal(t, "ready", run("exec unshare --mount "+setup.flags+" bash -c 'echo ready; exec bash'"))
		require.Equal(t, "0", run(setup.script+"; echo $?"))
		h.killDaemonAndWatchdog()
		require.NoError(t, h.startDaemon())
		if run("echo $PWD") == path {
			require.Never(t, func() bool { return h.runTine("status", "job").State == "writable" },
				time.Second, time.Second/4)
		}
		require.Equal(t, "0", run("cd /; echo $?"))
		h.waitForFile(path+"/unsaved", "work")
		require.Contains(t, run("cat "+path+"/unsaved 2>&1"), "not connected", "setup: %v", setup)
		require.Equal(t, "1", run("touch "+path+"/stray 2> /dev/null; echo $?"), "setup: %v", setup)
		stop()
	}
	h.runTine("unmount", "job", "--checkpoint")
	require.Empty(t, h.runScript(filepath.Dir(path), "find . -mindepth 1 ! -path ./.nested"))
}

func TestStartDoesNotWaitForTheStore(t *testing.T) {
	t.Parallel()
	h, peer := startHosts(t, devcluster.Options{ServerCount: 1, Store: devcluster.StoreGarage})
	h.importScript("main", "echo old > first; ln first second")
	path := h.runTine("fork", "main", "--name", "job").Path
	h.runScript(path, "printf new > first")
	h.applyToRole(devcluster.RoleStore, h.cluster.Kill)
	require.NoError(t, h.cluster.Kill(t.Context(), peer.node.Name))
	h.killDaemonAndWatchdog()
	require.NoError(t, errors.Join(h.cluster.WipeCache(t.Context(), h.node.Name), h.startDaemon()))
	require.Contains(t, h.runScript(h.node.Directory, "grep -m 1 'cannot set a mount' log"), "waits for the store")
	require.ErrorIs(t, syscall.Access(path+"/second", 0), syscall.ENOTCONN)
	h.applyToRole(devcluster.RoleStore, h.cluster.Start)
	h.waitForFile(path+"/second", "new")

	h.waitForState("job", "writable")
	h.runTine("unmount", "job", "--checkpoint")
	h.waitUntil("the end of the mount's record", func() bool {
		records, err := os.ReadDir(h.node.DataDirectory + "/mounts")
		return err == nil && len(records) == 0
	})
}

func TestMountReturnsAfterItsVolumeLosesItsNewLayer(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "printf base > file")
	layers := h.openLayerVolume()
	require.NoError(t, errors.Join(fd.Reconfigure(layers.Root(), "commit=600"), layers.Sync()))
	path := h.runTine("fork", "main", "--name", "job").Path
	require.NoError(t, layers.Shutdown())
	layers.Close()
	h.waitUntil("a writable mount", func() bool { return os.WriteFile(path+"/later", nil, 0o644) == nil })
	h.waitForFile(path+"/file", "base")
	h.runTine("discard", "job")
	require.NoDirExists(t, path)
}

func TestMountReturnsOnceItsImageCanBeOpened(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	path := h.runTine("fork", "main", "--name", "job", "--max-bytes", "8MiB").Path
	h.runScript(path, "printf saved > file; tine checkpoint")
	imagePath := filepath.Join(h.node.DataDirectory, "layers", "used", h.getMountID(path)+".img")
	image, err := volume.Open(t.Context(), imagePath)
	require.NoError(t, err)
	require.NoError(t, errors.Join(os.Rename(imagePath, imagePath+".away"), os.Mkdir(imagePath, 0o700)))
	require.NoError(t, image.Shutdown())
	image.Close()
	h.waitUntil("an unrecovered mount", func() bool { return h.listLocalStates()[0] == "unrecovered" })
	require.ErrorIs(t, syscall.Access(path+"/file", 0), syscall.ENOTCONN)
	h.runTine("fork", "main") // It follows the new worker's reconciliation.

	require.NoError(t, unix.Renameat2(unix.AT_FDCWD, imagePath+".away", unix.AT_FDCWD, imagePath, unix.RENAME_EXCHANGE))
	h.waitForFile(path+"/file", "saved")
	h.waitForState("job", "writable")
	h.requireError("corrupt", rollbackMessage, "checkpoint", "job")
	h.runScript(path, "touch later; tine checkpoint")
}

func TestPathsCanBeMountedAgainAfterTheLayersAreLost(t *testing.T) {
	t.Parallel()
	h, path := startHostWithJob(t)
	chosenPath := h.runTine("fork", "main", h.newDirectory(), "--name", "chosen").Path
	for _, stopDaemon := range []func(){
		h.stopDaemon, func() { require.NoError(t, h.cluster.Kill(t.Context(), h.node.Name)) },
	} {
		stopDaemon()
		h.runScript(h.node.DataDirectory, "rm -r layers mounts")
		require.NoError(t, h.startDaemon())
		require.Empty(t, h.runScript(path, "ls"))
		require.Equal(t, path, h.runTine("mount", "job").Path)
		h.runTine("mount", "chosen", chosenPath)
	}
}
