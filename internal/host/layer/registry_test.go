package layer

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// pinRegistry precedes start, and makes the registry outlast each Manager, as that of a daemon does.
func (f *fixture) pinRegistry() {
	f.config.RegistryDirectory = filepath.Join(filepath.Dir(f.lower), "registry")
	f.Cleanup(func() { require.NoError(f, overlay.UnpinRegistry(f.config.RegistryDirectory)) })
}

func TestLazilyUnmountedOverlayReturnsToItsPathUnderTheNextManager(t *testing.T) {
	f := newMemoryFixture(t, nil)
	f.pinRegistry()
	f.start(CreateOptions{})
	writer := f.openFile("open", os.O_WRONLY|os.O_CREATE)
	require.NoError(t, errors.Join(unix.Unmount(f.root, unix.MNT_DETACH), f.layer.SetReadOnly(t.Context())))
	f.reopenLayer()
	require.False(t, f.layer.IsMounted())
	require.NoError(t, errors.Join(f.layer.SelectMount(f.root, true), f.mount(false)))
	_, err := writer.WriteString("resumed")
	require.NoError(t, err)
	require.Equal(t, "resumed", f.readFile("open"))
}

func TestNewMountNamespaceHasNoCopyOfTheRegistry(t *testing.T) {
	f := newMemoryFixture(t, nil)
	f.pinRegistry()
	f.start(CreateOptions{})
	table, err := exec.Command("unshare", "--mount", "cat", "/proc/self/mountinfo").Output()
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(table), " "+getSource(f.id)+" "))
	require.NotContains(t, string(table), f.config.RegistryDirectory+"/")
}

func TestRegistryKeepsNoOtherFilesystemAndNoDeletedLayer(t *testing.T) {
	f := newMemoryFixture(t, nil)
	f.pinRegistry()
	f.start(CreateOptions{})
	proc, err := fd.OpenDirectory(unix.AT_FDCWD, "/proc")
	require.NoError(t, err)
	defer fd.Close(proc)
	var table []byte
	require.NoError(t, fd.RunInLinkedMountNamespace(f.config.RegistryDirectory+"/namespace", func() (err error) {
		if err := unix.Fchdir(proc); err != nil {
			return err
		}
		table, err = os.ReadFile("thread-self/mountinfo")
		return err
	}))
	require.Equal(t, 2, strings.Count(string(table), "\n"), "expected the root and one overlay:\n%s", table)

	path := f.manager.shared.GetPath(LayersDirectory, f.id)
	f.layer.Close()
	require.NoError(t, errors.Join(unix.Unmount(f.root, 0), os.RemoveAll(path)))
	f.stopManager()
	require.DirExists(t, f.config.RegistryDirectory)
	f.startManager()
	f.stopManager()
	require.NoDirExists(t, f.config.RegistryDirectory)
}

func TestMountBelowAnAdoptedOverlayDoesNotReachTheRegistry(t *testing.T) {
	f := startMemoryFixture(t, map[string]string{"directory/file": "base"})
	require.NoError(t, unix.Mount("", f.root, "", unix.MS_SHARED, ""))
	f.reopenLayer()
	require.NoError(t, unix.Mount("other", f.getPath("directory"), "tmpfs", 0, "size=4k"))
	registered := f.manager.registry.Find(f.layer.getOverlayName())
	require.True(t, registered.IsOpen())
	defer registered.Close()
	require.NoError(t, unix.Faccessat(registered.GetDescriptor(), "directory/file", unix.F_OK, 0))
}
