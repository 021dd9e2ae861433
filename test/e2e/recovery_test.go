package e2e

import (
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/host/layer"
)

func TestRestartMountsNothingThroughASymlinkThatAJobPlanted(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "touch file")
	home := h.newDirectory()
	protected := h.newDirectory()
	h.runScript(home, "mkdir parent; chown -R "+jobOwner+" .; touch "+protected+"/original")
	mount := h.runTine("fork", "main", home+"/parent/mount", "--name", "job", "--owner", jobOwner)
	for _, script := range []string{
		"rm -r parent; mkdir parent; ln -s " + protected + " parent/mount",
		"rm -r parent; ln -s " + protected + " parent",
	} {
		require.NoError(t, h.cluster.Kill(t.Context(), h.node.Name))
		require.NoError(t, h.cluster.DetachMounts(t.Context(), h.node.Name))
		h.asUser(jobUser).runScript(home, script)
		require.NoError(t, h.cluster.Start(t.Context(), h.node.Name))
		reason := h.runTine("status", "job").Reason
		require.Equal(t, "original\n", h.runScript(protected, "ls"))
		require.Contains(t, reason, "symlink")
	}
	h.asUser(jobUser).runScript(home, "rm parent")
	h.waitForState("job", "writable")
	require.FileExists(t, mount.Path+"/file")
}

func TestControlSocketFollowsNoSymlinkThatAJobPlanted(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	home := h.newDirectory()
	protected := h.newDirectory()
	h.importScript("main", "ln -s "+protected+" run")
	h.runScript(home, "mkdir sockets; ln -s sockets operators-link; chown -R "+jobOwner+" .")
	h.runTine("fork", "main", "--name", "job", "--owner", jobOwner, "--control-socket", home+"/operators-link/socket")
	h.withSocket(home+"/sockets/socket").runTine("status", "job")

	h.asUser(jobUser).runScript(home, "mv sockets moved; ln -s "+protected+" sockets")
	h.runTine("host", "upgrade")
	require.Empty(t, h.runScript(protected, "ls"))
	h.requireError(
		"failed_precondition", "symlink", "fork", "main", home+"/mount", "--control-socket", home+"/mount/run/socket",
	)

	h.runTine("fork", "main", "--name", "other", "--control-socket", protected+"/socket")
	h.runTine("discard", "job")
	h.withSocket(protected+"/socket").runTine("status", "other")
}

func TestRecoveredMountReportsItsOwnEpochDuringAnOutage(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", "true")
	fenced := first.runTine("fork", "main", "--name", "job")
	taken := second.runTine("mount", "job", "--force")
	require.Greater(t, taken.Epoch, fenced.Epoch)

	require.NoError(t, second.cluster.Kill(t.Context(), "server0"))
	second.restartDaemon()
	require.Equal(t, taken.Epoch, second.runTine("status", "job").Epoch)
}

func TestStatusThatRacesADiscardFindsTheMountOrNothing(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	daemon := h.cluster.NewClient(0)
	for range 10 {
		mount := h.runTine("fork", "main")
		h.runScript(mount.Path, "seq 2000 | split -l 1 -a 4")
		var group sync.WaitGroup
		errs := make([]error, 4)
		for index := range errs {
			group.Go(func() {
				for errs[index] == nil {
					_, errs[index] = daemon.GetStatus(t.Context(), &tinev1.GetStatusRequest{Mount: mount.Workspace})
				}
			})
		}
		h.runTine("discard", mount.Workspace)
		group.Wait()
		for _, err := range errs {
			require.ErrorIs(t, err, client.NotFound)
		}
	}
}

