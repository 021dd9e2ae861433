package layer

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/dev/knownbug"
	"github.com/nuvola-labs/tine/internal/host/layer/immutable"
)

func TestTrustedAttributeOfAnyEntryGivesAWarning(t *testing.T) {
	f := startMemoryFixture(t, map[string]string{"directory/file": "data"})
	f.runShell("ln -s target link; touch directory/file; mv directory moved")
	require.Empty(t, f.saveCheckpoint().ListWarnings())
	for path, name := range map[string]string{
		"moved": "trusted.overlay.opaque", "moved/file": "trusted.overlay.whiteout", "link": "trusted.example",
	} {
		require.NoError(t, unix.Lsetxattr(f.getPath(path), name, []byte("y"), 0))
		require.Contains(t, strings.Join(f.saveCheckpoint().ListWarnings(), "\n"), `"./`+path+`"`)
		require.NoError(t, unix.Lremovexattr(f.getPath(path), name))
		require.Empty(t, f.saveCheckpoint().ListWarnings())
	}
}

func TestJobFlagOutlastsTheReadOnlySwitch(t *testing.T) {
	const message = "the job's immutable file is writable"
	if knownbug.ExpectFailure(t, "outage-clears-job-flags", message) {
		return
	}
	f := startMemoryFixture(t, nil)
	f.writeFile("protected", "data")
	protected := f.openFile("protected", os.O_RDONLY)
	require.NoError(t, immutable.SetFlags(int(protected.Fd()), immutable.Flag, true))
	require.ErrorIs(t, os.Truncate(protected.Name(), 0), unix.EPERM)
	f.openFile("log", os.O_WRONLY|os.O_CREATE) // With a writer, the switch uses the flags.
	require.NoError(t, errors.Join(f.layer.SetReadOnly(t.Context()), f.layer.SetWritable(t.Context())))
	require.ErrorIs(t, os.Truncate(protected.Name(), 0), unix.EPERM, message)
}

func TestCopyUpKeepsAnMtimeOutsideTheRangeOfExt4(t *testing.T) {
	const message = "chmod has changed the saved mtime"
	if knownbug.ExpectFailure(t, "mtime-outside-ext4-range", message) {
		return
	}
	f := newMemoryFixture(t, nil)
	require.NoError(t, unix.Mount("lower", f.lower, "tmpfs", 0, "size=1m"))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(f.lower, unix.MNT_DETACH)) })
	writeFile(t, f.lower+"/file", "data")
	year3000 := unix.Timespec{Sec: 32503680000}
	require.NoError(t, unix.UtimesNano(f.lower+"/file", []unix.Timespec{year3000, year3000}))
	f.start(CreateOptions{})
	require.NoError(t, os.Chmod(f.getPath("file"), 0o600))
	f.saveCheckpoint()
	require.Equal(t, f.readSnapshot(f.base)["file"].ModTime, f.readHead()["file"].ModTime, message)
}

// signaledChmodScript changes the mode of file while a timer of the kernel sends a signal every 0.5 ms.
const signaledChmodScript = `/usr/bin/python3 - <<'END'
import os, signal
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.0005, 0.0005)
try:
    os.chmod("file", 0o600)
finally:
    signal.setitimer(signal.ITIMER_REAL, 0)
END`

func TestSignalDoesNotInterruptACopyUp(t *testing.T) {
	if knownbug.ExpectFailure(t, "signal-restarts-copy-up", "InterruptedError") {
		return
	}
	startMemoryFixture(t, map[string]string{"file": strings.Repeat("x", 64<<20)}).runShell(signaledChmodScript)
}
