package lowerfs

import (
	"context"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot/inode"
)

func (h *handler) Lookup(_ <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	h.metrics.lookups.Inc()
	if len(name) > tree.MaxNameLength {
		return fuse.Status(unix.ENAMETOOLONG)
	}
	if header.NodeId == fuse.FUSE_ROOT_ID {
		if strings.HasPrefix(name, aliasPrefix) {
			return h.lookupAlias(name, out)
		}
		attached := h.attachments.find(name)
		if attached == nil {
			return fuse.ENOENT // An error is not cached, unlike a negative entry.
		}
		return h.fillEntry(header, attached.getHolderKey(), out)
	}
	if name == "." {
		return h.decodeHandle(header, out)
	}
	key, _, ok := h.inodes.Get(inode.ID(header.NodeId))
	if !ok {
		return h.reportError(header, errUnknownInode)
	}
	if key.Type == tree.File || key.Type == tree.Symlink {
		// Before Linux 6.16, this revalidates the dentry without a parent that decodeHandle tries to avoid.
		return h.fillKnownEntry(inode.ID(header.NodeId), out)
	}
	if key.Type == inode.HolderType {
		attached := h.attachments.find(formatName(key.Snapshot))
		if attached == nil || name != treeName {
			return fuse.ENOENT
		}
		return h.fillEntry(header, &attached.key, out)
	}
	if status, isHandled := h.lookUpInView(header, &key, name, out); isHandled {
		return status
	}
	if child, isShared := h.inodes.FindSharedChild(inode.ID(header.NodeId), key.Path.Join(name)); isShared {
		return h.fillEntry(header, &child, out)
	}

	request := h.beginRequest(header)
	defer h.callers.end(request)
	directory := h.loadObservedDirectory(request, inode.ID(header.NodeId))
	if directory != nil && !directory.wasEntered.Swap(true) {
		h.observer.ObserveDirectory(directory, false)
	}
	entry, err := runRead(request, &h.failedReads, header.NodeId, func(ctx context.Context) (*tree.Entry, error) {
		return h.reader.Lookup(ctx, key.Ref, name)
	})
	switch {
	case err != nil:
		return h.reportError(header, err)
	case entry == nil:
		if directory != nil {
			h.observeAccess(Access{Tag: header.Gid, Kind: AccessMissing, Directory: directory, Name: name})
		}
		*out = fuse.EntryOut{EntryValid: validSeconds} // Node id 0 is a negative entry.
		return fuse.OK
	}
	child, err := h.deriveChild(&key, entry)
	if err == nil && child.LinkCount > 0 {
		err = h.setLinkCount(request, inode.ID(header.NodeId), &child)
	}
	if err != nil {
		return h.reportError(header, err)
	}
	status := h.fillEntry(header, &child, out)
	switch {
	case !status.Ok() || directory == nil:
	case entry.Type == tree.Directory:
		h.cacheDirectory(inode.ID(out.NodeId), &child, entry, directory)
		h.populator.handleSubdirectoryLookup(header, directory, name, out)
	default:
		h.observeAccess(Access{Tag: header.Gid, Kind: AccessLookup, Directory: directory, Name: name})
		h.populator.handleLookup(header, directory, name, out)
	}
	return status
}

// fillEntry counts a lookup of key in the directory header.NodeId.
func (h *handler) fillEntry(header *fuse.InHeader, key *inode.Key, out *fuse.EntryOut) fuse.Status {
	id, err := h.inodes.Acquire(key, inode.ID(header.NodeId))
	if err != nil {
		return h.reportError(header, err)
	}
	*out = h.buildEntry(id, key)
	return fuse.OK
}

func (h *handler) buildEntry(id inode.ID, key *inode.Key) fuse.EntryOut {
	entry := fuse.EntryOut{NodeId: uint64(id), EntryValid: validSeconds, AttrValid: validSeconds}
	entry.Attr = buildAttributes(key)
	if !id.IsLink() {
		entry.Generation = uint64(h.generation)
	}
	return entry
}

func (h *handler) Forget(id, count uint64) { h.inodes.Release(inode.ID(id), count) }
