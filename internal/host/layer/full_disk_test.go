package layer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/host/layer/volume"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// takeFreeSpace allocates every free block of the disk to the file "filler".
func (d *hostDisk) takeFreeSpace() error {
	file, err := os.OpenFile(filepath.Join(d.path, "filler"), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return ignoreENOSPC(err)
	}
	// ext4 keeps what one call could allocate. XFS rejects all of it.
	for byteCount := int64(4 << 30); byteCount >= volume.BlockSize && err == nil; byteCount /= 2 {
		size, _ := file.Seek(0, io.SeekEnd)
		err = ignoreENOSPC(fd.Fallocate(int(file.Fd()), 0, size, byteCount))
	}
	return errors.Join(err, file.Close())
}

// keepFull takes each block that becomes free, until release is called.
func (d *hostDisk) keepFull() (release func()) {
	ctx, cancel := context.WithCancel(d.t.Context())
	var filler errgroup.Group
	filler.Go(func() (err error) {
		for ; err == nil && ctx.Err() == nil; time.Sleep(time.Millisecond) {
			err = d.takeFreeSpace()
		}
		return err
	})
	return func() {
		cancel()
		require.NoError(d.t, filler.Wait())
	}
}

// appendUntilRejected appends to a file without a sync, until ENOSPC. It returns the number of accepted bytes.
func appendUntilRejected(file *os.File) (acceptedBytes int, err error) {
	for err == nil {
		var byteCount int
		byteCount, err = file.Write(fillBlock)
		acceptedBytes += byteCount
	}
	return acceptedBytes, ignoreENOSPC(err)
}

func (f *fixture) requireFilledFile(path string, size int) {
	expected := bytes.Repeat(fillBlock, size/len(fillBlock)+1)[:size]
	require.True(f, string(expected) == f.readFile(path), "%s differs from the %d accepted bytes", path, size)
}

func TestLargeWriteSurvivesDiskFilledByAnotherProgram(t *testing.T) {
	const unwrittenBytes = 96 << 20
	for _, isPersistent := range []bool{false, true} {
		t.Run(fmt.Sprint("persistent=", isPersistent), func(t *testing.T) {
			f, disk := startSmallDiskFixture(t, "512M")
			f.waitUntilWritable(unwrittenBytes)
			file := f.openFile("large", os.O_WRONLY|os.O_CREATE)
			_, err := file.Write(bytes.Repeat(fillBlock, unwrittenBytes/len(fillBlock)))
			require.NoError(t, errors.Join(err, disk.takeFreeSpace()))
			release := func() {}
			if isPersistent {
				release = disk.keepFull()
			}
			acceptedBytes, err := appendUntilRejected(file)
			require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
			f.saveCheckpoint()
			require.NoError(t, f.layer.Sync(1))
			release()

			f.cutPower(disk)
			f.requireFilledFile("large", unwrittenBytes+acceptedBytes)
			require.NoError(t, os.Remove(filepath.Join(disk.path, "filler")))
			f.waitUntilWritable(1 << 20)
			f.writeFile("later", "data")
			require.NoError(t, f.layer.Sync(2))
			f.requireConsistentImage()
		})
	}
}

// A dead worker leaves only the blocks that it had allocated.
func TestAcceptedWritesSurviveFullDiskWithNoManager(t *testing.T) {
	first, disk := startSmallDiskFixture(t, "160M")
	fixtures := append(first.addLayers(3, CreateOptions{}), first)
	first.stopManager()
	defer disk.keepFull()()
	require.NoError(t, disk.takeFreeSpace())
	for _, f := range fixtures {
		// A volume puts each round into blocks that it has not used yet.
		for range 4 {
			require.NoError(t, os.RemoveAll(f.getPath("large")))
			file := f.openFile("large", os.O_WRONLY|os.O_CREATE)
			acceptedBytes, err := appendUntilRejected(file)
			require.NoError(t, errors.Join(
				err, file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close(),
			))
			require.Greater(t, acceptedBytes, 16<<20)
			f.requireFilledFile("large", acceptedBytes)
		}
		require.NoError(t, os.Remove(f.getPath("large")))
	}
}

