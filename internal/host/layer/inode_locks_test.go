package layer

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/host/layer/capture"
	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/host/layer/writers/gate"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// longHoldTimeout exceeds every wait of a test, so that even on a slow machine no hold ends by its timeout.
const longHoldTimeout = 10 * conditionTimeout

// startLockFixture is startMemoryFixture with longHoldTimeout.
func startLockFixture(t *testing.T, files map[string]string) *fixture {
	f := newMemoryFixture(t, files)
	f.config.holdTimeout = longHoldTimeout
	f.start(CreateOptions{})
	return f
}

// lockPaths returns once a pause has the inode locks of paths, which the job must not have.
func (f *fixture) lockPaths(paths ...string) (resume func()) {
	resume, err := f.layer.startPause(f.Context(), capture.Pause{LockedPaths: paths})
	require.NoError(f, err)
	f.Cleanup(resume)
	require.Eventually(f, func() bool { return countHeldLockRequests(os.Getpid()) >= len(paths) },
		conditionTimeout, time.Millisecond)
	return resume
}

// countHeldLockRequests counts the threads of the helpers of parentPID that wait for fanotify in an ioctl.
func countHeldLockRequests(parentPID int) (requestCount int) {
	for _, child := range listChildren(parentPID, "layer-locker") {
		threads, _ := os.ReadDir(fmt.Sprint("/proc/", child, "/task")) // The child may have exited.
		for _, thread := range threads {
			stack, _ := os.ReadFile(fmt.Sprint("/proc/", child, "/task/", thread.Name(), "/stack"))
			if strings.Contains(string(stack), " fanotify_") {
				requestCount++
			}
		}
	}
	return requestCount
}

// startHeldCall returns once call sleeps uninterruptibly, and fails if it returns first.
func startHeldCall(t *testing.T, call func() error) (result <-chan error) {
	threadID := make(chan int)
	returned := make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		threadID <- unix.Gettid()
		returned <- call()
	}()
	statusPath := fmt.Sprint("/proc/", <-threadID, "/status")
	require.Eventually(t, func() bool {
		status, _ := os.ReadFile(statusPath) // It stays empty.
		return len(returned) > 0 || strings.Contains(string(status), "State:\tD")
	}, conditionTimeout, time.Millisecond)
	require.Empty(t, returned, "the call was not held")
	return returned
}

func TestInodeLocksHoldEveryChangeBySystemCall(t *testing.T) {
	f := startLockFixture(t, map[string]string{"merged/file": "data"})
	f.runShell("mkdir new; touch new/first new/second; echo -n 0 > merged/file")
	file := f.openFile("merged/file", os.O_RDWR)
	stores := map[string]storeFunc{}
	for _, method := range []string{"pwrite", "direct"} {
		var err error
		stores[method], err = counterMethods[method](file)
		require.NoError(t, err)
	}
	for name, change := range map[string]func() error{
		"pwrite":    func() error { return stores["pwrite"]([]byte("1")) },
		"direct":    func() error { return stores["direct"]([]byte("2")) },
		"truncate":  func() error { return file.Truncate(1) },
		"fallocate": func() error { return unix.Fallocate(int(file.Fd()), 0, 0, 8192) },
		"chmod":     func() error { return file.Chmod(0o600) },
		"link":      func() error { return os.Link(file.Name(), f.getPath("link")) },
		"mkdir":     func() error { return os.Mkdir(f.getPath("merged/directory"), 0o755) },
		"create":    func() error { return os.WriteFile(f.getPath("new/created"), nil, 0o644) },
		"rename":    func() error { return unix.Rename(f.getPath("new/first"), f.getPath("new/renamed")) },
		"unlink":    func() error { return unix.Unlink(f.getPath("new/second")) },
	} {
		t.Log(name)
		resume := f.lockPaths("merged/file", "merged", "new")
		result := startHeldCall(t, change)
		// A capture needs no lock that the pause has, or that the held call waits for.
		require.NoError(t, f.publishCapture(f.takeCapture(CaptureOptions{FullScan: true})))
		require.Empty(t, result)
		resume()
		require.NoError(t, <-result)
		f.waitForLockHelpers()
	}
	f.verifyCheckpoint()
}

