package workload

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/dev/bench/measure"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// fileReader reads with plain open, read and close calls. os.Open would add an fstat, fcntl and epoll call per file.
type fileReader struct {
	buffer [128 << 10]byte
	hasher xxh3.Hasher
}

var readerPool = sync.Pool{New: func() any { return new(fileReader) }}

// ReadSerially reads the files under root one after another, as Trace.Replay does.
func (s FileSet) ReadSerially(ctx context.Context, root string) error {
	return NewReadingJob(s).Trace.Replay(ctx, root)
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
		expected.Path, root, actual.Size, actual.Hash, expected.Size, expected.Hash, measure.ErrWrongResult)
}

func (r *fileReader) describeFile(directory int, path string) (File, error) {
	descriptor, err := openAt(directory, path, unix.O_RDONLY)
	if errors.Is(err, unix.ENOENT) {
		return File{Path: path, Size: -1}, nil
	} else if err != nil {
		return File{}, err
	}
	defer unix.Close(descriptor) //nolint:errcheck // Nothing was written.
	r.hasher.Reset()
	for size := int64(0); ; {
		count, err := fd.RetryWithResult(func() (int, error) { return unix.Read(descriptor, r.buffer[:]) })
		if count <= 0 {
			return File{path, size, r.hasher.Sum64()}, err
		}
		_, _ = r.hasher.Write(r.buffer[:count]) // A hash never returns an error.
		size += int64(count)
	}
}

func openAt(directory int, path string, flags int) (int, error) {
	return fd.RetryWithResult(func() (int, error) { return unix.Openat(directory, path, flags|unix.O_CLOEXEC, 0) })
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
