package layer

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/host/layer/volume"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// A committed preallocation is what a failed write leaves, and the abort is ext4's reaction to that failure.
func TestFailureOfAnImageOutlastsItsMount(t *testing.T) {
	for _, hasFailed := range []bool{true, false} {
		t.Run(fmt.Sprint("failed=", hasFailed), func(t *testing.T) {
			f := startMemoryFixture(t, nil)
			f.runShell("fallocate -l 1M lost")
			require.NoError(t, f.layer.Sync(1))
			f.unmount()
			f.stopManager()
			opened, err := volume.Open(t.Context(), filepath.Join(f.config.Directory, SharedImageName))
			require.NoError(t, err)
			if hasFailed {
				require.NoError(t, fd.Reconfigure(opened.Root(), "abort"))
			}
			opened, err = opened.Remount(t.Context(), false) // It stands for a reboot.
			require.NoError(t, err)
			opened.Close()
			f.reopenLayer()
			require.Equal(t, hasFailed, errors.Is(f.layer.CheckVolume(), errcode.Corrupt))

			later := f.addLayers(1, CreateOptions{})[0]
			later.runShell("fallocate -l 1M preallocated")
			f.reopenLayer()
			reopened, err := f.manager.Open(t.Context(), later.id)
			require.NoError(t, err)
			require.NoError(t, reopened.CheckVolume())
		})
	}
}

// ext4 counts an error only at the next transaction, and the first failure has left its error flag set.
func TestRepeatedFailureOfAnIdleImageOutlastsItsMount(t *testing.T) {
	disk := createHostDisk(t, "64M")
	path := filepath.Join(disk.path, "image")
	runCommand(t, "mkfs.ext4", "-q", "-b", "4096", path, "256M")
	runCommand(t, "debugfs", "-w", "-R", "set_super_value state 3", path)
	reopen := func(opened *volume.Volume) *volume.Volume {
		reopened, err := opened.Remount(t.Context(), false)
		require.NoError(t, err)
		return reopened
	}
	opened, err := volume.Open(t.Context(), path)
	require.NoError(t, err)
	defer func() { opened.Close() }()
	require.NoError(t, opened.AcknowledgeErrors())
	opened = reopen(opened)
	evidence, _ := opened.FindEvidence()
	require.Equal(t, volume.UncleanStop, evidence)

	file, err := os.Create(opened.GetPath("lost"))
	require.NoError(t, err)
	require.NoError(t, errors.Join(unix.Fallocate(int(file.Fd()), 0, 0, 1<<20), opened.Sync()))
	require.NoError(t, errors.Join(opened.Check(), opened.Commit(), disk.takeFreeSpace()))
	_, _ = file.Write(make([]byte, 1<<20)) // The writeback may fail before it ends.
	require.Error(t, unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT))
	require.NoError(t, errors.Join(file.Close(), os.Remove(filepath.Join(disk.path, "filler"))))
	runCommand(t, "sync", "-f", disk.path)
	opened = reopen(opened)
	evidence, _ = opened.FindEvidence()
	require.Equal(t, volume.FailedWrite, evidence)
}

func TestRemountAfterAFailedCommitSucceedsWhileTheDiskIsFull(t *testing.T) {
	disk := createHostDisk(t, "64M")
	path := filepath.Join(disk.path, "image")
	runCommand(t, "mkfs.ext4", "-q", "-b", "4096", "-E", "lazy_journal_init=1", path, "256M")
	runCommand(t, "debugfs", "-w", "-R", "set_super_value state 3", path)
	opened, err := volume.Open(t.Context(), path)
	require.NoError(t, err)
	require.NoError(t, errors.Join(opened.AcknowledgeErrors(), opened.Sync(), disk.takeFreeSpace()))
	require.Error(t, errors.Join(os.Mkdir(opened.GetPath("lost"), 0o700), opened.Sync()))
	opened, err = opened.Remount(t.Context(), true)
	require.NoError(t, err)
	opened.Close()
}

func TestFailureOfADeviceOutlastsItsMountAndFsck(t *testing.T) {
	t.Setenv("E2FSPROGS_FAKE_TIME", "1600000000") // mkfs and e2fsck must not run in the same second.
	f, outer, device := startThinDeviceFixture(t)
	f.runShell("fallocate -l 1M unwritten")
	f.loseWrite(outer)
	f.unmount()
	f.stopManager()
	require.Eventually(
		t, func() bool { return unix.Unmount(device.path, 0) == nil }, conditionTimeout, time.Millisecond,
	)
	require.Contains(t, f.runShell("e2fsck -p "+device.image+" || test $? = 1"), "with errors, check forced")
	device.mount()
	f.reopenLayer()
	require.NotEmpty(t, f.layer.GetSuspectName())
}

func TestSealRecordsAFailedWriteThatAbortsNoJournal(t *testing.T) {
	require.ErrorIs(t, rebootAfterLostWrite(t, true).layer.CheckVolume(), errcode.Corrupt)
}

