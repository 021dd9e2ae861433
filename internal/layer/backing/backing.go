// Package backing keeps the layers' sparse images on a filesystem whose free blocks no other program can take.
//
// That is an ext4 filesystem in one image, as large as the host's. A mask file inside it occupies every block that is
// a hole in the image, so any block that it can allocate has a host block already. Grow and Shrink move blocks out of
// and into the mask. See journal/full-host-disk.md.
package backing

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/layer/fd"
	"github.com/nuvola-labs/tine/internal/layer/volume"
)

const (
	// ImageName is the image's name in the layer directory.
	ImageName = "backing.img"
	maskName  = "mask"
	// reserveBytes replaces ext4's default of up to 512 MiB, all of which would need host blocks.
	reserveBytes = 4 << 20
)

// Filesystem holds the images of one layer directory. Only Grow and Shrink must not be called concurrently.
type Filesystem struct {
	directory string
	// volume, image and mask are nil if directory is a filesystem of its own, and so is used as it is.
	volume      *volume.Volume
	image, mask *os.File
	// announcedMaskBytes is the mask's size after an announced Shrink, or 0.
	announcedMaskBytes atomic.Int64
}

// Open opens the filesystem of directory, and shares it if it is mounted. It fails with fs.ErrNotExist before Create.
func Open(ctx context.Context, directory string) (*Filesystem, error) {
	path := filepath.Join(directory, ImageName)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) && isWholeFilesystem(directory) {
		return &Filesystem{directory: directory}, nil
	}
	return openImage(ctx, directory, path)
}

// isWholeFilesystem is false for a bind mount of a subdirectory, such as a container's volume.
func isWholeFilesystem(directory string) bool {
	root, err := unix.Open(directory, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer fd.Close(root)
	id, _ := fd.GetMountID(root)                // No mount has the ID 0.
	path, _ := filepath.EvalSymlinks(directory) // No mount has an empty path.
	mounts, _ := mountinfo.GetMounts(func(mount *mountinfo.Info) (skip, stop bool) { return mount.ID != id, mount.ID == id })
	return len(mounts) == 1 && mounts[0].Mountpoint == path && mounts[0].Root == "/"
}

func openImage(ctx context.Context, directory, path string) (*Filesystem, error) {
	// A discard would punch a hole in the image.
	opened, err := volume.OpenWithOptions(ctx, path, "nodiscard")
	if err != nil {
		return nil, err
	}
	f := &Filesystem{directory: directory, volume: opened}
	f.image, err = os.OpenFile(path, os.O_RDWR, 0)
	if err == nil {
		f.mask, err = os.OpenFile(f.GetPath(maskName), os.O_RDWR|os.O_CREATE, 0o600)
	}
	if errors.Is(err, unix.EROFS) { // The filesystem has failed, and its layers must still be made read-only.
		f.mask, err = os.Open(f.GetPath(maskName))
	}
	if err != nil {
		f.Close()
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	return f, nil
}

// Configure must precede any allocation in the filesystem. Open leaves it out, because it waits for the lock of sysfs.
func (f *Filesystem) Configure() error {
	if !f.IsNested() {
		return nil
	}
	return errors.Join(f.volume.Configure(), f.volume.SetReserve(reserveBytes))
}

// Close drops this reference. The filesystem is unmounted once no loop device has an image in it.
func (f *Filesystem) Close() {
	if f.IsNested() {
		_, _ = f.mask.Close(), f.image.Close() // Neither has buffered data.
		f.volume.Close()
	}
}

// IsNested is false if the layer directory is a filesystem of its own. Grow and Shrink then do nothing.
func (f *Filesystem) IsNested() bool { return f.volume != nil }

// GetPath returns a path below the filesystem's root, which is valid until Close.
func (f *Filesystem) GetPath(elements ...string) string {
	root := f.directory
	if f.IsNested() {
		root = fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), f.volume.Root())
	}
	return filepath.Join(root, filepath.Join(elements...))
}

// Space describes the filesystem and the host's.
type Space struct {
	// FreeBytes are allocated on the host, and HostFreeBytes are what Grow could add.
	FreeBytes, HostFreeBytes int64
	HostTotalBytes           int64
	IsResizable              bool
	// IsShrinking means that the free bytes may be too low, because blocks on their way to the host count for neither.
	IsShrinking bool
}

// GetSpace returns the current space. A filesystem that cannot be measured has none.
func (f *Filesystem) GetSpace() Space {
	announcedBytes := f.announcedMaskBytes.Load()
	freeBytes, totalBytes := MeasureFilesystem(f.directory)
	if !f.IsNested() {
		return Space{FreeBytes: freeBytes, HostTotalBytes: totalBytes}
	}
	space := Space{HostFreeBytes: min(freeBytes, getSize(f.mask)), HostTotalBytes: totalBytes, IsResizable: true}
	maskingBytes := max(announcedBytes-getSize(f.mask), 0)
	freeBytes, _ = MeasureFilesystem(f.GetPath())
	space.FreeBytes, space.IsShrinking = freeBytes-maskingBytes, announcedBytes > 0
	return space
}

// MeasureFilesystem returns the space of the filesystem of path, or zeros.
func MeasureFilesystem(path string) (freeBytes, totalBytes int64) {
	var stat unix.Statfs_t
	_ = unix.Statfs(path, &stat) // It stays zero.
	return int64(stat.Bavail) * stat.Bsize, int64(stat.Blocks) * stat.Bsize
}

func getSize(file *os.File) int64 {
	var stat unix.Stat_t
	_ = unix.Fstat(int(file.Fd()), &stat) // It stays zero.
	return stat.Size
}
