package layer

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/layer/backing"
	"github.com/nuvola-labs/tine/internal/layer/fd"
	"github.com/nuvola-labs/tine/internal/layer/volume"
)

func TestEveryFreeBlockIsWritableOnFullDisk(t *testing.T) {
	disk := createHostDisk(t, "512M")
	directory := filepath.Join(disk.path, "layers")
	require.NoError(t, os.Mkdir(directory, 0o700))
	filesystem, err := backing.Create(t.Context(), directory)
	require.NoError(t, err)
	require.NoError(t, filesystem.AllocateUnmasked())
	// Files that come and go between the resizes fragment the mask.
	random := rand.New(rand.NewPCG(1, 0))
	for range 20 {
		require.NoError(t, filesystem.Grow(8<<20+random.Int64N(4<<20)))
		require.NoError(t, os.WriteFile(filesystem.GetPath(strconv.Itoa(random.IntN(8))), make([]byte, random.IntN(2<<20)), 0o600))
		require.NoError(t, filesystem.Shrink(random.Int64N(6<<20)))
	}
	filesystem.Close()

	// A sparse copy has holes in place of the free blocks.
	image := filepath.Join(directory, backing.ImageName)
	require.Eventually(t, func() bool { return !volume.IsAttached(image) }, conditionTimeout, time.Millisecond)
	runCommand(t, "cp", "--sparse=always", image, image+".copy")
	require.NoError(t, os.Rename(image+".copy", image))
	filesystem, err = backing.Open(t.Context(), directory)
	require.NoError(t, err)
	defer filesystem.Close()
	require.NoError(t, errors.Join(filesystem.AllocateUnmasked(), filesystem.Shrink(16<<20), filesystem.Grow(8<<20)))

	defer disk.keepFull()()
	require.NoError(t, disk.takeFreeSpace())
	freeBytes := filesystem.GetSpace().FreeBytes
	require.Greater(t, freeBytes, int64(64<<20))
	require.InDelta(t, freeBytes, fillFile(t, filesystem.GetPath("large")), 1<<20)
}

func TestHeadroomIsKeptOnlyWhileLayersCanWrite(t *testing.T) {
	f, disk := startSmallDiskFixture(t, "512M")
	f.waitUntilWritable(128 << 20)
	f.stopManager()
	freeBytes, _ := backing.MeasureFilesystem(disk.path)
	require.Less(t, freeBytes, int64(256<<20))

	f.reopenLayer()
	require.NoError(t, f.layer.Unmount(context.Background()))
	f.stopManager()
	freeBytes, _ = backing.MeasureFilesystem(disk.path)
	require.Greater(t, freeBytes, int64(384<<20))
}

func TestLayersMovedOffTheirOwnFilesystemAreNotHidden(t *testing.T) {
	directory := createDirectory(t)
	require.NoError(t, unix.Mkdir(filepath.Join(directory, usedDirectory), 0o700))
	_, err := NewManager(t.Context(), Config{Directory: directory})
	require.ErrorIs(t, err, errcode.FailedPrecondition)
}

// A process that holds a loop device keeps it attached, but not its filesystem mounted.
func TestSettingsAreAppliedToDevicesThatStayedAttached(t *testing.T) {
	f := startFixture(t, nil)
	var names []string
	for _, path := range []string{f.manager.backing.GetPath(), fd.GetPath(f.layer.volume.Root())} {
		var stat unix.Stat_t
		require.NoError(t, unix.Stat(path, &stat))
		target, err := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(stat.Dev), unix.Minor(stat.Dev)))
		require.NoError(t, err)
		name := filepath.Base(target)
		// This is the default of a new superblock.
		require.NoError(t, os.WriteFile("/sys/fs/ext4/"+name+"/extent_max_zeroout_kb", []byte("32"), 0))
		names = append(names, name)
	}
	f.reopenLayer()
	for _, name := range names {
		text, err := os.ReadFile("/sys/fs/ext4/" + name + "/extent_max_zeroout_kb")
		require.NoError(t, err)
		require.Equal(t, "0\n", string(text), name)
	}
}
