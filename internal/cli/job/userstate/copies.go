package userstate

import (
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// displacedCopy is a conflict entry for a copy of one of the host's files, where the host has no entry of that name.
// Either the host has removed or renamed the original, or the job has renamed the copy.
type displacedCopy struct {
	directoryPath, name, conflictName string
	// origin is the inode number of the original, within layerInodeMask.
	origin uint64
}

// newCopyFilter returns location.isCopy for the directory upper, which has the sorted names.
func (w *WriteBack) newCopyFilter(upper int, names []string) func(name string) bool {
	findCopies := sync.OnceValue(func() (isCopy []bool) {
		if w.copiesErr == nil { // Each further attempt could take as long to fail.
			isCopy, w.copiesErr = w.FindCopies(upper, names)
		}
		return isCopy
	})
	return func(name string) bool {
		index, _ := slices.BinarySearch(names, name)
		isCopy := findCopies()
		return isCopy == nil || isCopy[index]
	}
}

// mayBeRemoved reports whether the job's entry name may be a copy of one that the host has removed or renamed since.
func mayBeRemoved(parent location, name string) bool {
	if parent.isCopy == nil {
		return false
	}
	_, err := getStatus(parent.host, name)
	return err != nil && parent.isCopy(name)
}

// findOrigin returns displacedCopy.origin for the job's entry name. If the original is gone, overlayfs gives the copy
// the upper inode number.
func findOrigin(parent location, name string) (origin uint64, exists bool) {
	merged, mergedErr := getStatus(parent.merged, name)
	upper, upperErr := getStatus(parent.upper, name)
	if mergedErr != nil || upperErr != nil || merged.Ino == upper.Ino || getType(upper) == unix.S_IFDIR {
		return 0, false
	}
	return merged.Ino & layerInodeMask, true
}

func (w *WriteBack) recordDisplacedCopy(parent location, name string, origin uint64) {
	w.displaced = append(w.displaced, displacedCopy{
		directoryPath: parent.path, name: name, conflictName: w.getConflictName(parent, name), origin: origin,
	})
	if parent.companions.isFile[name] {
		parent.companions.displacedOrigins[name] = origin
	}
}

// renameDisplacedCopies follows the last entry of the private directory root. If the write-back has removed or
// rewritten the original of a displacedCopy, the host had not changed that, so the copy gets the job's name for it.
func (w *WriteBack) renameDisplacedCopies(root location) {
	isRenamed := map[string]bool{}
	for _, entry := range w.displaced {
		if !w.supersededInodes[entry.origin] {
			continue
		}
		directory, err := fd.OpenBeneath(root.host, "."+strings.TrimPrefix(entry.directoryPath, root.path))
		if err == nil {
			err = unix.Renameat2(directory, entry.conflictName, directory, entry.name, unix.RENAME_NOREPLACE)
			isRenamed[filepath.Join(entry.directoryPath, entry.conflictName)] = err == nil
			fd.Close(directory)
		}
	}
	w.outcome.ConflictPaths = slices.DeleteFunc(w.outcome.ConflictPaths,
		func(path string) bool { return isRenamed[path] })
	if len(w.outcome.ConflictPaths) == 0 {
		w.outcome.ConflictPaths = nil
	}
}
