package lowerfs

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot/inode"
)

const (
	// validSeconds is how long the kernel may cache an entry or its attributes: 34 years.
	validSeconds = 1 << 30
	sectorBytes  = 512
	// privateMode keeps users other than root out of the mount point. An overlay enters below it.
	privateMode = 0o700
)

// getFileType returns the S_IFMT bits. No stored type maps to a device, so a tree cannot hold a whiteout.
func getFileType(entryType tree.Type) uint32 {
	switch entryType {
	case tree.File:
		return unix.S_IFREG
	case tree.Symlink:
		return unix.S_IFLNK
	default:
		return unix.S_IFDIR
	}
}

// buildAttributes reports one link for a directory, which tells find(1) that the subdirectory count is unknown.
func buildAttributes(key *inode.Key) fuse.Attr {
	size := key.Ref.Size
	blockCount := key.Ref.GetBlockCount()
	if key.Type == tree.Directory {
		size = tree.BlockSize
		blockCount = 1
	}
	seconds := uint64(key.ModTime.Seconds)
	nanoseconds := key.ModTime.Nanoseconds
	return fuse.Attr{
		Ino:    key.ComputeNumber(),
		Size:   size,
		Blocks: blockCount * (tree.BlockSize / sectorBytes),
		Atime:  seconds, Atimensec: nanoseconds,
		Mtime: seconds, Mtimensec: nanoseconds,
		Ctime: seconds, Ctimensec: nanoseconds,
		Mode:    getFileType(key.Type) | key.Mode&tree.ModeMask,
		Nlink:   max(key.LinkCount, 1),
		Owner:   fuse.Owner{Uid: key.Owner.UID, Gid: key.Owner.GID},
		Blksize: tree.BlockSize,
	}
}

func (h *handler) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	h.metrics.stats.Inc()
	key := inode.Key{Type: inode.HolderType, Mode: privateMode}
	if in.NodeId != fuse.FUSE_ROOT_ID {
		var ok bool
		key, _, ok = h.inodes.Get(inode.ID(in.NodeId))
		if !ok {
			return h.reportError(&in.InHeader, errUnknownInode)
		}
	}
	*out = fuse.AttrOut{AttrValid: validSeconds, Attr: buildAttributes(&key)}
	return fuse.OK
}

// StatFs gives overlayfs the name length limit. An overlay reports the space of its upper layer.
func (h *handler) StatFs(_ <-chan struct{}, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	*out = fuse.StatfsOut{Bsize: tree.BlockSize, Frsize: tree.BlockSize, NameLen: tree.MaxNameLength}
	return fuse.OK
}