func (f *fixture) waitForLockHelpers() {
	require.Eventually(f, func() bool { return len(listChildren(os.Getpid(), "layer-locker")) == 0 }, conditionTimeout,
		time.Millisecond)
}

func TestInodeLocksChangeNothingAndHoldNoReadOrNeighbour(t *testing.T) {
	f := startLockFixture(t, nil)
	neighbour := f.addLayers(1, CreateOptions{})[0]
	f.writeFile("directory/file", "data")
	file := f.openFile("directory/file", os.O_RDONLY)
	const describe = "stat -c '%n %a %y %z' . directory directory/file; lsattr -d . directory directory/file"
	expected := f.runShell(describe)
	resume := f.lockPaths("", "directory", "directory/file")
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	require.Equal(t, "data", string(data))
	neighbour.writeFile("directory/file", "other")
	require.Equal(t, 3, countHeldLockRequests(os.Getpid()), "the read or the neighbour waited for the pause's timeout")
	resume()
	f.waitForLockHelpers()
	require.Equal(t, expected, f.runShell(describe))
}

// A splice keeps its file's lock while it waits for input.
func TestInodeLocksEndWhileJobHasOne(t *testing.T) {
	f := startLockFixture(t, nil)
	logger := f.startSplice()
	require.NoError(t, unix.Mkfifo(f.getPath("queue"), 0o644))
	resume, err := f.layer.startPause(t.Context(), capture.Pause{LockedPaths: []string{"log", "", "queue", "absent"}})
	require.NoError(t, err)
	resume()
	f.writeFile("other", "data")
	_, err = io.WriteString(logger.input, "line")
	require.NoError(t, err)
	require.Equal(t, "4 <nil>", logger.readLine())
	f.waitForLockHelpers()
	require.Equal(t, "line", f.readFile("log"))
}

func TestInodeLocksEndWithTheirHelperOrTheReadOnlySwitch(t *testing.T) {
	f := startLockFixture(t, nil)
	file := f.openFile("log", os.O_WRONLY|os.O_CREATE)
	write := func() error { return getError(file.WriteString("data")) }
	startTime := time.Now()
	resume := f.lockPaths("log")
	result := startHeldCall(t, write)
	require.NoError(t, errors.Join(unix.Kill(listChildren(os.Getpid(), "layer-locker")[0], unix.SIGKILL), <-result))
	require.Less(t, time.Since(startTime), conditionTimeout, "the write waited for the pause's timeout")
	resume()
	f.waitForLockHelpers()

	startTime = time.Now()
	f.lockPaths("log")
	require.NoError(t, f.layer.SetReadOnly(t.Context()))
	require.ErrorIs(t, write(), unix.EPERM)
	require.Less(t, time.Since(startTime), conditionTimeout, "the switch waited for the pause's timeout")
}

func TestInodeLocksEndWithTheirWorker(t *testing.T) {
	f := startLockFixture(t, nil)
	file := f.openFile("log", os.O_WRONLY|os.O_CREATE)
	f.stopManager()
	worker := startProcess(t, newChildCommand("pause-layer", f.config.Directory, f.id, "log"))
	require.Equal(t, "<nil>", worker.readLine())
	require.Eventually(t, func() bool { return countHeldLockRequests(worker.command.Process.Pid) == 1 },
		conditionTimeout, time.Millisecond)
	result := startHeldCall(t, func() error { return getError(file.WriteString("data")) })
	worker.kill()
	require.Eventually(t, func() bool { return len(result) > 0 }, conditionTimeout, time.Millisecond)
	require.NoError(t, <-result)
	f.reopenLayer()
	f.verifyCheckpoint()
}

