package layer

import (
	"errors"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// ListUpper returns the names that the layer itself has in the directory at path, whiteouts included.
func (l *Layer) ListUpper(path string) (names []string, err error) {
	err = l.useUpperEntry(path, func(directory int) error {
		names, err = fd.ReadNames(directory)
		return err
	})
	if fd.IsReplaced(err) {
		return nil, nil
	}
	return names, err
}

// HasUpperEntry reports whether the layer itself has an entry at path. It breaks no lease and causes no event.
func (l *Layer) HasUpperEntry(path string) (bool, error) {
	err := l.useVolume(func() error {
		descriptor, err := fd.OpenPathBeneath(l.root, overlay.UpperDirectory+"/"+path)
		if err == nil {
			fd.Close(descriptor)
		}
		return err
	})
	switch {
	case errors.Is(err, unix.ELOOP): // The entry is a symlink, or is below one.
		return true, nil
	case fd.IsReplaced(err):
		return false, nil
	}
	return err == nil, err
}

// protectionAttribute is where overlayfs keeps the immutable and append-only flags that were set through a mount.
const protectionAttribute = "trusted.overlay.protattr"

// HasJobFlag reports whether a job has made the entry at path immutable or append-only.
func (l *Layer) HasJobFlag(path string) (hasFlag bool, err error) {
	err = l.useUpperEntry(path, func(descriptor int) error {
		_, err := unix.Fgetxattr(descriptor, protectionAttribute, nil)
		return err
	})
	if fd.IsReplaced(err) || errors.Is(err, unix.ENODATA) {
		return false, nil
	}
	return err == nil, err
}
