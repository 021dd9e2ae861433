package userstate

import (
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// treeScan compares the job's changes at and below one entry of a private directory with the host's files.
// It changes nothing, and skips what it cannot read, which the write-back reports.
type treeScan struct {
	writeBack *WriteBack
	// overlapCount is the number of the host's files, present or removed, that the job has changed or removed.
	overlapCount int
	hasConflict  bool
	// removedPaths are the job's removals below the entry.
	removedPaths []string
	// origins has displacedCopy.origin of each file that the job or the host has renamed.
	origins []uint64
	// supersededInodes predicts WriteBack.supersededInodes. The scans of one private directory share it.
	supersededInodes map[uint64]bool
}

// findConflictingTrees returns those of names, in the private directory root, at which the host's directory must stay
// as it is, each with the paths of the job's removals below it. That is so if the job has changed or removed several
// of the host's files there, and one of them conflicts: they may form a store, of which any mix of versions is corrupt.
// One conflict beside new files is not enough, because jobs that share an output directory cause that.
func (w *WriteBack) findConflictingTrees(root location, names []string) map[string][]string {
	supersededInodes := map[uint64]bool{}
	scans := map[string]*treeScan{}
	for _, name := range names {
		scan := &treeScan{writeBack: w, supersededInodes: supersededInodes}
		scan.visitChange(root, name)
		if scan.overlapCount > 1 {
			scans[name] = scan
		}
	}
	trees := map[string][]string{}
	for name, scan := range scans {
		isRenamedByHost := func(origin uint64) bool { return !supersededInodes[origin] }
		if scan.hasConflict || slices.ContainsFunc(scan.origins, isRenamedByHost) {
			trees[name] = slices.DeleteFunc(scan.removedPaths,
				func(path string) bool { return path == filepath.Join(root.path, name) })
		}
	}
	return trees
}

// visitChange scans name, which parent.upper has.
func (s *treeScan) visitChange(parent location, name string) {
	changed, err := getStatus(parent.upper, name)
	if err != nil || isEndpoint(changed) {
		return
	}
	existing, err := getStatus(parent.host, name)
	switch {
	case err != nil && isWhiteout(changed):
		s.overlapCount++
	case err != nil:
		s.visitMissingEntry(parent, name)
	case isWhiteout(changed):
		s.visitRemoval(parent, name)
	case getType(changed) != getType(existing):
		s.visitHostEntry(parent, name)
	case getType(changed) == unix.S_IFDIR:
		s.visitDirectory(parent, name, changed, existing)
	default:
		s.overlapCount++
		s.supersededInodes[existing.Ino&layerInodeMask] = true
		s.hasConflict = s.hasConflict || !isEqualSymlink(parent, name) && s.writeBack.predictConflict(parent, name)
	}
}

// visitMissingEntry scans the job's entry name, which the host lacks.
func (s *treeScan) visitMissingEntry(parent location, name string) {
	if !mayBeRemoved(parent, name) {
		return
	}
	s.overlapCount++
	if origin, hasOrigin := findOrigin(parent, name); hasOrigin {
		s.origins = append(s.origins, origin)
	} else {
		s.hasConflict = true
	}
}

func (s *treeScan) visitDirectory(parent location, name string, changed, existing *unix.Stat_t) {
	directory := parent.getChild(name)
	if s.writeBack.hasChanged(parent, existing) {
		directory.recordHostChange(parent, name, changed, existing)
	}
	var upperErr, mergedErr, hostErr error
	directory.upper, upperErr = fd.OpenDirectory(parent.upper, name)
	directory.merged, mergedErr = fd.OpenDirectory(parent.merged, name)
	directory.host, hostErr = fd.OpenBeneath(parent.host, name)
	defer fd.CloseAll([]int{directory.upper, directory.merged, directory.host})
	if upperErr != nil || mergedErr != nil || hostErr != nil {
		return
	}
	children, _ := fd.ReadNames(directory.upper)
	if directory.hasChanged {
		directory.isCopy = s.writeBack.newCopyFilter(directory.upper, children)
	}
	hiddenNames, _ := s.writeBack.listHidden(directory)
	for _, hiddenName := range hiddenNames {
		s.visitRemoval(directory, hiddenName)
	}
	for _, child := range children {
		s.visitChange(directory, child)
	}
}

func (s *treeScan) visitRemoval(parent location, name string) {
	s.removedPaths = append(s.removedPaths, filepath.Join(parent.path, name))
	s.visitHostEntry(parent, name)
}

// visitHostEntry scans the host's entry name, which the job has removed or replaced with all that is below it.
func (s *treeScan) visitHostEntry(parent location, name string) {
	existing, err := getStatus(parent.host, name)
	if err != nil || isEndpoint(existing) {
		return
	}
	s.hasConflict = s.hasConflict || s.writeBack.isContended(parent, name, existing)
	if getType(existing) != unix.S_IFDIR {
		s.overlapCount++
		s.supersededInodes[existing.Ino&layerInodeMask] = true
		return
	}
	directory := parent.getChild(name)
	directory.host, err = fd.OpenBeneath(parent.host, name)
	if err != nil {
		return
	}
	defer fd.Close(directory.host)
	children, _ := fd.ReadNames(directory.host)
	for _, child := range children {
		s.visitHostEntry(directory, child)
	}
}
