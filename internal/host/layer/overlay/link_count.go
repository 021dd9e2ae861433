package overlay

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const (
	// linkCountAttribute tells overlayfs how many names an entry of IndexDirectory has in the mount.
	linkCountAttribute = "trusted.overlay.nlink"
	// lowerLinkCount is the value for as many names as the lower file has.
	lowerLinkCount = "L+0"
)

func getIndexPath(root int, name string) string {
	return fd.GetPath(root) + "/" + IndexDirectory + "/" + name
}

// ListUncountedEntries returns the entries of IndexDirectory below root that have no link count.
//
// A copy-up links its copy into the index, and only then stores the count. In an inode of 256 bytes that needs a block,
// and after ENOSPC the entry stays. When overlayfs loads such a file again, it counts one name. It then deletes the
// entry with the first name that a job removes, and the other names return to the lower file's content.
func ListUncountedEntries(root int) (uncounted []string, err error) {
	names, err := listIndexNames(root)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		_, err := unix.Lgetxattr(getIndexPath(root, name), linkCountAttribute, nil)
		if errors.Is(err, unix.ENODATA) {
			uncounted = append(uncounted, name)
		} else if err != nil && !errors.Is(err, unix.ENOENT) {
			return nil, fmt.Errorf("read the link count of index entry %s: %w", name, err)
		}
	}
	return uncounted, nil
}

// SetMissingLinkCounts repairs a result of ListUncountedEntries, also while the overlay is in use. Overlayfs stores a
// count before each change of a file's names, so an entry that still has none has the names of the lower file.
func SetMissingLinkCounts(root int, names []string) error {
	for _, name := range names {
		err := unix.Lsetxattr(getIndexPath(root, name), linkCountAttribute, []byte(lowerLinkCount), unix.XATTR_CREATE)
		if err != nil && !errors.Is(err, unix.EEXIST) && !errors.Is(err, unix.ENOENT) {
			return fmt.Errorf("set the link count of index entry %s: %w", name, err)
		}
	}
	return nil
}
