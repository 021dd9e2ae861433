package restore

import (
	"os"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/lazyregexp"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// users has the directories of one overlay that a process would notice to be replaced, as paths below its root.
type users struct {
	paths []string
	// watchedInodes has the inodes of the overlay that have a watch of inotify or a mark of fanotify.
	watchedInodes map[uint64]bool
}

func (u *users) isUsed(directory string) bool {
	return slices.ContainsFunc(u.paths, func(used string) bool { return isAtOrBelow(used, directory) })
}

// mountTable is what one process sees of an overlay.
type mountTable struct {
	// mounts has the overlay's mounts by ID.
	mounts map[int]*mountinfo.Info
	// mountPoints has the overlay's paths on which something is mounted.
	mountPoints []string
}

func readMountTable(process string, device uint64) (mountTable, error) {
	table := mountTable{mounts: map[int]*mountinfo.Info{}}
	file, err := os.Open("/proc/" + process + "/mountinfo")
	if err != nil {
		return table, err
	}
	defer closeFile(file)
	all, err := mountinfo.GetMountsFromReader(file, nil)
	for _, mount := range all {
		if unix.Mkdev(uint32(mount.Major), uint32(mount.Minor)) == device {
			table.mounts[mount.ID] = mount
		}
	}
	for _, mount := range all {
		if parent := table.mounts[mount.Parent]; parent != nil {
			table.mountPoints = append(table.mountPoints, convertPath(parent, mount.Mountpoint))
		}
	}
	return table, err
}

// convertPath returns the path below the overlay's root of a path at or below the mount point of mount.
func convertPath(mount *mountinfo.Info, absolutePath string) string {
	return path.Join(mount.Root, strings.TrimPrefix(absolutePath, mount.Mountpoint))[1:]
}

// visitMountTables calls visit with the directory in /proc and the table of each process. isFirst is true for the first
// process of a mount namespace and root directory. Errors of single processes are ignored, because they come and go.
func visitMountTables(device uint64, visit func(prefix string, table mountTable, isFirst bool)) error {
	processes, err := fd.ListProcesses()
	tables := map[[2]string]mountTable{}
	for _, process := range processes {
		prefix := "/proc/" + process + "/"
		namespace, namespaceErr := os.Readlink(prefix + "ns/mnt")
		root, _ := os.Readlink(prefix + "root")
		table, isRead := tables[[2]string{namespace, root}]
		if !isRead {
			var tableErr error
			table, tableErr = readMountTable(process, device)
			if tableErr != nil {
				continue
			}
		}
		if namespaceErr == nil {
			tables[[2]string{namespace, root}] = table
		}
		visit(prefix, table, !isRead)
	}
	return err
}

// listMountPoints returns the mount points inside an overlay in every namespace. The kernel protects only those of the
// daemon's, and detaches the others when they are deleted.
func listMountPoints(device uint64) (mountPoints []string, err error) {
	err = visitMountTables(device, func(_ string, table mountTable, isFirst bool) {
		if isFirst {
			mountPoints = append(mountPoints, table.mountPoints...)
		}
	})
	slices.Sort(mountPoints)
	return slices.Compact(mountPoints), err
}

// findUsers returns the working directories, open directories, bind mounts, mount points and watches of every process.
// It omits the directories that this process has open: background work, such as that of profiles, opens any of them
// for a moment.
func findUsers(device uint64) (*users, error) {
	found := &users{watchedInodes: map[uint64]bool{}}
	self, _ := os.Readlink("/proc/self") // Without it, no process is omitted.
	err := visitMountTables(device, func(prefix string, table mountTable, isFirst bool) {
		if isFirst {
			found.paths = append(found.paths, table.mountPoints...)
			for _, mount := range table.mounts {
				found.paths = append(found.paths, mount.Root[1:])
			}
		}
		if len(table.mounts) == 0 {
			return
		}
		found.addWatches(prefix, device)
		if prefix != "/proc/"+self+"/" {
			found.addProcess(prefix, table)
		}
	})
	slices.Sort(found.paths)
	found.paths = slices.Compact(found.paths)
	return found, err
}

// checkNewMountPoints fails if a slot has a mount point, which a job has added since the plan.
func (s *staging) checkNewMountPoints(planned *journal) error {
	device, _ := fd.GetIdentity(getDescriptor(s.directory))
	mountPoints, err := listMountPoints(device)
	for _, mountPoint := range mountPoints {
		for index, current := range planned.Moves {
			if slotPath := s.getLocation(getSlotName(index)).actualPath; isAtOrBelow(mountPoint, slotPath) {
				return newMountPointError(string(current.Path) + mountPoint[len(slotPath):])
			}
		}
	}
	return err
}

func (u *users) addProcess(prefix string, table mountTable) {
	links := []string{prefix + "cwd", prefix + "root"}
	descriptors, _ := os.ReadDir(prefix + "fd")
	for _, descriptor := range descriptors {
		links = append(links, prefix+"fd/"+descriptor.Name())
	}
	for _, link := range links {
		// AT_STATX_DONT_SYNC keeps a network filesystem that hangs from blocking the call.
		var status unix.Statx_t
		err := unix.Statx(unix.AT_FDCWD, link, unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE|unix.STATX_MNT_ID, &status)
		mount := table.mounts[int(status.Mnt_id)]
		if err != nil || mount == nil || status.Mode&unix.S_IFMT != unix.S_IFDIR {
			continue
		}
		if target, err := os.Readlink(link); err == nil {
			u.paths = append(u.paths, convertPath(mount, target))
		}
	}
}

// watchLine matches a watch in fdinfo. Its device has the kernel's encoding, with 20 bits for the minor number.
var watchLine = lazyregexp.New(`^(?:inotify wd:\w+|fanotify) ino:(\w+) sdev:(\w+) `)

func (u *users) addWatches(prefix string, device uint64) {
	watchedDevice := strconv.FormatUint(uint64(unix.Major(device))<<20|uint64(unix.Minor(device)), 16)
	descriptors, _ := os.ReadDir(prefix + "fd")
	for _, descriptor := range descriptors {
		target, _ := os.Readlink(prefix + "fd/" + descriptor.Name())
		if target != "anon_inode:inotify" && target != "anon_inode:[fanotify]" {
			continue
		}
		description, _ := os.ReadFile(prefix + "fdinfo/" + descriptor.Name())
		for line := range strings.Lines(string(description)) {
			if match := watchLine.FindStringSubmatch(line); match != nil && match[2] == watchedDevice {
				inode, _ := strconv.ParseUint(match[1], 16, 64) // The kernel prints a valid number.
				u.watchedInodes[inode] = true
			}
		}
	}
}
