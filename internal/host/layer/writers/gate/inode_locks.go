package gate

import (
	"bufio"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// HoldWriters holds each open in the overlay of the directory root, of directories too, and takes the overlay's inode
// lock of each of paths that exists. Every system call that changes such a file or directory then waits, with no
// signal. Reads, stores through mappings, and all access through the mount of the upper directory upper go on.
//
// Nothing is held after an error, after release, which waits for nothing, after timeout, or after the death of this
// process. That is so even if this process is stopped, or has threads that wait for the locks.
//
// An overlay that is asked to set a file's attributes locks its own inode, and then opens the upper file. A helper
// process makes such a request, and a permission mark on the upper file keeps it in that open. No signal ends a wait
// for an inode lock, and a process with such a thread keeps its descriptors, so this one never has the fanotify group.
func HoldWriters(ctx context.Context, root, upper int, paths []string, timeout time.Duration) (func(), error) {
	helper := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{lockHelperName},
		SysProcAttr: &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL},
	}
	for _, directory := range []int{root, upper} {
		duplicate, err := unix.FcntlInt(uintptr(directory), unix.F_DUPFD_CLOEXEC, 0)
		if err != nil {
			return nil, fmt.Errorf("pass a directory to %s: %w", lockHelperName, err)
		}
		file := os.NewFile(uintptr(duplicate), "directory")
		defer file.Close() //nolint:errcheck // It is only read.
		helper.ExtraFiles = append(helper.ExtraFiles, file)
	}
	input, inputErr := helper.StdinPipe()
	output, outputErr := helper.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, fmt.Errorf("create the pipes of %s: %w", lockHelperName, err)
	}
	started := make(chan error)
	replied := make(chan error, 1)
	go func() {
		// Pdeathsig follows this thread, which is never in an uninterruptible wait for the overlay.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := helper.Start()
		started <- err
		if err == nil {
			// After a failure there is no reply either.
			_ = gob.NewEncoder(input).Encode(holdRequest{Paths: paths, Timeout: timeout})
			replied <- readHoldReply(bufio.NewReader(output))
			_ = helper.Wait() // The locks of a helper that was killed are free, which the caller's scans notice.
		}
	}()
	err := <-started
	if err != nil {
		return nil, fmt.Errorf("start %s: %w", lockHelperName, err)
	}
	// The helper's lookups can wait for a directory's lock, which a job keeps while it waits for the store.
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	select {
	case err = <-replied:
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		_ = helper.Process.Kill() // It may have exited.
		return nil, fmt.Errorf("%s: %w", lockHelperName, err)
	}
	return func() { _ = input.Close() }, nil
}

// readHoldReply reads the helper's error message, which is empty after success, up to a zero byte.
func readHoldReply(output *bufio.Reader) error {
	message, err := output.ReadString(0)
	if err != nil {
		return fmt.Errorf("exited without a reply: %w", err)
	} else if len(message) > 1 {
		return errors.New(message[:len(message)-1])
	}
	return nil
}
