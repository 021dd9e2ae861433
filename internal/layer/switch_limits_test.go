package layer

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/fd"
	"github.com/nuvola-labs/tine/internal/knownbug"
)

func TestReadOnlySwitchStopsStoresToSharedMemory(t *testing.T) {
	for _, name := range []string{"db-shm", "unlinked"} {
		t.Run(name, func(t *testing.T) {
			if knownbug.ExpectFailure(t, "shared-memory-stores-pass-grace", "a store changed the read-only layer") {
				return
			}
			f := startMemoryFixture(t, map[string]string{"source": "1"})
			f.writeFile(name, "0")
			memory := f.mapFile(name, 1)
			source := f.openFile("source", os.O_RDONLY)
			f.runShell("rm -f unlinked")
			require.NoError(t, f.layer.SetReadOnly(t.Context()))
			_, _ = source.Read(memory) // The kernel makes the store, so a fault gives EFAULT instead of SIGBUS.
			require.Equal(t, "0", string(memory), "a store changed the read-only layer")
		})
	}
}

func TestSymlinkThatIsHeldOpenCannotChangeInAReadOnlyLayer(t *testing.T) {
	if knownbug.ExpectFailure(t, "watched-symlink-ignores-switch", "the symlink has changed") {
		return
	}
	f := startMemoryFixture(t, nil)
	f.runShell("ln -s target link")
	f.openFile("open", os.O_WRONLY|os.O_CREATE)
	held, err := unix.Open(f.getPath("link"), unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	defer fd.Close(held)
	require.NoError(t, f.layer.SetReadOnly(t.Context()))
	require.Error(t, os.Lchown(f.getPath("link"), 7, 7), "the symlink has changed")
}

func TestLargeLayerTakesNoChmodAfterTheSwitch(t *testing.T) {
	if knownbug.ExpectFailure(t, "large-layer-changes-pass-grace", "chmod succeeded after the switch") {
		return
	}
	f := startMemoryFixture(t, nil)
	f.createFiles("many", maxAwaitedFileCount+1)
	f.openFile("open", os.O_WRONLY|os.O_CREATE)
	require.NotNil(t, f.layer.subscription)
	// The flagging of a file waits for this test of its writers, as it would for a million other files.
	held, err := fd.OpenBeneath(f.layer.root, "upper/many/7")
	require.NoError(t, err)
	defer fd.Close(held)
	var chmodErr error
	require.NoError(t, f.manager.gate.TestWriters(held, func(bool) error {
		err := f.layer.SetReadOnly(t.Context())
		chmodErr = os.Chmod(f.getPath("many/7"), 0o600)
		return err
	}))
	require.Error(t, chmodErr, "chmod succeeded after the switch")
}
