package capture

import (
	"github.com/nuvola-labs/tine/internal/format/metadata"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// visitExcludedLinks reports the excluded names of the base whose file was changed through another name.
// They have no entry in the upper directory.
func (l *excludedLister) visitExcludedLinks() (err error) {
	isEqual := map[string]bool{}
	for _, name := range l.capture.links.excludedNames {
		if _, isCompared := isEqual[name.indexEntry]; !isCompared {
			isEqual[name.indexEntry], err = l.isIndexEntryEqual(name)
		}
		if err == nil && !isEqual[name.indexEntry] {
			err = l.addChange(name.path, false, snapshot.Modified)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// isIndexEntryEqual compares a hard link with the base's. Removing one name copies it up and changes nothing.
func (l *excludedLister) isIndexEntryEqual(name plannedName) (bool, error) {
	_, directory := l.capture.root.findChild(indexName)
	_, copied := directory.findChild(name.indexEntry)
	if copied == nil || !copied.isSaved() {
		return true, nil // Its last name is gone.
	}
	file := changedFile{copied, snapshot.JoinPath(indexName, name.indexEntry)}
	change := l.capture.policy.newLeafChange(file, l.capture.tracker.openForPreview)
	base := name.base.Entry
	if change.Mode != base.Mode || change.ModTime != base.ModTime || copied.loss&metadata.ExtendedAttributes != 0 {
		return false, nil
	}
	return snapshot.HasContent(l.ctx, change, base.Ref)
}
