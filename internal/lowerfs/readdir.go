package lowerfs

import (
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/lowerfs/inode"
	"github.com/nuvola-labs/tine/internal/restore/view"
	"github.com/nuvola-labs/tine/internal/tree"
)

// dotEntryCount is the directory offset of the first stored entry, after "." and "..".
const dotEntryCount = 2

// ReadDirPlus is the only way that the kernel lists a directory. The mount point and the holders list as empty.
func (h *handler) ReadDirPlus(_ <-chan struct{}, in *fuse.ReadIn, list *fuse.DirEntryList) fuse.Status {
	h.metrics.listings.Inc()
	if in.NodeId == fuse.FUSE_ROOT_ID {
		return fuse.OK
	}
	key, parentID, ok := h.inodes.Get(inode.ID(in.NodeId))
	if !ok {
		return h.reportError(&in.InHeader, errUnknownInode)
	}
	current, err := h.getViewOf(&key)
	if err != nil {
		return h.reportError(&in.InHeader, err)
	}
	request := h.beginRequest(&in.InHeader)
	defer h.callers.end(request)
	if directory := h.loadDirectoryHint(request, inode.ID(in.NodeId)); directory != nil {
		if !directory.populate.isClaimed.Load() { // Otherwise the caller is most likely the populator.
			if in.Offset == 0 {
				directory.wasEntered.Store(true)
				h.observeAccess(Access{Tag: in.Gid, Kind: AccessList, Directory: directory})
				h.observer.ObserveDirectory(directory, true)
			} else if in.Offset >= key.Ref.Size+dotEntryCount {
				h.populator.handleListingEnd(directory)
			}
			defer func() {
				directory.getPopulateState().listedCount.Store(list.Offset - min(list.Offset, dotEntryCount))
			}()
		}
	}
	if in.Offset == 0 {
		list.AddDirLookupEntry(fuse.DirEntry{Name: ".", Mode: unix.S_IFDIR, Ino: key.ComputeNumber()})
	}
	if list.Offset == 1 {
		parent, _, _ := h.inodes.Get(parentID)
		list.AddDirLookupEntry(fuse.DirEntry{Name: "..", Mode: unix.S_IFDIR, Ino: parent.ComputeNumber()})
	}
	for {
		entries, err := runRead(request, &h.failedReads, in.NodeId, func(ctx context.Context) ([]tree.Entry, error) {
			return h.reader.ReadEntries(ctx, key.Ref, list.Offset-dotEntryCount)
		})
		if err != nil && list.Offset <= max(in.Offset, dotEntryCount) {
			return h.reportError(&in.InHeader, err)
		}
		// After some entries an error ends the reply instead, so that their lookups are not lost.
		// The next request has it.
		if len(entries) == 0 || !h.appendEntries(&in.InHeader, &key, current, entries, list) {
			return fuse.OK
		}
	}
}

// appendEntries reports whether all entries fit into list.
func (h *handler) appendEntries(
	header *fuse.InHeader, directory *inode.Key, current *view.View, entries []tree.Entry, list *fuse.DirEntryList,
) bool {
	for index := range entries {
		key := deriveChildInView(directory, current, &entries[index])
		out := list.AddDirLookupEntry(fuse.DirEntry{
			Name: entries[index].Name,
			Mode: getFileType(key.Type),
			Ino:  key.ComputeNumber(),
		})
		if out == nil {
			return false
		}
		// On failure out stays zero: the name is listed without a dentry, and its own lookup reports the error.
		// A listing does not wait for the count of a hard link either.
		if key.LinkCount == 0 || h.setCachedLinkCount(inode.ID(header.NodeId), &key) {
			h.fillEntry(header, &key, out)
		}
	}
	return true
}
