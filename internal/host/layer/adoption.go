package layer

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// SelectMount follows Open, which adopts any mount of the overlay, and may have taken a job's bind mount.
// It adopts the one that was attached at path. If that is gone, the layer is not mounted, and with keepsOverlay
// the next Mount attaches the same overlay again.
func (l *Layer) SelectMount(path string, keepsOverlay bool) error {
	return l.useMount(func() error {
		if !l.mount.IsOpen() {
			if !keepsOverlay {
				l.unregisterOverlay()
			}
			return nil
		}
		if current, _ := os.Readlink(fd.GetPath(l.mount.GetDescriptor())); current == path {
			return nil
		}
		own, err := l.findMountAt(path)
		if err != nil {
			return err
		}
		if own == nil && keepsOverlay {
			l.detached = l.manager.registry.Find(l.getOverlayName())
		} else if own == nil {
			l.unregisterOverlay()
		}
		l.mount.Close()
		l.mount = own
		return nil
	})
}

// DetachOverlay removes the overlay at path of a layer that Open cannot open, if it has one. Unless a process has a
// file open for writing, the overlay's remaining users can no longer write.
func (m *Manager) DetachOverlay(id, path string, beforeDetach func(overlayDevice uint64)) error {
	name := m.getOverlayName(id)
	defer m.registry.Remove(name)
	table, err := overlay.ReadTable()
	mount := table.FindAt(name, func(mountPoint string) bool { return mountPoint == path })
	isAtPath := mount.IsOpen()
	if !isAtPath {
		mount = m.registry.Find(name)
	}
	defer mount.Close()
	if mount.IsOpen() && !mount.IsFailed() {
		err = errors.Join(err, mount.SetReadOnly(true))
	}
	if !isAtPath {
		return err
	}
	beforeDetach(uint64(mount.GetSuperblock()))
	return errors.Join(err, mount.Detach())
}

func (l *Layer) findMountAt(path string) (*overlay.Mount, error) {
	table, err := overlay.ReadTable()
	if err != nil {
		return nil, err
	}
	name := l.getOverlayName()
	directory, err := os.OpenFile(path, unix.O_PATH|unix.O_NOFOLLOW, 0)
	if errors.Is(err, fs.ErrNotExist) {
		// Only a rename of a parent takes a mount elsewhere, and its directory goes with it.
		return table.FindAt(name, func(other string) bool { return filepath.Base(other) == filepath.Base(path) }), nil
	} else if err == nil {
		_ = directory.Close() // It was opened with O_PATH.
	}
	return table.FindAt(name, func(other string) bool { return other == path }), nil
}
