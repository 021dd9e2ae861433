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

// findExcludedOrigin returns the base's version of an excluded entry that has moved with parent, unless the job has
// deleted that version. The head may not have it under its new path yet.
func (d *differ) findExcludedOrigin(parent directoryVersion, entry *node) snapshot.Origin {
	basePath := parent.lower.join(entry.name).path
	if !parent.lower.exists || parent.lower.path == parent.path || parent.node.isInGraft ||
		d.policy.Rules.Classify(basePath, entry.getType() == tree.Directory) != exclude.Excluded {
		return snapshot.Origin{}
	}
	origin := snapshot.Origin{Kind: snapshot.FromBase, Path: basePath}
	if d.committed.node != nil {
		earlier, _ := d.findMovedDirectory(parent.node.inode)
		if _, before := earlier.node.findChild(entry.name); before == nil {
			return origin // No checkpoint has saved a deletion.
		}
	}
	isCopy, err := d.isBaseCopy(snapshot.JoinPath(parent.path, entry.name))
	d.err = cmp.Or(d.err, err)
	if !isCopy {
		return snapshot.Origin{}
	}
	return origin
}

// isBaseCopy reports whether the file or directory at path was copied up, rather than created.
func (t *Tracker) isBaseCopy(path string) (bool, error) {
	descriptor, err := fd.OpenBeneath(t.config.Root, getLayerPath(path))
	if err == nil {
		defer fd.Close(descriptor)
		_, err = unix.Fgetxattr(descriptor, overlay.OriginAttribute, nil)
	}
	if err == nil || errors.Is(err, unix.ENODATA) || fd.IsReplaced(err) {
		return err == nil, nil
	}
	return false, ignoreReplaced(err, path)
}
