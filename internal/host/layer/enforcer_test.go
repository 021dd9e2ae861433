package layer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/host/layer/immutable"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// Any program can hold the lock of sysfs for longer than the supervisor has until the grace deadline.
func TestSealNeedsNoSysfs(t *testing.T) {
	f := startFixture(t, nil)
	writer := f.openFile("open", os.O_WRONLY|os.O_CREATE)
	f.stopManager()
	// The mount namespace is this process's own.
	require.NoError(t, unix.Mount("empty", "/sys", "tmpfs", unix.MS_RDONLY, ""))
	enforcer := Enforcer{Directory: f.config.Directory}
	defer enforcer.Close()
	err := enforcer.SetAllReadOnly(t.Context())
	require.NoError(t, unix.Unmount("/sys", 0))
	require.NoError(t, err)
	_, err = writer.WriteString("late")
	require.ErrorIs(t, err, unix.EPERM)
}

// A sync locks the superblocks of its overlay and of the shared volume until the data of all layers is written.
func TestSealStopsWritesDuringBlockedSync(t *testing.T) {
	for name, isSameMount := range map[string]bool{"another mount": false, "the same mount": true} {
		t.Run(name, func(t *testing.T) {
			f, disk := startSmallDiskFixture(t, "512M")
			synced := f
			if !isSameMount {
				synced = f.addLayers(1, CreateOptions{})[0]
			}
			enforcer := Enforcer{Directory: f.config.Directory}
			defer enforcer.Close()
			require.NoError(t, enforcer.Prepare(t.Context()))
			writer := f.openFile("open", os.O_WRONLY|os.O_CREATE)
			dirty := synced.openFile("dirty", os.O_WRONLY|os.O_CREATE)
			f.stopManager()

			// The commit leaves the records' blocks dirty, so the sync locks them too.
			_, err := dirty.WriteAt(fillBlock, 0)
			require.NoError(t, errors.Join(err, enforcer.images[SharedImageName].Commit()))
			var calls sync.WaitGroup
			defer calls.Wait()
			runCommand(t, "fsfreeze", "--freeze", disk.path)
			thawDisk := sync.OnceFunc(func() { runCommand(t, "fsfreeze", "--unfreeze", disk.path) })
			defer thawDisk()
			startBlockedSync(t, &calls, dirty)

			calls.Go(func() { assert.NoError(t, enforcer.SetAllReadOnly(context.Background())) })
			require.Eventually(t, func() bool {
				flags, err := unix.IoctlGetUint32(int(writer.Fd()), unix.FS_IOC_GETFLAGS)
				return err == nil && flags&immutable.Flag != 0 || isSettingFlags("open")
			}, conditionTimeout, time.Millisecond)
			calls.Go(func() {
				_, err := writer.WriteString("late")
				assert.ErrorIs(t, err, unix.EPERM)
			})
			thawDisk()
		})
	}
}

// isSettingFlags reports whether a thread of this process sleeps in FS_IOC_SETFLAGS on a file called name.
func isSettingFlags(name string) bool {
	paths, _ := filepath.Glob("/proc/self/task/*/syscall") // The pattern is valid.
	for _, path := range paths {
		var number, descriptor, request int
		call, _ := os.ReadFile(path) // The thread may have exited.
		_, _ = fmt.Sscan(string(call), &number, &descriptor, &request)
		target, _ := os.Readlink(fd.GetPath(descriptor))
		if number == unix.SYS_IOCTL && request == unix.FS_IOC_SETFLAGS && filepath.Base(target) == name {
			return true
		}
	}
	return false
}

// startBlockedSync returns once a syncfs of file sleeps in the kernel.
func startBlockedSync(t *testing.T, calls *sync.WaitGroup, file *os.File) {
	threadID := make(chan int)
	calls.Go(func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		threadID <- unix.Gettid()
		assert.NoError(t, unix.Syncfs(int(file.Fd())))
	})
	path := fmt.Sprintf("/proc/self/task/%d/syscall", <-threadID)
	require.Eventually(t, func() bool {
		call, err := os.ReadFile(path)
		return err == nil && strings.HasPrefix(string(call), fmt.Sprint(unix.SYS_SYNCFS, " "))
	}, conditionTimeout, time.Millisecond)
}

func TestSealReopensRemountedImage(t *testing.T) {
	f := startFixture(t, nil)
	enforcer := Enforcer{Directory: f.config.Directory}
	defer enforcer.Close()
	require.NoError(t, enforcer.Prepare(t.Context()))
	require.NoError(t, errors.Join(f.layer.Sync(0), f.manager.shared.Shutdown(), f.layer.Detach()))
	f.reopenLayer()
	require.NoError(t, f.mount(false))
	writer := f.openFile("open", os.O_WRONLY|os.O_CREATE)
	f.stopManager()
	require.NoError(t, enforcer.SetAllReadOnly(t.Context()))
	_, err := writer.WriteString("late")
	require.ErrorIs(t, err, unix.EPERM)

	f.reopenLayer()
	require.NoError(t, f.layer.SetWritable(t.Context()))
	_, err = writer.WriteString("renewed")
	require.NoError(t, err)
	require.False(t, hasFlagMarker(f.layer.root))
}

// The files of a large layer are flagged in the background.
func TestSealOfALargeLayerEndsAfterAFailedSync(t *testing.T) {
	f, outer, _ := startThinDeviceFixture(t)
	f.runShell(fmt.Sprintf("seq %d | xargs touch", maxAwaitedFileCount+1))
	require.NoError(t, f.layer.Sync(1))
	f.openFile("open", os.O_WRONLY|os.O_CREATE)
	f.stopManager()
	require.NoError(t, outer.takeFreeSpace())
	f.writeFile("lost", strings.Repeat(string(fillBlock), 512))
	enforcer := Enforcer{Directory: f.config.Directory}
	defer enforcer.Close()
	ctx, cancel := context.WithTimeout(t.Context(), conditionTimeout)
	defer cancel()
	require.Error(t, enforcer.SetAllReadOnly(ctx))
	require.NoError(t, ctx.Err(), "the switch ended only with its context")
}
