// Package cover hides a workspace in the mount namespaces of a job, under an empty, read-only tmpfs.
//
// A job's mounts are slaves of its runner's, and shared among the namespaces that the job creates. So a cover reaches
// those too, and never the runner's.
package cover

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/fd"
	"github.com/nuvola-labs/tine/internal/host/mount/placeholder"
	"github.com/nuvola-labs/tine/internal/layer"
)

// HideFromChildren covers the placeholder and the overlay of mountID in each mount namespace that only the children of
// the process runnerID have.
func HideFromChildren(runnerID int, mountID string) error {
	runner := strconv.Itoa(runnerID)
	processes, err := listChildNamespaces(runner)
	if err != nil || len(processes) == 0 {
		return ignoreMissing(err)
	}
	// A job's namespace may have the /proc of another PID namespace.
	proc, err := fd.OpenDirectory(unix.AT_FDCWD, "/proc")
	if err != nil {
		return err
	}
	defer fd.Close(proc)
	var outsideGroups []string
	for _, process := range []string{"self", runner} {
		err := visitCopies(proc, process, mountID, func(found *mountinfo.Info) error {
			outsideGroups = append(outsideGroups, getPeerGroup(found))
			return nil
		})
		if err != nil {
			return ignoreMissing(err)
		}
	}
	for _, process := range processes {
		err = errors.Join(err, ignoreMissing(visitCopies(proc, process, mountID, func(found *mountinfo.Info) error {
			// A peer would pass the cover on to the host. Its job is only starting, and will cover it itself.
			if group := getPeerGroup(found); group != "" && slices.Contains(outsideGroups, group) {
				return nil
			}
			return ignoreMissing(coverMount(found))
		})))
	}
	return err
}

// ignoreMissing drops the error for a process that has exited, or for a directory that has been removed.
func ignoreMissing(err error) error {
	if !fd.IsExhausted(err) && (errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESRCH)) {
		return nil
	}
	return err
}

// listChildNamespaces returns a process for each mount namespace that only the children of runner have.
func listChildNamespaces(runner string) (processes []string, err error) {
	threads, err := fd.ReadNamesAt(unix.AT_FDCWD, "/proc/"+runner+"/task")
	if err != nil {
		return nil, err
	}
	isKnown := map[string]bool{"": true, readMountNamespace("self"): true, readMountNamespace(runner): true}
	for _, thread := range threads {
		children, err := os.ReadFile(fmt.Sprintf("/proc/%s/task/%s/children", runner, thread))
		if ignoreMissing(err) != nil {
			return nil, err
		}
		for _, child := range strings.Fields(string(children)) {
			if namespace := readMountNamespace(child); !isKnown[namespace] {
				isKnown[namespace] = true
				processes = append(processes, child)
			}
		}
	}
	return processes, nil
}

// readMountNamespace returns "" for a process that has exited. process is the name of a directory in /proc.
func readMountNamespace(process string) string {
	namespace, _ := os.Readlink("/proc/" + process + "/ns/mnt")
	return namespace
}

// visitCopies calls visit, in the mount namespace of process, for each placeholder and overlay of mountID there.
// proc is a descriptor of /proc.
func visitCopies(proc int, process, mountID string, visit func(found *mountinfo.Info) error) error {
	return fd.RunInMountNamespace(process, func() error {
		descriptor, err := unix.Openat(proc, "thread-self/mountinfo", unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err != nil {
			return fmt.Errorf("open the mount table of process %s: %w", process, err)
		}
		file := os.NewFile(uintptr(descriptor), "mountinfo")
		defer file.Close() //nolint:errcheck // It was opened read-only.
		copies, err := mountinfo.GetMountsFromReader(file, func(mount *mountinfo.Info) (skip, stop bool) {
			id, isLayer := layer.ParseSource(mount.FSType, mount.Source)
			return id != mountID || (!isLayer && mount.FSType != placeholder.FilesystemType), false
		})
		for _, found := range copies {
			err = errors.Join(err, visit(found))
		}
		return err
	})
}

// getPeerGroup returns "" for a mount that is not shared.
func getPeerGroup(mount *mountinfo.Info) string {
	for _, field := range strings.Fields(mount.Optional) {
		if group, isShared := strings.CutPrefix(field, "shared:"); isShared {
			return group
		}
	}
	return ""
}

// coverMount does nothing if the mount point of found leads to another filesystem, such as an earlier cover.
func coverMount(found *mountinfo.Info) error {
	root, err := unix.Openat2(unix.AT_FDCWD, found.Mountpoint,
		&unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS})
	if err != nil {
		return os.NewSyscallError("openat2", err)
	}
	defer fd.Close(root)
	if device, _ := fd.GetIdentity(root); device != unix.Mkdev(uint32(found.Major), uint32(found.Minor)) {
		return nil
	}
	empty, err := fd.CreateMount("tmpfs", unix.MOUNT_ATTR_RDONLY, "source=tine-hidden", "mode=555")
	if err != nil {
		return err
	}
	defer fd.Close(empty)
	return fd.AttachMount(empty, root)
}
