package layer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/host/layer/volume"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// Release 0.1.0 gave each layer an image in imagesDirectory, and kept unused ones in poolDirectory. Both are in the
// legacy volume, or in Config.Directory if that was a filesystem of its own. The layers are used where they are.
const (
	legacyImageName     = "backing.img"
	poolDirectory       = "pool"
	adoptionParallelism = 16
)

// openLegacy adopts the images of release 0.1.0. They are sparse, and their filesystem may have no more free blocks
// than they have holes, so they get those blocks before a reserve or a headroom takes them.
func (m *Manager) openLegacy(ctx context.Context) (err error) {
	root := m.config.Directory
	if exists(m.getPath(legacyImageName)) {
		m.legacy, err = m.openImage(ctx, m.getPath(legacyImageName), nil)
		if err == nil {
			err = m.legacy.recordWrites()
		}
		if err != nil {
			return err
		}
		root = m.legacy.GetPath()
		m.deleteScratchImages(root)
	}
	// Until the pool is gone, each start repeats the adoption.
	if pool := filepath.Join(root, poolDirectory); exists(pool) {
		err = visitImages(ctx, pool, recoverPooledImage)
		// The blocks of the deleted images are free after a commit.
		err = errors.Join(err, fd.SyncDirectory(pool))
		err = errors.Join(err, visitImages(ctx, filepath.Join(root, imagesDirectory), adoptImage))
		if err == nil {
			err = os.Remove(pool)
		}
		if err != nil {
			m.config.Logger.Warn("cannot adopt an image of an earlier release; it is kept", "error", err)
		}
	}
	if m.legacy == nil {
		return nil
	}
	if err := m.legacy.Configure(volume.NoLimit); err != nil {
		return err
	}
	_ = m.legacy.Resize(-volume.NoLimit) // A failure only wastes space. It grows when one of its images does.
	return nil
}

// visitImages calls visit for each file in directory, and goes on after an error.
func visitImages(ctx context.Context, directory string, visit func(context.Context, string) error) error {
	names, err := fd.ReadNamesAt(unix.AT_FDCWD, directory)
	var group errgroup.Group
	group.SetLimit(adoptionParallelism)
	for _, name := range names {
		group.Go(func() error {
			if err := visit(ctx, filepath.Join(directory, name)); err != nil {
				return fmt.Errorf("%s/%s: %w", filepath.Base(directory), name, err)
			}
			return nil
		})
	}
	return errors.Join(err, group.Wait())
}

// recoverPooledImage deletes an unused image. A power loss can undo the rename that took an image from the pool, so
// the record inside decides.
func recoverPooledImage(ctx context.Context, path string) error {
	opened, err := volume.Open(ctx, path)
	if err != nil {
		return err
	}
	stored, err := readRecord(opened.Root())
	opened.Close()
	if errors.Is(err, errNoRecord) {
		return errors.Join(os.Truncate(path, 0), os.Remove(path))
	} else if err != nil {
		return err
	}
	root := filepath.Dir(filepath.Dir(path))
	return renameExclusively(path, filepath.Join(root, imagesDirectory, stored.ID+imageSuffix))
}

func adoptImage(ctx context.Context, path string) error {
	opened, err := volume.Open(ctx, path)
	if err != nil {
		return err
	}
	defer opened.Close()
	if !opened.WasMounted {
		if err := opened.ReserveFreeBlocks(); err != nil {
			return err
		}
	}
	return opened.Configure(volume.NoLimit)
}

func (m *Manager) hasLegacyImage() bool {
	used, err := fd.ReadNamesAt(m.legacy.Root(), imagesDirectory)
	return len(used) > 0 || err != nil && !errors.Is(err, unix.ENOENT) || exists(m.legacy.GetPath(poolDirectory)) ||
		m.legacy.GetFailure() != nil
}

// deleteEmptyLegacy deletes the legacy volume after its last image.
func (m *Manager) deleteEmptyLegacy() error {
	if m.legacy == nil || m.hasLegacyImage() {
		return nil
	}
	m.legacy.close()
	m.legacy = nil
	return os.Remove(m.getPath(legacyImageName))
}
