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
	const appendFlag, bothFlags = 0x20, 0x20 | immutable.Flag
	f := startMemoryFixture(t, nil)
	f.runShell("mkdir directory; touch immutable appended both plain job-lock")
	expectedFlags := map[string]uint32{
		"immutable": immutable.Flag, "appended": appendFlag, "both": bothFlags, "plain": 0,
		"job-lock": immutable.Flag, "directory": appendFlag,
	}
	useFile := func(name string, use func(file int)) {
		file, err := os.Open(f.getPath(name))
		require.NoError(t, err)
		use(int(file.Fd()))
		require.NoError(t, file.Close())
	}
	requireFlags := func() {
		for name, expected := range expectedFlags {
			useFile(name, func(file int) {
				flags, err := unix.IoctlGetUint32(file, unix.FS_IOC_GETFLAGS)
				require.NoError(t, err)
				require.Equal(t, expected, flags&bothFlags, name)
			})
		}
	}
	for name, flags := range expectedFlags {
		useFile(name, func(file int) { require.NoError(t, immutable.SetFlags(file, flags, true)) })
	}
	log := f.openFile("appended", os.O_WRONLY|os.O_APPEND) // With a writer, the switch uses the flags.
	// In the second round, the overlay loads each inode while that has the switch's flag.
	for _, reloadsInodes := range []bool{false, true} {
		require.NoError(t, f.layer.SetReadOnly(t.Context()))
		if reloadsInodes {
			require.NoError(t, f.layer.mount.EvictInodes())
			f.runShell("ls -l")
		}
		require.NoError(t, f.layer.SetWritable(t.Context()))
		requireFlags()
		_, err := log.WriteString("line\n")
		require.NoError(t, errors.Join(err, os.Truncate(f.getPath("plain"), 1)))
		require.ErrorIs(t, os.Truncate(f.getPath("immutable"), 0), unix.EPERM)
	}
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
