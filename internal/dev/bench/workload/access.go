package workload

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// AccessKind says which system calls an Access makes, and what its File holds.
type AccessKind uint8

// The kinds of Access. For each of them, a Size of -1 means that the path does not exist.
const (
	// Read opens and reads a regular file.
	Read AccessKind = iota
	// Lookup is an lstat. Size is 0, and Hash is the type bits of the mode.
	Lookup
	// List reads a directory. Size is the entry count, and Hash is the sum of the names' hashes.
	List
)

// Access is one step of a job, with its expected result.
type Access struct {
	Kind AccessKind
	File File
}

// Trace is the accesses of one job, in order.
type Trace []Access

// Replay makes the accesses under root one after another, and compares each result with the expected one.
// A difference is a measure.ErrWrongResult.
//
// It returns when ctx ends even if a system call hangs, as on a paused host. Its goroutine then ends with that call.
func (t Trace) Replay(ctx context.Context, root string) error {
	return RunInterruptibly(ctx, func() error { return t.makeAccesses(ctx, root) })
}

// MeasureReplay is Replay, and also returns how the replaying thread spent its time. After an error the times are zero.
func (t Trace) MeasureReplay(ctx context.Context, root string) (ThreadTimes, error) {
	var times ThreadTimes
	err := RunInterruptibly(ctx, func() (err error) {
		times, err = measureThread(func() error { return t.makeAccesses(ctx, root) })
		return err
	})
	if err != nil {
		return ThreadTimes{}, err
	}
	return times, nil
}

func (t Trace) makeAccesses(ctx context.Context, root string) error {
	directory, err := openAt(unix.AT_FDCWD, root, unix.O_PATH|unix.O_DIRECTORY)
	if err != nil {
		return &fs.PathError{Op: "open", Path: root, Err: err}
	}
	defer unix.Close(directory) //nolint:errcheck // Nothing was written.
	reader := readerPool.Get().(*fileReader)
	defer readerPool.Put(reader)
	for _, access := range t {
		actual, err := reader.describePath(directory, access.Kind, access.File.Path)
		if err := errors.Join(err, ctx.Err()); err != nil {
			return fmt.Errorf("read %q in %s: %w", access.File.Path, root, err)
		}
		if err := compareWithExpected(actual, access.File, root); err != nil {
			return err
		}
	}
	return nil
}

func (r *fileReader) describePath(directory int, kind AccessKind, path string) (File, error) {
	switch kind {
	case Lookup:
		return describeType(directory, path)
	case List:
		return r.describeDirectory(directory, path)
	default:
		return r.describeFile(directory, path)
	}
}

func describeType(directory int, path string) (File, error) {
	var status unix.Stat_t
	_, err := fd.RetryWithResult(func() (int, error) {
		return 0, unix.Fstatat(directory, path, &status, unix.AT_SYMLINK_NOFOLLOW)
	})
	if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTDIR) {
		return File{Path: path, Size: -1}, nil
	}
	return File{Path: path, Hash: uint64(status.Mode & unix.S_IFMT)}, err
}

func (r *fileReader) describeDirectory(parent int, path string) (File, error) {
	directory, err := openAt(parent, path, unix.O_DIRECTORY)
	if errors.Is(err, unix.ENOENT) {
		return File{Path: path, Size: -1}, nil
	} else if err != nil {
		return File{}, err
	}
	defer unix.Close(directory) //nolint:errcheck // Nothing was written.
	listing := File{Path: path}
	for {
		length, err := fd.RetryWithResult(func() (int, error) { return unix.Getdents(directory, r.buffer[:]) })
		if length <= 0 {
			return listing, err
		}
		_, _, names := unix.ParseDirent(r.buffer[:length], -1, nil)
		for _, name := range names {
			listing.Size++
			listing.Hash += xxh3.HashString(name)
		}
	}
}