func TestLargeCopyIsCapturedOnFullDisk(t *testing.T) {
	f, disk := startSmallDiskFixture(t, "256M")
	f.writeFile("large", string(bytes.Repeat(fillBlock, 16<<20/len(fillBlock))))
	defer disk.keepFull()()
	f.waitUntilFull()
	require.NoError(t, f.publishCapture(f.takeCapture(CaptureOptions{CopyAll: true})))
	f.requireHeadEqualsMount()
}

// startWriteback writes data at offset and submits it to the disk, without waiting for that.
func startWriteback(t *testing.T, file *os.File, data []byte, offset int64) {
	_, err := file.WriteAt(data, offset)
	require.NoError(t, errors.Join(err, unix.SyncFileRange(int(file.Fd()), offset, 0, unix.SYNC_FILE_RANGE_WRITE)))
}

// An fallocate merges two unwritten extents whose writes are in flight. The completion of the first must split them
// again, which needs a tree block because the inode has four extents, and by then the volume is full.
func TestWritesInFlightSurviveWhenTheVolumeFills(t *testing.T) {
	f := newMemoryFixture(t, nil)
	f.start(CreateOptions{MaxBytes: 32 << 20})
	// Unlike the overlay's descriptors, those of the upper directory support sync_file_range.
	create := func(name string) *os.File {
		file, err := os.Create(f.layer.volume.GetPath(overlay.UpperDirectory, name))
		require.NoError(t, err)
		return file
	}
	allocateBlock := func(file *os.File, offset int64) {
		require.NoError(t, fd.Fallocate(int(file.Fd()), 0, offset, volume.BlockSize))
	}
	data := bytes.Repeat(fillBlock, 4)
	size := int64(len(data))
	backlogData := bytes.Repeat(fillBlock, 256)
	for range 4 {
		file := create("file")
		backlog := create("backlog")
		filler := create("filler")
		require.NoError(t, f.layer.volume.Sync())
		allocateBlock(file, 8*size)
		allocateBlock(file, 12*size)
		startWriteback(t, backlog, backlogData, 0) // The next writes wait behind this one.
		startWriteback(t, file, data, 0)
		startWriteback(t, file, data, size)
		allocateBlock(file, 2*size)
		allocateBlock(file, 16*size)
		require.ErrorIs(t, fd.Fallocate(int(filler.Fd()), 0, 0, 32<<20), unix.ENOSPC)

		require.NoError(t, errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)))
		stored := make([]byte, 2*size)
		_, err := file.ReadAt(stored, 0)
		require.NoError(t, errors.Join(err, file.Close(), backlog.Close(), filler.Close()))
		require.Equal(t, len(stored)/len(fillBlock), bytes.Count(stored, fillBlock), "count of intact blocks")
	}
}

// An overlay that is mounted with no space can never become writable.
func TestSparseCopyIsMountedOnceItHasItsBlocks(t *testing.T) {
	f, disk := startSmallDiskFixture(t, "256M")
	f.writeFile("unsaved", "data")
	runCommand(t, "fallocate", "-l", "100M", f.getPath("preallocated"))
	f.unmount()
	f.stopManager()
	require.Eventually(t, func() bool { return len(listLoopImages(t, disk.path)) == 0 }, conditionTimeout,
		time.Millisecond)
	path := filepath.Join(f.config.Directory, SharedImageName)
	runCommand(t, "cp", "--sparse=always", path, path+".copy")
	require.NoError(t, os.Rename(path+".copy", path))
	filler := filepath.Join(disk.path, "filler")
	runCommand(t, "fallocate", "-l", "160M", filler)

	f.reopenLayer()
	require.ErrorIs(t, f.mount(true), unix.ENOSPC)
	require.NoError(t, os.Remove(filler))
	runCommand(t, "sync", "-f", disk.path)
	require.NoError(t, errors.Join(f.mount(true), f.layer.SetWritable(t.Context())))
	require.Equal(t, "data", f.readFile("unsaved"))
	f.waitUntilWritable(1 << 20)
	f.writeFile("later", "data")
}
