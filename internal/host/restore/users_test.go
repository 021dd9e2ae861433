package restore

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

func TestDirectoryThatOnlyTheDaemonHasOpenIsNotInUse(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, unix.Mount("tmpfs", root, "tmpfs", 0, ""))
	defer func() { require.NoError(t, unix.Unmount(root, unix.MNT_DETACH)) }()
	require.NoError(t, os.Mkdir(root+"/job", 0o755))
	require.NoError(t, os.Mkdir(root+"/daemon", 0o755))
	job := exec.Command("sleep", "infinity")
	job.Dir = root + "/job"
	require.NoError(t, job.Start())
	defer func() {
		require.NoError(t, job.Process.Kill())
		require.Error(t, job.Wait())
	}()
	directory, err := os.Open(root + "/daemon")
	require.NoError(t, err)
	defer closeFile(directory)

	device, _ := fd.GetIdentity(getDescriptor(directory))
	found, err := findUsers(device)
	require.NoError(t, err)
	require.True(t, found.isUsed("job"))
	require.False(t, found.isUsed("daemon"))
}
