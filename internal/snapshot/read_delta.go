package snapshot

import (
	"context"
	"errors"
	"fmt"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
)

// DeltaBaseError says that a node's delta is intact, and that the store has no good copy of its base.
// It has the class errcode.Corrupt.
type DeltaBaseError struct {
	Delta *tree.Delta
	err   error
}

func (e *DeltaBaseError) Error() string {
	return fmt.Sprintf("the base of a directory's node: %v", e.err)
}

func (e *DeltaBaseError) Unwrap() error { return e.err }

// applyDelta returns the node ref, which is stored as delta with annotation.
func (r *Reader) applyDelta(
	ctx context.Context, ref tree.Ref, delta *tree.Delta, annotation []byte,
) (*tree.Node, error) {
	base, err := r.readBase(ctx, delta.Base)
	if errors.Is(err, errcode.Corrupt) {
		return nil, &DeltaBaseError{Delta: delta, err: err}
	} else if err != nil {
		return nil, err
	}
	node, err := delta.Apply(base, ref)
	if err != nil {
		return nil, err
	}
	return node, node.DecodeSummaries(annotation)
}

// readBase caches the node as the content of a file, under which no other node of level 0 is.
func (r *Reader) readBase(ctx context.Context, blob tree.Ref) (*tree.Node, error) {
	if base, isCached := r.nodes.get(newNodeKey(blob, tree.File)); isCached {
		return base, nil
	}
	buffer := decodeBuffers.Get().(*decodeBuffer)
	defer decodeBuffers.Put(buffer)
	stored, _, err := r.readBlob(ctx, blob, buffer[:])
	if err != nil {
		return nil, err
	}
	base, err := tree.DecodeBase(stored)
	if err != nil {
		return nil, err
	}
	r.cacheNode(blob, tree.File, base, len(stored))
	return base, nil
}

// findAdded returns the entry called name if delta, or a part below it, has that without any base. Otherwise it returns
// nil, also after an error. The checksums from the root down to the delta vouch for the entry.
func (r *Reader) findAdded(ctx context.Context, delta *tree.Delta, name string) *tree.Entry {
	for node := delta.Added; ; {
		if node.Level == 0 {
			return findEntry(node.Entries, name)
		}
		if len(node.Children) == 0 || node.Children[0].FirstName > name {
			return nil
		}
		part := selectPart(node, name)
		var isCached bool
		if node, isCached = r.nodes.get(newNodeKey(part, tree.Directory)); isCached {
			continue
		}
		stored, err := r.fetchNode(ctx, part, tree.Directory)
		if err != nil {
			return nil
		}
		if node = stored.full; stored.delta != nil {
			node = stored.delta.Added
		}
	}
}
