package mounttable

import (
	"errors"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// These are NS_MNT_GET_NEXT and NS_MNT_GET_PREV of Linux 6.12, which package unix lacks.
const (
	getNextNamespace     = 0x8010b70b
	getPreviousNamespace = 0x8010b70c
)

// namespaceInfo is struct mnt_ns_info.
type namespaceInfo struct {
	_, _ uint32
	id   uint64
}

// GetOwnNamespaceID returns MountRef.NamespaceID for this process. It fails before Linux 6.11.
var GetOwnNamespaceID = sync.OnceValues(func() (uint64, error) { return readNamespaceID("self") })

func readNamespaceID(process string) (id uint64, err error) {
	namespace, err := unix.Open("/proc/"+process+"/ns/mnt", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, os.NewSyscallError("open", err)
	}
	defer fd.Close(namespace)
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(namespace), unix.NS_GET_MNTNS_ID, uintptr(unsafe.Pointer(&id)))
	if errno != 0 {
		return 0, os.NewSyscallError("ioctl", errno)
	}
	return id, nil
}

// listNamespaces returns the ids of the machine's mount namespaces. The kernel lists them from Linux 6.12 on, and
// only for the initial PID namespace. Otherwise the result has those of the processes that this one can see.
func listNamespaces() ([]uint64, error) {
	ownID, err := GetOwnNamespaceID()
	if err != nil {
		return nil, err
	}
	ids, err := appendAdjacentNamespaces([]uint64{ownID}, getPreviousNamespace)
	if err == nil {
		ids, err = appendAdjacentNamespaces(ids, getNextNamespace)
	}
	if errors.Is(err, unix.EPERM) || errors.Is(err, unix.ENOTTY) {
		return listProcessNamespaces()
	}
	return ids, err
}

// appendAdjacentNamespaces follows the kernel's list from this process's namespace to its end, in direction.
func appendAdjacentNamespaces(ids []uint64, direction uintptr) ([]uint64, error) {
	namespace, err := unix.Open("/proc/self/ns/mnt", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("open", err)
	}
	for {
		var info namespaceInfo
		adjacent, _, errno := unix.Syscall(
			unix.SYS_IOCTL, uintptr(namespace), direction, uintptr(unsafe.Pointer(&info)))
		fd.Close(namespace)
		if errno == unix.ENOENT {
			return ids, nil
		} else if errno != 0 {
			return nil, os.NewSyscallError("ioctl", errno)
		}
		namespace = int(adjacent)
		ids = append(ids, info.id)
	}
}

func listProcessNamespaces() (ids []uint64, err error) {
	namespaces, err := fd.ListMountNamespaces()
	for _, namespace := range namespaces {
		for _, process := range namespace.Processes {
			id, err := readNamespaceID(process)
			if fd.IsExhausted(err) {
				return nil, err
			} else if err == nil && namespace.Contains(process) {
				ids = append(ids, id)
				break
			}
		}
	}
	return ids, err
}
