//go:build guest

package layer

import (
	"os"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

func TestDeadlineStopsConcurrentWritersOnEveryProcessor(t *testing.T) {
	f := startDeadlineFixture(t, nil)
	var files []*os.File
	for index := range 2 * runtime.NumCPU() {
		files = append(files, f.openFile(string(rune('a'+index)), os.O_WRONLY|os.O_CREATE))
	}
	for range 5 {
		deadline := getBootTime(t) + 300*time.Millisecond
		f.layer.SetDeadline(deadline)
		var writers sync.WaitGroup
		for _, file := range files {
			writers.Go(func() {
				for startedAt := time.Duration(0); startedAt < deadline+300*time.Millisecond; {
					startedAt = getBootTime(t)
					_, err := file.WriteAt([]byte{0}, 0)
					if startedAt >= deadline && !assert.ErrorIs(t, err, unix.EROFS) {
						return
					} else if getBootTime(t) < deadline && !assert.NoError(t, err) {
						return
					}
				}
			})
		}
		writers.Wait()
	}
}

func TestDeadlineCoversAHeldSymlinkInBothDirections(t *testing.T) {
	f := startDeadlineFixture(t, nil)
	f.runShell("ln -s target before; ln -s target during")
	f.openFile("open", os.O_WRONLY|os.O_CREATE)
	holdSymlink := func(name string) {
		held, err := unix.Open(f.getPath(name), unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
		require.NoError(t, err)
		t.Cleanup(func() { fd.Close(held) })
	}
	holdSymlink("before")
	require.NoError(t, f.layer.SetReadOnly(t.Context()))
	require.ErrorIs(t, os.Lchown(f.getPath("before"), 7, 7), unix.EROFS)
	f.stopManager()
	enforcer := Enforcer{Directory: f.config.Directory, DeadlineDirectory: f.config.DeadlineDirectory}
	require.NoError(t, enforcer.SetAllReadOnly(t.Context()))
	enforcer.Close()
	holdSymlink("during")

	f.reopenLayer()
	f.layer.SetDeadline(getBootTime(t) + time.Hour)
	require.NoError(t, f.layer.SetWritable(t.Context()))
	f.runShell("rm before during")
}

func TestDeadlineStopsChangesBeforeALargeLayerIsFlagged(t *testing.T) {
	f := startDeadlineFixture(t, nil)
	f.createFiles("many", maxAwaitedFileCount+1)
	f.openFile("open", os.O_WRONLY|os.O_CREATE)
	var switches sync.WaitGroup
	f.holdFlag("many/7", func() {
		// Without change notification SetReadOnly waits for every file.
		switches.Go(func() { assert.NoError(t, f.layer.SetReadOnly(t.Context())) })
		require.Eventually(t, func() bool { return os.Mkdir(f.getPath("probe"+time.Now().String()), 0o755) != nil },
			conditionTimeout, 10*time.Millisecond)
		require.ErrorIs(t, os.Chmod(f.getPath("many/7"), 0o600), unix.EROFS)
		require.False(t, f.layer.HasUnflaggedFiles())
	})
	switches.Wait()
}
