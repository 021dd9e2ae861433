package volume

import (
	"math"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ioctlFiemap is FS_IOC_FIEMAP, which x/sys/unix lacks.
const ioctlFiemap = 0xC020660B

// unwrittenFlags are FIEMAP_EXTENT_UNWRITTEN and FIEMAP_EXTENT_DELALLOC, as which a failed writeback can appear.
const unwrittenFlags = 0x804

// Extent is a byte range of the device, and so of the image.
type Extent struct {
	Start, Length int64
	// Offset is the position in the file. IsUnwritten means that the device has no data for the range.
	Offset      int64
	IsUnwritten bool
}

// fiemap is struct fiemap of linux/fiemap.h, with room for its extents.
type fiemap struct {
	start, length            int64
	_, mappedCount, count, _ uint32
	extents                  [256]struct {
		logical, physical, length int64
		_                         [2]uint64
		flags                     uint32
		_                         [3]uint32
	}
}

// ListExtents returns where the bytes of file from offset on are stored. Adjacent extents are merged.
func ListExtents(file int, offset int64) ([]Extent, error) {
	var extents []Extent
	for {
		request := &fiemap{start: offset, length: math.MaxInt64 - offset}
		request.count = uint32(len(request.extents))
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(file), ioctlFiemap,
			uintptr(unsafe.Pointer(request))); errno != 0 {
			return nil, os.NewSyscallError("FS_IOC_FIEMAP", errno)
		}
		if request.mappedCount == 0 {
			return extents, nil
		}
		for _, mapped := range request.extents[:request.mappedCount] {
			skippedBytes := max(offset-mapped.logical, 0)
			next := Extent{
				Start: mapped.physical + skippedBytes, Length: mapped.length - skippedBytes,
				Offset: mapped.logical + skippedBytes, IsUnwritten: mapped.flags&unwrittenFlags != 0,
			}
			last := len(extents) - 1
			if last >= 0 && extents[last].Start+extents[last].Length == next.Start &&
				extents[last].Offset+extents[last].Length == next.Offset &&
				extents[last].IsUnwritten == next.IsUnwritten {
				extents[last].Length += next.Length
			} else {
				extents = append(extents, next)
			}
			offset = mapped.logical + mapped.length
		}
	}
}
