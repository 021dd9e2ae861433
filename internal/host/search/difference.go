package search

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// maxChangeCount bounds a difference. With a quarter of a difference's limit, the snapshot gets an index of its own.
const maxChangeCount = 50_000

var errUnrelated = errors.New("the snapshot differs too much from the index")

// idRange has the ids from start up to, and without, end.
type idRange struct{ start, end uint32 }

// difference is what a snapshot has in place of the entries of an index. It is immutable once compareIndex returns it.
type difference struct {
	index *index
	// staleIDs are the rows that do not describe the snapshot, in order and without overlap.
	staleIDs []idRange
	// changes are the files, and the other entries with flags, that no valid row describes.
	changes []pendingEntry
}

func (d *difference) getChangeLimit() int { return min(maxChangeCount, d.index.FileCount/2) }

func (d *difference) needsRebuild() bool { return len(d.changes) > d.getChangeLimit()/4 }

func (d *difference) isStale(id uint32) bool {
	position, _ := slices.BinarySearchFunc(d.staleIDs, id, func(stale idRange, id uint32) int {
		return cmp.Compare(stale.end, id+1)
	})
	return position < len(d.staleIDs) && d.staleIDs[position].start <= id
}

// compareIndex reads only the directories of root that differ from those of indexed.
func compareIndex(ctx context.Context, reader *snapshot.Reader, indexed *index, root tree.Entry) (*difference, error) {
	d := &difference{index: indexed}
	if indexed.Digest == root.Ref.Digest {
		return d, nil
	}
	err := d.compareDirectory(ctx, reader, "", indexed.Root, root.Ref)
	slices.SortFunc(d.staleIDs, func(left, right idRange) int { return cmp.Compare(left.start, right.start) })
	return d, err
}

func (d *difference) compareDirectory(
	ctx context.Context, reader *snapshot.Reader, directory string, ids subtree, content tree.Ref,
) error {
	rows, err := d.index.readRows(ids)
	if err != nil {
		return err
	}
	dropRow := func(keepsBelow bool) {
		id := ids.End - uint32(len(rows))
		d.staleIDs = append(d.staleIDs, idRange{id, id + 1})
		if below := rows[0].below; !keepsBelow && below.Start < below.End {
			d.staleIDs = append(d.staleIDs, idRange{below.Start, below.End})
		}
		rows = rows[1:]
	}
	for entry, err := range reader.ListEntries(ctx, content) {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		for len(rows) > 0 && rows[0].name < entry.Name {
			dropRow(false)
		}
		path := snapshot.JoinPath(directory, entry.Name)
		current := newRow(path, entry)
		if len(rows) > 0 && rows[0].name == entry.Name {
			current.below = rows[0].below
			if current == rows[0] {
				rows = rows[1:]
				continue
			}
			dropRow(current.isEntered())
		}
		if err := d.addChange(pendingEntry{path, entry.Type, current.flags, entry.Ref}); err != nil {
			return err
		}
		if current.isEntered() {
			if err := d.compareDirectory(ctx, reader, path, current.below, entry.Ref); err != nil {
				return err
			}
		}
	}
	for len(rows) > 0 {
		dropRow(false)
	}
	return nil
}

func (d *difference) addChange(change pendingEntry) error {
	if change.entryType == tree.File && isIgnoreFile(change.path) {
		change.flags |= flagDiagnostic // A filter is shared by every path of its content, so it cannot tell.
	}
	if change.entryType == tree.File || change.flags != 0 {
		d.changes = append(d.changes, change)
	}
	if len(d.changes) > d.getChangeLimit() {
		return errUnrelated
	}
	return nil
}
