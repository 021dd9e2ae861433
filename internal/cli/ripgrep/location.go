package ripgrep

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/mounttable"
)

// sourcePrefix precedes the mount's id in the source of its overlay.
const sourcePrefix = "tine:"

// Location is a directory of a mount.
type Location struct {
	MountID string
	// Path is relative to the mount's root, which is "".
	Path string
}

// LocateFunc finds the directory at an absolute path with no symlink. It fails unless all below that is of one mount.
type LocateFunc func(directory string) (Location, error)

func getMountID(mount *mountinfo.Info) (id string, isTine bool) {
	id, isTine = strings.CutPrefix(mount.Source, sourcePrefix)
	return id, isTine && mount.FSType == "overlay"
}

// LocateInMountTable is the LocateFunc of this process's mount namespace. So it is right for a bind mount of any part
// of a mount, and in a container, and makes no call for a directory that is in no mount.
func LocateInMountTable(directory string) (Location, error) {
	var filesystem unix.Statfs_t
	if unix.Statfs(directory, &filesystem) != nil || filesystem.Type != unix.OVERLAYFS_SUPER_MAGIC {
		return Location{}, fmt.Errorf("%q is not in a mount of Tine", directory)
	}
	table, err := mounttable.Read("self")
	if err != nil {
		return Location{}, err
	}
	mount := table.FindVisible(directory)
	if mount == nil {
		return Location{}, fmt.Errorf("the mount table lacks %q", directory)
	}
	id, isTine := getMountID(mount)
	if !isTine || strings.HasSuffix(mount.Root, "//deleted") {
		return Location{}, fmt.Errorf("%q is not in a mount of Tine", directory)
	}
	for _, other := range table {
		if other.Mountpoint != directory && mounttable.IsWithin(other.Mountpoint, directory) {
			return Location{}, fmt.Errorf("%q is a mount point", other.Mountpoint)
		}
	}
	return Location{id, strings.TrimPrefix(mounttable.GetLocation(mount, directory).Path, "/")}, nil
}

// FindMountRoot returns a path at which this process sees the root of the mount id, or "".
func FindMountRoot(id string) (string, error) {
	table, err := mounttable.Read("self")
	for _, mount := range table {
		mountID, isTine := getMountID(mount)
		if isTine && mountID == id && mount.Root == "/" && table.FindVisible(mount.Mountpoint) == mount {
			if unix.Access(mount.Mountpoint, unix.X_OK) == nil {
				return mount.Mountpoint, nil
			}
		}
	}
	return "", err
}

// IsSameDirectory reports whether two paths reach one inode through one mount.
func IsSameDirectory(left, right string) bool {
	const mask = unix.STATX_INO | unix.STATX_MNT_ID
	var first, second unix.Statx_t
	return unix.Statx(unix.AT_FDCWD, left, 0, mask, &first) == nil &&
		unix.Statx(unix.AT_FDCWD, right, 0, mask, &second) == nil &&
		first.Mask&second.Mask&mask == mask && first.Mnt_id == second.Mnt_id && first.Ino == second.Ino
}

// searchRoot is a directory that ripgrep walks.
type searchRoot struct {
	Location
	// prefixes are what ripgrep may put before a path below the directory when it matches that against an ignore file.
	// Each is empty, or ends with "/". The last is the one for globs.
	prefixes []string
	isOwned  bool
}

// findRoots returns the directories among paths. No ignore file applies to a file that is named.
func (p *Planner) findRoots(paths []string) (roots []searchRoot, err error) {
	if len(paths) == 0 {
		paths = []string{"."}
	}
	for _, argument := range paths {
		absolute := argument
		if !filepath.IsAbs(argument) {
			absolute = p.Directory + "/" + argument
		}
		var stat unix.Stat_t
		if argument == "-" || argument == "" || unix.Stat(absolute, &stat) != nil {
			return nil, fmt.Errorf("path %q is not a file or a directory", argument)
		}
		if stat.Mode&unix.S_IFMT != unix.S_IFDIR {
			continue
		}
		root := searchRoot{isOwned: int(stat.Uid) == os.Geteuid()}
		if root.prefixes, err = listPrefixes(argument, p.Directory); err != nil {
			return nil, err
		}
		resolved, err := filepath.EvalSymlinks(absolute)
		if err = errors.Join(err, unix.Access(absolute, unix.R_OK|unix.X_OK)); err != nil {
			return nil, fmt.Errorf("path %q: %w", argument, err)
		}
		if !IsSameDirectory(absolute, resolved) { // A link in /proc can lead to another mount than its text does.
			return nil, fmt.Errorf("path %q is not %q", argument, resolved)
		}
		if root.Location, err = p.Locate(resolved); err != nil {
			return nil, err
		}
		if len(roots) > 0 && root.MountID != roots[0].MountID {
			return nil, errors.New("the paths are in several mounts")
		}
		roots = append(roots, root)
	}
	if len(roots) == 0 {
		return nil, errors.New("no path is a directory")
	}
	return roots, nil
}

// listPrefixes returns searchRoot.prefixes for a path argument. A path that ripgrep matches in any other form would be
// ignored, so each unusual one is an error.
func listPrefixes(argument, workingDirectory string) ([]string, error) {
	cleaned := strings.TrimSuffix(argument, "/")
	if !filepath.IsAbs(argument) {
		if cleaned == "." {
			return []string{""}, nil
		}
		if cleaned = strings.TrimPrefix(cleaned, "./"); cleaned != "." && fs.ValidPath(cleaned) {
			return []string{cleaned + "/"}, nil
		}
		return nil, fmt.Errorf("path %q is not clean, or names a parent directory", argument)
	}
	if cleaned == "" || cleaned != path.Clean(cleaned) {
		return nil, fmt.Errorf("path %q is not clean", argument)
	}
	// Release 15 removes the bytes of the working directory from a path, and earlier ones only its leading "/".
	whole := cleaned[1:] + "/"
	switch below, isBelow := strings.CutPrefix(cleaned+"/", workingDirectory+"/"); {
	case isBelow:
		return []string{whole, below}, nil
	case workingDirectory == "/":
		return []string{whole}, nil
	case strings.HasPrefix(cleaned, workingDirectory) || mounttable.IsWithin(workingDirectory, cleaned):
		return nil, fmt.Errorf("path %q has a prefix in common with the working directory", argument)
	default:
		return []string{"/" + whole, whole}, nil
	}
}
