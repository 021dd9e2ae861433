package gate

import (
	"path/filepath"
	"strconv"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/mounttable"
)

// maxViewCount bounds the bind mounts of one overlay that a pathResolver remembers.
const maxViewCount = 256

// view is a mount of the overlay, or of a part of it: the opener's mountPoint shows the overlay's root path.
type view struct{ mountPoint, root string }

// pathResolver translates the paths of an opener's mount namespace to those of one overlay.
type pathResolver struct {
	// views has guesses by mount id. The kernel reuses ids, and a rename changes a view, so each use is verified.
	views *lru.Cache[uint64, view]
}

func newPathResolver() *pathResolver {
	views, _ := lru.New[uint64, view](maxViewCount) // Only a size below 1 fails.
	return &pathResolver{views: views}
}

// statOpenedFile returns the inode number, link count and mount id of file, or zeros.
func statOpenedFile(file int) *unix.Statx_t {
	var stat unix.Statx_t
	_ = unix.Statx(file, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC,
		unix.STATX_INO|unix.STATX_NLINK|unix.STATX_MNT_ID, &stat)
	return &stat
}

// resolvePath returns the path in the overlay root that openerPath stands for, or "".
func (r *pathResolver) resolvePath(root int, openerPath string, stat *unix.Statx_t, threadID int) string {
	if known, isKnown := r.views.Get(stat.Mnt_id); isKnown {
		if path := known.resolvePath(root, openerPath, stat.Ino); path != "" {
			return path
		}
	}
	candidate := view{root: "/"} // The mount table of a chroot omits the mount of its root directory.
	table, _ := mounttable.Read(strconv.Itoa(threadID))
	if mount := table.FindByID(int(stat.Mnt_id)); mount != nil {
		candidate.root = mount.Root
	}
	// The table's mount point is relative to a chroot, unlike openerPath. So each prefix is tried.
	for index := range len(openerPath) + 1 {
		if index < len(openerPath) && openerPath[index] != '/' {
			continue
		}
		candidate.mountPoint = openerPath[:index]
		if path := candidate.resolvePath(root, openerPath, stat.Ino); path != "" {
			r.views.Add(stat.Mnt_id, candidate)
			return path
		}
	}
	return ""
}

// resolvePath returns the path that openerPath has in v, or "" unless root has the inode with number there.
func (v view) resolvePath(root int, openerPath string, number uint64) string {
	suffix, hasPrefix := strings.CutPrefix(openerPath, v.mountPoint)
	path := filepath.Join(v.root, suffix)[1:]
	if !hasPrefix || readInodeNumber(root, path) != number {
		return ""
	}
	return path
}
