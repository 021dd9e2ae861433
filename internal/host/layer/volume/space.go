package volume

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// An image is sparse, and a write that the kernel has accepted must not find a hole on a full disk. So a reservation
// file in the volume occupies every block that is a hole, and Resize moves blocks out of it and into it.
//
// ext4 also accepts a write without the blocks for its extent tree, and takes those from its reserve at writeback.
// A file needs one only once it has five blocks, so a reserve of a sixth covers whatever jobs do, with no daemon.
const (
	reservationName = "mask"
	reserveDivisor  = 6
	minReserveBytes = 2 << 20
	// maxStepReserveBytes is the most that a step of growInSteps takes from jobs.
	maxStepReserveBytes = 512 << 20
	// emptyBytes is the usage of a volume with one empty layer, which a limit does not count.
	emptyBytes = 32 << 10
	// lentBytes and lentInodeCount exceed what the kernel allocates while it mounts an overlay.
	lentBytes      = 256 << 10
	lentInodeCount = 8
	// NoLimit is the limit of a volume that jobs may fill.
	NoLimit = math.MaxInt64 / 2
)

// GetMemoryBytes returns the size of the machine's memory.
var GetMemoryBytes = sync.OnceValue(func() int64 {
	var info unix.Sysinfo_t
	_ = unix.Sysinfo(&info) // It cannot fail.
	return int64(info.Totalram) * int64(info.Unit)
})

// Space describes a volume. A volume that cannot be measured has none.
type Space struct {
	// UsedBytes includes data that is not yet written back. AvailableBytes more can be written now, and can be
	// negative.
	UsedBytes, AvailableBytes int64
	// UsableBytes is the most that UsedBytes can reach without a limit and without a Resize.
	UsableBytes int64
	// GrowableBytes is what Resize could add to AvailableBytes, if the host had the space.
	GrowableBytes              int64
	InodeCount, FreeInodeCount int64

	// allocatedBytes are outside the reservation file, and reservedBytes inside it.
	allocatedBytes, reservedBytes int64
}

// GetSpace measures the volume.
func (v *Volume) GetSpace() Space {
	var stat unix.Statfs_t
	var reservation, spares unix.Stat_t
	_ = unix.Fstatfs(v.root, &stat) // All stay zero on a failure.
	if v.IsImage() {
		_ = unix.Fstatat(v.root, reservationName, &reservation, 0)
		_ = unix.Fstatat(v.root, restoreSpareDirectory, &spares, 0)
	}
	s := Space{
		InodeCount: int64(stat.Files - stat.Ffree), FreeInodeCount: int64(stat.Ffree),
		allocatedBytes: int64(stat.Blocks)*stat.Bsize - (reservation.Blocks+spares.Blocks)*512,
		reservedBytes:  reservation.Size,
	}
	s.UsedBytes = s.allocatedBytes - int64(stat.Bfree)*stat.Bsize - emptyBytes
	// No more files can wait for writeback than there are inodes, or pages of memory.
	treeBytes := min(int64(stat.Files)*BlockSize, GetMemoryBytes()) + s.allocatedBytes/128
	s.UsableBytes = s.allocatedBytes - min(s.allocatedBytes/reserveDivisor, treeBytes) - minReserveBytes - emptyBytes
	limitBytes := v.limitBytes.Load()
	s.AvailableBytes = min(s.UsableBytes, limitBytes) - s.UsedBytes
	s.GrowableBytes = min(GetUsableBytes(s.reservedBytes), max(limitBytes-s.UsableBytes, 0))
	if !v.isAllocated.Load() {
		s.AvailableBytes = min(s.AvailableBytes, -BlockSize)
	}
	return s
}

// GetUsableBytes returns the part of byteCount more bytes in an image that jobs can use.
func GetUsableBytes(byteCount int64) int64 { return byteCount - byteCount/reserveDivisor }

