package freeze

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const (
	// statfsTimeout is when a file's filesystem counts as another one, which hangs.
	statfsTimeout = time.Second
	// A freeze starts once the writes that were blocked have all ended within maxWriteDuration.
	maxWriteDuration = time.Second
)

// blockedCall is a system call in which a thread sleeps.
type blockedCall struct {
	processID, threadID int
	// description has the call's number and arguments.
	description string
	number      int
	arguments   [3]uint64
	// progress is the result of readProgress during the call.
	progress string
	// isSplice is true for a splice into the volume. isForeign is true if only the kernel's stack has shown the call,
	// as for io_uring and 32-bit programs.
	isSplice, isForeign bool
}

// readFile returns a file of the thread's directory in /proc, or "" if the thread has exited.
func (c *blockedCall) readFile(name string) string {
	text, _ := os.ReadFile(c.getPath(name))
	return string(text)
}

func (c *blockedCall) getPath(name string) string {
	return fmt.Sprintf("/proc/%d/task/%d/%s", c.processID, c.threadID, name)
}

// getArgumentPath returns the link in /proc of the descriptor that is the call's argument index.
func (c *blockedCall) getArgumentPath(index int) string {
	return c.getPath(fmt.Sprint("fd/", c.arguments[index]))
}

// readField returns the first word after "key:" in a file of the thread.
func (c *blockedCall) readField(name, key string) (value string) {
	_, remainder, _ := strings.Cut(c.readFile(name), "\n"+key+":")
	_, _ = fmt.Sscan(remainder, &value) // It stays empty.
	return value
}

// listCalls returns the calls of all threads for which isSelected is true.
func listCalls(isSelected func(*blockedCall) bool) (calls []blockedCall, err error) {
	processes, err := fd.ListProcesses()
	for _, process := range processes {
		threads, _ := fd.ReadNamesAt(unix.AT_FDCWD, "/proc/"+process+"/task") // The process may have exited.
		for _, thread := range threads {
			var call blockedCall
			call.processID, _ = strconv.Atoi(process) // Both names are numbers.
			call.threadID, _ = strconv.Atoi(thread)
			call.description = call.readFile("syscall")
			// This fails if the thread runs, or is in no system call.
			_, err := fmt.Sscan(call.description, &call.number,
				&call.arguments[0], &call.arguments[1], &call.arguments[2])
			if err == nil && isSelected(&call) {
				calls = append(calls, call)
			}
		}
	}
	return calls, err
}

// listBlockedCalls returns the calls that write through an overlay to target.
func listBlockedCalls(target Target) ([]blockedCall, error) {
	return listCalls(func(call *blockedCall) bool {
		if !call.classify(target) {
			return false
		}
		call.progress = call.readProgress()
		return call.classify(target) // The call may have ended before its progress was read.
	})
}

// outputIndexes has, for each system call that writes, which of its arguments is the descriptor.
var outputIndexes = map[int]int{
	unix.SYS_WRITE: 0, unix.SYS_WRITEV: 0, unix.SYS_PWRITE64: 0, unix.SYS_PWRITEV: 0, unix.SYS_PWRITEV2: 0,
	unix.SYS_SPLICE: 2,
}

// classify sets isSplice and isForeign, and reports whether the call writes to target.
func (c *blockedCall) classify(target Target) (isWrite bool) {
	index, isKnown := outputIndexes[c.number]
	if isKnown && isOverlayOf(c.getArgumentPath(index), target) {
		c.isSplice = c.number == unix.SYS_SPLICE
		// A freeze does not wait for a write to a FIFO.
		_, isPipe := identifyFile(c.getArgumentPath(index))
		return !isPipe && !c.isStopped()
	}
	stack := c.readFile("stack")
	if isKnown && !strings.Contains(stack, " io_wq") { // A worker of io_uring shows the call of its creator.
		return false
	}
	c.isForeign = true
	c.isSplice = strings.Contains(stack, " ovl_splice_write")
	if !c.isSplice && !strings.Contains(stack, " ovl_write_iter") {
		return false
	}
	descriptors, _ := fd.ReadNamesAt(unix.AT_FDCWD, c.getPath("fd")) // The thread may have exited.
	return isOverlayOf(c.getPath("cwd"), target) || slices.ContainsFunc(descriptors, func(descriptor string) bool {
		return isOverlayOf(c.getPath("fd/"+descriptor), target)
	})
}

// isStopped reports whether a signal, a tracer or the cgroup freezer holds the thread. /proc then still shows the call,
// although the thread is outside the filesystem.
func (c *blockedCall) isStopped() bool {
	return strings.EqualFold(c.readField("status", "State"), "T") ||
		strings.Contains(c.readFile("stack"), " get_signal+")
}

// readProgress returns a text that changes when the call ends.
func (c *blockedCall) readProgress() string {
	if c.isForeign { // A worker of io_uring shows the same call for all its requests.
		return c.readField("status", "voluntary_ctxt_switches")
	}
	return c.readField("io", "syscw")
}

// isOverlayOf reports whether path is in target's only overlay, or else in one whose filesystem has target's size.
// Unlike a mount table, that also finds an overlay which is detached.
func isOverlayOf(path string, target Target) bool {
	if target.OverlayDevice != 0 {
		id, _ := identifyFile(path)
		return id.device == target.OverlayDevice
	}
	result := make(chan unix.Statfs_t, 1)
	go func() {
		var stat unix.Statfs_t
		_ = unix.Statfs(path, &stat) // It stays zero.
		result <- stat
	}()
	select {
	case actual := <-result:
		var expected unix.Statfs_t
		return actual.Type == unix.OVERLAYFS_SUPER_MAGIC && unix.Fstatfs(target.Root, &expected) == nil &&
			actual.Blocks == expected.Blocks && actual.Files == expected.Files
	case <-time.After(statfsTimeout):
		return false
	}
}

// waitForBlockedWrites fails if a write does not end within maxDuration, such as one whose buffer maps a file that the
// store cannot deliver. FIFREEZE would wait for it too, but with every other writer held, and with no timeout.
func waitForBlockedWrites(ctx context.Context, target Target) error {
	deadline := time.Now().Add(maxDuration)
	for ctx.Err() == nil {
		calls, err := listBlockedCalls(target)
		// The helper restarts an ordinary splice.
		calls = slices.DeleteFunc(calls, func(call blockedCall) bool { return call.isSplice && !call.isForeign })
		hasEnded := func(call blockedCall) bool {
			return call.readFile("syscall") != call.description || call.readProgress() != call.progress
		}
		startTime := time.Now()
		for ; len(calls) > 0 && ctx.Err() == nil; calls = slices.DeleteFunc(calls, hasEnded) {
			if time.Now().After(deadline) {
				return fmt.Errorf("a write of process %d to the layers' filesystem is stalled", calls[0].processID)
			}
			tick.Sleep(ctx, pollInterval)
		}
		if err != nil || time.Since(startTime) < maxWriteDuration {
			return err
		}
	}
	return nil
}
