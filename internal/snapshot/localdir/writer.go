package localdir

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// maxConcurrentDirectories hides the latency of the store.
const maxConcurrentDirectories = 32

// zeroBlock has the size of the smallest hole in ext4.
var zeroBlock [4096]byte

// writer creates a snapshot's entries in local directories. Export and Restore share it.
type writer struct {
	reader *snapshot.Reader
	// identity makes the system calls. If owner is set, it is root and gives each new entry away.
	identity caller.Identity
	owner    *caller.Identity
	// fileModeMask selects the permission bits that regular files keep.
	fileModeMask   uint32
	reportProgress func(fileCount, byteCount int64)
	slots          chan struct{}
}

// forEachChild calls visit for the differences below parent,
// on other goroutines for subdirectories while slots are free.
func (w *writer) forEachChild(
	ctx context.Context, parent snapshot.Difference, visit func(context.Context, snapshot.Difference) error,
) error {
	if parent.Old == nil && parent.New.Layout != nil {
		w.reader.Prefetch(slices.Concat(parent.New.Layout.Trees, parent.New.Layout.Data)...)
	}
	group, ctx := errgroup.WithContext(ctx)
	err := w.reader.DiffChildren(ctx, parent, func(child snapshot.Difference) error {
		if isDirectory(child.Old) || isDirectory(child.New) {
			select {
			case w.slots <- struct{}{}:
				group.Go(func() error {
					defer func() { <-w.slots }()
					return visit(ctx, child)
				})
				return nil
			default:
			}
		}
		return visit(ctx, child)
	})
	// A failure on another goroutine cancels ctx, so that failure is the cause of err.
	if groupErr := group.Wait(); groupErr != nil {
		return groupErr
	}
	return err
}

func isDirectory(entry *tree.Entry) bool { return entry != nil && entry.Type == tree.Directory }

// createLeaf creates the file or symlink entry under name, which must not exist.
func (w *writer) createLeaf(ctx context.Context, directory *os.File, name string, entry *tree.Entry) error {
	defer w.reportProgress(1, 0)
	if entry.Type == tree.Symlink {
		target, err := w.reader.ReadBlob(ctx, entry.Ref)
		if err != nil {
			return err
		}
		return w.identity.Do(func() error {
			if err := unix.Symlinkat(string(target), int(directory.Fd()), name); err != nil {
				return os.NewSyscallError("symlink", err)
			}
			return w.setOwnerAndTime(directory, name, unix.AT_SYMLINK_NOFOLLOW, entry)
		})
	}
	var file *os.File
	err := w.identity.Do(func() (err error) {
		file, err = openAt(directory, name, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL, 0o600)
		return err
	})
	if err != nil {
		return err
	}
	err = w.writeContent(ctx, file, entry.Ref)
	if err == nil {
		err = w.setMetadata(file, entry)
	}
	return errors.Join(err, file.Close())
}

func (w *writer) writeContent(ctx context.Context, file *os.File, content tree.Ref) error {
	var offset, writtenEnd int64
	err := w.reader.ReadChunks(ctx, content, func(data []byte, isHole bool) (err error) {
		if !isHole {
			// Quotas and reserved blocks depend on the credentials of the write, not on those of the open.
			err = w.identity.Do(func() error {
				for start, end := range listDataRanges(data, offset) {
					if _, err := file.WriteAt(data[start:end], offset+int64(start)); err != nil {
						return err
					}
					writtenEnd = offset + int64(end)
				}
				return nil
			})
		}
		offset += int64(len(data))
		w.reportProgress(0, int64(len(data)))
		return err
	})
	if err != nil || writtenEnd == offset {
		return err
	}
	return file.Truncate(offset)
}

// listDataRanges yields the start and end of each range of data that has no block of zeros. data is at fileOffset, and
// the blocks are aligned in the file.
func listDataRanges(data []byte, fileOffset int64) iter.Seq2[int, int] {
	return func(yield func(start, end int) bool) {
		start := 0
		for index := 0; index < len(data); {
			end := min(index+len(zeroBlock)-int((fileOffset+int64(index))%int64(len(zeroBlock))), len(data))
			if bytes.Equal(data[index:end], zeroBlock[:end-index]) {
				if start < index && !yield(start, index) {
					return
				}
				start = end
			}
			index = end
		}
		if start < len(data) {
			yield(start, len(data))
		}
	}
}

// setMetadata sets the mode last, because a change of owner clears setuid.
func (w *writer) setMetadata(file *os.File, entry *tree.Entry) error {
	mode := entry.Mode
	if entry.Type == tree.File {
		mode &= w.fileModeMask
	}
	return w.identity.Do(func() error {
		if err := w.setOwnerAndTime(file, "", unix.AT_EMPTY_PATH, entry); err != nil {
			return err
		}
		return os.NewSyscallError("chmod", unix.Fchmod(int(file.Fd()), mode))
	})
}

func (w *writer) setOwnerAndTime(directory *os.File, name string, flags int, entry *tree.Entry) error {
	if w.owner != nil {
		if err := unix.Fchownat(int(directory.Fd()), name, int(w.owner.UID), int(w.owner.GID), flags); err != nil {
			return os.NewSyscallError("chown", err)
		}
	}
	times := []unix.Timespec{
		{Nsec: unix.UTIME_OMIT}, {Sec: entry.ModTime.Seconds, Nsec: int64(entry.ModTime.Nanoseconds)},
	}
	return os.NewSyscallError("utimensat", unix.UtimesNanoAt(int(directory.Fd()), name, times, flags))
}

// pathError marks an error that already names its path.
type pathError struct{ error }

func (e pathError) Unwrap() error { return e.error }

func addPath(err error, path string) error {
	if err == nil || errors.As(err, &pathError{}) {
		return err
	}
	return pathError{fmt.Errorf("%q: %w", path, err)}
}
