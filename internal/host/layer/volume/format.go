package volume

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const (
	// BlockSize is that of every image.
	BlockSize = 4096
	// InodeSize is that of a new image. It has room for both attributes that overlayfs gives the copy of a hard link;
	// see overlay.ListUncountedEntries. The images of earlier releases have inodes of 256 bytes.
	InodeSize = 512

	// noCopyOnWrite is FS_NOCOW_FL, without which btrfs needs a new block for every write.
	noCopyOnWrite = 0x00800000

	features = "none,has_journal,extent,huge_file,flex_bg,metadata_csum,metadata_csum_seed,dir_nlink,extra_isize," +
		"sparse_super,sparse_super2,large_file,large_dir,filetype,dir_index,ext_attr"
)

// Format describes a new filesystem.
type Format struct{ CapacityBytes, InodeCount, JournalBytes int64 }

// GetMetadataBytes estimates the space that the image takes while it is empty.
func (f Format) GetMetadataBytes() int64 {
	return f.JournalBytes + f.InodeCount*InodeSize + f.CapacityBytes>>14 + 2*minReserveBytes
}

// HasLargeInodes reports whether the volume's inodes are known to have at least InodeSize bytes.
func (v *Volume) HasLargeInodes() bool { return v.hasLargeInodes.Load() }

// readInodeSize returns 0 in a container that has only the device's filesystem.
func (v *Volume) readInodeSize() int {
	const inodeSizeOffset = 0x58                 // That of s_inode_size in the superblock.
	device, _ := os.Open("/dev/" + v.deviceName) // A nil file fails the read.
	defer device.Close()                         //nolint:errcheck // It is only read.
	var size [2]byte
	_, _ = device.ReadAt(size[:], superblockOffset+inodeSizeOffset) // size stays 0 after a failure.
	return int(binary.LittleEndian.Uint16(size[:]))
}

// Create replaces the file at path by a new image with almost no free space, and opens it.
func Create(ctx context.Context, path string, format Format) (*Volume, error) {
	_ = os.Remove(path) // If it remains, createImage fails.
	err := createImage(path, format.CapacityBytes)
	if err == nil {
		err = formatImage(ctx, path, format)
	}
	var v *Volume
	if err == nil {
		v, err = Open(ctx, path)
	}
	if err == nil {
		v.CreateSpareInodes()
		err = errors.Join(v.AcknowledgeErrors(), v.reserveFreeBlocks(2*minReserveBytes))
		if err == nil {
			return v, nil
		}
		v.Close()
	}
	_ = os.Remove(path) // A leftover is deleted at the next start.
	return nil, fmt.Errorf("create %s: %w", path, err)
}

func createImage(path string, capacityBytes int64) error {
	image, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if flags, err := unix.IoctlGetUint32(int(image.Fd()), unix.FS_IOC_GETFLAGS); err == nil {
		// Others reject it.
		_ = unix.IoctlSetPointerInt(int(image.Fd()), unix.FS_IOC_SETFLAGS, int(flags|noCopyOnWrite))
	}
	err = errors.Join(image.Truncate(capacityBytes), fd.Fallocate(int(image.Fd()), 0, 0, BlockSize), image.Close())
	if errors.Is(err, unix.EOPNOTSUPP) {
		return errcode.Unsupported.Errorf("its filesystem has no fallocate; put the data directory on ext4 or XFS: %w",
			err)
	}
	return err
}

// reserveFreeBlocks moves all free blocks but leftBytes into the reservation file of a volume that has no other user.
func (v *Volume) reserveFreeBlocks(leftBytes int64) error {
	reservation, err := os.OpenFile(v.GetPath(reservationName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	err = v.writeSetting("reserved_clusters", 0)
	if freeBytes, _ := MeasureFilesystem(v.GetPath()); err == nil && freeBytes > leftBytes {
		err = fd.Fallocate(int(reservation.Fd()), 0, v.GetSpace().reservedBytes, freeBytes-leftBytes)
	}
	return errors.Join(err, reservation.Sync(), reservation.Close())
}

func formatImage(ctx context.Context, path string, format Format) error {
	program, err := findMkfs()
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, program, "-q", "-F", "-b", fmt.Sprint(BlockSize), "-I", fmt.Sprint(InodeSize),
		"-N", fmt.Sprint(format.InodeCount), "-m", "0", "-G", "1024", "-J", fmt.Sprint("size=",
			format.JournalBytes>>20),
		"-O", features, "-E", "lazy_itable_init=1,lazy_journal_init=1,nodiscard,num_backup_sb=0,packed_meta_blocks=1",
		path)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s failed; layers need free space and e2fsprogs 1.45 or later: %w: %s", program, err, output)
	}
	return nil
}

func findMkfs() (string, error) {
	for _, name := range []string{"mkfs.ext4", "/usr/sbin/mkfs.ext4", "/sbin/mkfs.ext4"} {
		if program, err := exec.LookPath(name); err == nil {
			return program, nil
		}
	}
	return "", errcode.Unsupported.Errorf("mkfs.ext4 is not on PATH; install e2fsprogs")
}
