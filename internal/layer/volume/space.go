package volume

import (
	"errors"
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// minReservedBlocks is the reserve that ext4 itself keeps for extent trees at writeback.
const minReservedBlocks = 4096

// Usage is a volume's space, apart from its fixed metadata.
type Usage struct {
	// UsedBytes includes data that is not yet written back.
	UsedBytes  int64
	TotalBytes int64
}

// GetUsage returns the current usage.
func (v *Volume) GetUsage() (Usage, error) {
	var stat unix.Statfs_t
	if err := unix.Fstatfs(v.root, &stat); err != nil {
		return Usage{}, os.NewSyscallError("fstatfs", err)
	}
	return Usage{UsedBytes: int64(stat.Blocks-stat.Bfree) * blockSize, TotalBytes: int64(stat.Blocks) * blockSize}, nil
}

// SetLimit makes every allocation that would take the used bytes over limitBytes fail with ENOSPC, for root too.
// Data that was accepted earlier is still written back. The limit lasts until the filesystem is unmounted.
func (v *Volume) SetLimit(usage Usage, limitBytes int64) error {
	reservedBlocks := max((usage.TotalBytes-limitBytes)/blockSize, minReservedBlocks)
	if err := os.WriteFile(v.getSysfsPath("reserved_clusters"), strconv.AppendInt(nil, reservedBlocks, 10), 0); err != nil {
		return fmt.Errorf("limit the volume's size, which needs /sys mounted read-write: %w", err)
	}
	return nil
}

// GetDelayedBytes returns the size of the accepted data that has no blocks yet.
func (v *Volume) GetDelayedBytes() (int64, error) {
	text, err := os.ReadFile(v.getSysfsPath("delayed_allocation_blocks"))
	if err != nil {
		return 0, err
	}
	blockCount, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
	return blockCount * blockSize, err
}

func (v *Volume) getSysfsPath(name string) string { return "/sys/fs/ext4/" + v.deviceName + "/" + name }

// Trim returns the volume's free blocks to the host's filesystem.
func (v *Volume) Trim() error {
	trimRange := struct{ start, length, minLength uint64 }{length: math.MaxUint64}
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(v.root), ioctlTrim, uintptr(unsafe.Pointer(&trimRange))); errno != 0 {
		return os.NewSyscallError("FITRIM", errno)
	}
	return nil
}

// AllocateJournal gives the whole journal of the image at path blocks on the host, so that a full host disk
// cannot fail a commit.
func AllocateJournal(path string) error {
	image, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	return errors.Join(allocateJournal(image, journalBytes), image.Close())
}

// GetAllocatedBytes returns the host space that the image at path occupies, less its journal.
func GetAllocatedBytes(path string) (int64, error) {
	var stat unix.Stat_t
	if err := unix.Stat(path, &stat); err != nil {
		return 0, fmt.Errorf("stat %s: %w", path, err)
	}
	return max(stat.Blocks*512-journalBytes, 0), nil
}
