package snapshot

import (
	"context"

	"github.com/nuvola-labs/tine/internal/format/tree"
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
// It follows Link.Next, and takes the result as complete only if CountLinks agrees. The other files share one search of
// all hard links.
func (r *Reader) ListLinkedNames(
	ctx context.Context, root tree.Entry, names []LinkedName,
) (map[tree.FileID][]LinkedName, error) {
	files := map[tree.FileID][]LinkedName{}
	if len(names) == 0 {
		return files, nil
	}
	counts, err := r.CountLinks(ctx, root.Ref)
	if err != nil {
		return nil, err
	}
	isIncomplete := map[tree.FileID]bool{}
	for _, name := range names {
		id := name.Entry.ComputeFileID()
		if files[id] != nil || isIncomplete[id] {
			continue
		}
		found, err := r.followLinks(ctx, root, name, id)
		if err != nil {
			return nil, err
		}
		if counts.isPartial || len(found) != int(counts.GetCount(id, name.Entry.Link.Count)) {
			isIncomplete[id] = true
		} else {
			files[id] = found
		}
	}
	if len(isIncomplete) == 0 {
		return files, nil
	}
	err = r.VisitLinks(ctx, &root, "", func(path string, entry *tree.Entry) error {
		if id := entry.ComputeFileID(); isIncomplete[id] {
			files[id] = append(files[id], LinkedName{path, entry})
		}
		return nil
	})
	return files, err
}

// followLinks returns first and the other names of the file id that Link.Next leads to from there.
func (r *Reader) followLinks(
	ctx context.Context, root tree.Entry, first LinkedName, id tree.FileID,
) ([]LinkedName, error) {
	found := []LinkedName{first}
	isVisited := map[string]bool{first.Path: true}
	for path := first.Entry.Link.Next; !isVisited[path]; {
		entry, err := r.ResolvePath(ctx, root, path)
		if entry == nil || entry.Link == nil || entry.ComputeFileID() != id {
			return found, err
		}
		found = append(found, LinkedName{path, entry})
		isVisited[path] = true
		path = entry.Link.Next
	}
	return found, nil
}
