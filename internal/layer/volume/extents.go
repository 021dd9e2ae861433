package volume

import (
	"math"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ioctlFiemap is FS_IOC_FIEMAP, which x/sys/unix lacks.
const ioctlFiemap = 0xC020660B

// Extent is a byte range of the device, and so of the image.
type Extent struct{ Start, Length int64 }

// fiemap is struct fiemap of linux/fiemap.h, with room for its extents.
type fiemap struct {
	start, length            int64
	_, mappedCount, count, _ uint32
	extents                  [256]struct {
		logical, physical, length int64
		_                         [4]uint64
	}
}

// ListExtents returns where the bytes of file from offset on are stored. Adjacent extents are merged.
func ListExtents(file *os.File, offset int64) ([]Extent, error) {
	var extents []Extent
	for {
		request := &fiemap{start: offset, length: math.MaxInt64 - offset}
		request.count = uint32(len(request.extents))
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, file.Fd(), ioctlFiemap, uintptr(unsafe.Pointer(request))); errno != 0 {
			return nil, os.NewSyscallError("FS_IOC_FIEMAP", errno)
		}
		if request.mappedCount == 0 {
			return extents, nil
		}
		for _, mapped := range request.extents[:request.mappedCount] {
			skippedBytes := max(offset-mapped.logical, 0)
			next := Extent{mapped.physical + skippedBytes, mapped.length - skippedBytes}
			if last := len(extents) - 1; last >= 0 && extents[last].Start+extents[last].Length == next.Start {
				extents[last].Length += next.Length
			} else {
				extents = append(extents, next)
			}
			offset = mapped.logical + mapped.length
		}
	}
}
