package snapshot

import (
	"context"

	"github.com/nuvola-labs/tine/internal/format/tree"
)

// markedSearch visits the files and symlinks of a directory and of the subdirectories that have some mark.
type markedSearch struct {
	reader   *Reader
	isMarked func(*tree.Ref) bool
	visit    func(directoryPath string, entry *tree.Entry) error
}

// visitPart searches part, which is the directory at path or a part of it.
func (s *markedSearch) visitPart(ctx context.Context, part tree.Ref, path string, depth int) error {
	if err := checkStoredDepth(depth); err != nil {
		return err
	}
	node, err := s.reader.ReadNode(ctx, part, tree.Directory)
	if err != nil {
		return s.reader.filterDirectoryError(err)
	}
	for index := range node.Entries {
		if entry := &node.Entries[index]; entry.Type == tree.Directory && s.isMarked(&entry.Ref) {
			s.reader.Prefetch(entry.Ref.Locator.Extent)
		}
	}
	for index := range node.Children {
		if child := &node.Children[index].Ref; s.isMarked(child) {
			if err := s.visitPart(ctx, *child, path, depth); err != nil {
				return err
			}
		}
	}
	for index := range node.Entries {
		if entry := &node.Entries[index]; entry.Type != tree.Directory {
			err = s.visit(path, entry)
		} else if s.isMarked(&entry.Ref) {
			err = s.visitPart(ctx, entry.Ref, JoinPath(path, entry.Name), depth+1)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// HasDatabase reports whether ListDatabases would return any path. It reads only the root's node.
func (r *Reader) HasDatabase(ctx context.Context, root tree.Entry) (bool, error) {
	node, err := r.ReadNode(ctx, root.Ref, tree.Directory)
	return err == nil && node.Summarize().HasDatabase, err
}

// ListDatabases returns the paths of the files in root whose Summary has HasDatabase set.
// It reads only the root's node and those above such files.
func (r *Reader) ListDatabases(ctx context.Context, root tree.Entry) ([]string, error) {
	var paths []string
	search := markedSearch{reader: r, isMarked: func(ref *tree.Ref) bool { return ref.Summary.HasDatabase }}
	search.visit = func(directoryPath string, entry *tree.Entry) error {
		if entry.Ref.Summary.HasDatabase {
			paths = append(paths, JoinPath(directoryPath, entry.Name))
		}
		return nil
	}
	err := search.visitPart(ctx, root.Ref, "", 0)
	return paths, err
}
