package freeze

import (
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/host/layer/writers/pause"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// restartInterval is longer than most freezes take to start.
const restartInterval = 150 * time.Millisecond

// restartSplices runs in the helper until isFrozen is closed.
//
// A splice from an empty pipe counts as a running write, so FIFREEZE waits for it, while it holds the pipe's producer.
// The call sleeps only if it has moved no byte. So an interrupt makes the kernel restart it with no effect on its
// result, and it then waits for the thaw. io_uring fails its splice instead, so that is interrupted only to end a
// deadlock, which takes one that began after waitForBlockedWrites.
func restartSplices(root int, isFrozen <-chan struct{}) {
	for startTime := time.Now(); ; {
		select {
		case <-isFrozen:
			return
		case <-time.After(restartInterval):
		}
		calls, _ := listBlockedCalls(Target{Root: root}) // The next round tries again.
		calls = slices.DeleteFunc(calls, func(call blockedCall) bool { return !call.isSplice })
		for _, call := range append(calls, listPipeLockHolders(calls)...) {
			if !call.isForeign || time.Since(startTime) > maxDuration/2 {
				go fd.RunOnDisposableThread(call.interrupt) //nolint:errcheck // The next round tries again.
			}
		}
	}
}

// isInterruptible is false once the call waits for the thaw.
func (c *blockedCall) isInterruptible() bool {
	return c.readField("status", "State") == "S" && c.readFile("syscall") == c.description
}

func (c *blockedCall) interrupt() error {
	if !c.isInterruptible() {
		return nil
	}
	if unix.PtraceSeize(c.threadID) != nil {
		return c.sendIgnoredSignal()
	}
	if err := unix.PtraceInterrupt(c.threadID); err != nil {
		return err
	}
	// A stop that is not consumed keeps the signal that caused it.
	const options = unix.WEXITED | unix.WSTOPPED | unix.WNOWAIT | unix.WALL
	err := fd.Retry(func() error { return unix.Waitid(unix.P_PID, c.threadID, &unix.Siginfo{}, options, nil) })
	pause.RestartInterruptedCall(c.threadID) // A socket with a timeout gives EINTR.
	return err
}

// sendIgnoredSignal interrupts a thread that has a tracer. The kernel wakes it even for a signal that has no effect.
func (c *blockedCall) sendIgnoredSignal() error {
	caught, _ := strconv.ParseUint(c.readField("status", "SigCgt"), 16, 64) // The thread may have exited.
	blocked, _ := strconv.ParseUint(c.readField("status", "SigBlk"), 16, 64)
	groupID, _ := strconv.Atoi(c.readField("status", "Tgid"))
	for _, signal := range []unix.Signal{unix.SIGURG, unix.SIGWINCH, unix.SIGCHLD} {
		if (caught|blocked)>>(signal-1)&1 == 0 {
			return unix.Tgkill(groupID, c.threadID, signal)
		}
	}
	return unix.Tgkill(groupID, c.threadID, unix.SIGURG) // Go handles all three, and restarts the call after this one.
}
