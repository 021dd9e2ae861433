package layer

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/layer/volume"
)

// createFilesUntilRefused creates empty files in a new directory until ENOSPC, and returns their count.
func (f *fixture) createFilesUntilRefused() (fileCount int, err error) {
	for err = os.Mkdir(f.getPath("empty"), 0o755); err == nil; fileCount++ {
		if err = unix.Mknod(f.getPath(fmt.Sprintf("empty/%x", fileCount)), unix.S_IFREG|0o644, 0); err != nil {
			break
		}
	}
	return fileCount, ignoreENOSPC(err)
}

// requireInodesAndAllowancesWritable fills the disk, and uses up every layer's inodes and then its allowance.
func requireInodesAndAllowancesWritable(t *testing.T, disk *hostDisk, fixtures []*fixture) {
	defer disk.keepFull()()
	require.NoError(t, disk.takeFreeSpace())
	fileCounts, acceptedBytes := make([]int, len(fixtures)), make([]int, len(fixtures))
	var writers errgroup.Group
	for index, f := range fixtures {
		file := f.openFile("large", os.O_WRONLY|os.O_CREATE)
		writers.Go(func() (err error) {
			if fileCounts[index], err = f.createFilesUntilRefused(); err == nil {
				acceptedBytes[index], err = appendUntilRefused(file)
			}
			return errors.Join(err, file.Close())
		})
	}
	require.NoError(t, writers.Wait())
	for index, f := range fixtures {
		// A freeze also writes the journal's blocks to the inode table.
		require.NoError(t, errors.Join(f.layer.volume.Freeze(), f.layer.volume.Thaw(), f.layer.Sync(1)), "layer %d", index)
	}
	for index, f := range fixtures {
		var stat unix.Statfs_t
		require.NoError(t, unix.Statfs(f.root, &stat))
		require.Zero(t, stat.Ffree)
		entries, err := os.ReadDir(f.getPath("empty"))
		require.NoError(t, err)
		require.Len(t, entries, fileCounts[index])
		require.Positive(t, acceptedBytes[index])
		require.NoError(t, unix.Fadvise(int(f.openFile("large", os.O_RDONLY).Fd()), 0, 0, unix.FADV_DONTNEED))
		f.requireFilledFile("large", acceptedBytes[index])
	}
}

func TestEmptyFilesSurviveFullDiskWithStalledGuard(t *testing.T) {
	first, disk := startSmallDiskFixture(t, "320M")
	fixtures := append(first.addLayers(7), first)
	defer first.stallGuard()()
	requireInodesAndAllowancesWritable(t, disk, fixtures)
}

// The tables are larger than the headroom, so they fit only if the reserve follows each image and not the setting.
func TestInodeTablesStayReservedAfterSettingIsLowered(t *testing.T) {
	disk := createHostDisk(t, "320M")
	first := newFixture(t, nil)
	first.config.Directory, first.config.InodeCount = filepath.Join(disk.path, "layers"), standardInodeCount
	first.start(CreateOptions{})
	second := first.addLayers(1)[0]
	first.config.InodeCount = minInodeCount
	first.reopenLayer()
	var err error
	second.manager = first.manager
	second.layer, err = first.manager.Open(t.Context(), second.id)
	require.NoError(t, err)
	fixtures := append(first.addLayers(1), first, second)
	for _, f := range fixtures {
		f.waitUntilWritable(8 << 20)
	}
	defer first.stallGuard()()
	requireInodesAndAllowancesWritable(t, disk, fixtures)
}

// Five reserves of the new size would exceed the disk.
func TestRaisedSettingLeavesExistingLayersWritable(t *testing.T) {
	f, _ := startSmallDiskFixture(t, "320M")
	others := f.addLayers(4)
	f.config.InodeCount = standardInodeCount
	f.reopenLayer()
	for _, other := range others {
		_, err := f.manager.Open(t.Context(), other.id)
		require.NoError(t, err)
	}
	f.manager.guard.prepareSpace()
	require.Positive(t, f.manager.guard.budget.Load().sharedBytes)
	f.writeFile("later", string(make([]byte, 4<<20)))
}

func TestLayerWithNoFreeInodeIsSavedAndMounted(t *testing.T) {
	f := newMemoryFixture(t, map[string]string{"directory/file": "data"})
	f.config.InodeCount = minInodeCount
	f.start(CreateOptions{})
	writer := f.openFile("open", os.O_WRONLY|os.O_CREATE)
	require.False(t, f.layer.IsLimitedByQuota())
	fileCount, err := f.createFilesUntilRefused()
	require.NoError(t, err)
	require.InDelta(t, f.manager.template.Geometry.InodeCount, fileCount, 32)
	require.True(t, f.layer.IsLimitedByQuota())
	f.verifyCheckpoint()
	require.NoError(t, errors.Join(f.layer.SetReadOnly(t.Context()), f.layer.SetWritable(t.Context()), writer.Close()))

	for round := range 3 {
		require.NoError(t, f.layer.Unmount(t.Context()))
		f.reopenLayer()
		require.NoError(t, f.mount(false))
		require.ErrorIs(t, os.WriteFile(f.getPath("refused"), nil, 0o644), unix.ENOSPC, "round %d", round)
	}
	require.NoError(t, os.RemoveAll(f.getPath("empty")))
	require.NoError(t, unix.Rename(f.getPath("directory"), f.getPath("renamed")))
	require.Equal(t, "data", f.readFile("renamed/file"))
}

func TestPlanGeometry(t *testing.T) {
	for _, test := range []struct {
		name                              string
		inodeCount, freeBytes, totalBytes int64
		expected                          volume.Geometry
	}{
		{"small disk", 0, 200 << 20, 256 << 20, volume.Geometry{CapacityBytes: 1 << 30, InodeCount: 16384}},
		{"full disk", 0, 0, 1 << 40, volume.Geometry{CapacityBytes: 64 << 30, InodeCount: 262144}},
		{"empty disk", 0, 1 << 40, 1 << 40, volume.Geometry{CapacityBytes: 64 << 30, InodeCount: 2 << 20}},
		{"large disk", 0, 8 << 40, 8 << 40, volume.Geometry{CapacityBytes: 64 << 30, InodeCount: 4 << 20}},
		{"setting", 8 << 20, 100 << 30, 200 << 30, volume.Geometry{CapacityBytes: 64 << 30, InodeCount: 8 << 20}},
		{"setting above the block count", 8 << 20, 200 << 20, 256 << 20, volume.Geometry{CapacityBytes: 1 << 30, InodeCount: 262144}},
	} {
		config := Config{CapacityBytes: DefaultCapacityBytes, InodeCount: test.inodeCount}
		require.Equal(t, test.expected, config.planGeometry(test.freeBytes, test.totalBytes), test.name)
	}
}
