package snapshot

import (
	"context"
	"slices"
	"sort"

	"github.com/nuvola-labs/tine/internal/format/object"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
)

// leaf is a part of a directory that is being built: either new entries, or a leaf of its origin that no edit touches.
type leaf struct {
	entries   []tree.Entry
	unchanged tree.Child
}

// storeDirectory stores the nodes of d, whose edits are complete, and sets d.result.
func (b *builder) storeDirectory(ctx context.Context, d *directory) error {
	if len(d.edits) == 0 && d.origin != nil && !d.hasRewrites {
		d.result.Ref = d.origin.Ref
		d.result.Layout = d.origin.Layout
		return nil
	}
	leaves, err := b.applyEdits(ctx, d)
	if err != nil {
		return err
	}
	sources := nodeSources{previous: b.findPrevious(d)}
	if !d.hasRewrites {
		sources.reusable, err = b.listReusable(ctx, d.candidates)
		if err != nil {
			return err
		}
	}
	switch {
	case len(leaves) == 0:
		d.result.Ref = tree.EmptyDirectory
		return nil
	case len(leaves) == 1 && leaves[0].entries != nil:
		return b.storeSingleLeaf(d.result, leaves[0].entries, sources)
	}
	return b.storeLeaves(d, leaves, sources)
}

func (b *builder) storeLeaves(d *directory, leaves []leaf, sources nodeSources) (err error) {
	parts := make([]tree.Child, len(leaves))
	var largeTrees []pack.Extent
	if slices.ContainsFunc(leaves, func(part leaf) bool { return part.entries == nil }) {
		// What is below the leaves that were not read has not moved.
		largeTrees = slices.DeleteFunc(slices.Clone(getLayout(d.origin).Trees), b.rewriter.isMerged)
	}
	for index, part := range leaves {
		parts[index] = part.unchanged
		if part.entries != nil {
			stored, _, err := b.storeNode(&tree.Node{Entries: part.entries}, tree.Directory, pack.LargeTrees, sources)
			if err != nil {
				return err
			}
			parts[index] = tree.Child{FirstName: part.entries[0].Name, Ref: stored.ref}
			largeTrees = append(largeTrees, listLargeTrees(part.entries)...)
			largeTrees = append(largeTrees, stored.ref.Locator.Extent, b.reader.getBaseExtent(stored.ref))
		}
	}
	d.result.Ref, err = b.storeIndex(parts, sources)
	largeTrees = append(largeTrees, b.reader.getBaseExtent(d.result.Ref))
	d.result.Layout = addOwnNode(planIncompleteLayout(largeTrees), d.result.Ref)
	return err
}

func (b *builder) storeSingleLeaf(result *tree.Entry, entries []tree.Entry, sources nodeSources) error {
	layout, stream := planLeaf(entries, pack.Extent{})
	node := &tree.Node{Entries: entries}
	stored, isNew, err := b.storeNode(node, tree.Directory, stream, sources)
	if node.Delta != nil {
		layout, _ = planLeaf(entries, node.Delta.Base.Locator.Extent)
	}
	result.Ref = stored.ref
	result.Layout = stored.layout
	if isNew {
		result.Layout = addOwnNode(layout, stored.ref)
	}
	return err
}

// planLeaf returns the layout of a directory with the given entries, and the stream for its node.
// base is the frame of the base of that node, or zero.
func planLeaf(entries []tree.Entry, base pack.Extent) (*tree.Layout, pack.Stream) {
	layout := planLayout(entries, base)
	if layout.Complete {
		return layout, pack.SmallTrees
	}
	return layout, pack.LargeTrees
}

// applyEdits merges d.edits into the leaves of d.origin, and reads only the leaves that change.
func (b *builder) applyEdits(ctx context.Context, d *directory) ([]leaf, error) {
	parts, err := b.reader.listParts(ctx, getDirectoryRef(d.origin), tree.Directory, nil)
	if err != nil {
		return nil, err
	}
	var splitter leafSplitter
	edits := d.edits
	for index, part := range parts {
		count := len(edits)
		if index+1 < len(parts) {
			count = sort.Search(count, func(i int) bool { return edits[i].entry.Name >= parts[index+1].FirstName })
		}
		if count == 0 && len(splitter.open) == 0 && len(parts) > 1 && !b.rewriter.isNodeHinted(part.Ref) &&
			!b.rewriter.isMerged(part.Ref.Locator.Extent) {
			splitter.leaves = append(splitter.leaves, leaf{unchanged: part})
			continue
		}
		node, err := b.reader.ReadNode(ctx, part.Ref, tree.Directory)
		if err != nil {
			return nil, err
		}
		splitter.merge(node.Entries, edits[:count])
		edits = edits[count:]
	}
	splitter.merge(nil, edits)
	splitter.closeLeaf()
	return splitter.leaves, nil
}

// leafSplitter cuts a sorted sequence of entries into leaves.
type leafSplitter struct {
	leaves []leaf
	open   []tree.Entry
}

func (s *leafSplitter) merge(entries []tree.Entry, edits []edit) {
	for len(entries) > 0 || len(edits) > 0 {
		if s.open == nil {
			s.open = make([]tree.Entry, 0, min(len(entries)+len(edits), 2*minChildCount))
		}
		if len(edits) == 0 || (len(entries) > 0 && entries[0].Name < edits[0].entry.Name) {
			s.add(&entries[0])
			entries = entries[1:]
			continue
		}
		if len(entries) > 0 && entries[0].Name == edits[0].entry.Name {
			entries = entries[1:]
		}
		if !edits[0].isDeleted {
			s.add(&edits[0].entry)
		}
		edits = edits[1:]
	}
}

func (s *leafSplitter) add(entry *tree.Entry) {
	s.open = append(s.open, *entry)
	if isBoundary(len(s.open), func() object.Digest { return object.Hash([]byte(entry.Name)) }) {
		s.closeLeaf()
	}
}

func (s *leafSplitter) closeLeaf() {
	if len(s.open) > 0 {
		s.leaves = append(s.leaves, leaf{entries: s.open})
		s.open = nil
	}
}
