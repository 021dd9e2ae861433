package e2e

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/devcluster"
)

// With data_err=ignore no kernel keeps a record of a failed write, as those before 6.15 often do not.
func TestWriteThatFailsAfterACrashOutlastsAReboot(t *testing.T) {
	t.Parallel()
	poolPath := mountDisk(t, 256<<20)
	dataDirectory := t.TempDir()
	layerDirectory := filepath.Join(dataDirectory, "layers")
	const mountDevice = "mount -o loop,noinit_itable thin "
	host{T: t}.runScript(poolPath, "mkfs.ext4 -q -b 4096 -E lazy_journal_init=1 thin 1G; mkdir "+layerDirectory+"; "+
		mountDevice+layerDirectory)
	t.Cleanup(func() { _ = syscall.Unmount(layerDirectory, syscall.MNT_DETACH) }) // A failure may have left no mount.
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1, CustomizeNode: func(node *devcluster.Node) {
		if node.Name == "host0" {
			node.DataDirectory = dataDirectory
		}
	}})
	h.importScript("main", "true")
	path := h.runTine("fork", "main", "--name", "job").Path
	file, err := os.Create(path + "/lost")
	require.NoError(t, err)
	h.runScript(h.node.Directory, "touch no-abort-on-data-error; mount -o remount,data_err=ignore "+layerDirectory+
		"; sync -f "+layerDirectory)
	step := h.pauseAt("watchdog-after-crash")
	require.NoError(t, h.cluster.Kill(t.Context(), h.node.Name))
	step.waitUntilReached()

	// The pause makes the watchdog miss the failure until the overlay is gone.
	_, err = file.Write(bytes.Repeat([]byte("data"), 2<<20))
	require.NoError(t, err)
	h.runScript(poolPath, "fallocate -l 1G filler || true; cat /dev/zero >> filler || true")
	require.Error(t, file.Sync())
	require.NoError(t, errors.Join(file.Close(), os.Remove(poolPath+"/filler")))
	h.runScript(poolPath, "sync -f .; umount --lazy "+path)
	step.resume()
	h.waitUntil("the watchdog's record", func() bool {
		var record [5]byte
		_, err := syscall.Getxattr(layerDirectory, "trusted.tine.errors", record[:])
		return err == nil && bytes.HasPrefix(record[:], make([]byte, 4))
	})
	require.NoError(t, h.cluster.DetachMounts(t.Context(), h.node.Name))
	h.killDaemonAndWatchdog() // A parallel test's copy of the overlay could keep the watchdog running.
	h.runScript("", "sync -f "+layerDirectory+"; umount --lazy "+layerDirectory)
	// A mount namespace of a parallel test may keep the superblock, which mount would reuse for the same image.
	h.runScript(poolPath, "cp --sparse=always thin copy; mv copy thin; "+mountDevice+layerDirectory)

	require.NoError(t, h.startDaemon())
	h.requireError("corrupt", `"lost"`, "checkpoint", "job")
}
