package capture

import (
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/watch"
)

// residueAttribute marks an upper directory that a restore has tried to remove. Its value is the directory's
// watch.Inode, so a copy of the attribute marks nothing.
const residueAttribute = "trusted.tine.residue"

func formatResidueMarker(directory int) (string, error) {
	inode, err := watch.ReadInode(directory, "")
	return strconv.FormatUint(uint64(inode), 36), err
}

// SetResidueMarker records that a restore keeps an upper directory only if it holds excluded files.
func SetResidueMarker(directory int) error {
	marker, err := formatResidueMarker(directory)
	if err != nil {
		return err
	}
	return os.NewSyscallError("fsetxattr", unix.Fsetxattr(directory, residueAttribute, []byte(marker), 0))
}

// HasResidueMarker reports whether SetResidueMarker was called for an upper directory.
func HasResidueMarker(directory int) (bool, error) {
	actual, err := readAttribute(directory, residueAttribute)
	if err != nil || actual == "" {
		return false, err
	}
	expected, err := formatResidueMarker(directory)
	return actual == expected, err
}

// isResidue reports whether the directory at.parent has the marker, is unchanged since the restore that set it, and
// has no entry to save.
func (s *scanner) isResidue(at position, version signature, children []*node) (bool, error) {
	policy := s.tracker.policy
	if at.depth == 0 || !policy.Views.IsResidueTime(version.modTime) {
		return false, nil
	}
	if hasMarker, err := HasResidueMarker(at.parent); err != nil || !hasMarker {
		return false, err
	}
	hasSavedEntry, err := policy.hasSavedEntry(s.ctx, at.lower, at.scope, children)
	if err != nil {
		return false, fmt.Errorf("examine %q in the base: %w", at.path, err)
	}
	return !hasSavedEntry, nil
}
