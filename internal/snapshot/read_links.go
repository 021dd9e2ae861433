package snapshot

import (
	"context"

	"github.com/nuvola-labs/tine/internal/tree"
)

// VisitLinks calls visit for each hard link at or below entry, whose path is path. It reads only the nodes above those.
func (r *Reader) VisitLinks(
	ctx context.Context, entry *tree.Entry, path string, visit func(path string, entry *tree.Entry) error,
) error {
	if entry.Link != nil {
		return visit(path, entry)
	}
	search := markedSearch{reader: r, isMarked: func(ref *tree.Ref) bool { return ref.HasLinks }}
	search.visit = func(path string, name *tree.Entry) error {
		if name.Link == nil {
			return nil
		}
		return visit(JoinPath(path, name.Name), name)
	}
	if !entry.Ref.HasLinks {
		return nil
	}
	return search.visitPart(ctx, entry.Ref, path, 0)
}

// LinkedName is one name of a hard link.
type LinkedName struct {
	Path  string
	Entry *tree.Entry
}

// ListLinkedNames returns all names in root of each file that names has one name of.
// It searches all hard links. The cycle of Link.Next can be whole and still lack names, because a checkpoint can have
// an excluded entry both at its old path and at the one that it was moved to.
func (r *Reader) ListLinkedNames(
	ctx context.Context, root tree.Entry, names []LinkedName,
) (map[tree.FileID][]LinkedName, error) {
	files := map[tree.FileID][]LinkedName{}
	if len(names) == 0 {
		return files, nil
	}
	linkIDs := map[tree.LinkID]bool{}
	for _, name := range names {
		files[name.Entry.ComputeFileID()] = nil
		linkIDs[name.Entry.Link.ID] = true
	}
	err := r.VisitLinks(ctx, &root, "", func(path string, entry *tree.Entry) error {
		if !linkIDs[entry.Link.ID] {
			return nil
		}
		id := entry.ComputeFileID()
		if found, isRequested := files[id]; isRequested {
			files[id] = append(found, LinkedName{path, entry})
		}
		return nil
	})
	return files, err
}
