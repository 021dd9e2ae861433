package mounttable

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// startShellInNamespace returns a function that runs a script in a private copy of the mount namespace.
func startShellInNamespace(t *testing.T) (runScript func(script string), stop func()) {
	command := exec.CommandContext(t.Context(), "unshare", "--mount", "--propagation", "private", "sh", "-e")
	command.Stderr = os.Stderr
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	lines := bufio.NewScanner(output)
	runScript = func(script string) {
		_, err := io.WriteString(input, script+"\necho\n")
		require.NoError(t, err)
		require.True(t, lines.Scan(), script)
	}
	runScript("true")
	return runScript, func() {
		require.NoError(t, input.Close())
		require.NoError(t, command.Wait())
	}
}

// mountOverlay returns a new overlay that has the subdirectory "inner".
func mountOverlay(t *testing.T) (path string, device uint64) {
	directory := t.TempDir()
	for _, name := range []string{"first/inner", "second", "overlay"} {
		require.NoError(t, os.MkdirAll(filepath.Join(directory, name), 0o755))
	}
	path = directory + "/overlay"
	options := fmt.Sprintf("lowerdir=%[1]s/first:%[1]s/second", directory)
	require.NoError(t, unix.Mount("test", path, "overlay", 0, options))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(path, unix.MNT_DETACH)) })
	var stat unix.Stat_t
	require.NoError(t, unix.Stat(path, &stat))
	return path, stat.Dev
}

func listMountPoints(t *testing.T, device uint64) []string {
	return listMountPointsAfter(t, device, 0)
}

func listMountPointsAfter(t *testing.T, device, afterID uint64) (mountPoints []string) {
	refs, err := FindOverlayMounts(device, afterID)
	require.NoError(t, err)
	for _, ref := range refs {
		info, _, err := ref.ReadInfo()
		require.NoError(t, err)
		mountPoints = append(mountPoints, info.Mountpoint)
	}
	return mountPoints
}

func TestOverlayMountsAreFoundInEveryNamespace(t *testing.T) {
	path, device := mountOverlay(t)
	target := t.TempDir()
	require.ElementsMatch(t, []string{path}, listMountPoints(t, device))

	runScript, stop := startShellInNamespace(t)
	require.ElementsMatch(t, []string{path, path}, listMountPoints(t, device))
	runScript("mount --bind " + path + "/inner " + target + "; umount " + path)
	require.ElementsMatch(t, []string{path, target}, listMountPoints(t, device))
	runScript("mount -t tmpfs cover " + target)
	require.ElementsMatch(t, []string{path, target}, listMountPoints(t, device))
	// Only the shell's built-in commands work after this.
	runScript("umount " + target + "; cd " + target + "; pivot_root . .")
	require.ElementsMatch(t, []string{path, "/"}, listMountPoints(t, device))
	stop()
	require.ElementsMatch(t, []string{path}, listMountPoints(t, device))
}

// A container runtime clones a mount long before it attaches the clone, whose id is then not the highest.
func TestMountIsFoundIfItIsAttachedAfterLaterOnes(t *testing.T) {
	path, device := mountOverlay(t)
	clone, err := fd.CloneMount(unix.AT_FDCWD, path, 0, unix.MS_PRIVATE)
	require.NoError(t, err)
	defer fd.Close(clone)
	// More mounts follow than one listmount returns.
	const laterCount = 300
	stack := t.TempDir()
	for range laterCount {
		require.NoError(t, unix.Mount("later", stack, "tmpfs", 0, ""))
		t.Cleanup(func() { require.NoError(t, unix.Unmount(stack, unix.MNT_DETACH)) })
	}
	laterPath, laterDevice := mountOverlay(t)
	require.ElementsMatch(t, []string{laterPath}, listMountPoints(t, laterDevice))
	require.ElementsMatch(t, []string{path}, listMountPoints(t, device))

	target := t.TempDir()
	require.NoError(t, unix.MoveMount(clone, "", unix.AT_FDCWD, target, unix.MOVE_MOUNT_F_EMPTY_PATH))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(target, unix.MNT_DETACH)) })
	require.ElementsMatch(t, []string{path, target}, listMountPoints(t, device))
}

func TestPassThatSkipsOlderMountsHidesNoneFromTheNext(t *testing.T) {
	oldPath, oldDevice := mountOverlay(t)
	require.ElementsMatch(t, []string{oldPath}, listMountPoints(t, oldDevice))
	oldTarget := t.TempDir()
	require.NoError(t, unix.Mount(oldPath, oldTarget, "", unix.MS_BIND, ""))
	path, device := mountOverlay(t)
	root, err := fd.OpenDirectory(unix.AT_FDCWD, path)
	require.NoError(t, err)
	defer fd.Close(root)
	_, stop := startShellInNamespace(t)
	require.ElementsMatch(t, []string{path}, listMountPointsAfter(t, device, GetUniqueID(root)))
	stop()

	require.ElementsMatch(t, []string{oldPath, oldTarget}, listMountPoints(t, oldDevice))
	require.NoError(t, unix.Unmount(oldTarget, 0))
	require.Empty(t, listMountPointsAfter(t, device, GetUniqueID(root)))
	require.ElementsMatch(t, []string{oldPath}, listMountPoints(t, oldDevice))
}
