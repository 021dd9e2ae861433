package capture

import (
	"cmp"
	"errors"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/exclude"
)

// findExcludedOrigin returns Change.Origin and Change.HeadDirectories for an excluded entry that has moved with parent.
// They select its saved version, unless a checkpoint has saved its deletion.
func (d *differ) findExcludedOrigin(parent directoryVersion, entry *node) (snapshot.Origin, []string) {
	basePath := parent.lower.join(entry.name).path
	hasBaseParent := parent.lower.exists && !parent.node.isInGraft
	if !hasBaseParent || d.policy.Rules.Classify(basePath, entry.getType() == tree.Directory) != exclude.Excluded {
		return snapshot.Origin{}, nil
	}
	inBase := snapshot.Origin{Kind: snapshot.FromBase, Path: basePath}
	if d.committed.node != nil {
		earlier, isMoved := d.findMovedDirectory(parent.node.inode)
		if !isMoved && parent.lower.path == parent.path {
			return snapshot.Origin{}, nil
		} else if _, before := earlier.node.findChild(entry.name); before == nil {
			return inBase, nil // No checkpoint has saved a deletion.
		} else if before.kind == kindExcluded {
			return snapshot.Origin{}, []string{earlier.path}
		}
	}
	if entry.getType() == tree.Directory && parent.lower.path != parent.path {
		// The copy-up of a file proves nothing: another file may have been moved here after a deletion.
		isCopy, err := d.isBaseCopy(snapshot.JoinPath(parent.path, entry.name))
		d.err = cmp.Or(d.err, err)
		if isCopy {
			return inBase, nil
		}
	}
	if d.committed.node != nil {
		return snapshot.Origin{}, nil
	}
	headDirectories, err := d.listHeadDirectories(parent.lower.path)
	d.err = cmp.Or(d.err, err)
	return inBase, headDirectories // If the head has none of them, nothing shows a deletion.
}

// isBaseCopy reports whether path is the copy-up of any file, or of the directory that the base has under that name.
func (t *Tracker) isBaseCopy(path string) (bool, error) {
	var redirect string
	descriptor, err := fd.OpenBeneath(t.config.Root, getLayerPath(path))
	if err == nil {
		defer fd.Close(descriptor)
		_, err = unix.Fgetxattr(descriptor, overlay.OriginAttribute, nil)
	}
	if err == nil {
		redirect, err = readAttribute(descriptor, redirectAttribute)
	}
	if err == nil || errors.Is(err, unix.ENODATA) || fd.IsReplaced(err) {
		return err == nil && redirect == "", nil
	}
	return false, ignoreReplaced(err, path)
}
