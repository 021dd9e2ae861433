package snapshot

import (
	"math"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
)

// minDeltaChildCount leaves out the nodes for which a delta would save less than a further read costs.
const minDeltaChildCount = 8

// getMaxAddedCount bounds a delta of a node with childCount children. Each delta repeats the changes of the earlier
// ones, until a full node becomes the next base. The sum of both is lowest with this bound, if each checkpoint changes
// two more children.
func getMaxAddedCount(childCount int) int {
	return min(int(2*math.Sqrt(float64(childCount))), childCount/2)
}

// nodeSources are the stored objects from which a new node may be made.
type nodeSources struct {
	reusable reusableObjects
	// previous is the earlier content of the directory. It is zero if the node must be stored in full.
	previous tree.Ref
}

// findPrevious returns the nodeSources.previous of d.
func (b *builder) findPrevious(d *directory) tree.Ref {
	if !b.config.AllowsDeltas || d.scope != rewriteNothing {
		return tree.Ref{}
	}
	for _, c := range d.candidates {
		_, isCached := b.reader.nodes.peek(newNodeKey(c.entry.Ref, tree.Directory))
		if isCached && c.referenceIndex == noReference {
			return c.entry.Ref
		}
	}
	return tree.Ref{}
}

// planDelta returns node as a difference from its predecessor in the directory previous, or nil. The build has just
// read that predecessor, so this looks in the cache alone and never waits for the store.
func (b *builder) planDelta(node *tree.Node, previous tree.Ref) *tree.Delta {
	childCount := node.GetChildCount()
	if childCount < minDeltaChildCount || !previous.Locator.IsStored() {
		return nil
	}
	for {
		predecessor, isCached := b.reader.nodes.get(newNodeKey(previous, tree.Directory))
		if !isCached {
			return nil
		}
		if predecessor.Level <= node.Level {
			delta := tree.NewDelta(node, predecessor, previous, getMaxAddedCount(childCount))
			if delta == nil || b.rewriter.isHinted(delta.Base) || b.rewriter.isMerged(delta.Base.Locator.Extent) {
				return nil
			}
			return delta
		}
		previous = selectPart(predecessor, node.GetName(childCount/2))
	}
}

// getBaseExtent returns the frame of the base of a directory's node. It is zero unless the node is a cached delta.
func (r *Reader) getBaseExtent(ref tree.Ref) pack.Extent {
	node, _ := r.nodes.get(newNodeKey(ref, tree.Directory))
	if node == nil || node.Delta == nil {
		return pack.Extent{}
	}
	return node.Delta.Base.Locator.Extent
}
