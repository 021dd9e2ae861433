package e2e

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

// With data_err=ignore no kernel keeps a record of a failed write, as those before 6.15 often do not.
func TestWriteThatFailsAfterACrashIsReportedAfterAReboot(t *testing.T) {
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
	h.runScript(h.node.Directory, "mount -o remount,data_err=ignore "+layerDirectory+
		"; sync -f "+layerDirectory)
	h.killDaemonAndWatchdog()

	_, err = file.Write(bytes.Repeat([]byte("data"), 2<<20))
	require.NoError(t, err)
	h.runScript(poolPath, "fallocate -l 1G filler || true; cat /dev/zero >> filler || true")
	require.Error(t, file.Sync())
	require.NoError(t, errors.Join(file.Close(), os.Remove(poolPath+"/filler")))
	h.runScript(poolPath, "sync -f .; umount --lazy "+path)
	require.NoError(t, h.cluster.DetachMounts(t.Context(), h.node.Name))
	h.runScript("", "sync -f "+layerDirectory+" || true; umount --lazy "+layerDirectory) // It reports the failed write.
	// A mount namespace of a parallel test may keep the superblock, which mount would reuse for the same image.
	h.runScript(poolPath, "cp --sparse=always thin copy; mv copy thin; "+mountDevice+layerDirectory)

	require.NoError(t, h.startDaemon())
	h.requireError("corrupt", `"lost"`, "checkpoint", "job", "--request-id", "first")
	h.requireError("corrupt", "", "checkpoint", "job", "--request-id", "first")
	h.waitForState("job", "writable")
	h.runScript(path, "rm lost; touch kept")
	require.EqualValues(t, 1, h.runTine("checkpoint", "job").Sequence)
}