// cutPower drops what the host's disk has not committed, and restarts the daemon.
func (h host) cutPower(diskPath string) {
	h.Helper()
	const shutdownRequest, noLogFlush = 0x8004587D, 2
	require.NoError(h, h.cluster.Kill(h.Context(), h.node.Name))
	disk, err := os.Open(diskPath)
	require.NoError(h, err)
	require.NoError(h, unix.IoctlSetPointerInt(int(disk.Fd()), shutdownRequest, noLogFlush))
	require.NoError(h, disk.Close())
	require.NoError(h, h.cluster.DetachMounts(h.Context(), h.node.Name))
	h.waitUntil("an idle disk", func() bool { return unix.Unmount(diskPath, 0) == nil })
	// A mount namespace of a parallel test may keep the shut-down superblock and its loop device. mount would reuse
	// both for the same inode of the image.
	h.runScript(filepath.Dir(diskPath),
		"cp --sparse=always image copy; mv copy image; mount -o loop,noinit_itable image disk")
	require.NoError(h, h.cluster.Start(h.Context(), h.node.Name))
}

func TestRestartBringsNoDeletedEntryBackUnderAnExcludedPath(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "mkdir modules; touch modules/old; echo base > kept.log")
	mount := h.runTine(
		"fork", "main", "--name", "job", "--exclude", "modules/", "--exclude", "build/", "--exclude", "*.log",
	)
	h.runScript(
		mount.Path,
		"rm -r modules; touch build; tine checkpoint; rm build; mkdir modules build; touch modules/new; "+
			"echo edit > kept.log",
	)
	saved := h.runTine("checkpoint", "job")

	h.restartDaemon()
	require.Empty(t, h.runTine("status", "job").Changes)
	require.Equal(t, saved.Digest, h.runTine("checkpoint", "job").Digest)
	require.Equal(t, "kept.log\nbase\n", h.runScript(h.runTine("fork", "job").Path, "ls; cat kept.log"))
}

func TestMountThatCannotBeRecoveredIsListedAndCanBeDiscarded(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", "true")
	paths := map[string]string{}
	for _, name := range []string{"bad-layer", "bad-record", "intact"} {
		paths[name] = first.runTine("fork", "main", "--name", name).Path
	}
	getID := func(name string) string {
		return first.runScript(paths[name], "findmnt -no SOURCE . | cut -d: -f2 | tr -d '\n'")
	}
	layerID := getID("bad-layer")
	recordID := getID("bad-record")
	first.runScript(first.node.DataDirectory, "echo corrupt > mounts/"+recordID+".json; tine host upgrade")
	first.runScript("", "! touch "+paths["bad-record"]+"/file 2> /dev/null || ! mountpoint -q "+paths["bad-record"])

	require.NoError(t, first.cluster.Kill(t.Context(), first.node.Name))
	require.NoError(t, first.cluster.DetachMounts(t.Context(), first.node.Name))
	layers := first.openLayerVolume()
	require.NoError(t, syscall.Setxattr(
		layers.GetPath(layer.LayersDirectory, layerID), "trusted.tine.layer", []byte("corrupt"), 0,
	))
	layers.Close()
	require.NoError(t, first.cluster.Start(t.Context(), first.node.Name))
	states := map[string]string{}
	first.waitForState("intact", "writable")
	for _, listed := range first.runTine("list", "--local").Workspaces {
		states[listed.Name] = listed.State
	}
	require.Equal(
		t, map[string]string{"bad-layer": "unrecovered", recordID: "unrecovered", "intact": "writable"}, states,
	)
	first.requireError("failed_precondition", "tine discard", "status", "bad-layer")
	second.requireError("lease_held", "bad-layer", "mount", "bad-layer")

	for name, selector := range map[string]string{"bad-layer": paths["bad-layer"], "bad-record": recordID} {
		first.runTine("discard", selector, "--request-id", name)
		first.runTine("discard", selector, "--request-id", name)
		second.runTine("mount", name)
	}
	require.Len(t, first.runTine("list", "--local").Workspaces, 1)
	require.Equal(t, "1\n", first.runAmongLayers("ls $LAYERS | wc -l"))
}
