package layer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

const otherUser = 4242

func TestMountBelongsToItsOwner(t *testing.T) {
	f := newMemoryFixture(t, nil)
	f.start(CreateOptions{UID: otherUser, GID: otherUser})
	command := exec.Command("sh", "-ec", "mkdir directory; echo data > directory/file")
	command.Dir = f.root
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: otherUser, Gid: otherUser}}
	require.NoError(t, command.Run())
	f.verifyCheckpoint()
	var stat unix.Statfs_t
	require.NoError(t, unix.Statfs(f.root, &stat))
	require.EqualValues(t, unix.ST_NOSUID|unix.ST_NODEV, stat.Flags&(unix.ST_NOSUID|unix.ST_NODEV))
}

func TestAllFilesHaveOneDevice(t *testing.T) {
	f := startMemoryFixture(t, map[string]string{"directory/base": "data"})
	require.Equal(t, "1\n", f.runShell(`touch new; find . -printf '%D\n' | sort -u | wc -l`))
}

func TestMountUsesTargetDescriptor(t *testing.T) {
	f := startMemoryFixture(t, map[string]string{"file": "data"})
	f.unmount()
	target, err := os.Open(f.root)
	require.NoError(t, err)
	elsewhere := createDirectory(t)
	link := f.root
	f.root += " moved"
	require.NoError(t, errors.Join(os.Rename(link, f.root), os.Symlink(elsewhere, link)))
	require.NoError(t, errors.Join(f.layer.Mount(context.Background(), f.getLower(), target, false), target.Close()))
	require.Equal(t, "data", f.readFile("file"))
	require.NoFileExists(t, filepath.Join(elsewhere, "file"))
	f.unmount()
	require.NoFileExists(t, f.getPath("file"))
}

func TestUnmountIsBusyWhileFileIsOpen(t *testing.T) {
	f := startMemoryFixture(t, map[string]string{"file": "data"})
	file := f.openFile("file", os.O_RDONLY)
	require.ErrorIs(t, f.layer.TryDetach(context.Background()), errcode.Busy)
	f.writeFile("new", "data")
	require.NoError(t, file.Close())
	f.unmount()
	require.False(t, f.layer.IsMounted())
	require.NotNil(t, f.takeCapture(CaptureOptions{FullScan: true}).Change)
}

func TestUnmountIgnoresPropagatedCopies(t *testing.T) {
	f := newMemoryFixture(t, map[string]string{"file": "data"})
	parent := filepath.Dir(f.root)
	require.NoError(t, errors.Join(
		unix.Mount(parent, parent, "", unix.MS_BIND, ""), unix.Mount("", parent, "", unix.MS_SHARED, ""),
	))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(parent, unix.MNT_DETACH)) })
	f.start(CreateOptions{})
	service := startProcess(t, exec.Command("unshare", "--mount", "--propagation", "slave", "bash"))
	require.True(t, service.runScript(fmt.Sprintf("test -f %q", f.getPath("file"))))
	f.unmount()
}

func TestDetachedOverlayBlocksUnmountAndMount(t *testing.T) {
	f := startMemoryFixture(t, nil)
	file := f.openFile("file", os.O_WRONLY|os.O_CREATE)
	require.NoError(t, f.layer.Detach())
	isAlive, err := f.layer.IsOverlayAlive()
	require.NoError(t, err)
	require.True(t, isAlive)
	f.reopenLayer()
	require.ErrorIs(t, f.mount(false), errcode.Busy)
	_, err = file.WriteString("late")
	require.NoError(t, errors.Join(err, file.Close(), f.mount(false)))
	require.Equal(t, "late", f.readFile("file"))
}

func TestOpenRootHidesSubmounts(t *testing.T) {
	f := startMemoryFixture(t, map[string]string{"directory/file": "data"})
	require.NoError(t, unix.Mount("tmpfs", f.getPath("directory"), "tmpfs", 0, ""))
	root, err := f.layer.OpenRoot()
	require.NoError(t, err)
	require.NoError(t, errors.Join(unix.Unlinkat(int(root.Fd()), "directory/file", 0), root.Close()))
	require.ErrorIs(t, f.layer.TryDetach(context.Background()), errcode.Busy)
	require.NoError(t, unix.Unmount(f.getPath("directory"), 0))
	require.NoFileExists(t, f.getPath("directory/file"))
}

func TestAttachedRootKeepsMountInPlace(t *testing.T) {
	f := startMemoryFixture(t, map[string]string{"file": "data"})
	root, err := f.layer.OpenAttachedRoot()
	require.NoError(t, err)
	require.NoError(t, unix.Faccessat(int(root.Fd()), "file", unix.F_OK, 0))
	require.ErrorIs(t, f.layer.TryDetach(context.Background()), errcode.Busy)
	require.True(t, f.layer.IsMounted())
	require.NoError(t, errors.Join(root.Close(), f.layer.TryDetach(context.Background())))
}

