package record

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// The drain marker is an empty file whose name can override Host.IsDraining. It is created ahead, because a full disk
// may allow a rename but no new file.
const (
	inactiveMarker = "inactive"
	drainingMarker = "draining"
	resumingMarker = "resuming"
)

func (s Store) hasMarker(name string) bool {
	_, err := os.Lstat(filepath.Join(s.directory, name))
	return err == nil
}

// applyDrainMarker overrides host.IsDraining as the marker or else overrideMode says, and creates a missing marker.
func (s Store) applyDrainMarker(host *Host) {
	host.IsDraining = host.IsDraining != hasOverride(s.getHostPath())
	switch {
	case s.hasMarker(drainingMarker):
		host.IsDraining = true
	case s.hasMarker(resumingMarker):
		host.IsDraining = false
	case !s.hasMarker(inactiveMarker):
		_ = s.setDrainMarker(inactiveMarker) // A host must start on a full disk, and SetDraining tries again.
	}
}

// overrideDraining records isDraining durably on a disk that is too full to replace the host's record.
func (s Store) overrideDraining(isDraining bool) error {
	name := resumingMarker
	if isDraining {
		name = drainingMarker
	}
	err := s.setDrainMarker(name)
	if errcode.Classify(err) != errcode.NoSpace {
		return err
	}
	var saved Host
	if err := readFile(s.getHostPath(), &saved); err != nil {
		return err
	}
	if err := setOverride(s.getHostPath(), saved.IsDraining != isDraining); err != nil {
		return err
	}
	for _, name := range []string{drainingMarker, resumingMarker} { // Either would take precedence.
		if err := os.RemoveAll(filepath.Join(s.directory, name)); err != nil {
			return err
		}
	}
	return fd.SyncDirectory(s.directory)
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
