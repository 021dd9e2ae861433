package prefetch

import (
	"context"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs"
)

// An upper directory has too many large directories below it to fetch them when a job enters it. So each one on a path
// costs a round trip, or two if it has an index node. But their own nodes are a small part of all large directories.

const (
	// A job that has entered scatteredUpperCount upper subdirectories of one directory is expected to enter others.
	scatteredUpperCount = 2
	// maxUpperEntryCount bounds the entries of the directories that one such prediction fetches, to about 1.5 MB.
	maxUpperEntryCount = 16384
)

func isUpperDirectory(entry *tree.Entry) bool {
	return entry.Layout != nil && pack.SumLengths(entry.Layout.Trees) > maxLargeTreeBytes && !entry.Layout.Complete
}

// observeUpperDirectory follows the first entry into directory, which is not the root. It needs p.mutex.
func (p *Prefetcher) observeUpperDirectory(directory *lowerfs.Directory) {
	parent := p.getDirectoryState(directory.Parent)
	parent.enteredUpperCount++
	if parent.enteredUpperCount == scatteredUpperCount && !parent.hasFetchedUpper {
		p.submit(func(ctx context.Context) { p.prefetchUpperDirectories(ctx, directory.Parent.Entry.Ref) })
	}
}

// prefetchUpperDirectories fetches the upper directories below top, one level at a time. It skips those that an earlier
// call has covered, as it has most of them for the next commit of a trunk.
func (p *Prefetcher) prefetchUpperDirectories(ctx context.Context, top tree.Ref) {
	remainingCount := uint64(maxUpperEntryCount)
	for level := []tree.Ref{top}; len(level) > 0 && top.Size <= maxUpperEntryCount; {
		p.prefetchOwnNodes(ctx, level)
		var next []tree.Ref
		for _, directory := range level {
			for entry, err := range p.reader.ListEntries(ctx, directory) {
				if err != nil {
					return
				}
				if isUpperDirectory(entry) && entry.Ref.Size <= remainingCount && p.claimUpperDirectory(entry.Ref) {
					remainingCount -= entry.Ref.Size
					next = append(next, entry.Ref)
				}
			}
		}
		level = next
	}
}

// claimUpperDirectory reports whether the caller is the first to fetch directory.
func (p *Prefetcher) claimUpperDirectory(directory tree.Ref) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	state := getState(p.directories, directory)
	wasClaimed := state.hasFetchedUpper
	state.hasFetchedUpper = true
	return !wasClaimed
}

// prefetchOwnNodes fetches the index nodes and leaves of directories, in one round trip for each level of those.
func (p *Prefetcher) prefetchOwnNodes(ctx context.Context, directories []tree.Ref) {
	for nodes := directories; len(nodes) > 0; {
		var extents []pack.Extent
		for _, node := range nodes {
			extents = append(extents, node.Locator.Extent)
		}
		p.reader.Prefetch(pack.Coalesce(extents, 0)...)
		var children []tree.Ref
		for _, ref := range nodes {
			if ref.Level == 0 {
				continue
			}
			node, err := p.reader.ReadNode(ctx, ref, tree.Directory)
			if err != nil {
				return
			}
			for _, child := range node.Children {
				children = append(children, child.Ref)
			}
		}
		nodes = children
	}
}
