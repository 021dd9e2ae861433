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

	"github.com/nuvola-labs/tine/internal/fd"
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

// readField returns the first word after "key:" in a file of the thread.
func (c *blockedCall) readField(name, key string) (value string) {
	_, remainder, _ := strings.Cut(c.readFile(name), "\n"+key+":")
	_, _ = fmt.Sscan(remainder, &value) // It stays empty.
	return value
}

// listBlockedCalls returns the calls that write through an overlay to the filesystem of root.
func listBlockedCalls(root int) (calls []blockedCall, err error) {
	processes, err := fd.ListProcesses()
	for _, process := range processes {
		threads, _ := fd.ReadNamesAt(unix.AT_FDCWD, "/proc/"+process+"/task") // The process may have exited.
		for _, thread := range threads {
			var call blockedCall
			call.processID, _ = strconv.Atoi(process) // Both names are numbers.
			call.threadID, _ = strconv.Atoi(thread)
			call.description = call.readFile("syscall")
			if !call.classify(root) {
				continue
			}
			// The call may have ended before its progress is read.
			if call.progress = call.readProgress(); call.classify(root) {
				calls = append(calls, call)
			}
		}
	}
	return calls, err
}

// outputIndexes has, for each system call that writes, which of its arguments is the descriptor.
var outputIndexes = map[int]int{
	unix.SYS_WRITE: 0, unix.SYS_WRITEV: 0, unix.SYS_PWRITE64: 0, unix.SYS_PWRITEV: 0, unix.SYS_PWRITEV2: 0,
	unix.SYS_SPLICE: 2,
}

// classify sets isSplice and isForeign, and reports whether the call writes to the filesystem of root.
func (c *blockedCall) classify(root int) (isWrite bool) {
	var number int
	var arguments [3]uint64
	if _, err := fmt.Sscan(c.description, &number, &arguments[0], &arguments[1], &arguments[2]); err != nil {
		return false // The thread runs, or is in no system call.
	}
	index, isKnown := outputIndexes[number]
	if isKnown && isOverlayOf(c.getPath(fmt.Sprint("fd/", arguments[index])), root) {
		c.isSplice = number == unix.SYS_SPLICE
		return true
	}
	stack := c.readFile("stack")
	c.isForeign = true
	c.isSplice = strings.Contains(stack, " ovl_splice_write")
	if !c.isSplice && !strings.Contains(stack, " ovl_write_iter") {
		return false
	}
	descriptors, _ := fd.ReadNamesAt(unix.AT_FDCWD, c.getPath("fd")) // The thread may have exited.
	return isOverlayOf(c.getPath("cwd"), root) || slices.ContainsFunc(descriptors, func(descriptor string) bool {
		return isOverlayOf(c.getPath("fd/"+descriptor), root)
	})
}

// readProgress returns a text that changes when the call ends.
func (c *blockedCall) readProgress() string {
	if c.isForeign { // A worker of io_uring shows the same call for all its requests.
		return c.readField("status", "voluntary_ctxt_switches")
	}
	return c.readField("io", "syscw")
}

// isOverlayOf reports whether path is in an overlay whose upper filesystem has the size of that of root.
// Unlike a mount table, that also finds an overlay which is detached.
func isOverlayOf(path string, root int) bool {
	result := make(chan unix.Statfs_t, 1)
	go func() {
		var stat unix.Statfs_t
		_ = unix.Statfs(path, &stat) // It stays zero.
		result <- stat
	}()
	select {
	case actual := <-result:
		var expected unix.Statfs_t
		return actual.Type == unix.OVERLAYFS_SUPER_MAGIC && unix.Fstatfs(root, &expected) == nil &&
			actual.Blocks == expected.Blocks && actual.Files == expected.Files
	case <-time.After(statfsTimeout):
		return false
	}
}

// waitForBlockedWrites fails if a write does not end within maxDuration, such as one whose buffer maps a file that the
// store cannot deliver. FIFREEZE would wait for it too, but with every other writer held, and with no timeout.
func waitForBlockedWrites(ctx context.Context, root int) error {
	deadline := time.Now().Add(maxDuration)
	for ctx.Err() == nil {
		calls, err := listBlockedCalls(root)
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
			sleep(ctx, pollInterval)
		}
		if err != nil || time.Since(startTime) < maxWriteDuration {
			return err
		}
	}
	return nil
}