// GetImageBytes is the inverse of GetUsableBytes.
func GetImageBytes(usableBytes int64) int64 { return usableBytes + usableBytes/(reserveDivisor-1) }

// GetDirtyBytes returns the size of the data that has no blocks yet.
func (v *Volume) GetDirtyBytes() int64 {
	file, _ := os.Open(v.getSettingPath("delayed_allocation_blocks")) // A nil file reads as 0.
	defer file.Close()                                                //nolint:errcheck // It is only read.
	return readCount(file) * BlockSize
}

// SetLimit makes every allocation beyond a usage of limitBytes fail with ENOSPC, for root too.
func (v *Volume) SetLimit(limitBytes int64) error {
	v.spaceMutex.Lock()
	defer v.spaceMutex.Unlock()
	v.limitBytes.Store(limitBytes)
	return v.applyReserve(0)
}

// applyReserve leaves jobs AvailableBytes less addedBytes. The caller holds spaceMutex.
func (v *Volume) applyReserve(addedBytes int64) error {
	s := v.GetSpace()
	reserveBytes := s.allocatedBytes - emptyBytes - min(s.UsableBytes, v.limitBytes.Load())
	if !v.isAllocated.Load() {
		reserveBytes = s.allocatedBytes
	}
	return v.writeSetting("reserved_clusters", max(reserveBytes+addedBytes, 0)/BlockSize)
}

// Resize moves AvailableBytes of an image by up to byteCount, which is negative to return space to the host.
func (v *Volume) Resize(byteCount int64) error {
	v.spaceMutex.Lock()
	defer v.spaceMutex.Unlock()
	if err := v.GetFailure(); err != nil {
		return err // Its recovery may need the host's space.
	}
	err := v.allocateUnreserved()
	switch s := v.GetSpace(); {
	case err != nil || !v.IsImage():
	case byteCount > 0:
		err = v.growInSteps(min(GetImageBytes(min(byteCount, s.GrowableBytes))+BlockSize, s.reservedBytes))
	case byteCount < 0 && v.Host == nil:
		err = v.shrink(s.reservedBytes, max(s.AvailableBytes+byteCount, 0))
	}
	return errors.Join(err, v.applyReserve(0))
}

// Allocate repeats what Configure could not do on a full disk. Until it succeeds, LendSpace has nothing to lend.
func (v *Volume) Allocate() error {
	if v.isAllocated.Load() {
		return nil
	}
	return v.Resize(0)
}

// growInSteps adds byteCount bytes to the image. grow takes the reserve for a step from the available bytes until the
// step is released, so a step must be small enough to leave half of those to jobs.
func (v *Volume) growInSteps(byteCount int64) error {
	for byteCount > 0 {
		s := v.GetSpace()
		stepBytes := min(byteCount, s.reservedBytes)
		if s.AvailableBytes >= lentBytes {
			stepBytes = min(stepBytes, min(s.AvailableBytes/2, maxStepReserveBytes)*reserveDivisor)
		}
		if stepBytes == 0 {
			return nil
		}
		if err := errors.Join(v.grow(s, stepBytes), v.applyReserve(0)); err != nil {
			return err
		}
		byteCount -= stepBytes
	}
	return nil
}

// grow allocates the host's blocks, and raises the reserve, before the reservation file releases them.
func (v *Volume) grow(s Space, byteCount int64) error {
	size := (s.reservedBytes - byteCount) / BlockSize * BlockSize
	extents, err := ListExtents(int(v.reservation.Fd()), size)
	if err == nil {
		err = v.changeImage(extents, 0)
	}
	if err == nil {
		usableBytes := min(GetUsableBytes(byteCount), s.GrowableBytes)
		err = errors.Join(v.applyReserve(byteCount-usableBytes), v.reservation.Truncate(size))
	}
	// The blocks can be allocated only after a commit. A write waits for that if it must, but a rename does not.
	if err == nil && v.isCommitting.CompareAndSwap(false, true) {
		go func() {
			_ = v.reservation.Sync() // Check finds a failure.
			v.isCommitting.Store(false)
		}()
	}
	return err
}

