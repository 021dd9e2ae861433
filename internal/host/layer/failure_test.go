package layer

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/layer/volume"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// The old filesystem lives on in the job's descriptor, and must not reach the image any more.
func TestAbortedJournalIsRecoveredUnderRunningJob(t *testing.T) {
	for _, options := range []CreateOptions{{}, {MaxBytes: 64 << 20}} {
		t.Run(fmt.Sprint("max=", options.MaxBytes), func(t *testing.T) {
			f := newMemoryFixture(t, nil)
			var isReported atomic.Bool
			f.config.ReportFailure = func(error) { isReported.Store(true) }
			f.start(options)
			f.writeFile("synced", "data")
			require.NoError(t, f.layer.SyncCapture(f.saveCheckpoint(), 1))
			file := f.openFile("open", os.O_WRONLY|os.O_CREATE)
			require.NoError(t, fd.Reconfigure(f.layer.volume.Root(), "abort"))
			require.Eventually(t, isReported.Load, conditionTimeout, time.Millisecond)
			require.ErrorIs(t, f.layer.CheckVolume(), errcode.Corrupt)
			require.ErrorIs(t, f.layer.Sync(2), errcode.Corrupt)
			require.NoError(t, f.layer.SetReadOnly(t.Context()))

			for range 2 { // The first worker dies before it has replaced the mount.
				f.reopenLayer()
				require.True(t, f.layer.HasFailedOverlay())
			}
			require.NoError(t, errors.Join(
				f.layer.CheckVolume(), f.layer.SetReadOnly(t.Context()), f.layer.Detach(), f.mount(false),
			))
			require.Equal(t, "data", f.readFile("synced"))
			require.EqualValues(t, 1, f.layer.SyncedAttempt())
			f.createFiles("later", 100)
			require.NoError(t, f.layer.SyncCapture(f.verifyCheckpoint(), 2))
			_, err := file.WriteString("late")
			require.Error(t, err)
			_ = file.Close() // It fails too.
			f.reopenLayer()
			require.False(t, f.layer.HasFailedOverlay())
			f.requireConsistentImage()
		})
	}
}

// loseWrite makes the disk under the layers fail a file's writeback, and consumes that error as a job's fsync does.
func (f *fixture) loseWrite(outer *hostDisk) {
	f.writeFile("synced", "data")
	require.NoError(f, f.layer.Sync(1))
	file := f.openFile("lost", os.O_WRONLY|os.O_CREATE)
	_, err := file.Write(bytes.Repeat(fillBlock, 512))
	require.NoError(f, errors.Join(err, outer.takeFreeSpace()))
	require.Error(f, file.Sync())
	require.NoError(f, errors.Join(file.Close(), os.Remove(filepath.Join(outer.path, "filler"))))
	runCommand(f, "sync", "-f", outer.path)
}

func startThinDeviceFixture(t *testing.T) (f *fixture, outer, device *hostDisk) {
	outer = createHostDisk(t, "256M")
	device = &hostDisk{t, filepath.Join(outer.path, "thin"), createDirectory(t)}
	runCommand(t, "mkfs.ext4", "-q", "-b", "4096", device.image, "1G")
	device.mount()
	t.Cleanup(func() { require.NoError(t, unix.Unmount(device.path, unix.MNT_DETACH)) })
	f = newFixture(t, nil)
	f.config.Directory = device.path
	f.start(CreateOptions{})
	return f, outer, device
}

// A device that is mounted with data_err=ignore goes on after a failed write, as every volume does before Linux 6.15.
func TestFailedWritebackIsPermanent(t *testing.T) {
	f, outer, device := startThinDeviceFixture(t)
	require.NoError(t, fd.Reconfigure(f.manager.shared.Root(), "data_err=ignore"))
	neighbour := f.addLayers(1, CreateOptions{})[0]
	neighbour.writeFile("file", "intact")
	f.loseWrite(outer)
	requireFailure := func() {
		for attempt := range uint64(2) {
			require.ErrorIs(t, f.layer.SyncCapture(f.takeCapture(CaptureOptions{}), attempt+2), errcode.Corrupt)
		}
		require.ErrorIs(t, f.layer.CheckVolume(), errcode.Corrupt)
	}
	requireFailure()
	f.reopenLayer()
	requireFailure()

	require.NoError(t, unix.Unmount(neighbour.root, 0))
	f.unmount()
	f.stopManager()
	require.Eventually(
		t, func() bool { return unix.Unmount(device.path, 0) == nil }, conditionTimeout, time.Millisecond,
	)
	device.mount()
	f.reopenLayer()
	requireFailure()
	intact, err := f.manager.Open(t.Context(), neighbour.id)
	require.NoError(t, err)
	// The kernel's version decides too, so that a wrong IsFailedWriteVisible cannot excuse a corrupt neighbour.
	release, err := os.ReadFile("/proc/sys/kernel/osrelease")
	require.NoError(t, err)
	if f.manager.shared.IsFailedWriteVisible() || !strings.HasPrefix(string(release), "6.") {
		require.ErrorContains(t, f.layer.CheckVolume(), `"lost"`)
		require.NoError(t, errors.Join(intact.CheckVolume(), intact.Sync(1)))
	} else {
		require.ErrorIs(t, intact.Sync(1), errcode.Corrupt)
	}
}

// Only a fault, such as a hole that another program punches, can make an image fail a write.
func TestFailedWritebackStopsAtLastCommit(t *testing.T) {
	f, disk := startSmallDiskFixture(t, "256M")
	resume := f.stallAllocator()
	path := filepath.Join(f.config.Directory, SharedImageName)
	probe := f.openFile("probe", os.O_WRONLY|os.O_CREATE)
	require.NoError(t, unix.Fallocate(int(probe.Fd()), 0, 0, f.manager.shared.GetSpace().AvailableBytes-8<<20))
	upper, err := fd.OpenBeneath(f.layer.root, "upper/probe")
	require.NoError(t, err)
	extents, err := volume.ListExtents(upper, 0)
	require.NoError(t, errors.Join(err, unix.Close(upper), probe.Close(), os.Remove(probe.Name()), f.layer.Sync(0)))
	for _, extent := range extents {
		runCommand(
			t, "fallocate", "--punch-hole", "-o", fmt.Sprint(extent.Start), "-l", fmt.Sprint(extent.Length), path,
		)
	}
	runCommand(t, "sync", "-f", disk.path)
	f.loseWrite(disk)
	for range 2 {
		require.ErrorIs(t, f.layer.SyncCapture(f.takeCapture(CaptureOptions{}), 2), errcode.Corrupt)
	}
	resume() // Until the failure is known, the allocator would take the space that the holes have freed.

	f.reopenLayer()
	require.NoError(t, errors.Join(f.layer.Detach(), f.mount(false)))
	require.Equal(t, "data", f.readFile("synced"))
	require.EqualValues(t, 1, f.layer.SyncedAttempt())
	// The file is as after a power loss, unless a commit came between its writeback and the failure.
	if data, _ := os.ReadFile(f.getPath("lost")); len(data) > 0 || !f.manager.shared.IsFailedWriteVisible() {
		require.ErrorIs(t, f.layer.Sync(2), errcode.Corrupt)
	} else {
		require.NoError(t, f.layer.Sync(2))
	}
	f.requireConsistentImage()
}