func init() {
	// lock-and-create is a worker that locks a directory of an overlay, with a timeout that no test waits for. After a
	// line of input, it prints its thread's id and creates a file in that directory.
	childPrograms["lock-and-create"] = func(arguments []string) error {
		rootPath, upperPath, directory := arguments[0], arguments[1], arguments[2]
		root, _ := unix.Open(rootPath, unix.O_DIRECTORY|unix.O_CLOEXEC, 0) // HoldWriters fails with -1.
		upper, _ := unix.Open(upperPath, unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
		release, err := gate.HoldWriters(context.Background(), root, upper, []string{directory}, longHoldTimeout)
		if err != nil {
			return err
		}
		defer release()
		bufio.NewScanner(os.Stdin).Scan()
		runtime.LockOSThread()
		fmt.Println(unix.Gettid())
		return os.WriteFile(filepath.Join(rootPath, directory, "created"), nil, 0o644)
	}
}

// A killed worker keeps its descriptors while one of its threads waits for a lock. The job's listing is next in line
// for that lock, and keeps it for as long as the pause's fanotify group exists.
func TestInodeLocksEndWithWorkerThatWaitsForOne(t *testing.T) {
	f := startLockFixture(t, map[string]string{"merged/file": "data"})
	f.writeFile("merged/new", "data")
	directory := f.openFile("merged", os.O_RDONLY)
	upperPath := fmt.Sprintf("/proc/%d/fd/%d/%s", os.Getpid(), f.layer.root, overlay.UpperDirectory)
	worker := startProcess(t, newChildCommand("lock-and-create", f.getPath(""), upperPath, "merged"))
	require.Eventually(t, func() bool { return countHeldLockRequests(worker.command.Process.Pid) == 1 },
		conditionTimeout, time.Millisecond)
	result := startHeldCall(t, func() error {
		_, err := directory.Readdirnames(0)
		return err
	})
	require.NoError(t, getError(fmt.Fprintln(worker.input)))
	statusPath := "/proc/" + worker.readLine() + "/status"
	require.Eventually(t, func() bool {
		status, _ := os.ReadFile(statusPath) // It stays empty.
		return strings.Contains(string(status), "State:\tD")
	}, conditionTimeout, time.Millisecond)
	require.NoError(t, worker.command.Process.Kill())
	require.Eventually(t, func() bool { return len(result) > 0 }, conditionTimeout, time.Millisecond)
	require.NoError(t, <-result)
	worker.kill() // It waits for the exit.
	f.verifyCheckpoint()
}

// Neither the caller, which does not release the hold, nor the stopped helper runs any code to end it.
func TestInodeLocksEndAtTimeoutWhileProcessesAreStopped(t *testing.T) {
	f := startLockFixture(t, nil)
	file := f.openFile("log", os.O_WRONLY|os.O_CREATE)
	root := f.openFile("", os.O_RDONLY)
	upper, err := fd.OpenDirectory(f.layer.root, overlay.UpperDirectory)
	require.NoError(t, err)
	defer fd.Close(upper)
	// On a slow machine, the timeout may precede the start of the hold.
	if release, err := gate.HoldWriters(t.Context(), int(root.Fd()), upper, []string{"log"}, time.Second); err == nil {
		defer release()
	}
	for _, helper := range listChildren(os.Getpid(), "layer-locker") {
		_ = unix.Kill(helper, unix.SIGSTOP) // The timeout may have passed.
	}
	f.waitForLockHelpers()
	require.NoError(t, getError(file.WriteString("data")))
	require.Equal(t, "data", f.readFile("log"))
}

func TestPauseAndAccessSearchKeepWriteLease(t *testing.T) {
	f := startLockFixture(t, nil)
	file := f.openFile("log", os.O_WRONLY|os.O_CREATE)
	require.NoError(t, getError(unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK)))
	checkLease := func() {
		t.Helper()
		lease, err := unix.FcntlInt(file.Fd(), unix.F_GETLEASE, 0)
		require.NoError(t, err)
		require.Equal(t, unix.F_WRLCK, lease)
	}
	resume, err := f.layer.startPause(t.Context(), capture.Pause{LockedPaths: []string{"", "log"}})
	require.NoError(t, err)
	resume()
	f.waitForLockHelpers()
	checkLease()
	require.Equal(t, []capture.Access{capture.BufferedAccess}, f.layer.prepareSearch([]string{"log"})())
	checkLease()
}
