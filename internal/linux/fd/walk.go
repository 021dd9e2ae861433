package fd

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const (
	walkBatchLength = 8
	// A walk holds one read of names for each level, and a job chooses the depth. So below shallowDepth it reads only
	// deepReadBytes at a time, and closes each directory while it is in a subdirectory.
	shallowDepth  = 32
	deepReadBytes = 512
)

// Walker visits a tree that a job may be changing. It follows no symlink, and skips what is removed meanwhile.
// Its memory does not grow with the number of names, nor the number of its descriptors with the depth.
type Walker struct {
	// Enter gets each directory before its entries, and Leave after them unless one failed. Visit gets every other
	// entry. Each may be nil, and is called concurrently if HelperCount is positive.
	Enter, Leave func(directory int, entry Entry) error
	Visit        func(entry Entry) error
	HelperCount  int
	// Suspend may be nil. It gets each deep directory that the walk closes between Enter and Leave, and the entered
	// subdirectory. resume precedes the Leave of that child, and gets the new descriptors of both: directory is -1 if
	// it cannot be reopened, and child if it is no longer in directory.
	Suspend func(directory, child int) (resume func(directory, child int) error)

	helpers chan struct{}
}

// Walk visits the directory name in parent. It goes on after an entry fails, and returns one of the errors.
func (w Walker) Walk(ctx context.Context, parent int, name string) error {
	w.helpers = make(chan struct{}, w.HelperCount)
	return w.visitEntry(ctx, Entry{Parent: parent, Name: name, Type: unix.DT_DIR}, 0)
}

func (w *Walker) visitEntry(ctx context.Context, entry Entry, depth int) (err error) {
	if err := ctx.Err(); err != nil {
		return err
	}
	if entry.Type == unix.DT_DIR {
		err = w.visitDirectory(ctx, entry, depth)
	} else if w.Visit != nil {
		err = w.Visit(entry)
	}
	if IsReplaced(err) {
		return nil
	}
	return err
}

func (w *Walker) visitDirectory(ctx context.Context, entry Entry, depth int) error {
	if depth >= shallowDepth {
		return w.visitDeepTree(ctx, entry)
	}
	directory, err := w.enterDirectory(entry)
	if err != nil {
		return err
	}
	defer Close(directory)
	if err := w.visitChildren(ctx, directory, depth+1); err != nil || w.Leave == nil {
		return err
	}
	return w.Leave(directory, entry)
}

// enterDirectory opens entry, and passes it to Enter.
func (w *Walker) enterDirectory(entry Entry) (int, error) {
	directory, err := OpenDirectory(entry.Parent, entry.Name)
	if err != nil || w.Enter == nil {
		return directory, err
	}
	if err := w.Enter(directory, entry); err != nil {
		Close(directory)
		return -1, err
	}
	return directory, nil
}

func (w *Walker) visitChildren(ctx context.Context, directory, depth int) error {
	var firstErr atomic.Pointer[error]
	var helpers sync.WaitGroup
	visitBatch := func(batch []Entry) {
		for _, child := range batch {
			if err := w.visitEntry(ctx, child, depth); err != nil {
				firstErr.CompareAndSwap(nil, &err)
			}
		}
	}
	var readErr error
	for isEnd := false; !isEnd && readErr == nil; {
		var children []Entry
		children, isEnd, readErr = readNextEntries(directory, direntBufferBytes)
		for batch := range slices.Chunk(children, max(walkBatchLength, len(children)/64)) {
			select {
			case w.helpers <- struct{}{}:
				helpers.Go(func() {
					visitBatch(batch)
					<-w.helpers
				})
			default:
				visitBatch(batch)
			}
		}
		if len(children) > 0 {
			readErr = ctx.Err()
		}
	}
	helpers.Wait()
	if err := firstErr.Load(); err != nil {
		return *err
	}
	return readErr
}
