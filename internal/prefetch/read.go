package prefetch

import (
	"context"
	"slices"
	"time"

	"github.com/nuvola-labs/tine/internal/lowerfs"
	"github.com/nuvola-labs/tine/internal/pack"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/tree"
)

const (
	// A job that moves from one subdirectory to the next within sequentialPause is reading their parent in path order.
	sequentialPause = 500 * time.Millisecond
	// The read-ahead for such a job doubles with each step.
	minWindowBytes = 1 << 20
	maxWindowBytes = 8 << 20
	// denseReadCount files read directly in a large directory predict that its subdirectories follow.
	denseReadCount = 2
)

// ObserveRead fetches the rest of a file's small subtree or directory, and what follows those in path order.
func (p *Prefetcher) ObserveRead(directory *lowerfs.Directory, _ tree.Ref) {
	if directory == nil || directory.Entry.Layout == nil {
		return
	}
	for isSmall(directory.Parent) {
		directory = directory.Parent
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	root := directory.GetRoot().Entry.Ref
	jobs := getState(p.snapshots, root)
	jobs.unreadCount = 0
	state := getState(p.directories, directory.Entry.Ref)
	switch state.ownReadCount++; {
	case state.ownReadCount == 1 && isSmall(directory):
		p.reader.Prefetch(directory.Entry.Layout.Data...)
		p.submit(func(ctx context.Context) { p.prefetchLargeFiles(ctx, directory.Entry.Ref) })
		jobs.readBytes += pack.SumLengths(directory.Entry.Layout.Data)
		p.widen(root, jobs)
	case state.ownReadCount == 1:
		p.submit(func(ctx context.Context) {
			if entries, err := p.reader.ReadEntries(ctx, directory.Entry.Ref, 0); err == nil {
				p.reader.Prefetch(limitExtents(snapshot.ListFileExtents(entries), minWindowBytes)...)
			}
		})
	case state.ownReadCount == denseReadCount && !isSmall(directory):
		state.window = max(state.window, minWindowBytes)
		p.submit(func(ctx context.Context) {
			w := &walker{reader: p.reader, remainingBytes: minWindowBytes, includesData: true, isRecursive: true}
			w.walkDirectory(ctx, directory.Entry.Ref)
			w.flush()
		})
	}
	now := time.Now()
	for reached := directory; reached.Parent != nil; reached = reached.Parent {
		state := getState(p.directories, reached.Entry.Ref)
		if state.lastReadAt.IsZero() {
			p.submit(func(ctx context.Context) { p.readAheadIfSequential(ctx, reached, now) })
		}
		state.lastReadAt = now
	}
}

// readAheadIfSequential runs after the first read below directory, which was at readAt.
func (p *Prefetcher) readAheadIfSequential(ctx context.Context, directory *lowerfs.Directory, readAt time.Time) {
	before, after, _ := p.reader.ReadSiblings(ctx, directory.Parent.Entry.Ref, directory.Entry.Name) // Both are empty after an error.
	var window int64
	for _, previous := range slices.Backward(before) {
		if previous.Layout == nil {
			continue
		}
		p.mutex.Lock()
		if state, isTracked := p.directories.Peek(previous.Ref); isTracked && readAt.Sub(state.lastReadAt) < sequentialPause {
			window = min(max(2*state.window, minWindowBytes), maxWindowBytes)
			getState(p.directories, directory.Entry.Ref).window = window
		}
		p.mutex.Unlock()
		break
	}
	if window == 0 {
		return
	}
	w := &walker{reader: p.reader, remainingBytes: window, includesData: true, isRecursive: true}
	w.walkEntries(ctx, []tree.Entry{directory.Entry})
	w.walkEntries(ctx, after)
	w.flush()
}

// prefetchLargeFiles fetches the start of each chunked file in a small subtree, which its layout does not cover.
func (p *Prefetcher) prefetchLargeFiles(ctx context.Context, directory tree.Ref) {
	for entry, err := range p.reader.ListEntries(ctx, directory) {
		switch {
		case err != nil:
		case entry.Type == tree.Directory:
			p.prefetchLargeFiles(ctx, entry.Ref)
		case entry.Ref.Level > 0 && entry.Ref.Size <= maxLargeFileBytes:
			p.submit(func(ctx context.Context) { _ = p.reader.PrefetchFile(ctx, entry.Ref) })
		}
	}
}

// maxLargeFileBytes leaves out archives and git packs, which a job that reads their neighbours seldom reads from the start.
const maxLargeFileBytes = 32 << 20
