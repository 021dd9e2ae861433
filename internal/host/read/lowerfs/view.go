package lowerfs

import (
	"errors"
	"io/fs"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/restore/view"
	"github.com/nuvola-labs/tine/internal/snapshot/inode"
)

// A snapshot's root has an unlisted directory for each view of it that has grafts, and that directory has each graft
// as an unlisted child. Their keys have these flags in Mode, and the view's ID in Snapshot. The views are read from
// disk, so a new worker can serve them before it knows any mount.
const (
	// inViewFlag marks a directory whose entries show the view's mtimes.
	inViewFlag = 1 << 31
	// stagingFlag marks the parent of the grafts.
	stagingFlag = 1 << 30

	maxCachedViews = 256
)

func (f *Filesystem) getView(id view.ID) (*view.View, error) {
	if cached, isCached := f.views.Get(id); isCached {
		return cached, nil
	}
	loaded, err := f.viewStore.Load(id)
	if err == nil {
		f.views.Add(id, loaded)
	}
	return loaded, err
}

// getViewOf returns nil for a directory that is in no view.
func (f *Filesystem) getViewOf(directory *inode.Key) (*view.View, error) {
	if directory.Mode&inViewFlag == 0 {
		return nil, nil
	}
	return f.getView(view.ID(directory.Snapshot))
}

// deriveChild returns the key of an entry of the directory parent.
func (f *Filesystem) deriveChild(parent *inode.Key, entry *tree.Entry) (inode.Key, error) {
	current, err := f.getViewOf(parent)
	return deriveChildInView(parent, current, entry), err
}

func deriveChildInView(parent *inode.Key, current *view.View, entry *tree.Entry) inode.Key {
	if current == nil {
		return parent.DeriveChild(entry)
	}
	shown := *entry
	shown.ModTime = current.GetLiveTime(entry)
	// Other names of the file may be outside the graft, so the restore replaces each of them by a link of its own.
	shown.Link = nil
	child := parent.DeriveChild(&shown)
	if entry.Type == tree.Directory {
		child.Mode |= inViewFlag
		child.Snapshot = parent.Snapshot
	}
	return child
}

// findChild returns the key of an entry of parent, and its inode if the kernel holds it.
func (f *Filesystem) findChild(parent *inode.Key, entry *tree.Entry) (key inode.Key, id inode.ID, isKnown bool) {
	key, err := f.deriveChild(parent, entry)
	if err != nil {
		return key, 0, false
	}
	id, isKnown = f.inodes.Find(&key)
	return key, id, isKnown
}

// lookUpInView serves the lookup of a staging directory or a graft. isHandled is false for any other name.
func (h *handler) lookUpInView(
	header *fuse.InHeader, parent *inode.Key, name string, out *fuse.EntryOut,
) (status fuse.Status, isHandled bool) {
	if parent.Mode&stagingFlag != 0 {
		return h.lookUpGraft(header, parent, name, out), true
	}
	id, isStaging := view.ParseDirectoryName(name)
	if !isStaging || parent.Path != (inode.PathHash{}) {
		return fuse.OK, false
	}
	current, err := h.getView(id)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return fuse.OK, false
	case err != nil:
		return h.reportError(header, err), true
	case len(current.Grafts) == 0 || current.Base != parent.Ref.Digest:
		return fuse.OK, false
	}
	staging := inode.Key{
		Ref: tree.EmptyDirectory, Path: parent.Path.Join(name), Snapshot: inode.SnapshotID(id), Owner: parent.Owner,
		Mode: privateMode | inViewFlag | stagingFlag, Type: tree.Directory,
	}
	return h.fillEntry(header, &staging, out), true
}

func (h *handler) lookUpGraft(header *fuse.InHeader, staging *inode.Key, name string, out *fuse.EntryOut) fuse.Status {
	current, err := h.getView(view.ID(staging.Snapshot))
	if err != nil {
		return h.reportError(header, err)
	}
	graft := current.FindGraft(name)
	if graft == nil {
		return fuse.ENOENT
	}
	entry := graft.Entry
	entry.Name = name
	key := deriveChildInView(staging, current, &entry)
	status := h.fillEntry(header, &key, out)
	if status.Ok() {
		h.cacheDirectory(inode.ID(out.NodeId), &key, &entry, nil)
	}
	return status
}
