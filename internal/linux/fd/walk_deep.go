package fd

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// deepLevel is a directory that visitDeepTree has entered. It is closed while the walk is in a subdirectory.
type deepLevel struct {
	entry Entry
	// directory is -1 while the level is closed.
	directory int
	// pending has the entries that have been read and not visited, and offset is the listing's position after them.
	pending []Entry
	offset  int64
	// inode and handle identify the closed directory. handle is nil on a filesystem without file handles.
	inode  uint64
	handle *unix.FileHandle
	// resume is the result of Walker.Suspend, or nil.
	resume func(directory, child int) error
	err    error
}

// visitDeepTree is visitDirectory with no recursion, no helpers, and at most two open directories.
func (w *Walker) visitDeepTree(ctx context.Context, root Entry) error {
	current, err := w.enterLevel(root)
	if err != nil {
		return err
	}
	var ancestors []*deepLevel
	for {
		entry, exists := current.readEntry(ctx)
		switch {
		case exists && entry.Type != unix.DT_DIR:
			current.recordError(w.visitEntry(ctx, entry, 0))
		case exists:
			child, err := w.enterLevel(entry)
			current.recordError(err)
			if err == nil {
				w.closeLevel(current, child.directory)
				ancestors, current = append(ancestors, current), child
			}
		case len(ancestors) == 0:
			return w.leaveLevel(current, root.Parent)
		default:
			parent := ancestors[len(ancestors)-1]
			parent.recordError(parent.reopen(current.directory, root.Parent))
			parent.recordError(w.leaveLevel(current, parent.directory))
			ancestors, current = ancestors[:len(ancestors)-1], parent
		}
	}
}

func (w *Walker) enterLevel(entry Entry) (*deepLevel, error) {
	directory, err := w.enterDirectory(entry)
	return &deepLevel{entry: entry, directory: directory}, err
}

// leaveLevel closes level. It skips Leave if level or its parent could not be reopened.
func (w *Walker) leaveLevel(level *deepLevel, parent int) error {
	defer Close(level.directory)
	if level.err != nil || w.Leave == nil || level.directory == -1 || parent == -1 {
		return level.err
	}
	level.entry.Parent = parent
	return w.Leave(level.directory, level.entry)
}

// closeLevel closes level before the walk lists its subdirectory child.
func (w *Walker) closeLevel(level *deepLevel, child int) {
	var err error
	level.offset, err = unix.Seek(level.directory, 0, io.SeekCurrent)
	level.recordError(os.NewSyscallError("lseek", err))
	_, level.inode = GetIdentity(level.directory)
	if handle, _, err := unix.NameToHandleAt(level.directory, "", unix.AT_EMPTY_PATH); err == nil {
		level.handle = &handle
	}
	if w.Suspend != nil {
		level.resume = w.Suspend(level.directory, child)
	}
	Close(level.directory)
	level.directory = -1
}

// reopen undoes closeLevel. child is -1 if that could not be reopened, and mount is any directory of the filesystem.
func (l *deepLevel) reopen(child, mount int) (err error) {
	l.directory, err = OpenDirectory(child, "..")
	if _, inode := GetIdentity(l.directory); err != nil || inode != l.inode {
		Close(l.directory)
		l.directory, child, err = -1, -1, cmp.Or(err, error(unix.EAGAIN))
		if l.handle != nil {
			l.directory, err = unix.OpenByHandleAt(mount, *l.handle, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC)
		}
	}
	if err == nil {
		_, err = unix.Seek(l.directory, l.offset, io.SeekStart)
	}
	if err != nil {
		Close(l.directory)
		l.directory = -1
	}
	if errors.Is(err, unix.ESTALE) { // The directory has been removed.
		err = nil
	}
	err = os.NewSyscallError("reopen a directory", err)
	if l.resume != nil {
		err = cmp.Or(err, l.resume(l.directory, child))
	}
	return err
}

// readEntry returns the next entry, unless the listing has ended or failed.
func (l *deepLevel) readEntry(ctx context.Context) (entry Entry, exists bool) {
	l.recordError(ctx.Err())
	if l.directory == -1 || ctx.Err() != nil {
		return Entry{}, false
	}
	for len(l.pending) == 0 {
		entries, isEnd, err := readNextEntries(l.directory, deepReadBytes)
		if isEnd {
			l.recordError(err)
			return Entry{}, false
		}
		l.pending = entries
	}
	entry, l.pending = l.pending[0], l.pending[1:]
	entry.Parent = l.directory
	return entry, true
}

func (l *deepLevel) recordError(err error) {
	if l.err == nil && !IsReplaced(err) {
		l.err = err
	}
}
