package layer

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/layer/volume"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

func TestEveryFreeBlockIsWritableOnFullDisk(t *testing.T) {
	disk := createHostDisk(t, "512M")
	path := filepath.Join(disk.path, "image")
	opened, err := volume.Create(t.Context(), path,
		volume.Format{CapacityBytes: 512 << 20, InodeCount: 4096, JournalBytes: 4 << 20})
	require.NoError(t, errors.Join(err, opened.Configure(volume.NoLimit)))
	// Files that come and go between the resizes fragment the reservation file.
	random := rand.New(rand.NewPCG(1, 0))
	for range 20 {
		require.NoError(t, opened.Resize(8<<20+random.Int64N(4<<20)))
		require.NoError(t,
			os.WriteFile(opened.GetPath(strconv.Itoa(random.IntN(8))), make([]byte, random.IntN(2<<20)), 0o600))
		require.NoError(t, opened.Resize(-random.Int64N(6<<20)))
	}
	opened.Close()

	// A sparse copy has holes in place of the free blocks.
	require.Eventually(t, func() bool { return len(listLoopImages(t, disk.path)) == 0 }, conditionTimeout,
		time.Millisecond)
	runCommand(t, "cp", "--sparse=always", path, path+".copy")
	require.NoError(t, os.Rename(path+".copy", path))
	opened, err = volume.Open(t.Context(), path)
	require.NoError(t, err)
	defer opened.Close()
	require.NoError(t, errors.Join(opened.Configure(volume.NoLimit), opened.Resize(-16<<20), opened.Resize(8<<20)))

	defer disk.keepFull()()
	require.NoError(t, disk.takeFreeSpace())
	availableBytes := opened.GetSpace().AvailableBytes
	require.Greater(t, availableBytes, int64(64<<20))
	require.InDelta(t, availableBytes, fillFile(t, opened.GetPath("large")), 1<<20)
}

func TestHeadroomIsKeptOnlyWhileLayersCanWrite(t *testing.T) {
	f, disk := startSmallDiskFixture(t, "512M")
	f.waitUntilWritable(128 << 20)
	f.stopManager()
	freeBytes, _ := volume.MeasureFilesystem(disk.path)
	require.Less(t, freeBytes, int64(256<<20))

	f.reopenLayer()
	f.unmount()
	f.stopManager()
	freeBytes, _ = volume.MeasureFilesystem(disk.path)
	require.Greater(t, freeBytes, int64(384<<20))
}

func TestLayersMovedOffTheirOwnFilesystemAreNotHidden(t *testing.T) {
	directory := createDirectory(t)
	require.NoError(t, unix.Mkdir(filepath.Join(directory, LayersDirectory), 0o700))
	_, err := NewManager(t.Context(), Config{Directory: directory})
	require.ErrorIs(t, err, errcode.FailedPrecondition)
}

// A process that holds a loop device keeps it attached, but not its filesystem mounted.
func TestSettingsAreAppliedToDevicesThatStayedAttached(t *testing.T) {
	f := startMemoryFixture(t, nil)
	device, _ := fd.GetIdentity(f.layer.root)
	target, err := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(device), unix.Minor(device)))
	require.NoError(t, err)
	for name, expected := range map[string]string{"extent_max_zeroout_kb": "0\n", "mb_prefetch": "1\n"} {
		path := filepath.Join("/sys/fs/ext4", filepath.Base(target), name)
		require.NoError(t, os.WriteFile(path, []byte("32"), 0)) // A new superblock has this or a higher default.
		f.reopenLayer()
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected, string(text), name)
	}
}

