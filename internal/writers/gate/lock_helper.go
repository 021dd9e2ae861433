package gate

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/fd"
)

const (
	// lockHelperName is the first argument of the helper process. The second counts its files, from firstLockedFile on.
	lockHelperName  = "layer-locker"
	firstLockedFile = 3
	// setAttributesRequest is FS_IOC_FSSETXATTR, which package unix lacks.
	setAttributesRequest = 0x401c5820
	// invalidAttributeFlags is FS_XFLAG_EXTSIZE, which only a regular file can have, with FS_XFLAG_EXTSZINHERIT, which
	// only a directory can have. The kernel rejects them after it has read the present attributes, and changes nothing.
	invalidAttributeFlags = 0x800 | 0x1000
)

// The helper is this program again. Every program that can start one, test binaries too, must therefore act as one.
func init() {
	if len(os.Args) == 2 && os.Args[0] == lockHelperName {
		fileCount, _ := strconv.Atoi(os.Args[1]) // Otherwise there is nothing to lock.
		runLockHelper(fileCount)
		unix.Exit(0) // With the race detector, os.Exit sleeps for a second.
	}
}

// runLockHelper requests the lock of each file, closes its output, and returns when all requests have ended.
func runLockHelper(fileCount int) {
	var started, ended sync.WaitGroup
	started.Add(fileCount)
	for file := firstLockedFile; file < firstLockedFile+fileCount; file++ {
		ended.Go(func() {
			defer fd.Close(file)
			attributes := [7]uint32{invalidAttributeFlags} // struct fsxattr
			started.Done()
			// It always fails.
			_, _, _ = unix.Syscall(unix.SYS_IOCTL, uintptr(file), setAttributesRequest,
				uintptr(unsafe.Pointer(&attributes)))
		})
	}
	started.Wait()
	fd.Close(unix.Stdout)
	ended.Wait()
}

// startLockHelper returns once a helper has requested the locks of files. It exits by itself when nothing holds it.
//
// The requests need a process of their own, because no signal ends a wait for an inode lock. A job keeps that lock for
// as long as its splice waits for input, and this process could not exit meanwhile.
func startLockHelper(ctx context.Context, files []*os.File) error {
	helper := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{lockHelperName, strconv.Itoa(len(files))}, ExtraFiles: files,
	}
	output, err := helper.StdoutPipe()
	if err == nil {
		err = helper.Start()
	}
	if err != nil {
		return fmt.Errorf("start %s: %w", lockHelperName, err)
	}
	requested := make(chan struct{})
	go func() {
		_, _ = output.Read(make([]byte, 1)) // The helper writes nothing.
		close(requested)
		_ = helper.Wait() // The locks of a helper that was killed are free, which the caller's scans notice.
	}()
	select {
	case <-requested:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
