package backing

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/layer/fd"
	"github.com/nuvola-labs/tine/internal/layer/volume"
)

const (
	// maxCapacityBytes bounds the block bitmaps that Create writes, to 64 MiB.
	maxCapacityBytes = 2 << 40
	maxInodeCount    = 32768
	minJournalBytes  = 4 << 20
	maxJournalBytes  = 32 << 20
	// initialFreeBytes stay out of the mask, for its extent tree and the first directories.
	initialFreeBytes = 1 << 20
	// noCopyOnWrite is FS_NOCOW_FL, without which btrfs needs a new block for every write.
	noCopyOnWrite = 0x00800000
)

// Create makes the filesystem of directory, with almost no free space. A crash leaves all of it or none.
func Create(ctx context.Context, directory string) (*Filesystem, error) {
	path := filepath.Join(directory, ImageName)
	temporaryPath := path + ".new"
	if err := os.Remove(temporaryPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	_, hostBytes := MeasureFilesystem(directory)
	if err := formatImage(ctx, temporaryPath, min(hostBytes, maxCapacityBytes)); err != nil {
		return nil, errors.Join(fmt.Errorf("format %s: %w", path, err), os.Remove(temporaryPath))
	}
	f, err := openImage(ctx, directory, temporaryPath)
	if err != nil {
		return nil, err
	}
	if err = f.Configure(); err == nil {
		err = f.extendMask(0, f.GetSpace().FreeBytes-initialFreeBytes)
	}
	if err == nil {
		err = os.Rename(temporaryPath, path)
	}
	if err = errors.Join(err, fd.SyncDirectory(directory)); err != nil {
		f.Close()
		return nil, fmt.Errorf("create %s: %w", path, err)
	}
	return f, nil
}

func formatImage(ctx context.Context, path string, capacityBytes int64) error {
	image, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if flags, err := unix.IoctlGetUint32(int(image.Fd()), unix.FS_IOC_GETFLAGS); err == nil {
		_ = unix.IoctlSetPointerInt(int(image.Fd()), unix.FS_IOC_SETFLAGS, int(flags|noCopyOnWrite)) // Other filesystems refuse it.
	}
	err = errors.Join(image.Truncate(capacityBytes), unix.Fallocate(int(image.Fd()), 0, 0, volume.BlockSize), image.Close())
	if errors.Is(err, unix.EOPNOTSUPP) {
		return errcode.Unsupported.Errorf("its filesystem has no fallocate; put the data directory on ext4 or XFS: %w", err)
	} else if err != nil {
		return err
	}
	return volume.FormatImage(ctx, path, volume.Format{
		InodeCount:   min(capacityBytes>>18, maxInodeCount),
		JournalBytes: min(max(capacityBytes/128, minJournalBytes), maxJournalBytes),
	})
}
