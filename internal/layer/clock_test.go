package layer

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/layer/overlay"
	"github.com/nuvola-labs/tine/internal/layer/volume"
)

// ext4 with 128-byte inodes keeps whole seconds, so on any kernel it has the coarse ctimes of those before 6.13.
func TestEditWithinOneClockTickIsSaved(t *testing.T) {
	f := newMemoryFixture(t, nil)
	require.NoError(t, os.Chtimes(f.lower, time.Time{}, time.Unix(1e9, 0)))
	f.startManager()
	f.manager.features.clock.Resolution = time.Second
	seed := createDirectory(t)
	require.NoError(t, errors.Join(os.Mkdir(seed+"/"+overlay.UpperDirectory, 0o755), os.Mkdir(seed+"/"+overlay.WorkDirectory, 0o755)))
	path := f.manager.getImagePath(f.id)
	runCommand(t, "mkfs.ext4", "-q", "-b", "4096", "-I", "128", "-d", seed, path, "256M")
	opened, err := volume.Open(context.Background(), path)
	require.NoError(t, err)
	err = (&Layer{volume: opened}).updateRecord(func(stored *record) { *stored = record{Version: recordVersion, ID: f.id} })
	opened.Close()
	require.NoError(t, err)
	f.base = f.importDirectory(f.lower)
	f.head = f.base
	f.layer, err = f.manager.Open(context.Background(), f.id)
	require.NoError(t, errors.Join(err, f.mount(false)))

	for _, data := range []string{"1", "2", "3"} {
		f.writeFile("file", data)
		var stat unix.Stat_t
		require.NoError(t, unix.Stat(f.getPath("file"), &stat))
		require.Zero(t, stat.Ctim.Nsec)
		f.saveCheckpoint()
		require.Equal(t, data, f.readHead()["file"].Data)
	}
}
