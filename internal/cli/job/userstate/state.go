package userstate

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// isWrittenBack is false for an entry that is a program's state in every private directory of this kind.
func (k Kind) isWrittenBack(name string) bool {
	return k == Temporary || (k == Home && !strings.HasPrefix(name, "."))
}

// isState reports whether the entry name of a private directory holds a program's state, and is not written back.
// Besides those of its kind, that is a directory in which the job has replaced or removed files of the host, if a
// daemon of the job was using it, or if a process of the host still writes to one of those files.
func (w *WriteBack) isState(kind Kind, root location, name string) bool {
	if !kind.isWrittenBack(name) {
		return true
	}
	if slices.Contains(w.DaemonEntries, filepath.Join(root.path, name)) {
		return replacesFile(root.upper, root.host, name, func(int, string) bool { return true })
	}
	return replacesFile(root.upper, root.host, name, hasOtherWriter)
}

// replacesFile reports whether name is a directory in both upper and host, with a changed file that host has too, and
// that isSelected accepts there.
func replacesFile(upper, host int, name string, isSelected func(hostDirectory int, name string) bool) bool {
	upperChild, upperErr := fd.OpenDirectory(upper, name)
	defer fd.Close(upperChild)
	hostChild, hostErr := fd.OpenDirectory(host, name)
	defer fd.Close(hostChild)
	if upperErr != nil || hostErr != nil {
		return false
	}
	names, _ := fd.ReadNames(upperChild) // applyEntry reports that.
	return slices.ContainsFunc(names, func(child string) bool {
		status, err := getStatus(hostChild, child)
		if err != nil {
			return false
		} else if getType(status) == unix.S_IFDIR {
			return replacesFile(upperChild, hostChild, child, isSelected)
		}
		return isSelected(hostChild, child)
	})
}

// hasOtherWriter reports whether a file is open for writing, and neither this process nor an ancestor has it open.
// The kernel rejects a read lease on such a file, so no other process has to be examined.
func hasOtherWriter(directory int, name string) bool {
	if !isRegularFile(directory, name) {
		return false
	}
	file, err := openFile(directory, name, unix.O_RDONLY)
	if err != nil {
		return false
	}
	defer file.Close() //nolint:errcheck // It was opened read-only. This also ends the lease.
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK); !errors.Is(err, unix.EAGAIN) {
		return false
	}
	info, err := file.Stat()
	return err == nil && !isOpenInCaller(info, fmt.Sprint("/proc/self/fd/", file.Fd()))
}

// isOpenInCaller reports whether this process or an ancestor has a descriptor of the file, other than ownLink.
func isOpenInCaller(file os.FileInfo, ownLink string) bool {
	links, _ := filepath.Glob("/proc/self/fd/*")                        // The patterns are valid.
	ancestors, _ := caller.Peer{ProcessID: os.Getpid()}.ListAncestors() // One that has exited has no file open.
	for _, ancestor := range ancestors {
		inherited, _ := filepath.Glob(fmt.Sprint("/proc/", ancestor.ID, "/fd/*"))
		links = append(links, inherited...)
	}
	return slices.ContainsFunc(links, func(link string) bool {
		info, err := os.Stat(link)
		return err == nil && link != ownLink && os.SameFile(info, file)
	})
}
