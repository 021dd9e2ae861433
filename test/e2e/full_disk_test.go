package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/host/layer"
	"github.com/nuvola-labs/tine/internal/host/layer/volume"
)

const smallDiskBytes = 384 << 20

// mountDisk returns the path of a new ext4 filesystem of byteCount bytes, whose image is sparse.
func mountDisk(t *testing.T, byteCount int64) string {
	t.Helper()
	directory := t.TempDir()
	diskPath := filepath.Join(directory, "disk")
	host{T: t}.runScript(directory, fmt.Sprintf(
		"mkdir disk; mkfs.ext4 -q -b 4096 -m 0 image %dk; mount -o loop,noinit_itable image disk", byteCount>>10))
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(diskPath, syscall.MNT_DETACH)) })
	return diskPath
}

// startHostsWithSmallDisk starts a cluster whose first host has its data directory on an ext4 filesystem of its own.
func startHostsWithSmallDisk(t *testing.T, hostArguments ...string) (first, second host, diskPath string) {
	t.Helper()
	diskPath = mountDisk(t, smallDiskBytes)
	options := devcluster.Options{ServerCount: 1, HostArguments: hostArguments}
	options.CustomizeNode = func(node *devcluster.Node) {
		if node.Name == "host0" {
			node.DataDirectory = filepath.Join(diskPath, "data")
		}
	}
	first, second = startHosts(t, options)
	return first, second, diskPath
}

// openLayerVolume opens the filesystem of the host's layers, which is in no mount namespace. The caller closes it.
func (h host) openLayerVolume() *volume.Volume {
	h.Helper()
	opened, err := volume.Open(h.Context(), filepath.Join(h.node.DataDirectory, "layers", layer.SharedImageName))
	require.NoError(h, err)
	return opened
}

// runAmongLayers runs script with $LAYERS set to the directory that has one directory for each layer.
func (h host) runAmongLayers(script string) string {
	h.Helper()
	opened := h.openLayerVolume()
	defer opened.Close()
	return h.runScript("", "LAYERS="+opened.GetPath(layer.LayersDirectory)+"; "+script)
}

func (h host) getCacheBytes() (byteCount int64) {
	_, err := fmt.Sscan(h.runScript(h.node.DataDirectory, "du -sB1 cache || true"), &byteCount)
	require.NoError(h, err)
	return byteCount
}

// fillFile appends to path until ENOSPC, and returns the file's size. All that was accepted must reach the disk.
func (h host) fillFile(path string) int64 {
	h.Helper()
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		require.ErrorIs(h, err, syscall.ENOSPC)
		return 0
	}
	for _, blockSize := range []int{1 << 20, 4096} {
		block := []byte(strings.Repeat("0123456789abcdef", blockSize/16))
		for err = nil; err == nil; {
			_, err = file.Write(block)
		}
		require.ErrorIs(h, err, syscall.ENOSPC)
	}
	require.NoError(h, file.Sync())
	info, err := file.Stat()
	require.NoError(h, err)
	require.NoError(h, file.Close())
	return info.Size()
}

// forkUntilRejected uses up the volumes that were ready before the disk filled.
func (h host) forkUntilRejected(refillDisk func()) (rejection reply) {
	h.Helper()
	h.waitUntil("a rejected fork", func() bool {
		refillDisk() // Each discard frees space.
		rejection = h.tryTine("fork", "main", "--name", "rejected")
		if rejection.exitStatus == 0 {
			h.runTine("discard", "rejected")
			h.runTine("delete", "rejected")
		}
		return rejection.exitStatus != 0
	})
	return rejection
}

func (h host) waitUntilWritable(path string, byteCount int) {
	h.Helper()
	h.waitUntil("free space", func() bool {
		err := os.WriteFile(path, make([]byte, byteCount), 0o644)
		if err != nil {
			require.ErrorIs(h, err, syscall.ENOSPC)
		}
		return err == nil
	})
}

