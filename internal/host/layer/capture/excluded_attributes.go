package capture

import (
	"cmp"

	"github.com/nuvola-labs/tine/internal/format/metadata"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// visitAttributes reports the saved entries that have an extended attribute, which is data that no checkpoint holds.
func (l *excludedLister) visitAttributes() error {
	// setxattr changes a hard link in the overlay's index without adding its name to the upper directory.
	_, directory := l.capture.root.findChild(indexName)
	for _, entry := range directory.getChildren() {
		if entry.loss&metadata.ExtendedAttributes == 0 {
			continue
		}
		for _, path := range l.capture.links.appendPaths(nil, entry.inode) {
			if err := l.addChange(path, false, snapshot.Modified); err != nil {
				return err
			}
		}
	}
	return l.visitNodeAttributes(l.capture.root, "")
}

func (l *excludedLister) visitNodeAttributes(current *node, path string) (err error) {
	if current.loss&metadata.ExtendedAttributes != 0 {
		err = l.addChange(cmp.Or(path, "."), current.isDirectory(), snapshot.Modified)
	}
	for _, child := range current.children {
		if err == nil && child.getTotalLoss()&metadata.ExtendedAttributes != 0 {
			err = l.visitNodeAttributes(child, snapshot.JoinPath(path, child.name))
		}
	}
	return err
}
