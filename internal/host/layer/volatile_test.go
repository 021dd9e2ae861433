package layer

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

func startVolatileFixture(t *testing.T, subdirectory string, options CreateOptions) (*fixture, *hostDisk) {
	disk := createHostDisk(t, "512M")
	f := newFixture(t, map[string]string{"file": "base"})
	f.config.Directory = filepath.Join(disk.path, subdirectory)
	f.isVolatile = true
	f.start(options)
	require.True(t, isVolatile(f.layer.root))
	f.runShell("chmod 600 file; echo new > new")
	require.NoError(t, f.layer.SyncCapture(f.verifyCheckpoint(), 1))
	return f, disk
}

func TestVolatileLayerIsNeverSavedAfterAPowerLoss(t *testing.T) {
	for _, test := range []struct {
		subdirectory string
		options      CreateOptions
	}{{"", CreateOptions{}}, {"image", CreateOptions{}}, {"image", CreateOptions{MaxBytes: 16 << 20}}} {
		t.Run(fmt.Sprint(test.subdirectory, test.options.MaxBytes), func(t *testing.T) {
			f, disk := startVolatileFixture(t, test.subdirectory, test.options)
			f.cutPower(disk)
			for range 2 { // The second manager finds no evidence of the power loss.
				require.ErrorIs(t, f.layer.CheckVolume(), ErrTorn)
				require.ErrorIs(t, f.layer.Sync(2), ErrTorn)
				f.reopenLayer()
			}
		})
	}
}

func TestVolatileLayerIsNeverSavedAfterARollback(t *testing.T) {
	f, _ := startVolatileFixture(t, "image", CreateOptions{})
	require.NoError(t, fd.Reconfigure(f.layer.volume.Root(), "abort"))
	f.reopenLayer()
	require.ErrorIs(t, f.layer.CheckVolume(), ErrTorn)
	require.NoError(t, f.layer.Detach())
}

func TestVolatileLayerOutlastsItsManagerAndItsOverlay(t *testing.T) {
	f, disk := startVolatileFixture(t, "image", CreateOptions{})
	f.reopenLayer()
	f.writeFile("unsynced", "data")
	f.unmount()
	require.NoError(t, f.mount(false))
	require.True(t, isVolatile(f.layer.root))
	f.writeFile("later", "data")
	require.NoError(t, f.layer.SyncCapture(f.verifyCheckpoint(), 2))

	f.writeFile("last", "data")
	f.unmount()
	require.NoError(t, errors.Join(f.layer.EndVolatility(), f.layer.volume.Commit()))
	f.cutPower(disk)
	require.NoError(t, f.layer.CheckVolume())
	require.Equal(t, "data", f.readFile("last"))
}

// A worker's replacement unmounts such an image, as for a layer that waits for its check after an unmount.
func TestOwnImageWithNoOverlayOutlastsItsManager(t *testing.T) {
	f, _ := startVolatileFixture(t, "image", CreateOptions{MaxBytes: 16 << 20})
	f.runShell("fallocate -l 1M preallocated")
	f.unmount()
	imagePath := f.layer.imagePath
	f.stopManager()
	require.Eventually(t, func() bool { return len(listLoopImages(t, filepath.Dir(imagePath))) == 0 },
		conditionTimeout, time.Millisecond)
	f.reopenLayer()
	require.NoError(t, f.layer.CheckVolume())
	require.Empty(t, f.layer.GetSuspectName())
	f.crashManager()
	require.NoError(t, f.layer.CheckVolume(), "a crash after the clean stop has torn the layer")
	require.Empty(t, f.layer.GetSuspectName())
}

// crashManager drops the layer's descriptors as the exit of a killed worker does, and opens the layer again.
func (f *fixture) crashManager() {
	require.True(f, f.layer.markClosed())
	f.layer.closeDescriptors()
	f.manager.setLayer(f.id, nil)
	require.Eventually(f, func() bool { return len(listLoopImages(f, filepath.Dir(f.layer.imagePath))) == 0 },
		conditionTimeout, time.Millisecond)
	f.reopenLayer()
}

func TestOwnImageWithNoOverlayOutlastsCrashesUntilItTakesWrites(t *testing.T) {
	f, disk := startVolatileFixture(t, "image", CreateOptions{MaxBytes: 16 << 20})
	f.runShell("fallocate -l 1M preallocated; echo data > unsynced")
	require.NoError(t, f.layer.SetReadOnly(t.Context()))
	f.unmount()
	for range 2 {
		f.crashManager()
		require.NoError(t, f.layer.CheckVolume())
		require.Empty(t, f.layer.GetSuspectName())
	}
	require.NoError(t, f.mount(false))
	require.Equal(t, "data\n", f.readFile("unsynced"))
	require.NoError(t, f.layer.SyncCapture(f.verifyCheckpoint(), 2))
	f.cutPower(disk)
	require.ErrorIs(t, f.layer.CheckVolume(), ErrTorn)
}

func TestOwnImageOutlastsACrashBeforeItsOverlayIsRegistered(t *testing.T) {
	f, _ := startVolatileFixture(t, "image", CreateOptions{MaxBytes: 16 << 20})
	f.unmount()
	lower := f.getLower()
	lower.BeforeAttach = func() error { return errors.ErrUnsupported }
	require.ErrorIs(t, f.layer.Mount(t.Context(), lower, nil, false), errors.ErrUnsupported)
	require.True(t, isVolatile(f.layer.root))
	f.crashManager()
	require.NoError(t, f.layer.CheckVolume())
	require.NoError(t, f.mount(false))
	require.Equal(t, "new\n", f.readFile("new"))
}

func TestOwnImageIsTornByAPowerLossAfterItBecomesWritableAgain(t *testing.T) {
	f, disk := startVolatileFixture(t, "image", CreateOptions{MaxBytes: 16 << 20})
	require.NoError(t, f.layer.SetReadOnly(t.Context()))
	f.layer.RecordStop()
	f.reopenLayer()
	require.NoError(t, f.layer.SetWritable(t.Context()))
	require.NoError(t, f.layer.SyncCapture(f.verifyCheckpoint(), 2))
	f.cutPower(disk)
	require.ErrorIs(t, f.layer.CheckVolume(), ErrTorn)
}
