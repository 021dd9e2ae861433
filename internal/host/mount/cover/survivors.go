package cover

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/fd"
)

// survivorFormat holds a mount namespace's name, the result of readNamespaceID, and a mount id.
const survivorFormat = "%s %d %s"

// Survivors is a directory that lists the mount namespaces of jobs whose mounts were removed under them.
// Each entry is a symlink to the job path, and has a name in survivorFormat.
type Survivors string

// Add lists the namespaces in which a process has the overlay of mountID at path.
func (s Survivors) Add(mountID, path string) error {
	namespaces, err := listNamespacesWithFork(mountID, path)
	for namespace, link := range namespaces {
		name := fmt.Sprintf(survivorFormat, namespace, readNamespaceID(link), mountID)
		err = errors.Join(err, os.MkdirAll(string(s), 0o700))
		if linkErr := os.Symlink(path, filepath.Join(string(s), name)); !errors.Is(linkErr, fs.ErrExist) {
			err = errors.Join(err, linkErr)
		}
	}
	return err
}

// HasPath reports whether a namespace that was added with path may still have a process.
func (s Survivors) HasPath(path string) bool {
	entries, _ := os.ReadDir(string(s)) // The first entry creates the directory.
	return slices.ContainsFunc(entries, func(entry fs.DirEntry) bool {
		target, _ := os.Readlink(filepath.Join(string(s), entry.Name())) // Prune may have removed it.
		return target == path && mayHaveProcess(entry.Name())
	})
}

// Prune removes the entries of the namespaces that have no process.
func (s Survivors) Prune() {
	entries, _ := os.ReadDir(string(s)) // The next call tries again.
	for _, entry := range entries {
		if !mayHaveProcess(entry.Name()) {
			_ = os.Remove(filepath.Join(string(s), entry.Name())) // The next call tries again.
		}
	}
}

func mayHaveProcess(entryName string) bool {
	var namespace, mountID string
	var id uint64
	if _, err := fmt.Sscanf(entryName, survivorFormat, &namespace, &id, &mountID); err != nil {
		return false
	}
	processes, err := fd.ListProcesses()
	return err != nil || slices.ContainsFunc(processes, func(process string) bool {
		if readMountNamespace(process) != namespace {
			return false
		}
		actualID := readNamespaceID(getNamespaceLink(process))
		return actualID == id || actualID == 0 || id == 0
	})
}

// readNamespaceID returns a number that, unlike a namespace's name, the kernel never reuses.
// It returns 0 after a failure, as on a kernel without NS_GET_MNTNS_ID.
func readNamespaceID(link string) (id uint64) {
	file, err := unix.Open(link, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0
	}
	defer fd.Close(file)
	_, _, _ = unix.Syscall(unix.SYS_IOCTL, uintptr(file), unix.NS_GET_MNTNS_ID, uintptr(unsafe.Pointer(&id)))
	return id
}
