package volume

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

const (
	minReserveBytes  = 256 << 10
	reserveUnitBytes = minReserveBytes / 4
	// maxDataReserveBytes ends the reserve where allocation stops being predictable: large files skip ahead.
	maxDataReserveBytes = 32 << 20
	groupBytes          = 8 * blockSize * blockSize
	inodeSize           = 256
	// journalStartOffset is that of ee_start_lo in the superblock's copy of the journal's one extent.
	journalStartOffset = superblockOffset + 0x10C + 20
	// inodeBitmapOffset and inodeTableOffset are those of the block numbers in the first group descriptor.
	inodeBitmapOffset = blockSize + 4
	inodeTableOffset  = blockSize + 8
	bitmapBytes       = 32 << 10
)

// Reserve is the length of each region of an image that has host blocks, written or not.
// Inodes, journal blocks and data blocks are each allocated from the start of their region on.
type Reserve struct {
	InodeBytes, JournalBytes, DataBytes int64
	// FrontierBytes follow the image's last data, and start the block group after it, where the allocator goes when
	// a group is full, fragmented or locked.
	FrontierBytes int64
}

var initialReserve = Reserve{}.Grow(Usage{}, 0, minReserveBytes)

// Grow returns the reserve for a volume that has written writtenBytes since it was mounted. No region grows by more
// than stepBytes. The reserve runs ahead by twice writtenBytes, so a layer that is hardly used takes little space.
func (r Reserve) Grow(usage Usage, writtenBytes, stepBytes int64) Reserve {
	aheadBytes := min(max(2*writtenBytes, minReserveBytes), journalBytes)
	grow := func(current, required int64) int64 {
		return max(current, min(required/reserveUnitBytes*reserveUnitBytes, current+stepBytes))
	}
	return Reserve{
		InodeBytes:    grow(r.InodeBytes, usage.InodeCount*inodeSize+aheadBytes/4),
		JournalBytes:  grow(r.JournalBytes, aheadBytes),
		FrontierBytes: grow(r.FrontierBytes, aheadBytes/2),
		DataBytes:     grow(r.DataBytes, min(usage.UsedBytes+aheadBytes, maxDataReserveBytes)),
	}
}

// GetTotalBytes returns the host space that the reserve takes.
func (r Reserve) GetTotalBytes() int64 {
	return r.InodeBytes + r.JournalBytes + r.DataBytes + 2*r.FrontierBytes
}

// Preallocate gives host blocks to the parts of the image at path that the volume is about to write, so that these
// writes succeed even if another program fills the host's disk.
func Preallocate(path string, reserve Reserve) error {
	image, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	return errors.Join(preallocateImage(image, reserve), image.Close())
}

func preallocateImage(image *os.File, reserve Reserve) error {
	starts, err := readRegions(image.Name())
	if err != nil {
		return err
	}
	frontier, err := findFrontier(image, starts.data)
	if err != nil {
		return err
	}
	for _, region := range [][2]int64{
		{starts.inodeBitmaps, bitmapBytes}, {starts.inodes, reserve.InodeBytes}, {starts.journal, reserve.JournalBytes},
		{starts.data, reserve.DataBytes}, {frontier, reserve.FrontierBytes}, {(frontier/groupBytes + 1) * groupBytes, reserve.FrontierBytes},
	} {
		start, length := region[0], region[1]
		if err := unix.Fallocate(int(image.Fd()), unix.FALLOC_FL_KEEP_SIZE, start, max(length, 1)); err != nil && !errors.Is(err, unix.EOPNOTSUPP) {
			return fmt.Errorf("preallocate %d bytes of %s: %w", length, image.Name(), err)
		}
	}
	return nil
}

// findFrontier returns the end of the image's last data, or start if there is none after it.
func findFrontier(image *os.File, start int64) (int64, error) {
	end, err := image.Seek(0, io.SeekEnd)
	for err == nil && start < end {
		middle := start + (end-start)/2/blockSize*blockSize
		var data int64
		if data, err = image.Seek(middle, unix.SEEK_DATA); errors.Is(err, unix.ENXIO) {
			end, err = middle, nil
		} else {
			start = data + blockSize
		}
	}
	return start, err
}

// regions has the byte offsets at which the regions of an image start.
type regions struct{ inodeBitmaps, inodes, journal, data int64 }

func readRegions(path string) (regions, error) {
	image, err := os.Open(path)
	if err != nil {
		return regions{}, err
	}
	header := make([]byte, 2*blockSize)
	_, err = image.ReadAt(header, 0)
	getStart := func(offset int) int64 { return int64(binary.LittleEndian.Uint32(header[offset:])) * blockSize }
	journal := getStart(journalStartOffset)
	return regions{getStart(inodeBitmapOffset), getStart(inodeTableOffset), journal, journal + journalBytes}, errors.Join(err, image.Close())
}
