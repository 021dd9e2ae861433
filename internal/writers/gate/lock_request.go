package gate

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/fd"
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
// An open breaks a write lease, which sends SIGIO to the job. So with canUsePaths no regular file is opened, and
// without it they are all omitted if the overlay has such a lease.
func openForLocking(root int, paths []string, canUsePaths bool) (targets []lockTarget) {
	mayHaveLease := sync.OnceValue(func() bool { return mayHaveWriteLease(root) })
	isListed := map[uint64]bool{}
	for _, path := range paths {
		path = "./" + path
		// A FIFO may have the name by now, and its writer would notice a reader.
		entry, err := fd.OpenPathBeneath(root, path)
		if err != nil {
			continue
		}
		var stat unix.Stat_t
		_ = unix.Fstat(entry, &stat) // The type stays 0.
		fileType := stat.Mode & unix.S_IFMT
		switch {
		case isListed[stat.Ino]:
		case fileType == unix.S_IFREG && canUsePaths:
			isListed[stat.Ino] = true
			targets = append(targets, lockTarget{path: path, descriptor: entry, isPathOnly: true})
			continue
		case fileType == unix.S_IFDIR || fileType == unix.S_IFREG && !mayHaveLease():
			if file, err := unix.Open(fd.GetPath(entry), unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err == nil {
				isListed[stat.Ino] = true
				targets = append(targets, lockTarget{path: path, descriptor: file})
			}
		}
		fd.Close(entry)
	}
	return targets
}

// mayHaveWriteLease reports whether /proc/locks is unreadable, or lists a write lease in the filesystem of the
// directory root. A lease that is being broken counts too, because the list has only its next type.
func mayHaveWriteLease(root int) bool {
	device, _ := fd.GetIdentity(root)
	deviceField := fmt.Sprintf(" %02x:%02x:", unix.Major(device), unix.Minor(device))
	locks, err := os.ReadFile("/proc/locks")
	for line := range strings.Lines(string(locks)) {
		isLease := strings.Contains(line, " LEASE ") || strings.Contains(line, " DELEG ")
		isWrite := strings.Contains(line, " WRITE ") || strings.Contains(line, " BREAKING ")
		if isLease && isWrite && strings.Contains(line, deviceField) {
			return true
		}
	}
	return err != nil
}
