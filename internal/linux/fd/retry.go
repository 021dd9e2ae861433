package fd

import (
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// RetryWithResult repeats call while it fails with EINTR. FUSE, an overlay's copy-up and an old kernel's tmpfs return
// that even for a signal with SA_RESTART, such as the one by which Go preempts goroutines.
func RetryWithResult[Result any](call func() (Result, error)) (Result, error) {
	for {
		if result, err := call(); !errors.Is(err, unix.EINTR) {
			return result, err
		}
	}
}

// Retry is RetryWithResult for a call that returns only an error.
func Retry(call func() error) error {
	_, err := RetryWithResult(func() (struct{}, error) { return struct{}{}, call() })
	return err
}

// ReadAt is io.ReaderAt for a descriptor: it fills buffer from offset on, or returns an error such as io.EOF.
func ReadAt(descriptor int, buffer []byte, offset int64) (readCount int, err error) {
	for readCount < len(buffer) {
		length, err := RetryWithResult(func() (int, error) {
			return unix.Pread(descriptor, buffer[readCount:], offset+int64(readCount))
		})
		if err != nil {
			return readCount, os.NewSyscallError("pread", err)
		} else if length == 0 {
			return readCount, io.EOF
		}
		readCount += length
	}
	return readCount, nil
}

// maxResolveCount bounds the tries of OpenConfined, which a job that renames without a gap could make endless.
const maxResolveCount = 1000

// OpenConfined is openat2 for RESOLVE_BENEATH and RESOLVE_IN_ROOT. With those, ".." gives EAGAIN if a rename or a mount
// anywhere on the machine overlaps the call, so it tries again.
func OpenConfined(root int, path string, how *unix.OpenHow) (descriptor int, err error) {
	for range maxResolveCount {
		descriptor, err = RetryWithResult(func() (int, error) { return unix.Openat2(root, path, how) })
		if !errors.Is(err, unix.EAGAIN) {
			break
		}
	}
	return descriptor, err
}
