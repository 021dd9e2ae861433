package record

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/nuvola-labs/tine/internal/fd"
)

// The drain marker is an empty file whose name can override Host.IsDraining. It is created ahead, because a full disk
// may allow a rename but no new file.
const (
	inactiveMarker = "inactive"
	drainingMarker = "draining"
	resumingMarker = "resuming"
)

// applyDrainMarker overrides host.IsDraining as the marker says, and creates the marker if it is missing.
func (s Store) applyDrainMarker(host *Host) {
	hasMarker := func(name string) bool {
		_, err := os.Lstat(filepath.Join(s.directory, name))
		return err == nil
	}
	switch {
	case hasMarker(drainingMarker):
		host.IsDraining = true
	case hasMarker(resumingMarker):
		host.IsDraining = false
	case !hasMarker(inactiveMarker):
		_ = s.setDrainMarker(inactiveMarker) // A host must start on a full disk, and SetDraining tries again.
	}
}

// setDrainMarker gives the marker that name durably.
func (s Store) setDrainMarker(name string) error {
	path := filepath.Join(s.directory, name)
	for _, oldName := range []string{inactiveMarker, drainingMarker, resumingMarker} {
		if oldName == name {
			continue
		}
		err := s.renameWithReserve(filepath.Join(s.directory, oldName), path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	// Without a marker, the host's record applies as with an inactive one.
	if err := os.WriteFile(path, nil, 0o600); err != nil && name != inactiveMarker {
		return err
	}
	return fd.SyncDirectory(s.directory)
}
