//go:build failpoint

package layer

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/knownbug"
	"github.com/nuvola-labs/tine/internal/layer/immutable"
)

func TestSealStopsWritesToAnOverlayThatLeftEveryNamespaceEarlier(t *testing.T) {
	if knownbug.ExpectFailure(t, "watchdog-exits-after-host-umount", "a write succeeded after the seal") {
		return
	}
	f := startFixture(t, nil)
	writer := f.openFile("open", os.O_WRONLY|os.O_CREATE)
	_, err := writer.WriteString("data") // A stopped Manager leaves no space for a new block.
	require.NoError(t, errors.Join(err, unix.Unmount(f.root, unix.MNT_DETACH)))
	f.stopManager()
	sealer := Sealer{Directory: f.config.Directory}
	defer sealer.Close()
	sealer.TrackOverlays()
	require.NoError(t, sealer.Seal(t.Context()))
	_, err = writer.WriteAt([]byte("late"), 0)
	require.Error(t, err, "a write succeeded after the seal")
	require.ErrorIs(t, err, unix.EPERM)
}

func TestPowerLossDuringASealLeavesNoImmutableFile(t *testing.T) {
	if knownbug.ExpectFailure(t, "power-loss-in-seal-leaves-immutable-file", "the file is still immutable") {
		return
	}
	failpoints := t.TempDir()
	t.Setenv("TINE_FAILPOINT_DIR", failpoints)
	f := startFixture(t, nil)
	writer := f.openFile("open", os.O_WRONLY|os.O_CREATE)
	require.NoError(t, f.layer.Sync(1))
	sealer := Sealer{Directory: f.config.Directory}
	defer sealer.Close()
	require.NoError(t, sealer.Prepare(t.Context()))
	shared := sealer.images[SharedImageName]
	f.stopManager()

	pausePath := failpoints + "/seal-before-flag-marker.pause"
	require.NoError(t, os.WriteFile(pausePath, nil, 0o600))
	sealErr := make(chan error, 1)
	go func() { sealErr <- sealer.Seal(t.Context()) }()
	require.Eventually(t, func() bool {
		flags, err := unix.IoctlGetUint32(int(writer.Fd()), unix.FS_IOC_GETFLAGS)
		return err == nil && flags&immutable.Flag != 0
	}, conditionTimeout, time.Millisecond)
	require.NoError(t, errors.Join(shared.Sync(), shared.Shutdown(), os.Remove(pausePath)))
	<-sealErr          // The result of a process that loses power is irrelevant.
	_ = writer.Close() // The volume is shut down.
	sealer.Close()
	require.NoError(t, unix.Unmount(f.root, unix.MNT_DETACH))

	f.reopenLayer()
	require.NoError(t, errors.Join(f.mount(false), f.layer.SetWritable(t.Context())))
	err := os.WriteFile(f.getPath("open"), nil, 0o644)
	require.NotErrorIs(t, err, unix.EPERM, "the file is still immutable")
	require.NoError(t, err)
}
