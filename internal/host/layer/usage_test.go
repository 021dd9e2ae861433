package layer

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// allocateUntilRejected grows a file slowly, and returns the error that stopped it.
func allocateUntilRejected(t *testing.T, file *os.File, stepBytes int64) (err error) {
	var size int64
	require.Eventually(t, func() bool {
		err = unix.Fallocate(int(file.Fd()), 0, size, stepBytes)
		if err == nil {
			size += stepBytes
		}
		return ignoreENOSPC(err) != nil
	}, conditionTimeout, 5*time.Millisecond)
	return err
}

func (f *fixture) waitUntilRemoved(path string) {
	require.Eventually(f, func() bool { return os.Remove(f.getPath(path)) == nil }, conditionTimeout, time.Millisecond)
}

func TestLayerOverItsSizeLimitCanOnlyShrink(t *testing.T) {
	for _, isUnlinked := range []bool{false, true} {
		t.Run(fmt.Sprint("unlinked=", isUnlinked), func(t *testing.T) {
			f := newFixture(t, map[string]string{"base": "data"})
			f.config.Directory = createHostDisk(t, "8G", "-E", "lazy_journal_init=1").path
			f.config.CapacityBytes = 1 << 30
			f.start(CreateOptions{})
			neighbour := f.addLayers(1, CreateOptions{})[0]
			file := f.openFile("large", os.O_WRONLY|os.O_CREATE)
			require.NoError(t, unix.Fallocate(int(file.Fd()), 0, 0, 1000<<20))
			if isUnlinked {
				require.NoError(t, os.Remove(file.Name()))
			}
			require.ErrorIs(t, allocateUntilRejected(t, file, 2<<20), unix.EPERM)
			require.ErrorIs(t, os.WriteFile(f.getPath("rejected"), fillBlock, 0o644), unix.ENOSPC)
			require.True(t, f.layer.IsLimitedByQuota())
			require.NoError(t, f.layer.CheckVolume())
			require.Equal(t, "data", f.readFile("base"))
			neighbour.writeFile("accepted", "data")
			require.NoError(t, f.layer.WithExtraSpace(1<<30, 0, func() error {
				return os.WriteFile(f.getPath("extra"), fillBlock, 0o644)
			}))

			require.NoError(t, file.Close())
			if isUnlinked {
				f.waitUntilRemoved("extra")
			} else {
				f.waitUntilRemoved("large")
			}
			f.writeFile("accepted", "data")
			f.verifyCheckpoint()
		})
	}
}

func TestOneLayerCannotTakeAllInodes(t *testing.T) {
	f := newMemoryFixture(t, nil)
	f.config.InodeCount = minInodeCount
	f.start(CreateOptions{})
	neighbour := f.addLayers(1, CreateOptions{})[0]
	createdCount := 0
	createUntil := func(expected error, create func(path string) error) {
		require.Eventually(t, func() bool {
			var err error
			for batch := 0; batch < 50 && err == nil; batch++ {
				createdCount++
				err = create(f.getPath(fmt.Sprint(createdCount)))
			}
			return errors.Is(err, expected)
		}, conditionTimeout, time.Millisecond)
	}
	createUntil(unix.ENOSPC, func(path string) error { return os.WriteFile(path, nil, 0o644) })
	require.Greater(t, createdCount, minInodeCount-16)
	require.True(t, f.layer.IsLimitedByQuota())
	neighbour.createFiles("many", 1000)

	// Nothing rejects mknod, so the daemon must make the mount read-only.
	createUntil(errcode.NoSpace, func(path string) error {
		return errors.Join(unix.Mknod(path, unix.S_IFREG|0o644, 0), f.layer.CheckVolume())
	})
	require.NoError(t, errors.Join(f.layer.SetReadOnly(t.Context()), f.layer.Sync(1)))
	neighbour.createFiles("more", 1000)
	f.verifyCheckpoint()
}

func TestLayerThatFillsTheDiskLeavesRoomForOthers(t *testing.T) {
	for name, subdirectory := range map[string]string{"device": "", "image": "layers"} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, nil)
			f.config.Directory = filepath.Join(createHostDisk(t, "512M").path, subdirectory)
			f.start(CreateOptions{})
			neighbour := f.addLayers(1, CreateOptions{})[0]
			file := f.openFile("large", os.O_WRONLY|os.O_CREATE)
			require.ErrorIs(t, allocateUntilRejected(t, file, 16<<20), unix.EPERM)
			neighbour.waitUntilWritable(4 << 20)
			neighbour.writeFile("accepted", string(make([]byte, 4<<20)))
			require.ErrorIs(t, os.WriteFile(f.getPath("rejected"), fillBlock, 0o644), unix.ENOSPC)

			require.NoError(t, file.Close())
			f.waitUntilRemoved("large")
			f.writeFile("accepted", "data")
		})
	}
}

