package layer

import (
	"errors"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/fd"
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
