package lowerfs

import (
	"cmp"
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot/inode"
)

// dotEntryCount is the directory offset of the first stored entry, after "." and "..".
const dotEntryCount = 2

// ReadDirPlus is the only way that the kernel lists a directory. The mount point and the holders list as empty.
//
// Each subdirectory gets a dentry and an inode with the listing. The other entries do only if the job is expected to
// use them: most listings are searches for a few names, and an inode costs the job's thread several microseconds.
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
	if in.Offset >= minBatchOffset {
		h.serveBatch(request, in, &key, current, list)
		return fuse.OK
	}
	directory := h.loadObservedDirectory(request, inode.ID(in.NodeId))
	files := h.selectListedFiles(in, directory)
	if in.Offset == 0 {
		list.AddDirLookupEntry(fuse.DirEntry{Name: ".", Mode: unix.S_IFDIR, Ino: key.ComputeNumber()})
	}
	if list.Offset == 1 {
		parent, _, _ := h.inodes.Get(parentID)
		list.AddDirLookupEntry(fuse.DirEntry{Name: "..", Mode: unix.S_IFDIR, Ino: parent.ComputeNumber()})
	}
	for {
		start := list.Offset - dotEntryCount
		entries, err := runRead(request, &h.failedReads, in.NodeId, func(ctx context.Context) ([]tree.Entry, error) {
			return h.reader.ReadEntries(ctx, key.Ref, start)
		})
		if err != nil && list.Offset <= max(in.Offset, dotEntryCount) {
			return h.reportError(&in.InHeader, err)
		}
		count := 0
		for ; count < len(entries); count++ {
			entry := &entries[count]
			needsInode := entry.Type == tree.Directory || files.contains(entry.Name)
			if !h.appendEntry(&in.InHeader, deriveChildInView(&key, current, entry), entry.Name, needsInode, list) {
				break
			}
		}
		if directory != nil && count > 0 {
			h.recordListedFiles(in.Gid, directory, files, start, entries[:count])
		}
		// After some entries an error ends the reply instead, so that their lookups are not lost.
		// The next request has it.
		if len(entries) == 0 || count < len(entries) {
			return fuse.OK
		}
	}
}

// selectListedFiles precedes each reply of a listing, and returns the files that get inodes. directory may be nil.
func (h *handler) selectListedFiles(in *fuse.ReadIn, directory *Directory) FileSelection {
	if preloader := h.populator.findPreloader(in.Pid); preloader != nil {
		if batch := preloader.listing.Load(); batch != nil {
			batch.isServed.Store(true)
			return FileSelection{Names: batch.names}
		}
	}
	if directory == nil {
		return FileSelection{}
	}
	state := &directory.populate
	switch {
	case state.isClaimed.Load(): // The caller is most likely the populator.
		return FileSelection{IsAll: true}
	case in.Offset == 0:
		directory.wasEntered.Store(true)
		h.observeAccess(Access{Tag: in.Gid, Kind: AccessList, Directory: directory})
		h.observer.ObserveDirectory(directory, true)
		state.listedFiles.Store(new(h.observer.ObserveListingStart(directory)))
	case in.Offset >= directory.Entry.Ref.Size+dotEntryCount:
		h.populator.handleListingEnd(&in.InHeader, directory)
	}
	return *cmp.Or(state.listedFiles.Load(), &FileSelection{})
}

// recordListedFiles follows the listing of entries, which start at the index start of directory.
func (h *handler) recordListedFiles(
	tag uint32, directory *Directory, files FileSelection, start uint64, entries []tree.Entry,
) {
	if files.IsAll {
		directory.getPopulateState().listedCount.Store(start + uint64(len(entries)))
		h.observeAccess(Access{Tag: tag, Kind: AccessNames, Directory: directory, Entries: entries})
		return
	}
	for index := range entries {
		if files.contains(entries[index].Name) {
			selected := entries[index : index+1]
			h.observeAccess(Access{Tag: tag, Kind: AccessNames, Directory: directory, Entries: selected})
		}
	}
}

// appendEntry reports whether the entry fits into list.
func (h *handler) appendEntry(
	header *fuse.InHeader, key inode.Key, name string, needsInode bool, list *fuse.DirEntryList,
) bool {
	out := list.AddDirLookupEntry(fuse.DirEntry{Name: name, Mode: getFileType(key.Type), Ino: key.ComputeNumber()})
	if out == nil || !needsInode {
		return out != nil
	}
	// On failure out stays zero: the name is listed without a dentry, and its own lookup reports the error.
	// A listing does not wait for the count of a hard link either.
	if key.LinkCount == 0 || h.setCachedLinkCount(inode.ID(header.NodeId), &key) {
		h.fillEntry(header, &key, out)
	}
	return true
}
