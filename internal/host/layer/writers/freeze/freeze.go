// Package freeze holds every write to a filesystem, with FIFREEZE.
//
// Writers wait where they enter the filesystem and get no signal, so no system call of theirs has another result.
// The kernel does not end a freeze when its process dies. So a helper process makes each one, and ends it when the
// daemon asks for that, dies or stalls.
package freeze

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const (
	pollInterval = 5 * time.Millisecond
	// runtimeFailureStatus is the exit status of a Go program that crashes. Any other of a helper is an error number.
	runtimeFailureStatus = 2
)

// Target describes the filesystem to freeze.
type Target struct {
	// Root is a directory in it.
	Root int
	// OverlayDevice is the device number of its only overlay, or 0 if that is unknown or there can be several.
	OverlayDevice uint64
}

// Freezer serves one filesystem. Concurrent callers share a freeze, and each freeze is followed by at least as much
// time without one, so that writers always advance. The zero value is ready.
type Freezer struct {
	// thawed is locked during a freeze. It precedes mutex.
	thawed sync.RWMutex

	mutex sync.Mutex
	// pending is the interval that callers join, latest the last one that was created, and active the last one that
	// has started a helper.
	pending, latest, active *interval
	suspensionCount         int
}

// interval is one freeze. Its goroutine ends after cancel, which its last user calls.
type interval struct {
	cancel    context.CancelFunc
	userCount int
	// overlayDevice is Target.OverlayDevice.
	overlayDevice uint64
	// started is closed once the filesystem is frozen.
	started chan struct{}
	// ended is closed after the thaw or a failure, once err and nextStartTime are set.
	ended         chan struct{}
	err           error
	nextStartTime time.Time
}

// Freeze returns once target is frozen. It stays so until release is called, for at most 10 s,
// unless Suspend ends or prevents the freeze. The caller must not write to the filesystem meanwhile.
func (f *Freezer) Freeze(ctx context.Context, target Target) (release func(), err error) {
	joined, err := f.joinInterval(ctx, target)
	if err != nil {
		return nil, err
	}
	release = sync.OnceFunc(func() { f.leaveInterval(joined) })
	select {
	case <-joined.started:
	case <-joined.ended:
		err = joined.err
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		release()
		return nil, err
	}
	return release, nil
}

// Suspend ends the present freeze, and delays others until resume is called. It is for writes that have a deadline.
func (f *Freezer) Suspend() (resume func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.suspensionCount++
	if f.active != nil {
		f.active.cancel()
	}
	return func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.suspensionCount--
	}
}

// RunThawed calls write between two freezes. It is for writes under a lock that a caller of Freeze can need.
// Calls must not be nested.
func (f *Freezer) RunThawed(write func() error) error {
	f.thawed.RLock()
	defer f.thawed.RUnlock()
	return write()
}

func (f *Freezer) joinInterval(ctx context.Context, target Target) (*interval, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.pending == nil {
		// syncfs reports a failed write once to each open file, so root's own must not consume the error.
		descriptor, err := fd.OpenDirectory(target.Root, ".")
		if err != nil {
			return nil, os.NewSyscallError("openat", err)
		}
		ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
		f.pending = &interval{cancel: cancel, started: make(chan struct{}), ended: make(chan struct{})}
		f.pending.overlayDevice = target.OverlayDevice
		go f.runInterval(ctx, os.NewFile(uintptr(descriptor), "volume"), f.latest, f.pending)
		f.latest = f.pending
	}
	f.pending.userCount++
	return f.pending, nil
}

// leaveInterval makes the last user of a frozen filesystem wait for the thaw.
func (f *Freezer) leaveInterval(joined *interval) {
	f.mutex.Lock()
	joined.userCount--
	isLast := joined.userCount == 0
	if isLast && f.pending == joined {
		f.pending = nil
	}
	f.mutex.Unlock()
	if isLast {
		joined.cancel()
		select {
		case <-joined.started:
			<-joined.ended
		default:
		}
	}
}

// closeInterval makes later callers wait for the next freeze.
func (f *Freezer) closeInterval(current *interval) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.pending == current {
		f.pending = nil
	}
}

func (f *Freezer) runInterval(ctx context.Context, root *os.File, previous, current *interval) {
	defer close(current.ended)
	defer root.Close() //nolint:errcheck // It is only read.
	defer f.closeInterval(current)
	if previous != nil {
		<-previous.ended
		current.nextStartTime = previous.nextStartTime
		tick.Sleep(ctx, time.Until(previous.nextStartTime))
	}
	if ctx.Err() == nil {
		// The freeze then has less to write while it holds the writers. The volume's own sync reports a failure.
		_ = unix.Syncfs(int(root.Fd()))
	}
	current.err = waitForBlockedWrites(ctx, Target{Root: int(root.Fd()), OverlayDevice: current.overlayDevice})
	for ; ctx.Err() == nil && current.err == nil; tick.Sleep(ctx, pollInterval) {
		f.thawed.Lock()
		if f.tryActivate(current) {
			startTime := time.Now()
			current.err = holdFreeze(ctx, root, func() {
				f.closeInterval(current)
				close(current.started)
			})
			current.nextStartTime = time.Now().Add(time.Since(startTime))
			current.cancel()
		}
		f.thawed.Unlock()
	}
}

func (f *Freezer) tryActivate(current *interval) (isActive bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.suspensionCount == 0 {
		f.active = current
	}
	return f.active == current
}

// holdFreeze runs a helper until ctx ends or the helper's timeout passes, and calls reportFrozen after its freeze.
func holdFreeze(ctx context.Context, root *os.File, reportFrozen func()) error {
	helper := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{helperName}, ExtraFiles: []*os.File{root},
		// A signal to the daemon's process group must not reach the helper.
		SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
	input, inputErr := helper.StdinPipe()
	output, outputErr := helper.StdoutPipe()
	helper.Err = errors.Join(inputErr, outputErr) // Start then closes the other pipe, and fails.
	if err := helper.Start(); err != nil {
		return fmt.Errorf("start %s: %w", helperName, err)
	}
	defer context.AfterFunc(ctx, func() {
		// Somebody may have stopped the helper. Both calls fail once it has exited.
		_ = errors.Join(input.Close(), helper.Process.Signal(unix.SIGCONT))
	})()
	if length, _ := output.Read(make([]byte, 1)); length == 1 {
		reportFrozen()
	}
	err := helper.Wait()
	if status := helper.ProcessState.ExitCode(); status > 0 && status != runtimeFailureStatus {
		return os.NewSyscallError("FIFREEZE", unix.Errno(status))
	} else if err != nil {
		return errors.Join(fmt.Errorf("%s: %w", helperName, err), Thaw(int(root.Fd())))
	}
	return nil
}
