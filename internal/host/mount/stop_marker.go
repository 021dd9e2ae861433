package mount

import (
	"errors"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const stopMarkerPrefix = "unsynced-"

// StopMarkers is the runtime directory. It has an empty file for each mount that a stop has detached, until a sync of
// its layer has succeeded. Without the overlay, nothing else would show the next start that the layer has rolled back.
type StopMarkers string

func (s StopMarkers) getPath(mountID string) string {
	return filepath.Join(string(s), stopMarkerPrefix+mountID)
}

func (s StopMarkers) create(mountID string) error {
	return os.WriteFile(s.getPath(mountID), nil, 0o600)
}

// Remove deletes the marker of mountID, if that exists.
func (s StopMarkers) Remove(mountID string) error { return os.RemoveAll(s.getPath(mountID)) }

// List returns the ids of the mounts that have a marker.
func (s StopMarkers) List() (mountIDs []string, err error) {
	names, err := fd.ReadNamesAt(unix.AT_FDCWD, string(s))
	for _, name := range names {
		if id, isMarker := strings.CutPrefix(name, stopMarkerPrefix); isMarker {
			mountIDs = append(mountIDs, id)
		}
	}
	return mountIDs, err
}

func (g *Manager) getStopMarkers() StopMarkers { return StopMarkers(filepath.Dir(g.SealedPath)) }

// recoverStopMarkers records a rollback for each mount whose sync the last stop did not confirm.
func (g *Manager) recoverStopMarkers() error {
	ids, err := g.getStopMarkers().List()
	for _, id := range ids {
		markerErr := g.recordRollback(id)
		if markerErr == nil {
			markerErr = g.getStopMarkers().Remove(id)
		}
		err = errors.Join(err, markerErr)
	}
	return err
}
