package snapshot

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/nuvola-labs/tine/internal/format/tree"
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
func (r *Reader) SummarizeChanges(
	ctx context.Context, oldRoot, newRoot tree.Entry, limit int,
) (changes []PathChange, isTruncated bool, err error) {
	return r.SummarizePage(ctx, oldRoot, newRoot, ChangePage{Limit: limit})
}

// maxPagePathBytes ends a page early if its paths are long.
const maxPagePathBytes = 64 << 20

// ChangePage selects a part of a summary.
type ChangePage struct {
	// After is the last path of the previous page, or nil for the first page. It need not differ any more.
	After *string
	Limit int
	// Selection restricts the summary.
	Selection Selection
}

// SummarizePage is SummarizeChanges for one page. It reads no directory that lies wholly before the page.
func (r *Reader) SummarizePage(
	ctx context.Context, oldRoot, newRoot tree.Entry, page ChangePage,
) (changes []PathChange, hasMore bool, err error) {
	pathBytes := 0
	err = r.DiffSelection(ctx, oldRoot, newRoot, page.Selection, func(d Difference) error {
		if page.After != nil {
			if d.Path == "" || strings.HasPrefix(*page.After+"/", d.Path+"/") {
				return nil
			}
			if slices.Compare(strings.Split(d.Path, "/"), strings.Split(*page.After, "/")) < 0 {
				return fs.SkipDir
			}
			page.After = nil
		}
		kind := Modified
		switch {
		case d.Old == nil:
			kind = Added
		case d.New == nil:
			kind = Deleted
		}
		oldDirectory, newDirectory := d.GetChildren()
		if oldDirectory.Digest != newDirectory.Digest &&
			(kind != Modified || (d.Old.Type == d.New.Type && d.Old.Mode == d.New.Mode)) {
			return nil
		}
		if len(changes) == page.Limit || pathBytes > maxPagePathBytes {
			return fs.SkipAll
		}
		pathBytes += len(d.Path)
		changes = append(changes, PathChange{Path: d.Path, Kind: kind})
		return nil
	})
	if errors.Is(err, fs.SkipAll) {
		return changes, true, nil
	}
	return changes, false, err
}
