// Package mounttable answers questions about a mount namespace from its mountinfo.
package mounttable

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
)

// Table has the mounts that one process can reach. Every path is absolute and clean, and has no symlink.
type Table []*mountinfo.Info

// Read returns the table of process, which is the name of a directory in /proc.
func Read(process string) (Table, error) {
	file, err := os.Open("/proc/" + process + "/mountinfo")
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // It was opened read-only.
	return mountinfo.GetMountsFromReader(file, nil)
}

// IsWithin reports whether path is directory, or lies below it.
func IsWithin(path, directory string) bool {
	return directory == "/" || strings.HasPrefix(path+"/", directory+"/")
}

// FindVisible returns the mount in which a lookup of path ends. It returns nil if that is the mount of a chroot's
// root directory, which mountinfo omits.
func (t Table) FindVisible(path string) (visible *mountinfo.Info) {
	// Of the children of one mount, a lookup enters the first on its way, which hides the others.
	enclosing := t.listEnclosing(path)
	for range enclosing {
		index := slices.IndexFunc(enclosing, func(mount *mountinfo.Info) bool {
			return enclosing.findParent(mount) == visible
		})
		if index < 0 {
			break
		}
		visible = enclosing[index]
	}
	return visible
}

// listEnclosing returns the mounts whose mount points contain path, shortest first.
func (t Table) listEnclosing(path string) (enclosing Table) {
	for _, mount := range t {
		if IsWithin(path, mount.Mountpoint) {
			enclosing = append(enclosing, mount)
		}
	}
	slices.SortStableFunc(enclosing, func(a, b *mountinfo.Info) int { return len(a.Mountpoint) - len(b.Mountpoint) })
	return enclosing
}

// FindByID returns nil if the table lacks that mount.
func (t Table) FindByID(id int) *mountinfo.Info {
	for _, mount := range t {
		if mount.ID == id {
			return mount
		}
	}
	return nil
}

func (t Table) findParent(mount *mountinfo.Info) *mountinfo.Info {
	if mount.Parent == mount.ID {
		return nil
	}
	return t.FindByID(mount.Parent)
}

// FindBeneath returns the mount that has the directory on which mount, or the stack that includes it, is mounted.
// It returns nil if the table lacks that one.
func (t Table) FindBeneath(mount *mountinfo.Info) *mountinfo.Info {
	parent := mount
	for range t {
		parent = t.findParent(parent)
		if parent == nil || parent.Mountpoint != mount.Mountpoint {
			return parent
		}
	}
	return nil
}

// Location names a directory by its filesystem, and so means the same in every mount namespace.
type Location struct {
	Major, Minor int
	// Path starts at the root of the filesystem.
	Path string
}

// GetLocation returns the location of path, which lies within the mount point of mount.
func GetLocation(mount *mountinfo.Info, path string) Location {
	return Location{
		Major: mount.Major, Minor: mount.Minor, Path: filepath.Join(mount.Root, path[len(mount.Mountpoint):]),
	}
}

// ListPaths returns the path of location in each mount that includes it. Other mounts may hide any of them.
func (t Table) ListPaths(location Location) (paths []string) {
	for _, mount := range t {
		if mount.Major == location.Major && mount.Minor == location.Minor && IsWithin(location.Path, mount.Root) {
			paths = append(paths, filepath.Join(mount.Mountpoint, location.Path[len(mount.Root):]))
		}
	}
	return paths
}

// ListSubmounts returns what the visible mounts below directory show, by their paths relative to it.
func (t Table) ListSubmounts(directory string) map[string]Location {
	submounts := map[string]Location{}
	for _, mount := range t {
		path := mount.Mountpoint
		if path != directory && IsWithin(path, directory) && t.FindVisible(path) == mount {
			submounts[strings.TrimPrefix(path[len(directory):], "/")] = GetLocation(mount, path)
		}
	}
	return submounts
}
