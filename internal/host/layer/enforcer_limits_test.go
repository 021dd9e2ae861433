//go:build failpoint

package layer

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/host/layer/immutable"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

func TestSealStopsWritesToAnOverlayThatLeftEveryNamespaceEarlier(t *testing.T) {
	f := newFixture(t, nil)
	f.pinRegistry()
	f.start(CreateOptions{})
	writer := f.openFile("open", os.O_WRONLY|os.O_CREATE)
	_, err := writer.WriteString("data") // A stopped Manager leaves no space for a new block.
	require.NoError(t, errors.Join(err, unix.Unmount(f.root, unix.MNT_DETACH)))
	f.stopManager()
	enforcer := Enforcer{Directory: f.config.Directory, RegistryDirectory: f.config.RegistryDirectory}
	defer enforcer.Close()
	require.True(t, enforcer.HasOverlays(), "the watchdog would exit")
	require.NoError(t, enforcer.SetAllReadOnly(t.Context()))
	_, err = writer.WriteAt([]byte("late"), 0)
	require.Error(t, err, "a write succeeded after the switch")
	require.ErrorIs(t, err, unix.EPERM)

	f.reopenLayer()
	require.NoError(t, f.layer.Destroy())
	f.stopManager()
	require.NoDirExists(t, f.config.RegistryDirectory)
}

func TestSealSkipsAnOverlayThatWasDetachedReadOnly(t *testing.T) {
	f := newFixture(t, nil)
	f.pinRegistry()
	f.start(CreateOptions{})
	f.openFile("open", os.O_WRONLY|os.O_CREATE)
	enforcer := Enforcer{Directory: f.config.Directory, RegistryDirectory: f.config.RegistryDirectory}
	require.True(t, enforcer.HasOverlays())
	require.NoError(t, errors.Join(f.layer.SetReadOnly(t.Context()), f.layer.Detach()))
	require.False(t, enforcer.HasOverlays())
	f.stopManager()
	require.NoDirExists(t, f.config.RegistryDirectory)
}

func TestLargeLayerLosesItsUnmarkedFlagsInTheBackground(t *testing.T) {
	f := startMemoryFixture(t, nil)
	f.createFiles("many", maxAwaitedFileCount+1)
	f.writeFile("flagged", "data")
	upper, err := fd.OpenBeneath(f.layer.root, "upper/flagged")
	require.NoError(t, err)
	defer fd.Close(upper)

	// The flag appears after the bounded search, so only the other one can find it.
	f.manager.flagSearchMutex.Lock()
	err = f.layer.useMount(func() error {
		f.layer.mayHaveUnmarkedFlags = true
		return errors.Join(f.layer.findUnmarkedFlags(t.Context()), immutable.SetFlags(upper, immutable.Flag, true))
	})
	writeErr := os.WriteFile(f.getPath("flagged"), nil, 0o644)
	f.manager.flagSearchMutex.Unlock()
	require.NoError(t, err)
	require.ErrorIs(t, writeErr, unix.EPERM)
	require.Eventually(t, func() bool { return os.WriteFile(f.getPath("flagged"), nil, 0o644) == nil },
		conditionTimeout, time.Millisecond)
}

func TestFlagOfAJobOutlastsTheSearchForUnmarkedFlags(t *testing.T) {
	f := startFixture(t, nil)
	f.writeFile("protected", "data")
	file := f.openFile("protected", os.O_RDONLY)
	require.NoError(t, errors.Join(immutable.SetFlags(int(file.Fd()), immutable.Flag, true), file.Close()))
	f.stopManager()
	require.NoError(t, unix.Unmount(f.root, unix.MNT_DETACH))
	f.reopenLayer()
	require.Eventually(t, func() bool {
		isAlive, err := f.layer.IsOverlayAlive()
		return err == nil && !isAlive
	}, conditionTimeout, time.Millisecond)
	require.NoError(t, f.mount(false))
	require.ErrorIs(t, os.WriteFile(f.getPath("protected"), nil, 0o644), unix.EPERM)
}

func TestPowerLossDuringASealLeavesNoImmutableFile(t *testing.T) {
	failpoints := t.TempDir()
	t.Setenv("TINE_FAILPOINT_DIR", failpoints)
	f := startFixture(t, nil)
	writer := f.openFile("open", os.O_WRONLY|os.O_CREATE)
	require.NoError(t, f.layer.Sync(1))
	enforcer := Enforcer{Directory: f.config.Directory}
	defer enforcer.Close()
	require.NoError(t, enforcer.Prepare(t.Context()))
	shared := enforcer.images[SharedImageName]
	f.stopManager()

	pausePath := failpoints + "/enforcer-before-flag-marker.pause"
	require.NoError(t, os.WriteFile(pausePath, nil, 0o600))
	switchErr := make(chan error, 1)
	go func() { switchErr <- enforcer.SetAllReadOnly(t.Context()) }()
	require.Eventually(t, func() bool {
		flags, err := unix.IoctlGetUint32(int(writer.Fd()), unix.FS_IOC_GETFLAGS)
		return err == nil && flags&immutable.Flag != 0
	}, conditionTimeout, time.Millisecond)
	require.NoError(t, errors.Join(shared.Sync(), shared.Shutdown(), os.Remove(pausePath)))
	<-switchErr        // The result of a process that loses power is irrelevant.
	_ = writer.Close() // The volume is shut down.
	enforcer.Close()
	require.NoError(t, unix.Unmount(f.root, unix.MNT_DETACH))

	f.reopenLayer()
	require.NoError(t, errors.Join(f.mount(false), f.layer.SetWritable(t.Context())))
	err := os.WriteFile(f.getPath("open"), nil, 0o644)
	require.NotErrorIs(t, err, unix.EPERM, "the file is still immutable")
	require.NoError(t, err)
}

func TestSealStopsChangesThroughADirectoryDescriptorOfADetachedOverlay(t *testing.T) {
	f := newFixture(t, nil)
	f.pinRegistry()
	f.start(CreateOptions{})
	require.NoError(t, os.Mkdir(f.getPath("output"), 0o755))
	f.writeFile("output/unsaved", "data")
	directory := f.openFile("output", os.O_RDONLY)
	require.NoError(t, unix.Unmount(f.root, unix.MNT_DETACH))
	f.stopManager()
	enforcer := Enforcer{Directory: f.config.Directory, RegistryDirectory: f.config.RegistryDirectory}
	defer enforcer.Close()
	require.NoError(t, enforcer.SetAllReadOnly(t.Context()))
	require.Error(t, unix.Unlinkat(int(directory.Fd()), "unsaved", 0), "a deletion succeeded after the switch")
	require.True(t, enforcer.HasOverlays(), "the watchdog would exit")
}
