package capture

import (
	"slices"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/linux/watch"
)

// maxWriteBackCount is where a sync of the whole volume, with other layers' data, is likely to be faster.
const maxWriteBackCount = 16384

// WriteBack writes the data of the changed files, so that the volume's next journal commit makes the capture durable.
// It reports false if they are many, or if one has moved or cannot be written. The whole volume must then be synced.
func (c *Capture) WriteBack() (isWritten bool) {
	isWritten = len(c.files) <= maxWriteBackCount
	for batch := range slices.Chunk(c.files, smallChangeFileCount) {
		isWritten = isWritten && c.writeBackFiles(batch)
	}
	return isWritten
}

func (c *Capture) writeBackFiles(files []changedFile) (isWritten bool) {
	var descriptors []int
	for _, file := range files {
		descriptor, err := fd.OpenBeneath(c.tracker.config.Root, getLayerPath(file.path))
		if err != nil {
			return false
		}
		defer fd.Close(descriptor)
		if inode, err := watch.ReadInode(descriptor, ""); err != nil || inode != file.node.inode {
			return false
		}
		descriptors = append(descriptors, descriptor)
	}
	for _, flags := range []int{unix.SYNC_FILE_RANGE_WRITE, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT} {
		for _, descriptor := range descriptors {
			if unix.SyncFileRange(descriptor, 0, 0, flags) != nil {
				return false
			}
		}
	}
	return true
}
