package capture

import (
	"cmp"
	"errors"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/exclude"
	"github.com/nuvola-labs/tine/internal/fd"
	"github.com/nuvola-labs/tine/internal/layer/overlay"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/tree"
)

// findExcludedOrigin returns the saved version of an excluded entry that has moved with parent, unless the job has
// deleted that version. The head may not have it under its new path yet.
func (d *differ) findExcludedOrigin(parent directoryVersion, entry *node) snapshot.Origin {
	basePath := parent.lower.join(entry.name).path
	if !parent.lower.exists || parent.lower.path == parent.path || parent.node.isInGraft ||
		d.policy.Rules.Classify(basePath, entry.getType() == tree.Directory) != exclude.Excluded {
		return snapshot.Origin{}
	}
	inBase := snapshot.Origin{Kind: snapshot.FromBase, Path: basePath}
	if d.committed.node != nil {
		earlier, _ := d.findMovedDirectory(parent.node.inode)
		if _, before := earlier.node.findChild(entry.name); before == nil {
			return inBase // No checkpoint has saved a deletion.
		} else if before.kind == kindExcluded {
			return snapshot.Origin{Kind: snapshot.FromHead, Path: snapshot.JoinPath(earlier.path, entry.name)}
		}
	}
	isCopy, err := d.isBaseCopy(snapshot.JoinPath(parent.path, entry.name))
	d.err = cmp.Or(d.err, err)
	switch {
	case !isCopy:
		return snapshot.Origin{}
	case entry.getType() == tree.Directory:
		return inBase
	default: // It may be the copy of another file, which was moved here after a deletion.
		return snapshot.Origin{Kind: snapshot.FromHead, Path: basePath}
	}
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
