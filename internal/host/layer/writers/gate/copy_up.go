package gate

import (
	"context"
	"errors"
	"os"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const (
	// walIndexSuffix follows a database's name in that of its WAL index, which every SQLite connection maps.
	walIndexSuffix = "-shm"
	// toolFlags are flags of open that archivers and search tools set, and no database library does. A copy-up changes
	// the ctime, which those tools would take for a change.
	toolFlags = unix.O_NONBLOCK | unix.O_NOCTTY | unix.O_NOATIME
)

// DatabaseWatch copies a database of one overlay up before a job's first open of it proceeds.
//
// A mapping through a descriptor that was opened before the copy-up shows the lower file for ever, so a reader with
// such a mapping would miss every later commit. The watch starts with all opens of the overlay, and Narrow limits it
// to the databases once their paths are known. A watch with a Selection must keep all opens.
type DatabaseWatch struct {
	gate     *Gate
	group    int
	openRoot func() (*os.File, error)
	// selector is nil if no file is selected.
	selector *selector
	resolver *pathResolver
	// reportFailure gets the error of each copy-up that fails.
	reportFailure func(error)
	// isNarrowed is true once the watch no longer needs all opens.
	isNarrowed atomic.Bool
	// paths has the path, when it was marked, of each inode number.
	paths sync.Map
	// copyMutex serializes the copy-ups, because concurrent ones can leave their directory with a new mtime.
	copyMutex sync.Mutex
}

// WatchDatabases starts a watch, which lasts until ctx ends, on the overlay whose root directory openRoot opens.
// g must not be used for RejectWrites, whose mark is the same.
func (g *Gate) WatchDatabases(
	ctx context.Context, openRoot func() (*os.File, error), selection Selection, reportFailure func(error),
) (*DatabaseWatch, error) {
	root, err := openRoot()
	if err != nil {
		return nil, err
	}
	defer root.Close() //nolint:errcheck // It is only read.
	var stat unix.Stat_t
	if err := unix.Fstat(int(root.Fd()), &stat); err != nil {
		return nil, os.NewSyscallError("fstat", err)
	}
	resolver := newPathResolver()
	watch := &DatabaseWatch{
		gate: g, group: g.acquireGroup(), openRoot: openRoot, selector: newSelector(selection, resolver),
		resolver: resolver, reportFailure: reportFailure,
	}
	g.databaseWatches.Store(stat.Dev, watch)
	context.AfterFunc(ctx, func() {
		g.databaseWatches.CompareAndDelete(stat.Dev, watch)
		g.releaseGroup()
	})
	return watch, g.updateFilesystemMark(watch.group, int(root.Fd()))
}

func (w *DatabaseWatch) setMark(flags uint, file int) error {
	return os.NewSyscallError("fanotify_mark", unix.FanotifyMark(w.group, flags, unix.FAN_OPEN_PERM, file, ""))
}

// Narrow limits the watch to the files at paths. Call it once, before the watch's context ends.
// If a path is missing it returns fs.ErrNotExist and leaves the watch as it is, unless mayBeMissing is true.
func (w *DatabaseWatch) Narrow(paths []string, mayBeMissing bool) error {
	root, err := w.openRoot()
	if err != nil {
		return err
	}
	defer root.Close() //nolint:errcheck // It is only read.
	for _, path := range paths {
		err := w.markPath(int(root.Fd()), path)
		if fd.IsReplaced(err) && !mayBeMissing {
			return os.ErrNotExist
		} else if err == nil {
			err = w.markPath(int(root.Fd()), path+walIndexSuffix)
		}
		if err != nil && !fd.IsReplaced(err) {
			return err
		}
	}
	w.isNarrowed.Store(true)
	return w.gate.updateFilesystemMark(w.group, int(root.Fd()))
}

func (w *DatabaseWatch) markPath(root int, path string) error {
	file, err := fd.OpenBeneath(root, path)
	if err != nil {
		return err
	}
	defer fd.Close(file)
	var stat unix.Stat_t
	if err := unix.Fstat(file, &stat); err != nil {
		return os.NewSyscallError("fstat", err)
	}
	w.paths.Store(stat.Ino, path)
	return w.setMark(unix.FAN_MARK_ADD, file)
}

// handleOpen precedes the open of file, whose inode number is number, by the thread threadID.
func (w *DatabaseWatch) handleOpen(file int, number uint64, threadID int) {
	flags, isKnown := readOpenFlags(threadID)
	if !isKnown {
		flags = unix.O_CLOEXEC
	}
	if flags&writeFlags != 0 || w.copyUpSelected(file, threadID) {
		return
	}
	if flags&toolFlags == 0 {
		w.copyUp(file, number, flags, threadID)
	}
}

// copyUp handles a read-only open with flags of file, whose inode number is number. If the copy fails, as on a full
// disk, the job reads the snapshot's file.
func (w *DatabaseWatch) copyUp(file int, number, flags uint64, threadID int) {
	var buffer [tree.DatabaseHeaderSize]byte
	length, err := unix.Pread(file, buffer[:], 0)
	header := buffer[:max(length, 0)]
	path, _ := os.Readlink(fd.GetPath(file)) // Without it, only the header counts.
	marked, isMarked := w.paths.Load(number)
	markedPath, _ := marked.(string)
	isSQLite := tree.IsSQLiteDatabase(header) || strings.HasSuffix(path, walIndexSuffix) ||
		length == 0 && (isMarked || tree.HasDatabaseName(path))
	if isSQLite && flags&unix.O_CLOEXEC == 0 {
		return // SQLite itself sets that flag on every open.
	}
	if err == nil && (isSQLite || tree.IsDatabase(header)) {
		err = w.copyFile(file, number, markedPath, threadID)
	}
	if err != nil {
		w.reportFailure(err)
		return
	}
	_ = w.setMark(unix.FAN_MARK_REMOVE, file) // Before Narrow there is none.
}

// copyFile copies file up, which the thread threadID opens. path is its path in the overlay, or "" if that is unknown.
func (w *DatabaseWatch) copyFile(file int, number uint64, path string, threadID int) error {
	w.copyMutex.Lock()
	defer w.copyMutex.Unlock()
	writeErr := fd.OpenForWriting(file)
	if !errors.Is(writeErr, unix.EROFS) {
		return writeErr
	}
	// The job's view of the overlay may be a read-only bind mount.
	root, err := w.openRoot()
	if err != nil {
		return err
	}
	defer root.Close() //nolint:errcheck // It is only read.
	if path == "" {
		openerPath, _ := os.Readlink(fd.GetPath(file)) // An empty path is in no view.
		path = w.resolver.resolvePath(int(root.Fd()), openerPath, statOpenedFile(file), threadID)
	}
	if path == "" {
		return writeErr
	}
	return copyUpByPath(int(root.Fd()), path, number)
}

func copyUpByPath(root int, path string, number uint64) error {
	file, err := fd.OpenBeneath(root, path)
	if err != nil {
		return err
	}
	defer fd.Close(file)
	var stat unix.Stat_t
	if err := unix.Fstat(file, &stat); err != nil || stat.Ino != number {
		return os.ErrNotExist
	}
	return fd.OpenForWriting(file)
}
