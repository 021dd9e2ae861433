package immutable

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// ext4 has no flags for a symlink. But the overlay makes its own inode immutable if the upper one has mappedAttribute
// with this value. It reads that only when it loads the inode, so each change needs overlay.Mount.EvictInodes.
const immutableValue = "i"

// changeSymlinks calls change with a path of each symlink of the layer, and reports whether there is any.
func (l Layer) changeSymlinks(ctx context.Context, change func(path string) error) (bool, error) {
	var hasSymlinks atomic.Bool
	walker := fd.Walker{HelperCount: helperCount, Visit: func(entry fd.Entry) error {
		if entry.Type != unix.DT_LNK {
			return nil
		}
		hasSymlinks.Store(true)
		return change(fd.GetPath(entry.Parent) + "/" + entry.Name)
	}}
	err := walker.Walk(ctx, l.Root, overlay.UpperDirectory)
	return hasSymlinks.Load(), err
}

// SetSymlinks follows SetDirectories. After an eviction, the owner and the times of a symlink cannot change.
func (l Layer) SetSymlinks(ctx context.Context) (hasSymlinks bool, err error) {
	return l.changeSymlinks(ctx, func(path string) error {
		err := unix.Lsetxattr(path, mappedAttribute, []byte(immutableValue), unix.XATTR_CREATE)
		if errors.Is(err, unix.EEXIST) || errors.Is(err, unix.ENOSPC) { // It can need a block of a full disk.
			return nil
		}
		return os.NewSyscallError("lsetxattr", err)
	})
}

// ClearSymlinks reverses SetSymlinks, for the inodes that the overlay loads afterwards.
func (l Layer) ClearSymlinks(ctx context.Context) (hasSymlinks bool, err error) {
	return l.changeSymlinks(ctx, func(path string) error {
		if _, err := unix.Lgetxattr(path, mappedAttribute, nil); errors.Is(err, unix.ENODATA) {
			return nil
		}
		return os.NewSyscallError("lremovexattr", unix.Lremovexattr(path, mappedAttribute))
	})
}

// HasImmutableSymlink reports whether the overlay at overlayRoot may still have an inode from before ClearSymlinks.
func (l Layer) HasImmutableSymlink(ctx context.Context, overlayRoot int) bool {
	merged := &mergedDirectories{layerRoot: l.Root, overlayRoot: overlayRoot}
	defer merged.closeAll()
	var isFound atomic.Bool
	err := fd.Walker{
		HelperCount: helperCount, Suspend: merged.suspend,
		Enter: func(upper int, entry fd.Entry) error {
			directory, err := merged.open(entry)
			merged.put(upper, directory)
			return err
		},
		Leave: func(upper int, _ fd.Entry) error {
			fd.Close(merged.take(upper))
			return nil
		},
		Visit: func(entry fd.Entry) error {
			if entry.Type != unix.DT_LNK {
				return nil
			}
			var status unix.Statx_t
			err := unix.Statx(merged.get(entry.Parent), entry.Name, unix.AT_SYMLINK_NOFOLLOW, 0, &status)
			if status.Attributes&unix.STATX_ATTR_IMMUTABLE != 0 {
				isFound.Store(true)
			}
			return err
		},
	}.Walk(ctx, l.Root, overlay.UpperDirectory)
	return isFound.Load() || err != nil && !errors.Is(err, fs.ErrNotExist)
}
