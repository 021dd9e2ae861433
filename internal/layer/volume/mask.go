package volume

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/layer/fd"
)

const (
	// MaskName is a file that occupies the blocks beyond the limit. ext4 counts a deleted file's blocks as free at once,
	// and reuses them only after a commit. Without the mask, writeback would take other blocks, which are new to the image.
	MaskName = "mask"
	// slackBytes are outside both the mask and the limit, for the extent trees that a truncation or a punched hole adds.
	slackBytes = 1 << 20
	// MaskToleranceBytes is the largest extension of the mask that SetLimit omits.
	MaskToleranceBytes = 128 << 10
)

// Limit bounds the used bytes of a volume.
type Limit struct {
	// Bytes is the usage beyond which every allocation fails with ENOSPC, for root too. It is at least 1.
	Bytes int64
	// UnmaskedBytes is the most data that the image can hold, deleted or not. It is usually the greater of Bytes and the
	// usage at the last SetLimit.
	UnmaskedBytes int64
}

// CreateMask creates an empty mask if the volume has none. The volume must not be frozen.
func (v *Volume) CreateMask() error {
	if err := unix.Mknodat(v.root, MaskName, unix.S_IFREG|0o600, 0); !errors.Is(err, unix.EEXIST) {
		return os.NewSyscallError("mknodat", err)
	}
	return nil
}

// GetLimit returns the limit that is in force.
func (v *Volume) GetLimit() (Limit, error) {
	v.maskMutex.Lock()
	defer v.maskMutex.Unlock()
	usage, maskBytes, usageErr := v.getUsageLocked()
	blockCount, err := v.readSetting("reserved_clusters")
	unmaskedBytes := usage.TotalBytes - maskBytes
	return Limit{Bytes: max(unmaskedBytes-blockCount*BlockSize, 1), UnmaskedBytes: unmaskedBytes - slackBytes}, errors.Join(usageErr, err)
}

// SetLimit sets Limit.Bytes until the filesystem is unmounted, and resizes the mask to match. Data that was accepted
// earlier is still written back. During the call a writer can use all of the previous Limit.UnmaskedBytes.
// It can wait for a commit, and fails if the volume is frozen. imagePath is the image's current path.
func (v *Volume) SetLimit(imagePath string, limitBytes int64) error {
	v.maskMutex.Lock()
	defer v.maskMutex.Unlock()
	err := v.fitMask(imagePath, limitBytes, slackBytes)
	usage, maskBytes, usageErr := v.getUsageLocked()
	if usageErr != nil {
		return errors.Join(err, usageErr)
	}
	// After a failure the limit is the lower of limitBytes and what the mask leaves.
	return errors.Join(err, v.SetReserve(max(usage.TotalBytes-maskBytes-limitBytes, slackBytes)))
}

// MaskFreeBlocks moves all free blocks but 1 MiB into the mask. It is for a volume that has no limit and no writer.
func (v *Volume) MaskFreeBlocks(imagePath string) error {
	v.maskMutex.Lock()
	defer v.maskMutex.Unlock()
	return v.fitMask(imagePath, 0, 0)
}

// fitMask leaves limitBytes unmasked, or the used bytes if they are more. It sets the reserve to reserveBytes before an
// extension, because a larger reserve would refuse that too. The caller holds maskMutex.
func (v *Volume) fitMask(imagePath string, limitBytes, reserveBytes int64) error {
	if v.isFrozen {
		return errors.New("the mask of a frozen volume cannot be resized")
	}
	usage, maskBytes, err := v.getUsageLocked()
	if err != nil {
		return err
	}
	addedBytes := (usage.TotalBytes - max(limitBytes, usage.UsedBytes) - slackBytes - maskBytes) / BlockSize * BlockSize
	if addedBytes >= 0 && addedBytes <= MaskToleranceBytes {
		return nil
	} else if addedBytes > 0 {
		if err := v.SetReserve(reserveBytes); err != nil {
			return err
		}
	}
	return v.resizeMask(imagePath, addedBytes)
}

// resizeMask adds addedBytes to the mask and punches them out of the image, or removes them if addedBytes is negative.
func (v *Volume) resizeMask(imagePath string, addedBytes int64) error {
	mask, err := os.OpenFile(fd.GetPath(v.root)+"/"+MaskName, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer mask.Close() //nolint:errcheck // It has no data.
	info, err := mask.Stat()
	if err != nil {
		return err
	}
	if addedBytes < 0 {
		return mask.Truncate(max(info.Size()+addedBytes, 0))
	}
	// ENOSPC means that a writer took the blocks first. ext4 keeps those that it allocated until then.
	if err := unix.Fallocate(int(mask.Fd()), 0, info.Size(), addedBytes); err != nil && !errors.Is(err, unix.ENOSPC) {
		return fmt.Errorf("add %d bytes to the volume's mask: %w", addedBytes, err)
	}
	extents, err := ListExtents(mask, info.Size())
	if err != nil {
		return err
	}
	image, err := os.OpenFile(imagePath, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	for _, masked := range extents {
		if dataOffset, seekErr := image.Seek(masked.Start, unix.SEEK_DATA); seekErr == nil && dataOffset < masked.Start+masked.Length {
			err = errors.Join(err, unix.Fallocate(int(image.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, masked.Start, masked.Length))
		}
	}
	return errors.Join(err, image.Close())
}

func (v *Volume) setFrozen(isFrozen bool) {
	v.maskMutex.Lock()
	defer v.maskMutex.Unlock()
	v.isFrozen = isFrozen
}
