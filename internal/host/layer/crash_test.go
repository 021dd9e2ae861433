package layer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/host/layer/volume"
)

func init() {
	// serve-fuse shows one directory at another until it is killed.
	childPrograms["serve-fuse"] = func(paths []string) error {
		root, err := fs.NewLoopbackRoot(paths[0])
		if err != nil {
			return err
		}
		_, err = fs.Mount(paths[1], root, &fs.Options{
			MountOptions: fuse.MountOptions{DirectMountStrict: true, DisabledCapabilities: fuse.CAP_PASSTHROUGH},
		})
		fmt.Println(err)
		_, err = io.Copy(io.Discard, os.Stdin)
		return err
	}
}

func TestOverlayOnDeadFUSEIsSealed(t *testing.T) {
	for name, hasOpenWriter := range map[string]bool{"superblock": false, "flags": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, map[string]string{"base/file": "data"})
			source := f.lower
			f.lower = createDirectory(t)
			fusePath := f.lower
			server := startProcess(t, newChildCommand("serve-fuse", source, fusePath))
			require.Equal(t, "<nil>", server.readLine())
			t.Cleanup(func() { require.NoError(t, unix.Unmount(fusePath, unix.MNT_DETACH)) })
			f.start(CreateOptions{})
			f.runShell(`mkdir upper; echo -n unsaved > base/file`)
			container := f.startContainer("upper")
			if hasOpenWriter {
				require.True(t, container.runScript(`exec 3>log`))
			}
			server.kill()

			f.lower = source
			f.reopenLayer()
			require.True(t, container.runScript(`touch before`))
			require.NoError(t, errors.Join(f.layer.Detach(), f.layer.SetReadOnly(context.Background())))
			require.Equal(t, hasOpenWriter, f.layer.getRecord().HasFlags)
			require.False(t, container.runScript(`touch after || echo x >&3`))
			require.ErrorIs(t, f.mount(false), errcode.Busy)
			container.kill()
			require.NoError(t, f.mount(false))
			require.Equal(t, "unsaved", f.readFile("base/file"))
			f.writeFile("upper/after", "data")
			f.verifyCheckpoint()
		})
	}
}

// hostDisk is a filesystem of the test's own, which it may fill or cut off.
type hostDisk struct {
	t           testing.TB
	image, path string
}

func createHostDisk(t testing.TB, size string, options ...string) *hostDisk {
	disk := &hostDisk{t, filepath.Join(createDirectory(t), "disk"), createDirectory(t)}
	runCommand(t, "mkfs.ext4", append(options, "-q", "-b", "4096", "-m", "0", disk.image, size)...)
	disk.mount()
	t.Cleanup(func() { require.NoError(t, unix.Unmount(disk.path, unix.MNT_DETACH)) })
	return disk
}

func (d *hostDisk) mount() { runCommand(d.t, "mount", "-o", "loop,noinit_itable", d.image, d.path) }

