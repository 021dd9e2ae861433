package gate

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestProbeFindsWritersAndAdmitsNonblockingOpens(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte("data"), 0o600))
	file, err := os.Open(path)
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()

	var g Gate
	require.NoError(t, g.ProbeWriters(int(file.Fd()), func(hasWriter func() (bool, error)) error {
		requireWriter := func(expected bool) {
			actual, err := hasWriter()
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
		requireWriter(false)
		writer, err := unix.Open(path, unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
		require.NoError(t, err)
		requireWriter(true)
		memory, err := unix.Mmap(writer, 0, 1, unix.PROT_WRITE, unix.MAP_SHARED)
		require.NoError(t, err)
		require.NoError(t, unix.Close(writer))
		requireWriter(true)
		require.NoError(t, unix.Munmap(memory))
		requireWriter(false)
		return nil
	}))
}
