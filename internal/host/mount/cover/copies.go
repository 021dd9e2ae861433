package cover

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/host/layer"
	"github.com/nuvola-labs/tine/internal/host/mount/placeholder"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// listCopies returns each placeholder and overlay of mountID in the mount namespace that link leads to.
func listCopies(link, mountID string) (copies []*mountinfo.Info, err error) {
	// A job's namespace may have the /proc of another PID namespace.
	proc, err := fd.OpenDirectory(unix.AT_FDCWD, "/proc")
	if err != nil {
		return nil, err
	}
	defer fd.Close(proc)
	err = fd.RunInLinkedMountNamespace(link, func() error {
		descriptor, err := unix.Openat(proc, "thread-self/mountinfo", unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err != nil {
			return fmt.Errorf("open the mount table of %s: %w", link, err)
		}
		file := os.NewFile(uintptr(descriptor), "mountinfo")
		defer file.Close() //nolint:errcheck // It was opened read-only.
		copies, err = mountinfo.GetMountsFromReader(file, func(mount *mountinfo.Info) (skip, stop bool) {
			id, isLayer := layer.ParseSource(mount.FSType, mount.Source)
			return id != mountID || (!isLayer && mount.FSType != placeholder.FilesystemType), false
		})
		return err
	})
	return copies, err
}

// listMountPoints returns those of copies, sorted and without duplicates.
func listMountPoints(copies []*mountinfo.Info) (paths []string) {
	for _, found := range copies {
		paths = append(paths, found.Mountpoint)
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

func listPeerGroups(copies []*mountinfo.Info) (groups []string) {
	for _, found := range copies {
		if group := getPeerGroup(found); group != "" {
			groups = append(groups, group)
		}
	}
	return groups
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
