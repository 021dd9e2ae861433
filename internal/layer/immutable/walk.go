package immutable

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/layer/fd"
	"github.com/nuvola-labs/tine/internal/layer/overlay"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

const (
	helperCount = 7
	batchSize   = 8
)

// entry is a file or directory that is open in the upper directory and, unless merged is -1, in the overlay.
type entry struct {
	upper, merged int
	path          string
}

// walker visits the regular files and directories of a layer in parallel.
type walker struct {
	ctx                                       context.Context
	enterDirectory, visitFile, leaveDirectory func(entry) error
	helpers                                   chan struct{}
}

func newWalker(ctx context.Context) *walker {
	skip := func(entry) error { return nil }
	return &walker{ctx, skip, skip, skip, make(chan struct{}, helperCount)}
}

func (w *walker) walkLayer(volumeRoot, overlayRoot int) error {
	upper, err := fd.OpenDirectory(volumeRoot, overlay.UpperDirectory)
	if err != nil {
		return fmt.Errorf("open the upper directory: %w", err)
	}
	defer fd.Close(upper)
	return w.walkDirectory(entry{upper: upper, merged: overlayRoot})
}

// walkDirectory goes on after a child fails, so that one bad entry leaves no other writable, and returns one error.
func (w *walker) walkDirectory(directory entry) error {
	if err := w.enterDirectory(directory); err != nil {
		return err
	}
	names, err := fd.ReadNames(directory.upper)
	if err != nil {
		return err
	}
	var firstErr atomic.Pointer[error]
	var helpers sync.WaitGroup
	for batch := range slices.Chunk(names, batchSize) {
		visitBatch := func() {
			for _, name := range batch {
				if err := w.visitChild(directory, name); err != nil {
					firstErr.CompareAndSwap(nil, &err)
				}
			}
		}
		select {
		case w.helpers <- struct{}{}:
			helpers.Go(func() {
				visitBatch()
				<-w.helpers
			})
		default:
			visitBatch()
		}
	}
	helpers.Wait()
	if err := firstErr.Load(); err != nil {
		return *err
	}
	return w.leaveDirectory(directory)
}

func (w *walker) visitChild(parent entry, name string) error {
	if err := w.ctx.Err(); err != nil {
		return err
	}
	child := entry{merged: -1, path: snapshot.JoinPath(parent.path, name)}
	var stat unix.Stat_t
	err := unix.Fstatat(parent.upper, name, &stat, unix.AT_SYMLINK_NOFOLLOW)
	fileType := stat.Mode & unix.S_IFMT
	if err == nil && fileType != unix.S_IFREG && fileType != unix.S_IFDIR {
		return nil
	}
	if err == nil {
		if child.upper, err = fd.OpenFile(parent.upper, name); err == nil {
			defer fd.Close(child.upper)
		}
	}
	if err == nil && parent.merged >= 0 {
		if child.merged, err = fd.OpenFile(parent.merged, name); err == nil {
			defer fd.Close(child.merged)
		}
	}
	switch {
	case fd.IsReplaced(err):
		return nil // Its directory is not flagged, so neither is it.
	case err != nil:
		return fmt.Errorf("open %.200q in the layer: %w", child.path, err)
	case fileType == unix.S_IFDIR:
		return w.walkDirectory(child)
	default:
		return w.visitFile(child)
	}
}
