package layer

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/fd"
	"github.com/nuvola-labs/tine/internal/layer/overlay"
)

// SelectMount follows Open, which adopts any mount of the overlay, and may have taken a job's bind mount.
// It adopts the one that was attached at path. If that is gone, the layer is not mounted, and with keepsOverlay
// the next Mount attaches the same overlay again.
func (l *Layer) SelectMount(path string, keepsOverlay bool) error {
	return l.useMount(func() error {
		if !l.mount.IsOpen() {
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
			l.detached = l.mount.Keep()
		}
		l.mount.Close()
		l.mount = own
		return nil
	})
}

// DetachOverlay removes the overlay at path of a layer that Open cannot open, if it has one. Unless a process has a
// file open for writing, the overlay's remaining users can no longer write.
func (m *Manager) DetachOverlay(id, path string, beforeDetach func()) error {
	table, err := overlay.ReadTable()
	mount := table.FindAt(m.getOverlayName(id), func(mountPoint string) bool { return mountPoint == path })
	if mount == nil {
		return err
	}
	defer mount.Close()
	if !mount.IsFailed() {
		err = mount.SetReadOnly(true)
	}
	beforeDetach()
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