func TestManyWritersSurviveFullDiskWithStalledAllocator(t *testing.T) {
	first, disk := startSmallDiskFixture(t, "1200M")
	fixtures := slices.Concat(first.addLayers(20, CreateOptions{}),
		first.addLayers(3, CreateOptions{MaxBytes: 1 << 30}))
	defer first.stallAllocator()()
	defer disk.keepFull()()
	require.NoError(t, disk.takeFreeSpace())
	acceptedBytes := make([]int, len(fixtures))
	var writers errgroup.Group
	for index, f := range fixtures {
		f.writeFile("large", string(bytes.Repeat(fillBlock, 32)))
		acceptedBytes[index] = 32 * len(fillBlock)
	}
	for index, f := range fixtures {
		file := f.openFile("large", os.O_WRONLY|os.O_APPEND)
		writers.Go(func() error {
			byteCount, err := appendUntilRejected(file)
			acceptedBytes[index] += byteCount
			return errors.Join(err, file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
		})
	}
	require.NoError(t, writers.Wait())
	for index, f := range fixtures {
		f.requireFilledFile("large", acceptedBytes[index])
	}
}

// Each layer can take the whole headroom at once, however many there are.
func TestLargeAllocationSucceedsAfterBurstOfForks(t *testing.T) {
	disk := createHostDisk(t, "16G", "-E", "lazy_journal_init=1")
	f := newFixture(t, nil)
	f.config = Config{Directory: filepath.Join(disk.path, "layers")}
	f.start(CreateOptions{})
	getUsedBytes := func() int64 {
		defer f.stallAllocator()() // A growth between the two reads of GetSpace would count as used.
		return f.manager.shared.GetSpace().UsedBytes
	}
	usedBytes := getUsedBytes()
	var forks errgroup.Group
	for index := range 300 {
		forks.Go(func() error {
			_, err := f.manager.Create(t.Context(), fmt.Sprint("fork", index), CreateOptions{})
			return err
		})
	}
	file := f.openFile("large", os.O_WRONLY|os.O_CREATE)
	require.NoError(t, errors.Join(unix.Fallocate(int(file.Fd()), 0, 0, 4<<30), forks.Wait()))
	require.Less(t, getUsedBytes()-usedBytes-4<<30, int64(300*32<<10))
}

func TestBudgetStaysWithinTheDisk(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	getSize := func() int64 { return random.Int64N(1 << random.IntN(44)) }
	for range 10000 {
		d := demand{
			hostFreeBytes: getSize(), marginBytes: random.Int64N(maxMarginBytes), headroomBytes: getSize(),
			maxHeadroomBytes: minHeadroomBytes + getSize(), ownLayerCount: random.Int64N(500),
		}
		planned := d.computeBudget()
		totalBytes := volume.GetImageBytes(planned.sharedBytes + d.ownLayerCount*planned.ownBytes)
		require.LessOrEqual(t, totalBytes,
			max(d.hostFreeBytes+volume.GetImageBytes(d.headroomBytes)-d.marginBytes, 0)+2, "%+v", d)
		require.LessOrEqual(t, planned.sharedBytes, d.maxHeadroomBytes)
	}
}

// On XFS, fallocate needs as much free space for a range that has its blocks as for a hole.
func TestHeadroomSurvivesRestartOnXFS(t *testing.T) {
	disk := &hostDisk{t, filepath.Join(createDirectory(t), "disk"), createDirectory(t)}
	runCommand(t, "mkfs.xfs", "-q", "-d", "file,size=2g,name="+disk.image)
	runCommand(t, "mount", "-o", "loop", disk.image, disk.path)
	t.Cleanup(func() { require.NoError(t, unix.Unmount(disk.path, unix.MNT_DETACH)) })
	f := newFixture(t, nil)
	f.config = Config{Directory: filepath.Join(disk.path, "layers")}
	f.start(CreateOptions{})
	f.waitUntilWritable(600 << 20)
	runCommand(t, "fallocate", "-l", "500M", f.getPath("large"))
	f.waitUntilWritable(400 << 20)

	f.reopenLayer()
	f.writeFile("later", string(fillBlock))
	f.verifyCheckpoint()
}

func TestLargeDiskOffersTheWholeLimitOfALayer(t *testing.T) {
	for _, limitBytes := range []int64{DefaultCapacityBytes, 2 * DefaultCapacityBytes} {
		d := demand{hostFreeBytes: 2 << 40, maxHeadroomBytes: volume.NoLimit, layerLimitBytes: limitBytes}
		require.Equal(t, limitBytes, d.computeBudget().sharedBytes)
	}
}
