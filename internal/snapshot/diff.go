package snapshot

import (
	"context"
	"errors"
	"io/fs"

	"github.com/nuvola-labs/tine/internal/format/object"
	"github.com/nuvola-labs/tine/internal/format/tree"
)

// Difference is a name whose entries in two snapshots are not equivalent.
// Old or New is nil if the name is absent there.
type Difference struct {
	Path     string
	Old, New *tree.Entry
}

// GetChildren returns the two directories to compare below the difference. A side that is no directory is empty.
func (d Difference) GetChildren() (oldDirectory, newDirectory tree.Ref) {
	return getDirectoryRef(d.Old), getDirectoryRef(d.New)
}

func getDirectoryRef(entry *tree.Entry) tree.Ref {
	if entry == nil || entry.Type != tree.Directory {
		return tree.EmptyDirectory
	}
	return entry.Ref
}

// Diff calls visit for each difference of two snapshots, the root and other directories included, depth first in order
// of name with parents first. If visit returns fs.SkipDir, Diff skips what is below that path.
// It reads only the nodes that differ.
func (r *Reader) Diff(ctx context.Context, oldRoot, newRoot tree.Entry, visit func(Difference) error) error {
	if oldRoot.IsEquivalent(&newRoot) {
		return nil
	}
	return r.diffTree(ctx, Difference{Old: &oldRoot, New: &newRoot}, 0, visit)
}

func (r *Reader) diffTree(ctx context.Context, parent Difference, depth int, visit func(Difference) error) error {
	if err := visit(parent); err != nil {
		if errors.Is(err, fs.SkipDir) {
			return nil
		}
		return err
	}
	if err := checkStoredDepth(depth); err != nil {
		return err
	}
	return r.DiffChildren(ctx, parent, func(child Difference) error { return r.diffTree(ctx, child, depth+1, visit) })
}

// DiffChildren calls visit for each difference directly below parent, in order of name.
func (r *Reader) DiffChildren(ctx context.Context, parent Difference, visit func(Difference) error) error {
	oldDirectory, newDirectory := parent.GetChildren()
	if oldDirectory.Digest == newDirectory.Digest {
		return nil
	}
	oldLeaves, err := r.listParts(ctx, oldDirectory, tree.Directory, nil)
	if err != nil {
		return err
	}
	newLeaves, err := r.listParts(ctx, newDirectory, tree.Directory, nil)
	if err != nil {
		return err
	}
	oldCursor := leafCursor{reader: r, leaves: subtractParts(oldLeaves, newLeaves)}
	newCursor := leafCursor{reader: r, leaves: subtractParts(newLeaves, oldLeaves)}
	for {
		oldEntry, oldErr := oldCursor.peek(ctx)
		newEntry, newErr := newCursor.peek(ctx)
		if err := errors.Join(oldErr, newErr, ctx.Err()); err != nil || (oldEntry == nil && newEntry == nil) {
			return err
		}
		var child Difference
		if oldEntry != nil && (newEntry == nil || oldEntry.Name <= newEntry.Name) {
			child.Path = oldEntry.Name
			child.Old = oldCursor.pop()
		}
		if newEntry != nil && (oldEntry == nil || newEntry.Name <= oldEntry.Name) {
			child.Path = newEntry.Name
			child.New = newCursor.pop()
		}
		if !child.isEmpty() {
			child.Path = JoinPath(parent.Path, child.Path)
			if err := visit(child); err != nil {
				return err
			}
		}
	}
}

// subtractParts returns the parts whose digest is not among others.
func subtractParts(parts, others []tree.Child) []tree.Child {
	isShared := make(map[object.Digest]bool, len(others))
	for _, other := range others {
		isShared[other.Ref.Digest] = true
	}
	var remaining []tree.Child
	for _, part := range parts {
		if !isShared[part.Ref.Digest] {
			remaining = append(remaining, part)
		}
	}
	return remaining
}

// leafCursor iterates over the entries of some leaves of a directory.
type leafCursor struct {
	reader  *Reader
	leaves  []tree.Child
	entries []tree.Entry
}

func (c *leafCursor) peek(ctx context.Context) (*tree.Entry, error) {
	for len(c.entries) == 0 {
		if len(c.leaves) == 0 {
			return nil, nil
		}
		node, err := c.reader.ReadNode(ctx, c.leaves[0].Ref, tree.Directory)
		if err != nil {
			return nil, err
		}
		c.entries = node.Entries
		c.leaves = c.leaves[1:]
	}
	return &c.entries[0], nil
}

func (c *leafCursor) pop() *tree.Entry {
	entry := &c.entries[0]
	c.entries = c.entries[1:]
	return entry
}

// listParts returns the blobs or leaves of content in order, and calls visitIndex, if set, for each index node.
func (r *Reader) listParts(
	ctx context.Context, content tree.Ref, entryType tree.Type, visitIndex func(tree.Ref),
) ([]tree.Child, error) {
	if content.Size == 0 {
		return nil, nil
	}
	parts := []tree.Child{{Ref: content}}
	for level := content.Level; level > 0; level-- {
		var children []tree.Child
		for _, part := range parts {
			node, err := r.ReadNode(ctx, part.Ref, entryType)
			if err != nil {
				return nil, err
			}
			if visitIndex != nil {
				visitIndex(part.Ref)
			}
			children = append(children, node.Children...)
			if len(children) > maxPartCount {
				return nil, errTooManyParts
			}
		}
		parts = children
	}
	return parts, nil
}
