package profile

import (
	"context"
	"path"
	"slices"
	"sync/atomic"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

const (
	maxPrefetchPathCount = 1024
	// maxRequestedCount bounds the files and directories that one job's PrefetchPaths load.
	maxRequestedCount = 65536
	// A load takes about 400 bytes for each of them. So at most maxLargeLoadCount loads of a host have more than
	// largeLoadAccessCount, and the others wait for their turn.
	largeLoadAccessCount = 1024
	maxLargeLoadCount    = 4
	// maxRequestedFileBytes is how much of a file they load. They do not say how much of it the job reads.
	maxRequestedFileBytes = 1 << 20
)

// CheckPrefetchPaths returns errcode.InvalidArgument unless each of paths is relative and stays inside the mount.
// A path need not exist.
func CheckPrefetchPaths(paths []string) error {
	if len(paths) > maxPrefetchPathCount {
		return errcode.InvalidArgument.Errorf(
			"prefetch has %d paths; the limit is %d", len(paths), maxPrefetchPathCount,
		)
	}
	for _, requested := range paths {
		if len(requested) > maxPathLength {
			return errcode.InvalidArgument.Errorf("a prefetch path has %d bytes; the limit is %d",
				len(requested), maxPathLength)
		}
		if cleaned := path.Clean(requested); requested == "" || (cleaned != "." && !isValidPath(cleaned)) {
			return errcode.InvalidArgument.Errorf(
				"prefetch path %q must be relative to the mount's root and inside it, such as src/server", requested)
		}
	}
	return nil
}

type pathEntry struct {
	path  string
	entry *tree.Entry
}

// loadRequestedPaths loads the subtrees at job.PrefetchPaths.
func (s *Service) loadRequestedPaths(ctx context.Context, job Job) {
	ctx, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	var queue []*pathEntry
	for _, requested := range job.PrefetchPaths {
		queue = append(queue, &pathEntry{path: path.Clean("/" + requested)[1:]})
	}
	runInOrder(queue, fetchTaskCount, func(next *pathEntry) {
		next.entry, _ = s.config.Reader.ResolvePath(ctx, job.Root, next.path) // It is nil after an error.
		if next.entry != nil && next.entry.IsSmallSubtree() {
			s.config.Reader.Prefetch(slices.Concat(next.entry.Layout.Trees, next.entry.Layout.Data)...)
		}
	})
	list := &requestedList{Service: s}
	defer list.releaseSlot()
	for _, next := range queue {
		if next.entry != nil {
			list.addSubtree(ctx, *next)
		}
	}
	var budget atomic.Int64
	budget.Store(s.getLoadLimit())
	s.newLoader(job.Root, &job.Owner, reasonRequested, &budget).load(ctx, list.accesses)
}

// requestedList gathers the accesses of one job's PrefetchPaths.
type requestedList struct {
	*Service
	accesses []access
	// hasSlot is set while the list has an element in Service.largeLoadSlots.
	hasSlot bool
}

// reserve reports whether the list may grow beyond addedCount more accesses. It may wait for a slot, until ctx ends.
func (l *requestedList) reserve(ctx context.Context, addedCount int) bool {
	count := len(l.accesses) + addedCount
	if count >= largeLoadAccessCount && !l.hasSlot {
		select {
		case l.largeLoadSlots <- struct{}{}:
			l.hasSlot = true
		case <-ctx.Done():
		}
	}
	return count < maxRequestedCount && ctx.Err() == nil
}

func (l *requestedList) releaseSlot() {
	if l.hasSlot {
		<-l.largeLoadSlots
	}
}

// addSubtree adds the accesses that list and read all of root, in path order, up to maxRequestedCount in all.
func (l *requestedList) addSubtree(ctx context.Context, root pathEntry) {
	if !l.reserve(ctx, 0) {
		return
	}
	if root.entry.Type != tree.Directory {
		l.accesses = append(l.accesses, access{lowerfs.AccessRead, root.path})
		for offset := uint64(partBytes); offset < min(root.entry.Ref.Size, maxRequestedFileBytes); offset += partBytes {
			l.accesses = append(l.accesses, newReadAccess(root.path, offset))
		}
		return
	}
	l.accesses = append(l.accesses, access{lowerfs.AccessList, root.path})
	var children []pathEntry
	for entry, err := range l.config.Reader.ListEntries(ctx, root.entry.Ref) {
		if err != nil || !l.reserve(ctx, len(children)) {
			break
		}
		if entry.Layout != nil && !root.entry.IsSmallSubtree() {
			l.config.Reader.Prefetch(entry.Layout.Trees...)
		}
		children = append(children, pathEntry{snapshot.JoinPath(root.path, entry.Name), entry})
	}
	for _, child := range children {
		l.addSubtree(ctx, child)
	}
}
