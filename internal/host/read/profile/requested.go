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
	var accesses []access
	for _, next := range queue {
		if next.entry != nil {
			accesses = s.appendSubtree(ctx, accesses, *next)
		}
	}
	var budget atomic.Int64
	budget.Store(s.getLoadLimit())
	s.newLoader(job.Root, &job.Owner, reasonRequested, &budget).load(ctx, accesses)
}

// appendSubtree appends the accesses that list and read all of root, in path order, up to maxRequestedCount in all.
func (s *Service) appendSubtree(ctx context.Context, accesses []access, root pathEntry) []access {
	if len(accesses) >= maxRequestedCount {
		return accesses
	}
	if root.entry.Type != tree.Directory {
		accesses = append(accesses, access{lowerfs.AccessRead, root.path})
		for offset := uint64(partBytes); offset < min(root.entry.Ref.Size, maxRequestedFileBytes); offset += partBytes {
			accesses = append(accesses, newReadAccess(root.path, offset))
		}
		return accesses
	}
	accesses = append(accesses, access{lowerfs.AccessList, root.path})
	var children []pathEntry
	for entry, err := range s.config.Reader.ListEntries(ctx, root.entry.Ref) {
		if err != nil || len(accesses)+len(children) >= maxRequestedCount {
			break
		}
		if entry.Layout != nil && !root.entry.IsSmallSubtree() {
			s.config.Reader.Prefetch(entry.Layout.Trees...)
		}
		children = append(children, pathEntry{snapshot.JoinPath(root.path, entry.Name), entry})
	}
	for _, child := range children {
		accesses = s.appendSubtree(ctx, accesses, child)
	}
	return accesses
}
