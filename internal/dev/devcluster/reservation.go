package devcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// reservation names the cluster that owns a port.
//
// A cluster on a filesystem that is mounted in a private mount namespace looks deleted from every other namespace.
// So a missing directory proves a deletion only if it is missing from the filesystem on which its creator saw it.
type reservation struct {
	// Directory is absolute. It is bytes because a path need not be valid UTF-8; Name is its readable form.
	Directory []byte `json:"directory"`
	Name      string `json:"name"`
	// Devices holds the device number of Directory, and of each of its ancestors up to the root.
	Devices []uint64 `json:"devices"`
}

func encodeReservation(clusterDirectory string) ([]byte, error) {
	path := clusterDirectory
	r := reservation{Directory: []byte(path), Name: clusterDirectory}
	for {
		var status unix.Stat_t
		if err := unix.Stat(path, &status); err != nil {
			return nil, fmt.Errorf("stat %s: %w", path, err)
		}
		r.Devices = append(r.Devices, status.Dev)
		if path == filepath.Dir(path) {
			return json.Marshal(r)
		}
		path = filepath.Dir(path)
	}
}

// isClusterDeleted returns false if the cluster exists, or may exist on a filesystem that this process does not see.
func (r *reservation) isClusterDeleted() bool {
	path := string(r.Directory)
	for depth, device := range r.Devices {
		var status unix.Stat_t
		err := unix.Stat(path, &status)
		if !errors.Is(err, fs.ErrNotExist) {
			return err == nil && depth > 0 && status.Dev == device
		}
		path = filepath.Dir(path)
	}
	return false
}

// removeStaleReservations frees the ports of deleted clusters. It needs the lock of registry.
func removeStaleReservations(registry string) error {
	entries, err := os.ReadDir(registry)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		path := filepath.Join(registry, entry.Name())
		if !isReservationStale(path) {
			continue
		}
		if err := os.Remove(path); err != nil {
			return fmt.Errorf("release port %s: %w", entry.Name(), err)
		}
	}
	return nil
}

func isReservationStale(path string) bool {
	content, err := os.ReadFile(path)
	if err != nil {
		return false
	}
	var r reservation
	// A record is incomplete only if its writer failed, and then no cluster has the port.
	return json.Unmarshal(content, &r) != nil || r.isClusterDeleted()
}
