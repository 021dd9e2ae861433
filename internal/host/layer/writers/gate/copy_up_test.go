package gate

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/dev/knownbug"
)

// leasedReadScript takes a write lease on a file, releases it on SIGIO, and reads the file from another process.
// The lease is refused until the gate has closed the descriptor of the first open's event.
const leasedReadScript = `
import fcntl, os, signal, subprocess, sys, time
descriptor = os.open(sys.argv[1], os.O_RDWR)
signal.signal(signal.SIGIO, lambda *_: fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_UNLCK))
while True:
    try:
        fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        break
    except BlockingIOError:
        time.sleep(0.001)
sys.exit(subprocess.call(["cat", sys.argv[1]], env=dict(os.environ, LC_ALL="C")))
`

func TestOpenOfAWatchedDatabaseWaitsForItsWriteLease(t *testing.T) {
	if knownbug.ExpectFailure(t, "database-open-denied", "data.db: Operation not permitted") {
		return
	}
	root := t.TempDir()
	require.NoError(t, unix.Mount("databases", root, "tmpfs", 0, "size=1m")) // The watch marks the whole filesystem.
	t.Cleanup(func() { require.NoError(t, unix.Unmount(root, unix.MNT_DETACH)) })
	require.NoError(t, os.WriteFile(root+"/data.db", []byte("SQLite format 3\x00"), 0o600))
	var g Gate
	openRoot := func() (*os.File, error) { return os.Open(root) }
	watch, err := g.WatchDatabases(t.Context(), openRoot, Selection{}, func(error) {})
	require.NoError(t, err)
	require.NoError(t, watch.Narrow([]string{"data.db"}, false))

	output, err := exec.Command("/usr/bin/python3", "-c", leasedReadScript, root+"/data.db").CombinedOutput()
	require.NoError(t, err, "%s", output)
}
