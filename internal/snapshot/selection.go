package snapshot

import (
	"context"
	"errors"
	"path"
	"slices"
	"strings"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
)

// Selection is a set of files and directories. The zero value is a whole snapshot.
type Selection struct {
	// paths are in the order of a walk, and none is below another.
	paths []string
}

// NewSelection returns the selection of paths, as a user writes them. With none it selects everything.
func NewSelection(paths []string) (Selection, error) {
	var cleaned [][]string
	for _, given := range paths {
		names := strings.Split(path.Clean(strings.TrimLeft(given, "/")), "/")
		if given == "" || names[0] == ".." {
			return Selection{}, errcode.InvalidArgument.Errorf(
				"path %.300q is empty, or leads out of the snapshot: give one that is relative to its root", given)
		}
		cleaned = append(cleaned, names)
	}
	slices.SortFunc(cleaned, slices.Compare)
	var selection Selection
	for _, names := range cleaned {
		if names[0] == "." {
			return Selection{}, nil
		}
		if joined := strings.Join(names, "/"); !selection.endsWithParentOf(joined) {
			selection.paths = append(selection.paths, joined)
		}
	}
	return selection, nil
}

// ListPaths returns no path for a whole snapshot. The caller must not modify the result.
func (s Selection) ListPaths() []string { return s.paths }

func (s Selection) endsWithParentOf(path string) bool {
	return len(s.paths) > 0 && strings.HasPrefix(path+"/", s.paths[len(s.paths)-1]+"/")
}

// DiffSelection is Diff for what is at or below the selected paths. Above them it reads only the nodes that lead there.
func (r *Reader) DiffSelection(
	ctx context.Context, oldRoot, newRoot tree.Entry, selection Selection, visit func(Difference) error,
) error {
	if len(selection.paths) == 0 {
		return r.Diff(ctx, oldRoot, newRoot, visit)
	}
	for _, selected := range selection.paths {
		difference, err := r.ComparePath(ctx, oldRoot, newRoot, selected)
		if err != nil {
			return err
		}
		if difference.Old == nil && difference.New == nil {
			if strings.ContainsAny(selected, "*?") { // An empty result would pass for "no file of this kind changed".
				return errcode.InvalidArgument.Errorf(
					"neither snapshot has a path %.300q: give files and directories, not a pattern", selected)
			}
			continue
		}
		if difference.isEmpty() {
			continue
		}
		if err := r.diffTree(ctx, difference, strings.Count(selected, "/")+1, visit); err != nil {
			return err
		}
	}
	return nil
}

// ComparePath returns the entries of path in two snapshots, which need not differ or exist. It follows no symlink.
func (r *Reader) ComparePath(ctx context.Context, oldRoot, newRoot tree.Entry, path string) (Difference, error) {
	oldEntry, oldErr := r.ResolvePath(ctx, oldRoot, path)
	newEntry, newErr := r.ResolvePath(ctx, newRoot, path)
	return Difference{Path: path, Old: oldEntry, New: newEntry}, errors.Join(oldErr, newErr)
}

func (d Difference) isEmpty() bool { return d.Old != nil && d.New != nil && d.Old.IsEquivalent(d.New) }
