package layer

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Linux 6.1 gives no layer a subscription, and neither does a machine with no free fanotify group.
func TestLockTablesTakeNoWriteWithoutNotifications(t *testing.T) {
	f := startMemoryFixture(t, map[string]string{"lock.mdb": lmdbLockHeader + "00"})
	f.layer.subscription.Close()
	f.layer.subscription = nil
	f.writeFile("first/db-shm", walIndexHeader+"00")
	f.writeFile("second/db-shm", walIndexHeader+"00")
	memories := map[*os.File][]byte{}
	for _, name := range []string{"lock.mdb", "first/db-shm", "second/db-shm"} {
		memories[f.openFile(name, os.O_RDWR)] = f.mapLockTable(name)
	}
	requireWriteResult := func(expected error) {
		for file, memory := range memories {
			memory[0]++ // SIGBUS would end the test binary.
			require.NoError(t, file.Sync())
			require.ErrorIs(t, getError(file.WriteAt([]byte("w"), 5)), expected, file.Name())
			require.ErrorIs(t, unix.Fallocate(int(file.Fd()), 0, 0, 2), expected, file.Name())
		}
	}
	for range 2 {
		require.NoError(t, f.layer.SetReadOnly(t.Context()))
		requireWriteResult(unix.EPERM)
		require.NoError(t, f.layer.SetWritable(t.Context()))
		requireWriteResult(nil)
	}
	require.Empty(t, f.runShell("getfattr -R -m - ."))
}