func TestJobFillsTheHostDisk(t *testing.T) {
	t.Parallel()
	const snapshotBytes = 120 << 20
	// The default headroom would take the space that the cache needs at first.
	first, second, _ := startHostsWithSmallDisk(t, "--max-layer-headroom=64MiB")
	source := second.importScript("main", fmt.Sprint("head -c ", snapshotBytes, " /dev/urandom > cached"))
	filler := first.runTine("fork", "main", "--name", "filler")
	unaffected := first.runTine("fork", "main", "--name", "unaffected")
	first.runScript(
		unaffected.Path, "cat cached > /dev/null; echo saved > saved; tine checkpoint; echo unsaved > unsaved",
	)
	require.Greater(t, first.getCacheBytes(), int64(snapshotBytes*3/4))

	first.waitUntil("a file that fits only without the cache", func() bool {
		return first.fillFile(filler.Path+"/large") > smallDiskBytes-snapshotBytes-(32<<20)
	})
	require.Less(t, first.getCacheBytes(), int64(snapshotBytes/8))
	require.ErrorIs(t, os.WriteFile(unaffected.Path+"/rejected", make([]byte, 32<<20), 0o644), syscall.ENOSPC)
	first.runTine("checkpoint", "filler")
	requireEqualTrees(t, filler.Path, second.runTine("fork", "filler").Path)

	expected := describeTree(t, unaffected.Path, true)
	first.restartDaemon()
	first.waitForState("unaffected", "writable")
	require.Equal(t, expected, describeTree(t, unaffected.Path, true))
	first.runScript(unaffected.Path, "cmp cached "+source+"/cached")

	first.runTine("discard", "filler")
	first.waitUntilWritable(unaffected.Path+"/later", 100<<20)
	first.runTine("checkpoint", "unaffected")
	requireEqualTrees(t, unaffected.Path, first.runTine("fork", "unaffected").Path)
	second.runTine("verify", "--all")
}

func TestAnotherProgramFillsTheHostDisk(t *testing.T) {
	t.Parallel()
	first, second, diskPath := startHostsWithSmallDisk(t)
	second.importScript("main", "echo base > uncached")
	paths := map[string]string{}
	for _, name := range []string{"saved", "kept", "discarded"} {
		paths[name] = first.runTine("fork", "main", "--name", name).Path
		first.runScript(paths[name], "echo saved > saved; tine checkpoint; seq 100000 > unsaved; sync -f .")
	}
	// The program takes whatever the daemon frees, too.
	refillDisk := func() { first.fillFile(diskPath + "/foreign") }
	refillDisk()
	first.waitUntil("ENOSPC in a mount", func() bool {
		refillDisk()
		return first.runScript(paths["discarded"], "df --output=avail . | tail -1 | tr -d ' '") == "0\n"
	})
	require.ErrorIs(t, os.WriteFile(paths["discarded"]+"/rejected", make([]byte, 1<<20), 0o644), syscall.ENOSPC)
	require.Equal(t, "base\n", first.runScript(paths["saved"], "cat uncached"))

	refillDisk()
	first.runTine("checkpoint", "saved")
	requireEqualTrees(t, paths["saved"], second.runTine("fork", "saved").Path)
	rejection := first.forkUntilRejected(refillDisk)
	require.Equal(t, "no_space", rejection.Error.Code, rejection.Error.Message)
	second.requireError("not_found", "rejected", "log", "rejected")

	expected := describeTree(t, paths["kept"], true)
	require.NoError(t, first.cluster.Kill(t.Context(), first.node.Name))
	refillDisk()
	first.restartDaemon()
	require.Len(t, first.runTine("list", "--local").Workspaces, 3)
	require.Equal(t, []change{{"unsaved", "added"}}, first.runTine("status", "kept").Changes)
	require.Equal(t, expected, describeTree(t, paths["kept"], true))
	refillDisk()
	first.runTine("discard", "discarded")
	refillDisk()
	first.runTine("unmount", "saved")

	require.NoError(t, os.Remove(diskPath+"/foreign"))
	first.waitForState("kept", "writable")
	first.waitUntilWritable(paths["kept"]+"/later", 50<<20)
	first.runTine("checkpoint", "kept")
	requireEqualTrees(t, paths["kept"], first.runTine("fork", "kept").Path)
	second.runTine("verify", "--all")
}
