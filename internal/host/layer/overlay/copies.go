package overlay

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/linux/mounttable"
)

// Registered is an overlay with its mount in the Registry.
type Registered struct {
	Name Name
	// Mount may be nil.
	Mount *Mount
	// IsOldest is true if Mount is the result of Upper.Create, so that every other mount of the overlay is newer.
	IsOldest bool
}

// CheckCopiesUnused returns errcode.Busy if the overlay, which has just been detached from path, is still in use
// elsewhere.
func (r Registered) CheckCopiesUnused(path string) error {
	if copies, isKnown := r.listCopies(); isKnown && len(copies) == 0 {
		return nil
	}
	_, err := findUnusedCopies(r.Name, path)
	return err
}

// CheckCopiesBeforeDetach is CheckCopiesUnused for an overlay that is still at path. It leaves out that mount, and
// the copies that its unmount may propagate to, which the kernel checks.
func (r Registered) CheckCopiesBeforeDetach(path string) error {
	original := newMountPoint(path)
	mayStay := func(ref mounttable.MountRef) bool {
		found, err := readPlacement(ref)
		if err != nil {
			return !errors.Is(err, fs.ErrNotExist)
		}
		return !original.mayPropagateTo(found)
	}
	if copies, isKnown := r.listCopies(); isKnown && !slices.ContainsFunc(copies, mayStay) {
		return nil
	}
	copies, err := findMounts(r.Name)
	if err != nil {
		return err
	}
	copies = slices.DeleteFunc(copies, func(found mountRecord) bool {
		return original.mayPropagateTo(found.getPlacement())
	})
	_, err = selectUnusedCopies(copies, path)
	return err
}

// listCopies asks the kernel for the other mounts of the overlay. That costs far less than findMounts, which
// is needed only to learn which processes use them, or if isKnown is false.
func (r Registered) listCopies() (copies []mounttable.MountRef, isKnown bool) {
	if !r.Mount.IsOpen() {
		return nil, false
	}
	device := uint64(r.Mount.GetSuperblock())
	ownID := mounttable.GetUniqueID(r.Mount.root)
	if device == 0 || ownID == 0 {
		return nil, false
	}
	var afterID uint64
	if r.IsOldest {
		afterID = ownID
	}
	copies, err := mounttable.FindOverlayMounts(device, afterID)
	return slices.DeleteFunc(copies, func(ref mounttable.MountRef) bool { return ref.ID == ownID }), err == nil
}

// VisitUnusedCopies calls visit with the root of each copy that CheckCopiesUnused ignores, and a process in its
// namespace. It fails for a copy that it cannot reach, such as one below another mount.
func VisitUnusedCopies(name Name, path string, visit func(process string, root int) error) (err error) {
	copies, _ := findUnusedCopies(name, path) // The others are left alone.
	for _, found := range copies {
		if mount, process := found.openThroughProcess(); mount != nil {
			err = errors.Join(err, visit(process, mount.root))
			mount.Close()
		} else {
			err = errors.Join(err, fmt.Errorf("the copy in the namespace of process %s is covered", found.processes[0]))
		}
	}
	return err
}

// findUnusedCopies also returns errcode.Busy if there are others. A new mount namespace copies every mount, so a copy
// at the same path is used only if a process has its working directory or a file there. A mount at any other path was
// made on purpose, as for a container.
func findUnusedCopies(name Name, path string) (unused []mountRecord, err error) {
	copies, err := findMounts(name)
	if err != nil {
		return nil, err
	}
	return selectUnusedCopies(copies, path)
}

func selectUnusedCopies(copies []mountRecord, path string) (unused []mountRecord, err error) {
	original := newMountPoint(path)
	for _, found := range copies {
		if found.root != "/" || !original.isPathOf(found) {
			err = errcode.Busy.Errorf(
				"%s is also mounted at %q in the mount namespace of process %s; stop that process or remove that mount",
				path, found.mountPoint, found.processes[0])
			continue
		}
		if index := slices.IndexFunc(found.processes, found.isUsedBy); index >= 0 {
			err = errcode.Busy.Errorf("process %s uses %s in another mount namespace; stop that process",
				found.processes[index], path)
			continue
		}
		unused = append(unused, found)
	}
	return unused, err
}

func (r mountRecord) isUsedBy(process string) bool {
	links := []string{"cwd", "root", "exe"}
	descriptors, err := os.ReadDir("/proc/" + process + "/fd")
	if fd.IsExhausted(err) { // Any other error means that the process has exited.
		return true
	}
	for _, descriptor := range descriptors {
		links = append(links, "fd/"+descriptor.Name())
	}
	return slices.ContainsFunc(links, func(link string) bool {
		// Unlike stat, this calls no filesystem, one of which may hang.
		file, err := unix.Open("/proc/"+process+"/"+link, unix.O_PATH|unix.O_CLOEXEC, 0)
		if err != nil {
			return fd.IsExhausted(err)
		}
		defer fd.Close(file)
		id, err := fd.GetMountID(file)
		return err == nil && id == r.id || fd.IsExhausted(err)
	})
}
