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

// Usage is a volume's space, apart from its fixed metadata.
type Usage struct {
	// UsedBytes includes data that is not yet written back.
	UsedBytes  int64
	TotalBytes int64
	// InodeCount is the number of inodes in use.
	InodeCount, FreeInodeCount int64
}

// GetUsage returns the current usage.
func (v *Volume) GetUsage() (Usage, error) {
	v.maskMutex.Lock()
	defer v.maskMutex.Unlock()
	usage, _, err := v.getUsageLocked()
	return usage, err
}

func (v *Volume) getUsageLocked() (usage Usage, maskBytes int64, err error) {
	var stat unix.Statfs_t
	if err := unix.Fstatfs(v.root, &stat); err != nil {
		return Usage{}, 0, os.NewSyscallError("fstatfs", err)
	}
	var mask unix.Stat_t
	if err := unix.Fstatat(v.root, MaskName, &mask, 0); err != nil && !errors.Is(err, unix.ENOENT) {
		return Usage{}, 0, os.NewSyscallError("fstatat", err)
	}
	maskBytes = mask.Blocks * 512
	return Usage{
		UsedBytes: int64(stat.Blocks-stat.Bfree)*BlockSize - maskBytes, TotalBytes: int64(stat.Blocks) * BlockSize,
		InodeCount: int64(stat.Files - stat.Ffree), FreeInodeCount: int64(stat.Ffree),
	}, maskBytes, nil
}

// SetDirtyLimit makes writers wait for writeback while the volume has more than byteCount bytes of dirty data.
// 0 removes the limit. It needs Linux 6.2, and stays with the loop device after the volume is unmounted.
func (v *Volume) SetDirtyLimit(byteCount int64) error {
	write := func(name string, value int64) error {
		return os.WriteFile(v.getWritebackPath(name), strconv.AppendInt(nil, value, 10), 0)
	}
	if byteCount == 0 {
		return errors.Join(write("strict_limit", 0), write("max_ratio", 100))
	}
	return errors.Join(write("max_bytes", byteCount), write("strict_limit", 1))
}

// HasDirtyLimit reports whether SetDirtyLimit is in force.
func (v *Volume) HasDirtyLimit() bool {
	text, _ := os.ReadFile(v.getWritebackPath("strict_limit")) // A kernel without the file has no limit.
	return strings.TrimSpace(string(text)) == "1"
}

func (v *Volume) getWritebackPath(name string) string {
	return "/sys/block/" + v.deviceName + "/bdi/" + name
}

// SetReserve keeps byteCount free bytes from all but ext4's own extent trees, until the filesystem is unmounted.
func (v *Volume) SetReserve(byteCount int64) error {
	return v.writeSetting("reserved_clusters", byteCount/BlockSize)
}

// GetWrittenBytes returns the size of the completed writes to the image since the volume was mounted.
func (v *Volume) GetWrittenBytes() (int64, error) {
	kibibytes, err := v.readSetting("session_write_kbytes")
	return kibibytes << 10, err
}

func (v *Volume) readSetting(name string) (int64, error) {
	text, err := os.ReadFile("/sys/fs/ext4/" + v.deviceName + "/" + name)
	if err != nil {
		return 0, err
	}
	return strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
}

func (v *Volume) writeSetting(name string, value int64) error {
	if err := os.WriteFile("/sys/fs/ext4/"+v.deviceName+"/"+name, strconv.AppendInt(nil, value, 10), 0); err != nil {
		return fmt.Errorf("configure the volume, which needs /sys mounted read-write: %w", err)
	}
	return nil
}

// Trim punches the volume's free blocks out of its image. It finds those that a power loss kept from being discarded.
func (v *Volume) Trim() error {
	trimRange := struct{ start, length, minLength uint64 }{length: math.MaxInt64}
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(v.root), ioctlTrim, uintptr(unsafe.Pointer(&trimRange))); errno != 0 {
		return os.NewSyscallError("FITRIM", errno)
	}
	return nil
}

// GetUnbackedBytes returns the space that the image at path still needs for usage, apart from Geometry.GetMetadataBytes.
func GetUnbackedBytes(path string, usage Usage) (int64, error) {
	allocatedBytes, err := GetAllocatedBytes(path)
	return max(usage.UsedBytes+usage.InodeCount*InodeSize-allocatedBytes, 0), err
}

// GetTreeBytes returns the space for the extent tree of an image with dataBytes, in the filesystem that holds it.
// It allows for an extent of 12 bytes for each block, in leaves that are less than half full.
func GetTreeBytes(dataBytes int64) int64 { return dataBytes / 128 }

// GetAllocatedBytes returns the host space that the image at path occupies.
func GetAllocatedBytes(path string) (int64, error) {
	var stat unix.Stat_t
	if err := unix.Stat(path, &stat); err != nil {
		return 0, fmt.Errorf("stat %s: %w", path, err)
	}
	return stat.Blocks * 512, nil
}
