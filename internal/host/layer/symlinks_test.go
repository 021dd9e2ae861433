package layer

import (
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

func TestSymlinksCannotChangeBesideAWriter(t *testing.T) {
	f := startMemoryFixture(t, map[string]string{"directory/file": "base"})
	f.runShell("ln -s target first; ln -s file directory/second")
	f.openFile("open", os.O_WRONLY|os.O_CREATE)
	requireChangeResult := func(expected error) {
		for _, name := range []string{"first", "directory/second"} {
			require.ErrorIs(t, os.Lchown(f.getPath(name), 7, 7), expected)
			require.ErrorIs(t, unix.Lutimes(f.getPath(name), []unix.Timeval{{Sec: 7}, {Sec: 7}}), expected)
		}
		require.Equal(t, "base", f.readFile("directory/second"))
	}
	require.NoError(t, f.layer.SetReadOnly(t.Context()))
	requireChangeResult(unix.EPERM)
	f.verifyCheckpoint()
	f.reopenLayer()
	require.NoError(t, f.layer.SetWritable(t.Context()))
	requireChangeResult(nil)
	require.False(t, f.layer.getRecord().HasFlags)

	f.stopManager()
	enforcer := Enforcer{Directory: f.config.Directory}
	defer enforcer.Close()
	require.NoError(t, enforcer.SetAllReadOnly(t.Context()))
	requireChangeResult(unix.EPERM)
}

func TestSymlinkThatIsHeldOpenBecomesMutableOnceClosed(t *testing.T) {
	f := startMemoryFixture(t, nil)
	f.runShell("ln -s target link")
	f.openFile("open", os.O_WRONLY|os.O_CREATE)
	require.NoError(t, f.layer.SetReadOnly(t.Context()))
	held, err := unix.Open(f.getPath("link"), unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	require.NoError(t, f.layer.SetWritable(t.Context()))
	f.writeFile("other", "data")
	fd.Close(held)
	require.Eventually(t, func() bool { return os.Remove(f.getPath("link")) == nil },
		conditionTimeout, time.Millisecond)
}

// On an overloaded machine a scan of /proc can take longer than the rest of the grace window.
func TestWritesStopBeforeTheScanForOpenFiles(t *testing.T) {
	failpoints := t.TempDir()
	t.Setenv("TINE_FAILPOINT_DIR", failpoints)
	f := startMemoryFixture(t, map[string]string{"db-shm": walIndexHeader + "0"})
	memory := f.mapLockTable("db-shm")
	writer := f.openFile("open", os.O_WRONLY|os.O_CREATE)
	pausePath := failpoints + "/scan-open-files.pause"
	require.NoError(t, os.WriteFile(pausePath, nil, 0o600))
	var calls sync.WaitGroup
	calls.Go(func() { assert.NoError(t, f.layer.SetReadOnly(t.Context())) })
	assert.Eventually(t, func() bool { return getError(writer.WriteString("late")) != nil },
		conditionTimeout, time.Millisecond)
	require.NoError(t, os.Remove(pausePath))
	calls.Wait()
	require.NoError(t, f.layer.volume.Sync())
	memory[0]++ // SIGBUS would end the test binary.
}