func TestExtraSpaceRaisesMaxBytes(t *testing.T) {
	f := newMemoryFixture(t, nil)
	f.start(CreateOptions{MaxBytes: 8 << 20})
	fillFile(t, f.getPath("first"))
	require.NoError(t, f.layer.WithExtraSpace(4<<20, 0, func() error {
		require.InDelta(t, 4<<20, fillFile(t, f.getPath("second")), 128<<10)
		return os.Remove(f.getPath("second"))
	}))
	require.ErrorIs(t, os.WriteFile(f.getPath("rejected"), make([]byte, 1<<20), 0o644), unix.ENOSPC)
}

func TestUsedBytesAreThoseOfOneLayer(t *testing.T) {
	f := startMemoryFixture(t, nil)
	f.addLayers(1, CreateOptions{})[0].writeFile("other", string(make([]byte, 4<<20)))
	for _, step := range []struct {
		script        string
		expectedBytes int
	}{{"true", 0}, {"head -c 1M /dev/zero > file; ln file link", 1 << 20}, {"rm file link", 0}} {
		f.runShell(step.script)
		usedBytes, err := f.layer.UsedBytes()
		require.NoError(t, err)
		require.InDelta(t, step.expectedBytes, usedBytes, 8<<10, step.script)
	}
}

func TestLateAllocatorRestrictsNoLayerOnDiskWithSpace(t *testing.T) {
	f := newFixture(t, nil)
	f.config.Directory = filepath.Join(createHostDisk(t, "512M").path, "layers")
	f.config.MaxHeadroomBytes = 128 << 20
	f.start(CreateOptions{})
	f.addLayers(1, CreateOptions{})
	f.manager.allocator.growNow(f.manager.shared)
	defer f.stallAllocator()()
	file := f.openFile("large", os.O_WRONLY|os.O_CREATE)
	require.ErrorIs(t, unix.Fallocate(int(file.Fd()), 0, 0, 256<<20), unix.ENOSPC)
	require.Less(t, f.manager.shared.GetSpace().AvailableBytes, int64(minLayerBytes))

	late := usageLimiter{manager: f.manager, hadSpaceAt: time.Now().Add(-2 * fullTimeout)}
	late.checkLayers()
	require.Zero(t, testutil.ToFloat64(f.manager.metrics.restrictions))
}

// startOverrun returns a fixture whose layer has twice its limit in the returned file, and is read-only for that.
func startOverrun(t *testing.T, isUnlinked bool) (*fixture, *os.File) {
	f := newFixture(t, nil)
	f.config.Directory = createHostDisk(t, "8G", "-E", "lazy_journal_init=1").path
	f.config.CapacityBytes = 1 << 30
	f.start(CreateOptions{})
	file := f.openFile("large", os.O_WRONLY|os.O_CREATE)
	if isUnlinked {
		require.NoError(t, os.Remove(file.Name()))
	}
	require.NoError(t, f.layer.WithExtraSpace(2<<30, 0, func() error {
		return fd.Fallocate(int(file.Fd()), 0, 0, 2<<30)
	}))
	f.waitForOverrun(true)
	require.NoError(t, f.layer.SetReadOnly(t.Context()))
	return f, file
}

func (f *fixture) waitForOverrun(isExpected bool) {
	require.Eventually(f, func() bool { return errors.Is(f.layer.CheckVolume(), errcode.NoSpace) == isExpected },
		conditionTimeout, time.Millisecond)
}

func TestOverrunEndsWithItsUnlinkedFiles(t *testing.T) {
	f, file := startOverrun(t, true)
	require.NoError(t, file.Close())
	f.waitForOverrun(false)
	require.NoError(t, f.layer.SetWritable(t.Context()))
	f.writeFile("accepted", "data")
}

func TestOverrunIsSuspendedDuringARestore(t *testing.T) {
	f, file := startOverrun(t, false)
	require.NoError(t, file.Close())
	f.layer.SetRestoring(true)
	require.NoError(t, f.layer.CheckVolume())
	f.layer.SetRestoring(false)
	f.waitForOverrun(true)

	f.layer.SetRestoring(true)
	require.NoError(t, f.layer.SetWritable(t.Context()))
	f.waitUntilRemoved("large")
	f.layer.SetRestoring(false)
	f.waitForOverrun(false)
	f.writeFile("accepted", "data")
}

func TestUsedBytesHideNoUnlinkedFileFromTheLimiter(t *testing.T) {
	const fileBytes = 4 << 20
	f := startMemoryFixture(t, nil)
	file := f.openFile("unlinked", os.O_WRONLY|os.O_CREATE)
	require.NoError(t, errors.Join(os.Remove(file.Name()), fd.Fallocate(int(file.Fd()), 0, 0, fileBytes)))
	limiter := usageLimiter{manager: f.manager, startedAt: time.Now()}
	require.GreaterOrEqual(t, limiter.measure(f.layer).bytes, int64(fileBytes))

	f.writeFile("other", "data") // The next call must walk the layer again.
	_, err := f.layer.UsedBytes()
	require.NoError(t, err)
	require.GreaterOrEqual(t, f.layer.getMeasured().bytes, int64(fileBytes))
}