// shrink makes the reservation file hold the blocks durably before the image loses them.
func (v *Volume) shrink(oldSize, availableBytes int64) error {
	// Each step frees a part of the reserve for the next.
	for range reserveDivisor * 2 {
		s := v.GetSpace()
		excessBytes := (s.AvailableBytes - availableBytes + BlockSize - 1) / BlockSize * BlockSize
		if excessBytes <= 0 {
			break
		}
		err := fd.Fallocate(int(v.reservation.Fd()), 0, s.reservedBytes, excessBytes)
		if err != nil && !errors.Is(err, unix.ENOSPC) { // ext4 keeps the blocks that it allocated before it ran out.
			return fmt.Errorf("reserve %d bytes of %s: %w", excessBytes, v.image.Name(), err)
		} else if err := v.applyReserve(0); err != nil {
			return err
		}
	}
	extents, err := ListExtents(int(v.reservation.Fd()), oldSize)
	err = errors.Join(err, v.reservation.Sync())
	if err != nil {
		return err
	}
	return v.changeImage(extents, unix.FALLOC_FL_PUNCH_HOLE)
}

// allocateUnreserved gives a host block to every block outside the reservation file. A new image has holes there,
// and so has one of format 1, or one that was copied. The caller holds spaceMutex.
func (v *Volume) allocateUnreserved() error {
	if v.isAllocated.Load() || !v.IsImage() {
		v.isAllocated.Store(true)
		return nil
	}
	var stat unix.Stat_t
	reserved, err := ListExtents(int(v.reservation.Fd()), 0)
	err = errors.Join(err, unix.Fstat(int(v.image.Fd()), &stat))
	if err != nil {
		return err
	}
	// XFS needs free space even for a range that has its blocks, so those are left out. tmpfs cannot list them.
	allocated, _ := ListExtents(int(v.image.Fd()), 0)
	for _, extent := range allocated {
		reserved = append(reserved, Extent{Start: extent.Offset, Length: extent.Length})
	}
	slices.SortFunc(reserved, func(a, b Extent) int { return cmp.Compare(a.Start, b.Start) })
	var unreserved []Extent
	var start int64
	for _, next := range append(reserved, Extent{Start: stat.Size}) {
		if next.Start > start {
			unreserved = append(unreserved, Extent{Start: start, Length: next.Start - start})
		}
		start = max(start, next.Start+next.Length)
	}
	err = v.changeImage(unreserved, 0)
	v.isAllocated.Store(err == nil)
	return err
}

// changeImage calls fallocate with mode on each extent of the image.
func (v *Volume) changeImage(extents []Extent, mode uint32) error {
	for _, changed := range extents {
		change := func() error {
			return fd.Fallocate(int(v.image.Fd()), mode|unix.FALLOC_FL_KEEP_SIZE, changed.Start, changed.Length)
		}
		err := change()
		// Another image can take what the host volume has added.
		for errors.Is(err, unix.ENOSPC) && v.Host != nil && v.Host.GetSpace().GrowableBytes > 0 &&
			v.Host.Resize(changed.Length+minReserveBytes) == nil {
			err = change()
		}
		if err != nil {
			return fmt.Errorf("fallocate %d bytes of %s with mode %#x: %w", changed.Length, v.image.Name(), mode, err)
		}
	}
	return nil
}

// MeasureFilesystem returns the space of the filesystem of path, or zeros.
func MeasureFilesystem(path string) (freeBytes, totalBytes int64) {
	var stat unix.Statfs_t
	_ = unix.Statfs(path, &stat) // It stays zero.
	return int64(stat.Bavail) * stat.Bsize, int64(stat.Blocks) * stat.Bsize
}
