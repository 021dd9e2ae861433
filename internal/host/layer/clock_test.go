package layer

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// ext4 with 128-byte inodes keeps whole seconds, so on any kernel it has the coarse ctimes of those before 6.13.
func startWithWholeSecondTimestamps(t *testing.T) *fixture {
	disk := createHostDisk(t, "256M", "-I", "128")
	f := newFixture(t, nil)
	f.config.Directory = disk.path
	require.NoError(t, os.Chtimes(f.lower, time.Time{}, time.Unix(1e9, 0)))
	// Release 0.2.0 accepted such a device, and may have left layers on it.
	require.NoError(t, os.MkdirAll(filepath.Join(disk.path, LayersDirectory, "earlier"), 0o700))
	f.start(CreateOptions{})
	return f
}

func TestEditWithinOneClockTickIsSaved(t *testing.T) {
	f := startWithWholeSecondTimestamps(t)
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

// Since Linux 6.13, a fine-grained timestamp on any filesystem raises the floor of every later one. In the first
// milliseconds of a second, a ctime can therefore be ahead of CLOCK_REALTIME_COARSE.
func TestEditAheadOfTheCoarseClockIsSaved(t *testing.T) {
	f := startWithWholeSecondTimestamps(t)
	other, err := os.Create(filepath.Join(t.TempDir(), "other"))
	require.NoError(t, err)
	defer func() { require.NoError(t, other.Close()) }()
	f.writeFile("file", "0")
	f.saveCheckpoint()

	for range 2 {
		nextSecond := time.Now().Truncate(time.Second).Add(time.Second)
		for time.Now().Before(nextSecond) {
			time.Sleep(time.Until(nextSecond) - 2*time.Millisecond)
		}
		for range 2 { // A change after a stat in the same tick gets a fine-grained timestamp.
			_, statErr := other.Stat()
			require.NoError(t, errors.Join(statErr, other.Chmod(0o600)))
		}
		for _, data := range []string{"1", "2"} {
			f.writeFile("file", data)
			f.saveCheckpoint()
			require.Equal(t, data, f.readHead()["file"].Data)
		}
	}
}
