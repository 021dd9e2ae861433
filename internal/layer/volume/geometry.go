package volume

import (
	"encoding/binary"
	"fmt"
	"io"
	"os"
)

const (
	// groupBytes is the size of a block group, which has one bitmap of blocks and one of inodes.
	groupBytes = 8 * BlockSize * BlockSize
	// extentTreeBytes are for slackBytes and the mask's tolerance, and for the image's extents of this metadata.
	extentTreeBytes = 2 << 20
)

// Geometry is what mkfs.ext4 fixes for the life of a volume.
type Geometry struct {
	CapacityBytes, InodeCount int64
}

// ReadGeometry reads the superblock of the image at path, which may be mounted.
func ReadGeometry(path string) (Geometry, error) {
	image, err := os.Open(path)
	if err != nil {
		return Geometry{}, err
	}
	defer image.Close() //nolint:errcheck // It is only read.
	var superblock struct{ InodeCount, BlockCount uint32 }
	if err := binary.Read(io.NewSectionReader(image, superblockOffset, superBlockSize), binary.LittleEndian, &superblock); err != nil {
		return Geometry{}, fmt.Errorf("read the superblock of %s: %w", path, err)
	}
	return Geometry{CapacityBytes: int64(superblock.BlockCount) * BlockSize, InodeCount: int64(superblock.InodeCount)}, nil
}

// GetMetadataBytes returns the most that the image can hold beyond its Limit: the journal, the whole inode table,
// the bitmaps and the extent trees. ext4 has no limit on any of them that could change while it is mounted.
func (g Geometry) GetMetadataBytes() int64 {
	groupCount := (g.CapacityBytes + groupBytes - 1) / groupBytes
	return JournalBytes + g.InodeCount*InodeSize + groupCount*2*BlockSize + extentTreeBytes
}
