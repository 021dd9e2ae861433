package layer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/layer/volume"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

var fillBlock = bytes.Repeat([]byte("0123456789abcdef"), 4096)

// fillFile appends to path until ENOSPC, and returns the file's size. All that was accepted must reach the disk.
func fillFile(t testing.TB, path string) int64 {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	require.NoError(t, err)
	for err == nil {
		_, err = file.Write(fillBlock)
	}
	require.ErrorIs(t, err, unix.ENOSPC)
	info, err := file.Stat()
	require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
	return info.Size()
}

func (f *fixture) waitUntilWritable(byteCount uint64) {
	require.Eventually(f, func() bool {
		var stat unix.Statfs_t
		return unix.Statfs(f.root, &stat) == nil && stat.Bavail*uint64(stat.Bsize) >= byteCount
	}, conditionTimeout, 10*time.Millisecond)
}

func TestStatfsOnADeviceShowsItsSizeAndUsage(t *testing.T) {
	disk := createHostDisk(t, "512M")
	f := newFixture(t, nil)
	f.config.Directory = disk.path
	f.start(CreateOptions{})
	runCommand(t, "fallocate", "-l", "100M", f.getPath("large"))
	var stat unix.Statfs_t
	require.NoError(t, unix.Statfs(f.root, &stat))
	freeBytes, totalBytes := volume.MeasureFilesystem(disk.path)
	require.Equal(t, totalBytes, int64(stat.Blocks)*stat.Bsize)
	require.Equal(t, freeBytes, int64(stat.Bavail)*stat.Bsize)
	require.InDelta(t, 100<<20, int64(stat.Blocks-stat.Bfree)*stat.Bsize, 1<<20)
	require.Greater(t, freeBytes, int64(200<<20))
	runCommand(t, "fallocate", "-l", fmt.Sprint(freeBytes-1<<20), f.getPath("rest"))
}

func TestMaxBytesGivesENOSPC(t *testing.T) {
	const maxBytes = 8 << 20
	f := newFixture(t, map[string]string{"directory/file": "data"})
	f.start(CreateOptions{MaxBytes: maxBytes})
	require.InDelta(t, maxBytes, fillFile(t, f.getPath("large")), 128<<10)
	usedBytes, err := f.layer.UsedBytes()
	require.NoError(t, err)
	require.InDelta(t, maxBytes, usedBytes, 128<<10)
	require.NoError(t, f.layer.Sync(1))
	f.verifyCheckpoint()

	// A full layer mounts with all of its features, and with its limit.
	f.unmount()
	f.reopenLayer()
	require.NoError(t, f.mount(false))
	require.InDelta(t, maxBytes, fillFile(t, f.getPath("large")), 128<<10)
	require.NoError(t, os.Remove(f.getPath("large")))
	f.waitUntilWritable(maxBytes / 2)
	require.NoError(t, unix.Rename(f.getPath("directory"), f.getPath("renamed")))
	f.verifyCheckpoint()
}

func TestFullHostDiskGivesENOSPCAfterCacheIsReclaimed(t *testing.T) {
	const cacheBytes = 100 << 20
	disk := createHostDisk(t, "260M")
	cache, err := os.Create(filepath.Join(disk.path, "cache"))
	require.NoError(t, err)
	require.NoError(t, errors.Join(fd.Fallocate(int(cache.Fd()), 0, 0, cacheBytes), cache.Close()))
	f := newFixture(t, nil)
	f.config.Directory = filepath.Join(disk.path, "layers")
	var isReclaimed atomic.Bool
	f.config.ReclaimSpace = func(int64) {
		if os.Remove(cache.Name()) == nil {
			isReclaimed.Store(true)
		}
	}
	f.start(CreateOptions{})
	require.False(t, isReclaimed.Load())
	var size int64
	for deadline := time.Now().Add(conditionTimeout); size < 160<<20; size = fillFile(t, f.getPath("large")) {
		require.True(t, time.Now().Before(deadline), "only %d bytes fit", size)
	}
	require.True(t, isReclaimed.Load())
	require.NoError(t, f.layer.Sync(1))

	f.cutPower(disk)
	require.Equal(t, int(size)/len(fillBlock), bytes.Count([]byte(f.readFile("large")), fillBlock))
	require.NoError(t, os.Remove(f.getPath("large")))
	f.waitUntilWritable(96 << 20) // The image must shrink for that.
	f.requireConsistentImage()
}

func startSmallDiskFixture(t *testing.T, size string) (*fixture, *hostDisk) {
	disk := createHostDisk(t, size)
	f := newFixture(t, nil)
	f.config.Directory = filepath.Join(disk.path, "layers")
	f.start(CreateOptions{})
	return f, disk
}

// startBusyFixture returns a layer on a small disk, whose job edits and fsyncs files all the time.
// The job fails the test with any error but ENOSPC.
func startBusyFixture(t *testing.T) (*fixture, *hostDisk, *atomic.Int64) {
	f, disk := startSmallDiskFixture(t, "256M")
	return f, disk, startWriter(t, func(value int64) error {
		file, err := os.Create(f.getPath(fmt.Sprint("file", value%64)))
		if err == nil {
			_, err = file.Write(fillBlock[:value*997%int64(len(fillBlock))])
			return errors.Join(file.Sync(), file.Close(), ignoreENOSPC(err))
		}
		return ignoreENOSPC(err)
	})
}

func ignoreENOSPC(err error) error {
	if errors.Is(err, unix.ENOSPC) {
		return nil
	}
	return err
}

// waitUntilFull measures between resizes, because each step of a shrink takes every free block and then frees a part
// of the reserve.
func (f *fixture) waitUntilFull() {
	require.Eventually(f, func() bool {
		f.manager.shared.mutex.Lock()
		defer f.manager.shared.mutex.Unlock()
		var stat unix.Statfs_t
		return unix.Statfs(f.root, &stat) == nil && stat.Bavail == 0
	}, conditionTimeout, time.Millisecond)
}

func TestBusyLayerSurvivesDiskFilledByAnotherProgram(t *testing.T) {
	f, disk, lastValue := startBusyFixture(t)
	require.Eventually(t, func() bool { return lastValue.Load() > 200 }, conditionTimeout, time.Millisecond)
	for attempt := range uint64(2) {
		release := disk.keepFull()
		f.waitUntilFull()
		for range 3 {
			waitForProgress(t, lastValue)
			f.saveCheckpoint()
			require.NoError(t, f.layer.Sync(attempt))
		}
		release()
		require.NoError(t, os.Remove(filepath.Join(disk.path, "filler")))
		f.waitUntilWritable(64 << 20)
		waitForProgress(t, lastValue)
	}
}

func TestWorkerRestartsOnFullDisk(t *testing.T) {
	f, disk := startSmallDiskFixture(t, "256M")
	f.createFiles("dirty", 20)
	filler := filepath.Join(disk.path, "filler")
	release := disk.keepFull()
	f.waitUntilFull()
	require.ErrorIs(t, os.WriteFile(f.getPath("rejected"), fillBlock, 0o644), unix.ENOSPC)
	f.reopenLayer()
	f.verifyCheckpoint()
	require.NoError(t, f.layer.Sync(1))
	_, err := f.manager.Create(context.Background(), "second", CreateOptions{})
	require.ErrorIs(t, err, errcode.NoSpace)

	release()
	require.NoError(t, os.Remove(filler))
	f.waitUntilWritable(64 << 20)
	f.writeFile("accepted", "data")
	f.verifyCheckpoint()
	f.requireConsistentImage()
}
