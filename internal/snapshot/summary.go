package snapshot

import (
	"context"
	"errors"
	"io/fs"

	"github.com/nuvola-labs/tine/internal/tree"
)

// ChangeKind says how a path differs between two snapshots.
type ChangeKind string

// The values appear in the API.
const (
	Added    ChangeKind = "added"
	Modified ChangeKind = "modified"
	Deleted  ChangeKind = "deleted"
)

// PathChange is one line of a summary.
type PathChange struct {
	Path string
	Kind ChangeKind
}

// SummarizeChanges lists at most limit changed paths. It omits a directory whose change follows from a change below it,
// so the result is empty exactly if the snapshots are equal.
func (r *Reader) SummarizeChanges(ctx context.Context, oldRoot, newRoot tree.Entry, limit int) (changes []PathChange, isTruncated bool, err error) {
	err = r.Diff(ctx, oldRoot, newRoot, func(d Difference) error {
		kind := Modified
		switch {
		case d.Old == nil:
			kind = Added
		case d.New == nil:
			kind = Deleted
		}
		oldDirectory, newDirectory := d.GetChildren()
		if oldDirectory.Digest != newDirectory.Digest && (kind != Modified || (d.Old.Type == d.New.Type && d.Old.Mode == d.New.Mode)) {
			return nil
		}
		if len(changes) == limit {
			return fs.SkipAll
		}
		changes = append(changes, PathChange{Path: d.Path, Kind: kind})
		return nil
	})
	if errors.Is(err, fs.SkipAll) {
		return changes, true, nil
	}
	return changes, false, err
}
