package overlay

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/moby/sys/mountinfo"

	"github.com/nuvola-labs/tine/internal/linux/mounttable"
)

// maxTableReadCount bounds the concurrent calls of readProcessTable, of which an unmount makes one for each copy.
const maxTableReadCount = 4

var tableReads = make(chan struct{}, maxTableReadCount)

func readProcessTable(process string) (mounttable.Table, error) {
	tableReads <- struct{}{}
	defer func() { <-tableReads }()
	return mounttable.Read(process)
}

// mountPoint is the directory on which the daemon attaches an overlay.
type mountPoint struct {
	path string
	// findParent returns the mount that has the directory, or nil if that is unknown.
	findParent func() *mountinfo.Info
}

func newMountPoint(path string) mountPoint {
	return mountPoint{path: path, findParent: sync.OnceValue(func() *mountinfo.Info {
		table, _ := readProcessTable("self") // An empty table has no result.
		return table.FindVisible(filepath.Dir(path))
	})}
}

// isPathOf reports whether found has the same path, perhaps in a container that has the host's whole tree below a
// directory. A bind mount in a chroot has the same suffix too, but is on another directory.
func (p mountPoint) isPathOf(found mountRecord) bool {
	if found.mountPoint == p.path || !strings.HasSuffix(found.mountPoint, p.path) {
		return found.mountPoint == p.path
	}
	return p.mayBeBeneath(found.mountPoint, found.findParent())
}

// placement is where a mount of an overlay is attached.
type placement struct {
	mountPoint string
	// isPrivate is true if the mount is neither in a peer group nor the slave of one.
	isPrivate, isInOwnNamespace bool
	// findParent returns the mount that has mountPoint, or nil if that is unknown.
	findParent func() *mountinfo.Info
}

func (r mountRecord) getPlacement() placement {
	return placement{r.mountPoint, r.isPrivate, r.isInOwnNamespace(), r.findParent}
}

// readPlacement returns fs.ErrNotExist if the mount is gone.
func readPlacement(ref mounttable.MountRef) (placement, error) {
	info, parentRef, err := ref.ReadInfo()
	if err != nil {
		return placement{}, err
	}
	findParent := func() *mountinfo.Info {
		// A mount on a placeholder or on a cover has the same mount point as that.
		for child, ancestor := ref, parentRef; ancestor != child; {
			parent, next, err := ancestor.ReadInfo()
			if err != nil || !mounttable.IsWithin(info.Mountpoint, parent.Mountpoint) {
				return nil
			} else if parent.Mountpoint != info.Mountpoint {
				return parent
			}
			child = ancestor
			ancestor = next
		}
		return nil
	}
	ownID, err := mounttable.GetOwnNamespaceID()
	return placement{info.Mountpoint, info.Optional == "", ref.NamespaceID == ownID, findParent}, err
}

// mayPropagateTo reports whether found is the mount at p, or an unmount at p may remove it too.
func (p mountPoint) mayPropagateTo(found placement) bool {
	if found.mountPoint == p.path && (!found.isPrivate || found.isInOwnNamespace) {
		return true
	}
	if own := p.findParent(); own != nil && !strings.Contains(own.Optional, "shared:") {
		return false
	}
	// The optional fields name the peer groups from which a mount receives events.
	parent := found.findParent()
	return parent == nil || (strings.Contains(parent.Optional, ":") && p.mayBeBeneath(found.mountPoint, parent))
}

// mayBeBeneath is false if it is certain that path, in the mount parent, is another directory.
func (p mountPoint) mayBeBeneath(path string, parent *mountinfo.Info) bool {
	return parent == nil || p.findParent() == nil ||
		mounttable.GetLocation(parent, path) == mounttable.GetLocation(p.findParent(), p.path)
}

// findParent returns the mount that has the mount point of r, or nil if none of its processes shows that.
func (r mountRecord) findParent() *mountinfo.Info {
	for _, process := range r.processes {
		table, err := readProcessTable(process)
		if err != nil {
			continue
		}
		mount := table.FindByID(r.id)
		if mount == nil || mount.Mountpoint != r.mountPoint {
			return nil
		}
		if parent := table.FindBeneath(mount); parent != nil && mounttable.IsWithin(r.mountPoint, parent.Mountpoint) {
			return parent
		}
		return nil
	}
	return nil
}

func (r mountRecord) isInOwnNamespace() bool {
	self, _ := os.Readlink("/proc/self") // Without it, no process of this namespace is visible.
	return slices.Contains(r.processes, self)
}
