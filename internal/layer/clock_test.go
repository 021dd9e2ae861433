package layer

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/errcode"
)

// ext4 with 128-byte inodes keeps whole seconds, so on any kernel it has the coarse ctimes of those before 6.13.
func TestEditWithinOneClockTickIsSaved(t *testing.T) {
	disk := createHostDisk(t, "256M", "-I", "128")
	f := newFixture(t, nil)
	f.config.Directory = disk.path
	require.NoError(t, os.Chtimes(f.lower, time.Time{}, time.Unix(1e9, 0)))
	// Release 0.2.0 accepted such a device, and may have left layers on it.
	require.NoError(t, os.MkdirAll(filepath.Join(disk.path, LayersDirectory, "earlier"), 0o700))
	f.start(CreateOptions{})

	for _, data := range []string{"1", "2", "3"} {
		f.writeFile("file", data)
		var stat unix.Stat_t
		require.NoError(t, unix.Stat(f.getPath("file"), &stat))
		require.Zero(t, stat.Ctim.Nsec)
		f.saveCheckpoint()
		require.Equal(t, data, f.readHead()["file"].Data)
	}
}

func TestEmptyDeviceWithWholeSecondTimestampsIsRejected(t *testing.T) {
	manager, err := NewManager(t.Context(), newTestConfig(createHostDisk(t, "256M", "-I", "128").path))
	if err == nil {
		require.NoError(t, manager.Close())
	}
	require.ErrorIs(t, err, errcode.Unsupported)
	require.ErrorContains(t, err, "mkfs.ext4 -I 256")
}
