package snapshot

import (
	"github.com/nuvola-labs/tine/internal/object"
	"github.com/nuvola-labs/tine/internal/pack"
	"github.com/nuvola-labs/tine/internal/tree"
)

// minChildCount is part of the stored format, as isBoundary is. A directory with no more entries is a single leaf.
const minChildCount = 128

// isBoundary reports whether a node with childCount children ends after the child whose hash getHash returns.
// Boundaries depend on content alone, so an edit leaves distant nodes unchanged and the digest ignores history.
func isBoundary(childCount int, getHash func() object.Digest) bool {
	return childCount >= tree.MaxChildCount || (childCount >= minChildCount && getHash()[0]%minChildCount == 0)
}

// storeIndex adds levels of index nodes above parts until one Ref remains, and returns it.
func (b *builder) storeIndex(parts []tree.Child, entryType tree.Type, reusable reusableObjects) (tree.Ref, error) {
	stream := pack.LargeFiles
	if entryType == tree.Directory {
		stream = pack.LargeTrees
	}
	for len(parts) > 1 {
		var parents []tree.Child
		start := 0
		for end := 1; end <= len(parts); end++ {
			if end < len(parts) && !isBoundary(end-start, func() object.Digest { return parts[end-1].Ref.Digest }) {
				continue
			}
			node := &tree.Node{Level: parts[start].Ref.Level + 1, Children: parts[start:end:end]}
			stored, _, err := b.storeNode(node, entryType, stream, reusable)
			if err != nil {
				return tree.Ref{}, err
			}
			parents = append(parents, tree.Child{FirstName: parts[start].FirstName, Ref: stored.ref})
			start = end
		}
		parts = parents
	}
	return parts[0].Ref, nil
}

// storeNode returns the copy of node in reusable, or else stores node.
func (b *builder) storeNode(node *tree.Node, entryType tree.Type, stream pack.Stream, reusable reusableObjects) (stored reusableObject, isNew bool, err error) {
	ref, data := node.Encode()
	if found, isStored := b.findReusable(reusable, ref); isStored {
		return found, false, nil
	}
	if b.writer == nil {
		b.unstoredMutex.Lock()
		defer b.unstoredMutex.Unlock()
		b.unstoredNodes[ref.Digest] = node
		return reusableObject{ref: ref}, true, nil
	}
	if ref.Locator.Extent, err = b.storeFrame(stream, data); err != nil {
		return reusableObject{}, false, err
	}
	if b.config.Head != nil {
		// The next checkpoint reads the same path again.
		b.reader.cacheNode(ref, entryType, node, len(data))
	}
	return reusableObject{ref: ref}, true, nil
}
