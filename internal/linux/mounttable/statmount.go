package mounttable

import (
	"errors"
	"os"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// Package unix lacks these parts of linux/mount.h.
const (
	// listRoot is LSMT_ROOT.
	listRoot = ^uint64(0)

	statSuperblock = 0x01
	statMount      = 0x02
	statRoot       = 0x08
	statMountPoint = 0x10
)

// mountRequest is struct mnt_id_req of Linux 6.11.
type mountRequest struct {
	size, _                         uint32
	mountID, parameter, namespaceID uint64
}

// mountStatus is struct statmount, with room for two paths.
type mountStatus struct {
	_, _                         uint32
	mask                         uint64
	deviceMajor, deviceMinor     uint32
	magic                        uint64
	_, _                         uint32
	id, parentID                 uint64
	_, _                         uint32
	_, propagation               uint64
	peerGroupID, masterGroupID   uint64
	_                            uint64
	rootOffset, mountPointOffset uint32
	_                            [400]byte
	text                         [2 * unix.PathMax]byte
}

// MountRef names one mount by the kernel's 64-bit ids, which are never reused.
type MountRef struct{ NamespaceID, ID uint64 }

func (m MountRef) newRequest(parameter uint64) *mountRequest {
	size := uint32(unsafe.Sizeof(mountRequest{}))
	return &mountRequest{size: size, mountID: m.ID, parameter: parameter, namespaceID: m.NamespaceID}
}

// readStatus returns fs.ErrNotExist if the mount or its namespace is gone.
func (m MountRef) readStatus(mask uint64, status *mountStatus) error {
	_, _, errno := unix.Syscall6(unix.SYS_STATMOUNT, uintptr(unsafe.Pointer(m.newRequest(mask))),
		uintptr(unsafe.Pointer(status)), unsafe.Sizeof(*status), 0, 0, 0)
	if errno != 0 {
		return os.NewSyscallError("statmount", errno)
	} else if status.mask&mask != mask {
		return errors.New("statmount: the mount is outside the root of its namespace")
	}
	return nil
}

// listDescendants returns the ids above afterID of the mounts below m, in ascending order. It overwrites buffer.
func (m MountRef) listDescendants(afterID uint64, buffer []uint64) ([]uint64, error) {
	const minBatchLength = 64
	ids := buffer[:0]
	for lastID := afterID; ; lastID = ids[len(ids)-1] {
		ids = slices.Grow(ids, minBatchLength)
		batch := ids[len(ids):cap(ids)]
		// The kernel allocates a buffer of the given length for each call.
		batch = batch[:min(len(batch), max(minBatchLength, len(ids)))]
		count, _, errno := unix.Syscall6(unix.SYS_LISTMOUNT, uintptr(unsafe.Pointer(m.newRequest(lastID))),
			uintptr(unsafe.Pointer(&batch[0])), uintptr(len(batch)), 0, 0, 0)
		if errno != 0 {
			return ids[:0], os.NewSyscallError("listmount", errno)
		}
		ids = ids[:len(ids)+int(count)]
		if int(count) < len(batch) {
			return ids, nil
		}
	}
}

// ReadInfo returns the mount's parent, and its device, Root, Mountpoint and Optional as mountinfo has them for a
// process at the root of its namespace. It returns fs.ErrNotExist if the mount is gone.
func (m MountRef) ReadInfo() (info *mountinfo.Info, parent MountRef, err error) {
	var status mountStatus
	if err := m.readStatus(statSuperblock|statMount|statRoot|statMountPoint, &status); err != nil {
		return nil, MountRef{}, err
	}
	var optional []string
	if status.propagation&unix.MS_SHARED != 0 {
		optional = append(optional, "shared:"+strconv.FormatUint(status.peerGroupID, 10))
	}
	if status.propagation&unix.MS_SLAVE != 0 {
		optional = append(optional, "master:"+strconv.FormatUint(status.masterGroupID, 10))
	}
	return &mountinfo.Info{
		Major: int(status.deviceMajor), Minor: int(status.deviceMinor), Optional: strings.Join(optional, " "),
		Root:       unix.ByteSliceToString(status.text[status.rootOffset:]),
		Mountpoint: unix.ByteSliceToString(status.text[status.mountPointOffset:]),
	}, MountRef{m.NamespaceID, status.parentID}, nil
}

// GetUniqueID returns MountRef.ID for the mount of descriptor, or 0. It sends no request to a FUSE server.
func GetUniqueID(descriptor int) uint64 {
	var stat unix.Statx_t
	err := unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_MNT_ID_UNIQUE, &stat)
	if err != nil || stat.Mask&unix.STATX_MNT_ID_UNIQUE == 0 {
		return 0
	}
	return stat.Mnt_id
}
