package workload

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"runtime"
	"sync"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/bench/measure"
)

// fileReader reads with plain open, read and close calls. os.Open would add an fstat, fcntl and epoll call per file.
type fileReader struct {
	buffer [128 << 10]byte
	hasher xxh3.Hasher
}

var readerPool = sync.Pool{New: func() any { return new(fileReader) }}

// ReadSerially reads the files under root one after another, to their end, and compares each with its expected state.
// A difference is a measure.ErrWrongAnswer.
//
// It returns when ctx ends even if a system call hangs, as on a paused host. The reading goroutine then ends with that call.
func (s FileSet) ReadSerially(ctx context.Context, root string) error {
	return RunInterruptibly(ctx, func() error {
		directory, err := retryInterrupted(func() (int, error) { return unix.Open(root, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0) })
		if err != nil {
			return &fs.PathError{Op: "open", Path: root, Err: err}
		}
		defer unix.Close(directory) //nolint:errcheck // Nothing was written.
		reader := readerPool.Get().(*fileReader)
		defer readerPool.Put(reader)
		for _, files := range s {
			for _, expected := range files {
				actual, err := reader.describeFile(directory, expected.Path)
				if err = errors.Join(err, ctx.Err()); err != nil {
					return fmt.Errorf("read %q in %s: %w", expected.Path, root, err)
				}
				if err := compareWithExpected(actual, expected, root); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// ReadInParallel is ReadSerially with several packages at a time.
func (s FileSet) ReadInParallel(ctx context.Context, root string) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(2 * runtime.NumCPU())
	for index := range s {
		group.Go(func() error { return s[index:index+1].ReadSerially(ctx, root) })
	}
	return group.Wait()
}

func compareWithExpected(actual, expected File, root string) error {
	if actual == expected {
		return nil
	}
	return fmt.Errorf("%q in %s has size %d and hash %x, expected size %d and hash %x (-1 is a missing file): %w",
		expected.Path, root, actual.Size, actual.Hash, expected.Size, expected.Hash, measure.ErrWrongAnswer)
}

func (r *fileReader) describeFile(directory int, path string) (File, error) {
	descriptor, err := retryInterrupted(func() (int, error) { return unix.Openat(directory, path, unix.O_RDONLY|unix.O_CLOEXEC, 0) })
	if errors.Is(err, unix.ENOENT) {
		return File{Path: path, Size: -1}, nil
	} else if err != nil {
		return File{}, err
	}
	defer unix.Close(descriptor) //nolint:errcheck // Nothing was written.
	r.hasher.Reset()
	for size := int64(0); ; {
		count, err := retryInterrupted(func() (int, error) { return unix.Read(descriptor, r.buffer[:]) })
		if count <= 0 {
			return File{path, size, r.hasher.Sum64()}, err
		}
		_, _ = r.hasher.Write(r.buffer[:count]) // A hash never returns an error.
		size += int64(count)
	}
}

func retryInterrupted(call func() (int, error)) (int, error) {
	for {
		if result, err := call(); !errors.Is(err, unix.EINTR) {
			return result, err
		}
	}
}

// RunInterruptibly returns the result of operation, or the error of ctx if that ends first.
// In that case operation goes on, so the caller must not use what it writes.
func RunInterruptibly(ctx context.Context, operation func() error) error {
	result := make(chan error, 1)
	go func() { result <- operation() }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
