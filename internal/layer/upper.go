package layer

import (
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
