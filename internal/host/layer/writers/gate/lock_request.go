package gate

import (
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const (
	// setAttributesRequest is FS_IOC_FSSETXATTR, and setAttributesCall is file_setattr of Linux 6.17.
	setAttributesRequest = 0x401c5820
	setAttributesCall    = 469
	// invalidAttributeFlags is FS_XFLAG_EXTSIZE, which only a regular file can have, with FS_XFLAG_EXTSZINHERIT, which
	// only a directory can have. The kernel rejects them after it has read the present attributes, and changes nothing.
	invalidAttributeFlags = 0x800 | 0x1000
)

// lockTarget is a regular file or a directory of an overlay.
type lockTarget struct {
	path       string
	descriptor int
	// isPathOnly is true if descriptor has O_PATH.
	isPathOnly bool
}

// requestLock keeps the target's inode lock for as long as a permission mark holds the open of its upper file.
func (t lockTarget) requestLock() {
	// Both calls always fail.
	if t.isPathOnly {
		// /proc/self has the main thread's descriptors.
		_ = setInvalidAttributes("/proc/thread-self/fd/" + strconv.Itoa(t.descriptor))
		return
	}
	attributes := [7]uint32{invalidAttributeFlags} // struct fsxattr
	_, _, _ = unix.Syscall(unix.SYS_IOCTL, uintptr(t.descriptor), setAttributesRequest,
		uintptr(unsafe.Pointer(&attributes)))
}

func setInvalidAttributes(path string) unix.Errno {
	attributes := [3]uint64{invalidAttributeFlags} // struct file_attr
	name := append([]byte(path), 0)
	directory := unix.AT_FDCWD
	_, _, errno := unix.Syscall6(setAttributesCall, uintptr(directory), uintptr(unsafe.Pointer(&name[0])),
		uintptr(unsafe.Pointer(&attributes)), unsafe.Sizeof(attributes), 0, 0)
	return errno
}

// canSetAttributesByPath reports whether the kernel has file_setattr, and no seccomp filter rejects it.
func canSetAttributesByPath() bool { return setInvalidAttributes("") == unix.ENOENT }

// openForLocking returns the regular files and directories among paths, each inode once.
//
// An open breaks a write lease, so with canUsePaths no regular file is opened. Without it they are all omitted if the
// overlay has such a lease.
func openForLocking(root int, paths []string, canUsePaths bool) (targets []lockTarget) {
	isListed := map[uint64]bool{}
	var filePaths []string
	for _, path := range paths {
		path = "./" + path
		entry, stat := openEntry(root, path)
		wasListed := isListed[stat.Ino]
		isListed[stat.Ino] = true
		switch fileType := stat.Mode & unix.S_IFMT; {
		case wasListed:
		case fileType == unix.S_IFREG && canUsePaths:
			targets = append(targets, lockTarget{path: path, descriptor: entry, isPathOnly: true})
			continue
		case fileType == unix.S_IFREG:
			filePaths = append(filePaths, path)
		case fileType == unix.S_IFDIR:
			if directory := reopenEntry(entry); directory >= 0 {
				targets = append(targets, lockTarget{path: path, descriptor: directory})
			}
		}
		fd.Close(entry)
	}
	mayHaveLease := func() bool { return mayHaveWriteLease(root) }
	// Even an open that waits denies the job new write leases, so none starts if the job is known to use them.
	if len(filePaths) == 0 || mayHaveLease() {
		return targets
	}
	return append(targets, openUnlessLeased(root, filePaths, mayHaveLease)...)
}

// openEntry opens path with O_PATH, because a FIFO may have the name by now, and its writer would notice a reader.
// After a failure, entry is -1 and stat has no file type.
func openEntry(root int, path string) (entry int, stat unix.Stat_t) {
	entry, err := fd.OpenPathBeneath(root, path)
	if err != nil {
		return -1, stat
	}
	_ = unix.Fstat(entry, &stat)
	return entry, stat
}

// reopenEntry opens a result of openEntry for reading, or returns -1.
func reopenEntry(entry int) int {
	file, _ := unix.Open(fd.GetPath(entry), unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	return file
}