func TestFailedWriteThatNothingRecordsOutlastsAReboot(t *testing.T) {
	f := rebootAfterLostWrite(t, false)
	require.NotEmpty(t, f.layer.GetSuspectName(), "the layer that lost a write is healthy")
	f.reopenLayer()
	require.NotEmpty(t, f.layer.GetSuspectName(), "a restart has dropped the report")
	require.NoError(t, f.layer.ClearSuspectName())
	f.reopenLayer()
	require.Empty(t, f.layer.GetSuspectName())
}

func rebootAfterLostWrite(t *testing.T, isReadOnly bool) *fixture {
	f, outer, device := startThinDeviceFixture(t)
	require.NoError(t, fd.Reconfigure(f.manager.shared.Root(), "data_err=ignore"))
	f.loseWrite(outer)
	f.stopManager()
	if isReadOnly {
		require.NoError(t, (&Enforcer{Directory: device.path}).SetAllReadOnly(t.Context()))
	}
	for _, path := range []string{f.root, device.path} {
		require.Eventually(t, func() bool { return unix.Unmount(path, 0) == nil }, conditionTimeout, time.Millisecond)
	}
	device.mount()
	f.reopenLayer()
	return f
}

func TestFsckAfterASealFailsNoLayer(t *testing.T) { requireHealthyAfterFsck(t, true) }

func TestFsckWithoutASealFailsNoLayer(t *testing.T) { requireHealthyAfterFsck(t, false) }

func requireHealthyAfterFsck(t *testing.T, isReadOnly bool) {
	t.Setenv("E2FSPROGS_FAKE_TIME", "1600000000") // mkfs and e2fsck must not run in the same second.
	f, _, device := startThinDeviceFixture(t)
	f.runShell("fallocate -l 1M preallocated")
	f.unmount()
	f.stopManager()
	if isReadOnly {
		require.NoError(t, (&Enforcer{Directory: device.path}).SetAllReadOnly(t.Context()))
	}
	require.Eventually(
		t, func() bool { return unix.Unmount(device.path, 0) == nil }, conditionTimeout, time.Millisecond,
	)
	runCommand(t, "e2fsck", "-f", "-p", device.image)
	device.mount()
	f.reopenLayer()
	require.NoError(t, f.layer.CheckVolume())
	require.Equal(t, isReadOnly, f.layer.GetSuspectName() == "")
}

// getKernelWorkPath returns the directory that the kernel creates at each mount of the overlay.
func (f *fixture) getKernelWorkPath() string {
	return f.manager.shared.GetPath(f.layer.path, overlay.WorkDirectory, "work")
}

// startWithoutFreeInodes returns an unmounted layer, and a mounted one that has taken every inode of their volume.
func startWithoutFreeInodes(t *testing.T) (unmounted, neighbour *fixture) {
	unmounted, _ = startSmallDiskFixture(t, "320M")
	neighbour = unmounted.addLayers(1, CreateOptions{})[0]
	unmounted.unmount()
	require.NoError(t, os.RemoveAll(unmounted.getKernelWorkPath()))
	require.NoError(t, os.Mkdir(unmounted.manager.shared.GetPath("filler"), 0o700))
	var err error
	for index := 0; err == nil; index++ { // They are in no layer, so no limit of a layer applies.
		err = unix.Mknod(unmounted.manager.shared.GetPath("filler", fmt.Sprint(index)), unix.S_IFREG, 0)
	}
	require.Zero(t, unmounted.manager.shared.GetSpace().FreeInodeCount)
	return unmounted, neighbour
}

func init() {
	childPrograms["mknod-forever"] = func(arguments []string) error {
		fmt.Println("started")
		for index := 0; ; index++ {
			_ = unix.Mknod(fmt.Sprint(arguments[0], "-", index), unix.S_IFREG, 0) // It waits for a free inode.
		}
	}
}

func TestMountWithoutFreeInodes(t *testing.T) {
	f, neighbour := startWithoutFreeInodes(t)
	var creators []*process
	for index := range 2 {
		command := newChildCommand("mknod-forever", neighbour.getPath(fmt.Sprint(index)))
		creators = append(creators, startProcess(t, command))
		creators[index].readLine()
	}
	for range 3 {
		require.NoError(t, errors.Join(f.mount(true), f.layer.SetWritable(t.Context())))
		f.unmount()
	}
	for _, creator := range creators {
		creator.kill()
	}

	// With no spare inode left, the mount must fail instead of lacking its work directory.
	runCommand(t, "sh", "-ec", `cd "$0"; mv spare* "$1" filler; while touch filler/x$((n += 1)); do :; done`,
		f.manager.shared.GetPath(), f.getKernelWorkPath())
	require.ErrorIs(t, f.mount(true), errcode.NoSpace)
}