func runCommand(t testing.TB, name string, arguments ...string) {
	output, err := exec.Command(name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s: %s", name, output)
}

// cutPower drops everything that the host's filesystem has not committed, and restarts the manager on what is left.
func (f *fixture) cutPower(disk *hostDisk) {
	const shutdownRequest, noLogFlush = 0x8004587D, 2
	root, err := os.Open(disk.path)
	require.NoError(f, err)
	require.NoError(f, errors.Join(
		unix.IoctlSetPointerInt(int(root.Fd()), shutdownRequest, noLogFlush), root.Close(), f.layer.Detach(),
	))
	f.stopManager()
	require.Eventually(f, func() bool { return unix.Unmount(disk.path, 0) == nil }, conditionTimeout, time.Millisecond)
	disk.mount()
	f.reopenLayer()
	require.NoError(f, f.mount(false))
}

// listLoopImages returns the images below directory that a loop device has.
func listLoopImages(t testing.TB, directory string) (images []string) {
	names, err := volume.ListAttachedDevices()
	require.NoError(t, err)
	for _, name := range names {
		image, _ := os.ReadFile("/sys/block/" + name + "/loop/backing_file") // It may have been detached meanwhile.
		if strings.HasPrefix(string(image), directory+"/") {
			images = append(images, string(image))
		}
	}
	return images
}

func (f *fixture) waitUntilImagesAreDetached() {
	require.Eventually(f, func() bool { return len(listLoopImages(f, f.config.Directory)) == 0 }, conditionTimeout,
		time.Millisecond)
}

// requireConsistentImage stops the manager, and checks the filesystems in its images.
func (f *fixture) requireConsistentImage() {
	f.unmount()
	f.stopManager()
	f.waitUntilImagesAreDetached()
	runCommand(f, "find", f.config.Directory, "-name", "*.img", "!", "-exec", "e2fsck", "-fn", "{}", ";", "-exec",
		"false", "{}", "+")
}

// A power loss keeps a prefix of the journal, in which the record follows the directories.
func TestLayerWithNoDurableRecordIsAbsentUnlessItHasFiles(t *testing.T) {
	f := startMemoryFixture(t, nil)
	for _, options := range []CreateOptions{{}, {MaxBytes: 1 << 20}} {
		for name, expected := range map[string]errcode.Code{"empty": errcode.NotFound, "half": errcode.NotFound,
			"written": errcode.Corrupt} {
			id := fmt.Sprint(name, options.MaxBytes)
			created, err := f.manager.Create(t.Context(), id, options)
			require.NoError(t, errors.Join(err, unix.Fremovexattr(created.root, recordAttribute)))
			switch name {
			case "half":
				require.NoError(t, unix.Unlinkat(created.root, overlay.UpperDirectory, unix.AT_REMOVEDIR))
			case "written":
				require.NoError(t, unix.Mkdirat(created.root, overlay.UpperDirectory+"/directory", 0o755))
			}
			created.Close()
			_, err = f.manager.Open(t.Context(), id)
			require.ErrorIs(t, err, expected)
			_, err = f.manager.Create(t.Context(), id, options)
			if expected == errcode.Corrupt {
				require.ErrorIs(t, err, errcode.AlreadyExists)
				require.NoError(t, f.manager.DeleteImage(id))
				_, err = f.manager.Create(t.Context(), id, options)
			}
			require.NoError(t, err)
		}
	}
}

func TestSyncedLayerSurvivesPowerLoss(t *testing.T) {
	for name, subdirectory := range map[string]string{"device": "", "image": "layers"} {
		t.Run(name, func(t *testing.T) { checkPowerLoss(t, subdirectory, CreateOptions{}) })
		t.Run(name+" with MaxBytes",
			func(t *testing.T) { checkPowerLoss(t, subdirectory, CreateOptions{MaxBytes: 64 << 20}) })
	}
}

func checkPowerLoss(t *testing.T, subdirectory string, options CreateOptions) {
	disk := createHostDisk(t, "512M")
	f := newFixture(t, createModelFiles())
	f.config.Directory = filepath.Join(disk.path, subdirectory)
	f.start(options)
	require.Equal(t, subdirectory != "", f.manager.shared.IsImage())
	mutator := &mutator{root: f.root, random: rand.New(rand.NewPCG(1, 0))}
	for attempt := range uint64(4) {
		for range 100 {
			mutator.mutate()
		}
		f.writeFile("synced", fmt.Sprint(attempt))
		require.NoError(t, f.layer.SyncCapture(f.saveCheckpoint(), attempt+1))
		mutator.closeFiles()
		f.cutPower(disk)
		require.Equal(t, attempt+1, f.layer.SyncedAttempt())
		f.requireHeadEqualsMount()
	}

	// The power loss is real: it keeps what a job synced, and drops what nobody did.
	file := f.openFile("fsynced", os.O_WRONLY|os.O_CREATE)
	_, err := file.WriteString("data")
	require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
	f.writeFile("unsynced", "data")
	f.cutPower(disk)
	require.Equal(t, "data", f.readFile("fsynced"))
	data, _ := os.ReadFile(f.getPath("unsynced")) // It may or may not exist.
	require.Empty(t, data)
	f.requireConsistentImage()
}

func TestCapturedFileSurvivesPowerLossAfterRename(t *testing.T) {
	f, disk := startSmallDiskFixture(t, "256M")
	f.writeFile("file", "captured")
	captured := f.saveCheckpoint()
	require.NoError(t, os.Rename(f.getPath("file"), f.getPath("renamed")))
	f.writeFile("file", "later")
	require.NoError(t, f.layer.SyncCapture(captured, 1))
	f.cutPower(disk)
	require.Equal(t, "captured", f.readFile("renamed"))
}

func TestNewerRecordVersionIsRejected(t *testing.T) {
	f := startFixture(t, nil)
	require.NoError(t, f.layer.updateRecord(func(stored *record) { stored.Version++ }))
	f.layer.Close()
	_, err := f.manager.Open(context.Background(), f.id)
	require.ErrorIs(t, err, errcode.Unsupported)
}
