package snapshot

import (
	"context"
	"iter"
	"sort"
	"strings"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
)

// Lookup returns the entry called name in directory, or nil if there is none. An entry that a delta adds needs no base,
// so a workspace's changes can be read from its own packs while the store is down, or has lost the base.
func (r *Reader) Lookup(ctx context.Context, directory tree.Ref, name string) (*tree.Entry, error) {
	var added *tree.Entry
	needsBase := func(delta *tree.Delta) bool {
		added = r.findAdded(ctx, delta, name)
		return added == nil
	}
	for {
		node, err := r.readNode(ctx, directory, tree.Directory, needsBase)
		if node == nil {
			return added, r.filterDirectoryError(err)
		}
		if node.Level == 0 {
			return findEntry(node.Entries, name), nil
		}
		directory = selectPart(node, name)
	}
}

// searchEntries returns the index of the first of entries that is not less than name.
func searchEntries(entries []tree.Entry, name string) int {
	return sort.Search(len(entries), func(i int) bool { return entries[i].Name >= name })
}

func findEntry(entries []tree.Entry, name string) *tree.Entry {
	if index := searchEntries(entries, name); index < len(entries) && entries[index].Name == name {
		return &entries[index]
	}
	return nil
}

// selectPart returns the child of a directory's index node in which name belongs.
func selectPart(node *tree.Node, name string) tree.Ref {
	index := sort.Search(len(node.Children), func(i int) bool { return node.Children[i].FirstName > name })
	return node.Children[max(index-1, 0)].Ref
}

// searchLeaf returns the entries of the leaf in which name belongs,
// and the index of the first that is not less than name.
func (r *Reader) searchLeaf(ctx context.Context, directory tree.Ref, name string) ([]tree.Entry, int, error) {
	for {
		node, err := r.ReadNode(ctx, directory, tree.Directory)
		if err != nil {
			return nil, 0, err
		}
		if node.Level == 0 {
			return node.Entries, searchEntries(node.Entries, name), nil
		}
		directory = selectPart(node, name)
	}
}

// ResolvePath returns the entry at path below root, or nil if there is none. It follows no symlink.
func (r *Reader) ResolvePath(ctx context.Context, root tree.Entry, path string) (*tree.Entry, error) {
	entry := &root
	for name := range strings.FieldsFuncSeq(path, func(c rune) bool { return c == '/' }) {
		if entry.Type != tree.Directory {
			return nil, nil
		}
		var err error
		entry, err = r.Lookup(ctx, entry.Ref, name)
		if entry == nil {
			return nil, err
		}
	}
	return entry, nil
}

// ReadEntries returns some consecutive entries of directory, in order of name, from index start on.
// The result is empty only if start is at or past the end.
func (r *Reader) ReadEntries(ctx context.Context, directory tree.Ref, start uint64) ([]tree.Entry, error) {
	if start >= directory.Size {
		return nil, nil
	}
	leaf, offset, err := r.findPart(ctx, directory, tree.Directory, start)
	if err != nil {
		return nil, err
	}
	node, err := r.ReadNode(ctx, leaf, tree.Directory)
	if err != nil {
		return nil, err
	}
	return node.Entries[offset:], nil
}

// ListEntries yields every entry of directory in order of name, or stops at the first error.
func (r *Reader) ListEntries(ctx context.Context, directory tree.Ref) iter.Seq2[*tree.Entry, error] {
	return func(yield func(*tree.Entry, error) bool) {
		previousName := ""
		for start := uint64(0); start < directory.Size; {
			entries, err := r.ReadEntries(ctx, directory, start)
			if err == nil && entries[0].Name <= previousName {
				err = errcode.Corrupt.Errorf(
					"directory %s: name %q after %q is out of order", directory.Digest, entries[0].Name, previousName,
				)
			}
			if err != nil {
				if r.filterDirectoryError(err) != nil {
					yield(nil, err)
				}
				return
			}
			for index := range entries {
				if !yield(&entries[index], nil) {
					return
				}
			}
			start += uint64(len(entries))
			previousName = entries[len(entries)-1].Name
		}
	}
}

// ReadSiblings returns the entries before and after name in the leaf of directory where that name belongs.
func (r *Reader) ReadSiblings(
	ctx context.Context, directory tree.Ref, name string,
) (before, after []tree.Entry, err error) {
	entries, index, err := r.searchLeaf(ctx, directory, name)
	if index < len(entries) && entries[index].Name == name {
		return entries[:index], entries[index+1:], err
	}
	return entries[:index], entries[index:], err
}
