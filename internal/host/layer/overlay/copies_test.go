package overlay

import (
	"bufio"
	"crypto/rand"
	"errors"
	"os"
	"os/exec"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// startIdleProcess runs script, which may end in a command that runs its arguments, and then stays.
func startIdleProcess(t *testing.T, script string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), "sh", "-ec", script+" sh -c 'echo; exec sleep 600'")
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test kills it.
	require.True(t, bufio.NewScanner(output).Scan())
	return command
}

func TestCopyIsFoundAfterAnyProcessOfItsNamespaceExits(t *testing.T) {
	for exitingIndex := range 2 {
		name := Name{Source: rand.Text()}
		path := t.TempDir()
		first := startIdleProcess(t, `exec unshare --mount --propagation private sh -ec 'cd `+path+`; mkdir a b
			mount -t overlay -o lowerdir=a:b `+name.Source+` `+path+`; cd `+path+`; exec "$@"' sh`)
		second := startIdleProcess(t, "exec nsenter --mount --wd --target "+strconv.Itoa(first.Process.Pid))
		copies, err := findMounts(name)
		require.NoError(t, err)
		require.Len(t, copies, 1)

		exiting := []*exec.Cmd{first, second}[exitingIndex]
		require.NoError(t, exiting.Process.Kill())
		require.Error(t, exiting.Wait())
		_, err = selectUnusedCopies(copies, path)
		require.ErrorIs(t, err, errcode.Busy)
		mount := copies[0].open()
		require.True(t, mount.IsOpen())
		mount.Close()
	}
}

// It replaces a variable of the package, so it is not parallel.
func TestProcessesAreSearchedOnlyForACopyThatStays(t *testing.T) {
	var searchCount int
	namespaceReader.Read = func(isSelected func(mountRecord) bool) ([]mountRecord, error) {
		searchCount++
		return readAllNamespaces(isSelected)
	}
	defer func() { namespaceReader.Read = readAllNamespaces }()
	registry, err := CreateRegistry()
	require.NoError(t, err)
	defer registry.Close()
	name := Name{Source: rand.Text()}
	root, err := fd.CreateMount("overlay", 0, "source="+name.Source, "lowerdir="+t.TempDir()+":"+t.TempDir())
	require.NoError(t, err)
	mount, err := registry.Add(name, &Mount{name: name, root: root})
	require.NoError(t, err)
	registered := Registered{Name: name, Mount: registry.Find(name), IsOldest: true}
	defer registered.Mount.Close()

	// The sandbox is a slave of parent, which it has at two paths.
	parent, alias, container := t.TempDir(), t.TempDir(), t.TempDir()
	require.NoError(t, unix.Mount("parent", parent, "tmpfs", 0, ""))
	defer func() { require.NoError(t, unix.Unmount(parent, unix.MNT_DETACH)) }()
	require.NoError(t, unix.Mount("", parent, "", unix.MS_SHARED, ""))
	startIdleProcess(t, `exec unshare --mount --propagation slave sh -ec 'mount --bind `+parent+` `+alias+`
		exec "$@"' sh`)
	path := parent + "/job"
	require.NoError(t, os.Mkdir(path, 0o755))
	target, err := os.Open(path)
	require.NoError(t, err)
	require.NoError(t, errors.Join(mount.Attach(target), target.Close()))
	require.NoError(t, registered.CheckCopiesBeforeDetach(path))
	require.Zero(t, searchCount)

	require.NoError(t, unix.Mount(path, container, "", unix.MS_BIND, ""))
	require.ErrorIs(t, registered.CheckCopiesBeforeDetach(path), errcode.Busy)
	require.NoError(t, mount.TryDetach())
	require.ErrorIs(t, registered.CheckCopiesUnused(path), errcode.Busy)
	require.Equal(t, 2, searchCount)

	require.NoError(t, unix.Unmount(container, 0))
	require.NoError(t, registered.CheckCopiesUnused(path))
	require.Equal(t, 2, searchCount)
}
