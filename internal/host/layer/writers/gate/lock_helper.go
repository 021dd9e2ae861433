package gate

import (
	"encoding/gob"
	"fmt"
	"io"
	"os"
	"runtime"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const (
	// lockHelperName is the only argument of the helper process. Its descriptors helperRoot and helperUpper are the
	// arguments root and upper of HoldWriters.
	lockHelperName = "layer-locker"
	helperRoot     = 3
	helperUpper    = 4
	// lockTimeout is how long the helper waits for locks that the job has. Those are still taken when they are free.
	lockTimeout      = 20 * time.Millisecond
	lockPollInterval = 200 * time.Microsecond
	anyOpenMask      = unix.FAN_OPEN_PERM | unix.FAN_ONDIR
)

// holdRequest is the helper's input. The hold lasts until the end of the input, or for Timeout.
type holdRequest struct {
	Paths   []string
	Timeout time.Duration
}

// The helper is this program again. Every program that can start one, test binaries too, must therefore act as one.
func init() {
	if len(os.Args) == 1 && os.Args[0] == lockHelperName {
		if err := runLockHelper(); err != nil {
			fmt.Print(err, "\x00")
		}
		unix.Exit(0) // With the race detector, os.Exit sleeps for a second.
	}
}

// runLockHelper replies once it holds the writers, and returns when the hold and all requests for locks have ended.
// A request lasts for as long as a job keeps the lock, as a splice does while it waits for input.
func runLockHelper() error {
	var request holdRequest
	if err := gob.NewDecoder(os.Stdin).Decode(&request); err != nil {
		return fmt.Errorf("read the request: %w", err)
	} else if err := scheduleKill(request.Timeout); err != nil {
		return err
	}
	// A mark would hold these opens, so they all precede the first.
	targets := openForLocking(helperRoot, request.Paths, canSetAttributesByPath())
	// Only this thread has the group, so SIGKILL closes it even while the other threads wait for locks.
	if err := unshareDescriptors(); err != nil {
		return err
	}
	go closeHelperDirectories() // This is for the other threads' table.
	group, err := createHoldGroup()
	if err != nil {
		return os.NewSyscallError("fanotify_init", err)
	}
	var requests sync.WaitGroup
	if err := lockFiles(group, targets, &requests); err != nil {
		return err
	}
	err = unix.FanotifyMark(group, unix.FAN_MARK_ADD|unix.FAN_MARK_FILESYSTEM, anyOpenMask, helperRoot, ".")
	if err != nil {
		return os.NewSyscallError("fanotify_mark", err)
	}
	closeHelperDirectories()
	fmt.Print("\x00")
	_, _ = io.Copy(io.Discard, os.Stdin) // An error ends the hold too.
	fd.Close(group)
	requests.Wait()
	return nil
}

func closeHelperDirectories() {
	fd.Close(helperRoot)
	fd.Close(helperUpper)
}

// scheduleKill has the kernel send SIGKILL to this process after timeout, which works on a stopped process too.
func scheduleKill(timeout time.Duration) error {
	event := struct { // struct sigevent. The notification type 0 is SIGEV_SIGNAL.
		_      uintptr
		signal int32
		_      [14]int32
	}{signal: int32(unix.SIGKILL)}
	var timerID int32
	_, _, errno := unix.Syscall(unix.SYS_TIMER_CREATE, unix.CLOCK_MONOTONIC, uintptr(unsafe.Pointer(&event)),
		uintptr(unsafe.Pointer(&timerID)))
	if errno != 0 {
		return os.NewSyscallError("timer_create", errno)
	}
	expiry := unix.ItimerSpec{Value: unix.NsecToTimespec(timeout.Nanoseconds())}
	_, _, errno = unix.Syscall6(unix.SYS_TIMER_SETTIME, uintptr(timerID), 0, uintptr(unsafe.Pointer(&expiry)), 0, 0, 0)
	if errno != 0 {
		return os.NewSyscallError("timer_settime", errno)
	}
	return nil
}

// unshareDescriptors gives the calling goroutine its own copy of the descriptor table. Other goroutines keep the
// original, because the runtime clones no thread from a locked one.
func unshareDescriptors() error {
	runtime.LockOSThread()
	time.Sleep(time.Nanosecond) // The first timer creates the runtime's poller, whose descriptors both tables need.
	return os.NewSyscallError("unshare", unix.Unshare(unix.CLONE_FILES))
}

// lockFiles returns once this process has the locks of targets, or lockTimeout after it has asked for them.
func lockFiles(group int, targets []lockTarget, requests *sync.WaitGroup) error {
	// The overlay reaches the upper files through a mount of its own, which this mark does not exempt.
	const exempt = unix.FAN_MARK_ADD | unix.FAN_MARK_MOUNT | unix.FAN_MARK_IGNORED_MASK |
		unix.FAN_MARK_IGNORED_SURV_MODIFY
	if err := unix.FanotifyMark(group, exempt, unix.FAN_OPEN_PERM, helperUpper, "."); err != nil {
		return fmt.Errorf("exempt the upper directory's mount from a hold: %w", err)
	}
	var marked []lockTarget
	for _, target := range targets {
		fd.Close(target.descriptor) // The other threads' table still has it.
		upperFile, err := fd.OpenBeneath(helperUpper, target.path)
		if err != nil {
			go fd.Close(target.descriptor) // The job has renamed or removed it.
			continue
		}
		err = unix.FanotifyMark(group, unix.FAN_MARK_ADD, anyOpenMask, upperFile, "")
		fd.Close(upperFile)
		if err != nil {
			return fmt.Errorf("mark %q for a hold: %w", target.path, err)
		}
		marked = append(marked, target)
	}
	var started sync.WaitGroup
	started.Add(len(marked))
	for _, target := range marked {
		requests.Go(func() {
			defer fd.Close(target.descriptor)
			started.Done()
			target.requestLock()
		})
	}
	started.Wait()
	for deadline := time.Now().Add(lockTimeout); time.Now().Before(deadline); time.Sleep(lockPollInterval) {
		// The job's opens count too, which can only shorten the wait.
		if heldCount, err := countHeldOpens(group); err != nil || heldCount >= len(marked) {
			return err
		}
	}
	return nil
}

// countHeldOpens returns the number of events in a result of createHoldGroup.
func countHeldOpens(group int) (int, error) {
	queuedBytes, err := unix.IoctlGetUint32(group, unix.TIOCINQ) // TIOCINQ is FIONREAD.
	return int(queuedBytes) / unix.FAN_EVENT_METADATA_LEN, os.NewSyscallError("FIONREAD", err)
}
