package backing

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/layer/volume"
)

// Grow adds byteCount free bytes. The host's blocks are allocated before the mask releases them.
func (f *Filesystem) Grow(byteCount int64) error {
	if !f.IsNested() {
		return nil
	}
	size := max(getSize(f.mask)-byteCount, 0) / volume.BlockSize * volume.BlockSize
	extents, err := volume.ListExtents(f.mask, size)
	if err == nil {
		err = f.changeImage(extents, 0)
	}
	if err != nil {
		return err
	}
	// ext4 reuses freed blocks only after a commit.
	return errors.Join(f.mask.Truncate(size), f.mask.Sync())
}

// AnnounceShrink makes GetSpace leave out byteCount free bytes until the next Shrink has taken them.
func (f *Filesystem) AnnounceShrink(byteCount int64) {
	if f.IsNested() {
		f.announcedMaskBytes.Store(getSize(f.mask) + byteCount/volume.BlockSize*volume.BlockSize)
	}
}

// Shrink returns byteCount free bytes to the host. The mask holds them durably before the image loses them.
// The caller must not have promised them to a volume.
func (f *Filesystem) Shrink(byteCount int64) error {
	if !f.IsNested() {
		return nil
	}
	defer f.announcedMaskBytes.Store(0)
	size := getSize(f.mask)
	if err := f.extendMask(size, byteCount); err != nil {
		return err
	}
	extents, err := volume.ListExtents(f.mask, size)
	if err == nil {
		err = f.changeImage(extents, unix.FALLOC_FL_PUNCH_HOLE)
	}
	return errors.Join(err, f.image.Sync())
}

func (f *Filesystem) extendMask(size, byteCount int64) error {
	err := unix.Fallocate(int(f.mask.Fd()), 0, size, max(byteCount/volume.BlockSize, 1)*volume.BlockSize)
	if err != nil && !errors.Is(err, unix.ENOSPC) { // ext4 keeps the blocks that it allocated before it ran out.
		return fmt.Errorf("add %d bytes to the mask: %w", byteCount, err)
	}
	return f.mask.Sync()
}

// AllocateUnmasked gives a host block to every block outside the mask. Until it has succeeded, FreeBytes is no promise:
// a new image has holes there, and so has one that was copied or restored from an archive.
func (f *Filesystem) AllocateUnmasked() error {
	if !f.IsNested() {
		return nil
	}
	capacityBytes := getSize(f.image)
	// A filesystem that stayed mounted was not copied, so the total tells whether an earlier call finished.
	allocatedBytes, err := volume.GetAllocatedBytes(f.image.Name())
	if err == nil && f.volume.WasAttached && allocatedBytes >= capacityBytes-getSize(f.mask) {
		return nil
	}
	masked, err := volume.ListExtents(f.mask, 0)
	if err != nil {
		return err
	}
	slices.SortFunc(masked, func(a, b volume.Extent) int { return cmp.Compare(a.Start, b.Start) })
	var unmasked []volume.Extent
	var start int64
	for _, next := range append(masked, volume.Extent{Start: capacityBytes}) {
		if next.Start > start {
			unmasked = append(unmasked, volume.Extent{Start: start, Length: next.Start - start})
		}
		start = next.Start + next.Length
	}
	return f.changeImage(unmasked, 0)
}

// changeImage calls fallocate with mode on each extent of the image.
func (f *Filesystem) changeImage(extents []volume.Extent, mode uint32) error {
	for _, changed := range extents {
		err := unix.Fallocate(int(f.image.Fd()), mode|unix.FALLOC_FL_KEEP_SIZE, changed.Start, changed.Length)
		if err != nil {
			return fmt.Errorf("fallocate %d bytes of %s with mode %#x: %w", changed.Length, ImageName, mode, err)
		}
	}
	return nil
}
