package mounttable

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// FindOverlayMounts returns the mounts, in all namespaces, of the overlay with the device number device, whose ids are
// above afterID. The result has each one that exists throughout the call. It fails before Linux 6.11.
//
// The kernel has no list of a superblock's mounts. So concurrent callers share a pass, which asks each namespace for
// the ids of its mounts above the lowest afterID, and examines only the ids that no earlier pass has seen.
func FindOverlayMounts(device, afterID uint64) (refs []MountRef, err error) {
	sharedIndex.afterIDs.Store(&afterID, afterID)
	defer sharedIndex.afterIDs.Delete(&afterID)
	mounts, err := overlayReader.List(func(mount overlayMount) bool {
		return mount.device == device && mount.ref.ID > afterID
	})
	for _, mount := range mounts {
		refs = append(refs, mount.ref)
	}
	return refs, err
}

var (
	sharedIndex   overlayIndex
	overlayReader = SharedReader[overlayMount]{Read: sharedIndex.read}
)

type overlayMount struct {
	ref    MountRef
	device uint64
}

// overlayIndex is what earlier passes have seen. It stays true, because a mount never changes its superblock.
type overlayIndex struct {
	// afterIDs has the afterID of each running FindOverlayMounts. The other fields belong to the running pass.
	afterIDs   sync.Map
	namespaces map[uint64]*indexedNamespace
	// idBuffer and status are reused by all system calls.
	idBuffer []uint64
	status   mountStatus
}

type indexedNamespace struct {
	// root is the ancestor of all mounts, those beneath the root directory of any process too.
	root MountRef
	// mountIDs and overlays are in the order of their ids. Those below the afterID of the last pass may be gone.
	mountIDs []uint64
	overlays []overlayMount
}

func (x *overlayIndex) read(isSelected func(overlayMount) bool) (selected []overlayMount, err error) {
	namespaceIDs, err := listNamespaces()
	if err != nil {
		return nil, err
	}
	afterID := uint64(math.MaxUint64)
	for _, value := range x.afterIDs.Range {
		afterID = min(afterID, value.(uint64))
	}
	namespaces := make(map[uint64]*indexedNamespace, len(namespaceIDs))
	for _, id := range namespaceIDs {
		namespace, err := x.updateNamespace(id, afterID)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		namespaces[id] = namespace
		for _, mount := range namespace.overlays {
			if isSelected(mount) {
				selected = append(selected, mount)
			}
		}
	}
	x.namespaces = namespaces
	return selected, nil
}

// updateNamespace returns fs.ErrNotExist if the namespace has ended, or has no mount but its root.
func (x *overlayIndex) updateNamespace(namespaceID, afterID uint64) (_ *indexedNamespace, err error) {
	previous := x.namespaces[namespaceID]
	if previous == nil {
		previous = &indexedNamespace{}
		previous.root, err = x.findRoot(namespaceID)
		if err != nil {
			return nil, err
		}
	}
	x.idBuffer, err = previous.root.listDescendants(afterID, x.idBuffer)
	olderCount, _ := slices.BinarySearch(previous.mountIDs, afterID+1)
	if err != nil || slices.Equal(x.idBuffer, previous.mountIDs[olderCount:]) {
		return previous, err
	}
	current := &indexedNamespace{root: previous.root, mountIDs: slices.Clone(previous.mountIDs[:olderCount])}
	for _, mount := range previous.overlays {
		if mount.ref.ID <= afterID {
			current.overlays = append(current.overlays, mount)
		}
	}
	knownOverlays := previous.overlays
	for _, id := range x.idBuffer {
		for len(knownOverlays) > 0 && knownOverlays[0].ref.ID < id {
			knownOverlays = knownOverlays[1:]
		}
		if len(knownOverlays) > 0 && knownOverlays[0].ref.ID == id {
			current.overlays = append(current.overlays, knownOverlays[0])
			current.mountIDs = append(current.mountIDs, id)
		} else if _, isKnown := slices.BinarySearch(previous.mountIDs, id); isKnown {
			current.mountIDs = append(current.mountIDs, id)
		} else if err := x.addMount(current, MountRef{namespaceID, id}); err != nil {
			return nil, err
		}
	}
	return current, nil
}

// addMount leaves out a mount that has been detached since its namespace was listed.
func (x *overlayIndex) addMount(namespace *indexedNamespace, ref MountRef) error {
	if err := ref.readStatus(statSuperblock, &x.status); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	namespace.mountIDs = append(namespace.mountIDs, ref.ID)
	if x.status.magic == unix.OVERLAYFS_SUPER_MAGIC {
		device := unix.Mkdev(x.status.deviceMajor, x.status.deviceMinor)
		namespace.overlays = append(namespace.overlays, overlayMount{ref, device})
	}
	return nil
}

// findRoot follows the parents of any mount of the namespace. It starts again if one of them is detached meanwhile.
func (x *overlayIndex) findRoot(namespaceID uint64) (root MountRef, err error) {
	const maxAttemptCount = 8
	for range maxAttemptCount {
		x.idBuffer, err = MountRef{namespaceID, listRoot}.listDescendants(0, x.idBuffer)
		if err != nil {
			return MountRef{}, err
		} else if len(x.idBuffer) == 0 {
			return MountRef{}, errors.New("the root directory of this process has no mount")
		}
		root = MountRef{namespaceID, x.idBuffer[0]}
		for err = root.readStatus(statMount, &x.status); err == nil; err = root.readStatus(statMount, &x.status) {
			if x.status.parentID == root.ID {
				return root, nil
			}
			root.ID = x.status.parentID
		}
		if !errors.Is(err, fs.ErrNotExist) {
			return MountRef{}, err
		}
	}
	return MountRef{}, fmt.Errorf("the mounts of namespace %d keep changing", namespaceID)
}
