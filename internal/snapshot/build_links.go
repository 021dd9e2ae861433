package snapshot

import (
	"github.com/nuvola-labs/tine/internal/format/object"
	"github.com/nuvola-labs/tine/internal/format/tree"
)

// linkedFile is a hard link whose content is built once, for its first name.
type linkedFile struct {
	// remainingCount is the number of names that the walk has yet to reach.
	remainingCount uint32
	// first is set when the batch of the first name is stored, which is before the batch of any other name.
	first tree.Entry
}

// joinLink connects added to the other names of its file. Only the walk calls it.
func (b *builder) joinLink(added *file) {
	link := added.change.Link
	if link == nil || added.change.HasOriginContent || added.change.isCopy ||
		(added.change.Size <= object.MaxChunkSize && link.Count <= maxLinkCopyCount) {
		return
	}
	added.linked, added.isAlias = b.linkedFiles[link.ID]
	if !added.isAlias {
		added.linked = &linkedFile{remainingCount: link.Count}
		b.linkedFiles[link.ID] = added.linked
	}
	added.linked.remainingCount--
	if added.linked.remainingCount == 0 {
		delete(b.linkedFiles, link.ID)
	}
}

// finishLink completes the entry of an alias, or records that of a first name, which must be complete.
func (f *file) finishLink() {
	switch {
	case f.isAlias:
		f.result.Ref = f.linked.first.Ref
		f.result.Mode = f.linked.first.Mode
		f.result.ModTime = f.linked.first.ModTime
	case f.linked != nil:
		f.linked.first = *f.result
	}
}

// needsReading reports whether the file's content comes from Change.Open.
func (f *file) needsReading() bool { return !f.isAlias && !f.change.HasOriginContent }