func TestCreateRejectsBadInput(t *testing.T) {
	f := startMemoryFixture(t, nil)
	f.writeFile("file", "kept")
	createLayer := func(id string, options CreateOptions) error {
		_, err := f.manager.Create(context.Background(), id, options)
		return err
	}
	require.ErrorIs(t, createLayer("../escape", CreateOptions{}), errcode.InvalidArgument)
	require.ErrorIs(t, createLayer("large", CreateOptions{MaxBytes: DefaultCapacityBytes + 1}), errcode.InvalidArgument)
	require.ErrorIs(t, createLayer(f.id, CreateOptions{}), errcode.AlreadyExists)
	f.layer.Close()
	require.Equal(t, errcode.AlreadyExists, errcode.Classify(createLayer(f.id, CreateOptions{})))
	f.reopenLayer()
	ids, err := f.manager.List()
	require.NoError(t, err)
	require.Equal(t, []string{f.id}, ids)
	require.Equal(t, "kept", f.readFile("file"))
}

func init() {
	childPrograms["print-startup-error"] = func(arguments []string) error {
		_, err := NewManager(context.Background(), Config{Directory: arguments[0]})
		fmt.Println(errcode.Classify(err), err)
		return nil
	}
}

func TestStartupNamesMissingPrivilege(t *testing.T) {
	rootMapping := []syscall.SysProcIDMap{{Size: 1}}
	for _, attributes := range []*syscall.SysProcAttr{
		{Credential: &syscall.Credential{Uid: otherUser, Gid: otherUser}},
		{Cloneflags: syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS, UidMappings: rootMapping, GidMappings: rootMapping},
	} {
		command := newChildCommand("print-startup-error", createDirectory(t))
		command.SysProcAttr = attributes
		require.Regexp(t, "^permission_denied .*run the host daemon as root", startProcess(t, command).readLine())
	}
}

func TestTryDetachIgnoresOtherNamespaces(t *testing.T) {
	f := startMemoryFixture(t, map[string]string{"directory/file": "data"})
	container := f.startContainer("directory")
	file := f.openFile("directory/file", os.O_RDONLY)
	require.ErrorIs(t, f.layer.TryDetach(t.Context()), errcode.Busy)
	require.NoError(t, errors.Join(file.Close(), f.layer.TryDetach(t.Context()), f.layer.SetReadOnly(t.Context())))
	require.NoFileExists(t, f.getPath("directory/file"))
	require.False(t, container.runScript(`echo -n rejected > file`))

	require.NoError(t, f.mount(false))
	require.True(t, container.runScript(`echo -n late > file`))
	require.Equal(t, "late", f.readFile("directory/file"))
	require.NoError(t, f.layer.TryDetach(t.Context()))
	for _, expected := range []bool{true, false} {
		isAlive, err := f.layer.IsOverlayAlive()
		require.NoError(t, err)
		require.Equal(t, expected, isAlive)
		container.kill()
	}
}

func TestDestroyLeavesNothing(t *testing.T) {
	for _, options := range []CreateOptions{{}, {MaxBytes: 64 << 20}} {
		for _, isReadOnly := range []bool{false, true} {
			f := newMemoryFixture(t, nil)
			f.start(options)
			neighbour := f.addLayers(1, CreateOptions{})[0]
			kept := neighbour.openFile("file", os.O_WRONLY|os.O_CREATE)
			f.createFiles("many", 100)
			file := f.openFile("file", os.O_WRONLY|os.O_CREATE)
			require.NoError(t, unix.Fallocate(int(file.Fd()), 0, 0, 32<<20))
			if isReadOnly {
				require.NoError(t, f.layer.SetReadOnly(t.Context()))
			}
			require.NoError(t, f.layer.Destroy())
			require.NoFileExists(t, f.getPath("file"))
			_, err := file.WriteString("late")
			require.Error(t, err)
			_, err = kept.WriteString("data")
			require.NoError(t, errors.Join(err, kept.Close()))
			require.Less(t, f.manager.shared.GetSpace().UsedBytes, int64(1<<20))
			_ = file.Close() // It fails in a volume that was shut down.

			require.ErrorIs(t, f.layer.Sync(1), errcode.NotFound)
			_, err = f.manager.Open(context.Background(), f.id)
			require.ErrorIs(t, err, errcode.NotFound)
			require.NoError(t, neighbour.layer.Destroy())
			require.Eventually(t, func() bool {
				images, _ := filepath.Glob(f.config.Directory + "/*/*")
				directories, _ := filepath.Glob(f.manager.shared.GetPath("*", "*"))
				return len(images)+len(directories) == 0
			}, conditionTimeout, time.Millisecond)
			f.stopManager()
			f.waitUntilImagesAreDetached()
		}
	}
}

func TestCommittedDeletionSurvivesAPowerLoss(t *testing.T) {
	f, disk := startSmallDiskFixture(t, "512M")
	neighbour := f.addLayers(1, CreateOptions{})[0]
	neighbour.writeFile("file", "data")
	require.NoError(t, neighbour.layer.Sync(1))
	require.NoError(t, errors.Join(neighbour.layer.Destroy(), f.manager.CommitDeletions()))
	f.cutPower(disk)
	ids, err := f.manager.List()
	require.NoError(t, err)
	require.Equal(t, []string{f.id}, ids)
}

func TestDestroyStopsWriterInContainer(t *testing.T) {
	f := startMemoryFixture(t, nil)
	container := f.startContainer("")
	require.True(t, container.runScript(`exec 3>log`))
	require.NoError(t, f.layer.Destroy())
	require.Eventually(t, func() bool { return !container.runScript(`echo x >&3 || touch new`) }, conditionTimeout,
		time.Millisecond)
}
