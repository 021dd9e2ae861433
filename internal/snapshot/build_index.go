package snapshot

import (
	"slices"

	"github.com/nuvola-labs/tine/internal/format/object"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
)

// minChildCount is part of the stored format, as isBoundary is. A directory with no more entries is a single leaf.
const minChildCount = 128

// isBoundary reports whether a node with childCount children ends after the child whose hash getHash returns.
// Boundaries depend on content alone, so an edit leaves distant nodes unchanged and the digest ignores history.
func isBoundary(childCount int, getHash func() object.Digest) bool {
	return childCount >= tree.MaxChildCount || (childCount >= minChildCount && getHash()[0]%minChildCount == 0)
}

// indexWriter stores the index nodes above a sequence of parts, and holds only the open node of each level.
type indexWriter struct {
	builder   *builder
	entryType tree.Type
	sources   nodeSources
	levels    []*indexLevel
}

type indexLevel struct {
	open []tree.Child
	// previous holds the children of the last stored node, previousRef. A long hole repeats one node many times.
	previous    []tree.Child
	previousRef tree.Ref
}

// add appends a part, if depth is 0, or a node that is depth levels above the parts.
func (w *indexWriter) add(depth int, child tree.Child) error {
	if depth == len(w.levels) {
		w.levels = append(w.levels, &indexLevel{})
	}
	level := w.levels[depth]
	level.open = append(level.open, child)
	if isBoundary(len(level.open), func() object.Digest { return child.Ref.Digest }) {
		return w.closeNode(depth)
	}
	return nil
}

func (w *indexWriter) closeNode(depth int) error {
	level := w.levels[depth]
	if !slices.Equal(level.open, level.previous) {
		level.previous = slices.Clone(level.open)
		node := &tree.Node{Level: level.open[0].Ref.Level + 1, Children: level.previous}
		stored, _, err := w.builder.storeNode(node, w.entryType, pack.LargeTrees, w.sources)
		if err != nil {
			return err
		}
		level.previousRef = stored.ref
	}
	level.open = level.open[:0]
	return w.add(depth+1, tree.Child{FirstName: level.previous[0].FirstName, Ref: level.previousRef})
}

// finish returns the one Ref above all parts, of which there must be at least one.
func (w *indexWriter) finish() (tree.Ref, error) {
	for depth := 0; ; depth++ {
		switch open := w.levels[depth].open; {
		case len(open) == 1 && depth == len(w.levels)-1:
			return open[0].Ref, nil
		case len(open) > 0:
			if err := w.closeNode(depth); err != nil {
				return tree.Ref{}, err
			}
		}
	}
}

// storeIndex returns the one Ref above the leaves of a directory.
func (b *builder) storeIndex(leaves []tree.Child, sources nodeSources) (tree.Ref, error) {
	index := indexWriter{builder: b, entryType: tree.Directory, sources: sources}
	for _, part := range leaves {
		if err := index.add(0, part); err != nil {
			return tree.Ref{}, err
		}
	}
	return index.finish()
}

// storeNode returns the copy of node in sources, or else stores node and sets its Delta.
// stream applies to a directory's node only.
func (b *builder) storeNode(
	node *tree.Node, entryType tree.Type, stream pack.Stream, sources nodeSources,
) (stored reusableObject, isNew bool, err error) {
	ref, data := node.Encode()
	if found, isStored := b.findReusable(sources.reusable, ref); isStored {
		return found, false, nil
	}
	if entryType != tree.Directory {
		ref, err = b.storePart(ref, func() []byte { return b.encodeFrame(data) })
		return reusableObject{ref: ref}, true, err
	}
	ref.Summary = node.Summarize()
	if b.writer == nil {
		b.unstoredMutex.Lock()
		defer b.unstoredMutex.Unlock()
		b.unstoredNodes[ref.Digest] = node
		return reusableObject{ref: ref}, true, nil
	}
	fullSize := len(data)
	if node.Delta = b.planDelta(node, sources.previous); node.Delta != nil {
		data, ref.Locator.Checksum = node.Delta.Encode()
	}
	ref.Locator.Extent, err = b.appendFrame(stream, pack.EncodeAnnotatedFrame(data, node.EncodeSummaries()))
	if err != nil {
		return reusableObject{}, false, err
	}
	if b.config.Head != nil || node.Delta != nil {
		// The next checkpoint reads the same path again.
		b.reader.cacheNode(ref, entryType, node, fullSize)
	}
	return reusableObject{ref: ref}, true, nil
}
