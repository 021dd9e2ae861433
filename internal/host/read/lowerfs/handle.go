package lowerfs

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot/inode"
)

const (
	// maxRetainedCount bounds the files, other than hard links, whose st_ino is kept across a copy-up and an eviction.
	maxRetainedCount = 1 << 21
	sweepInterval    = time.Minute
	// aliasPrefix and a node id in hexadecimal name a file in the mount point.
	aliasPrefix   = "inode-"
	aliasHoldTime = 200 * time.Millisecond
	aliasTimeout  = 30 * time.Second
)

// ListXAttr reports that no snapshot file has extended attributes. Every copy-up sends this request, and no other
// request shows that overlayfs is about to record the file's handle.
func (h *handler) ListXAttr(_ <-chan struct{}, header *fuse.InHeader, _ []byte) (uint32, fuse.Status) {
	id := inode.ID(header.NodeId)
	if key, _, ok := h.inodes.Get(id); ok && (key.Type == tree.File || key.Type == tree.Symlink) {
		h.inodes.Retain(id)
	}
	return 0, fuse.OK
}

// decodeHandle serves the lookup of "." by which the kernel loads the inode of a file handle.
// Only the populator decodes the handle of a directory, and it skips one that the kernel has evicted.
//
// For an inode with no name the kernel would make a dentry without a parent. Since Linux 6.16 such a dentry always
// fails revalidation, and the overlay's file with it. So the inode first gets a name in the mount point, which must
// last until the kernel has processed the reply.
func (h *handler) decodeHandle(header *fuse.InHeader, out *fuse.EntryOut) fuse.Status {
	id := inode.ID(header.NodeId)
	err := errUnknownInode
	// A handle of an earlier connection may have the id of any inode, or of one that the kernel is forgetting.
	if _, isFile := h.inodes.Reacquire(id); isFile {
		defer h.inodes.Release(id, 1)
		err = h.holdAlias(id)
	}
	switch {
	case err == nil:
		return h.fillKnownEntry(id, out)
	case errors.Is(err, errUnknownInode) && (!id.IsLink() || h.mayBeSingleNameLink(h.populator.ctx, id)):
		return fuse.ENOENT
	case errors.Is(err, context.Canceled):
		return h.reportError(header, err) // The reply is left to the next worker.
	default:
		// The kernel takes any other error for a stale handle, and would separate a hard link from its other names.
		h.reportError(header, err)
		return fuse.Status(unix.ENOMEM)
	}
}

// holdAlias looks up the alias of id, and keeps its dentry for aliasHoldTime.
func (f *Filesystem) holdAlias(id inode.ID) error {
	path := filepath.Join(f.connection.MountPoint, aliasPrefix+strconv.FormatUint(uint64(id), 16))
	opened := make(chan error, 1)
	go func() {
		descriptor, err := unix.Open(path, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
		if err == nil {
			time.AfterFunc(aliasHoldTime, func() { _ = unix.Close(descriptor) })
		}
		opened <- os.NewSyscallError("open", err)
	}()
	select {
	case err := <-opened:
		return err
	case <-f.populator.ctx.Done():
		return f.populator.ctx.Err() // The lookup may be left to the next worker.
	case <-time.After(aliasTimeout):
		return errors.New("no handler is free to look up the alias of a file handle")
	}
}

// lookupAlias serves a lookup in the mount point of a name with aliasPrefix.
func (h *handler) lookupAlias(name string, out *fuse.EntryOut) fuse.Status {
	id, err := strconv.ParseUint(strings.TrimPrefix(name, aliasPrefix), 16, 64)
	if err != nil {
		return fuse.ENOENT
	}
	return h.fillKnownEntry(inode.ID(id), out)
}

func (h *handler) fillKnownEntry(id inode.ID, out *fuse.EntryOut) fuse.Status {
	key, ok := h.inodes.Reacquire(id)
	if !ok {
		return fuse.ENOENT
	}
	*out = h.buildEntry(id, &key)
	return fuse.OK
}

// GetEmptyPath returns an empty directory that is on neither this filesystem nor that of any layer.
func (f *Filesystem) GetEmptyPath() string { return f.connection.GetEmptyPath() }

// NewNodeIDFunc returns the function that gives each hard link of root, attached for uid and gid, its node id.
func NewNodeIDFunc(root tree.Entry, uid, gid uint32) func(*tree.Entry) uint64 {
	directory := inode.Key{Snapshot: inode.ComputeSnapshotID(root, inode.Owner{UID: uid, GID: gid})}
	return func(entry *tree.Entry) uint64 {
		key := directory.DeriveChild(entry)
		return uint64(key.ComputeLinkID())
	}
}

// LoadLinks makes the hard links with the given node ids known, so that an overlay that has modified them can be
// mounted on path, a result of Attach. It reads the directories that have hard links, unless all ids are known.
func (f *Filesystem) LoadLinks(ctx context.Context, path string, nodeIDs []uint64) error {
	attached := f.attachments.find(filepath.Base(filepath.Dir(path)))
	if attached == nil {
		return errcode.NotFound.Errorf("snapshot directory %q is not attached", path)
	}
	missing := map[inode.ID]bool{}
	for _, id := range nodeIDs {
		if _, _, isKnown := f.inodes.Get(inode.ID(id)); !isKnown {
			missing[inode.ID(id)] = true
		}
	}
	if len(missing) == 0 {
		return nil
	}
	counts, err := f.reader.CountLinks(ctx, attached.root.Ref)
	if err != nil {
		return err
	}
	err = f.reader.VisitLinks(ctx, &attached.root, "", func(_ string, entry *tree.Entry) error {
		key := attached.key.DeriveChild(entry)
		if !missing[key.ComputeLinkID()] {
			return nil
		}
		correctLinkCount(counts, &key)
		id, err := f.inodes.Acquire(&key, 0)
		f.inodes.Release(id, 1)
		delete(missing, id)
		return err
	})
	if err == nil && len(missing) > 0 {
		return errcode.Corrupt.Errorf("the layer has modified %d hard links that its base does not have", len(missing))
	}
	return err
}

func (f *Filesystem) sweepRetained() {
	f.inodes.Sweep(maxRetainedCount, func(id inode.SnapshotID) bool {
		return f.attachments.find(formatName(id)) != nil
	})
}
