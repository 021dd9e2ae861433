package record

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// Host is a host's identity. An empty data directory is a new host.
type Host struct {
	ID         string `json:"id"`
	ClusterID  string `json:"cluster_id"`
	IsDraining bool   `json:"draining"`
	// FlushBases are those of the last reconciliation.
	FlushBases []uint64 `json:"flush_bases,omitempty"`
	// DataDirectory is the absolute path at which a daemon last served this record. A copy has that of its original.
	DataDirectory string `json:"data_directory,omitempty"`

	formatVersion int
}

// Store is the records in one data directory.
type Store struct {
	directory string
	mounts    Directory
	ids       *mountIDs
}

// WithMountDirectory returns a Store that keeps the records of its mounts in mounts.
func (s Store) WithMountDirectory(mounts Directory) Store {
	s.mounts = mounts
	return s
}

// Open prepares the data directory, and returns the host's identity, which it creates on first use.
func Open(dataDirectory, clusterID string) (Store, Host, error) {
	s := Store{directory: dataDirectory, ids: loadMountIDs(filepath.Join(dataDirectory, "last-mounts"))}
	s.mounts = localDirectory{s}
	if err := os.MkdirAll(s.getMountDirectory(), 0o700); err != nil {
		return s, Host{}, err
	}
	host, err := LoadHost(dataDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		host = Host{ID: strings.ToLower(rand.Text()), ClusterID: clusterID, formatVersion: hostFormatVersion}
		host.DataDirectory, err = filepath.Abs(dataDirectory)
		err = errors.Join(err, s.SaveHost(host), fd.SyncDirectory(filepath.Dir(dataDirectory)))
	}
	if err == nil && host.ClusterID != clusterID {
		err = errcode.FailedPrecondition.Errorf(
			"data directory %s belongs to cluster %s, but the certificate to cluster %s: use another data directory",
			dataDirectory, host.ClusterID, clusterID)
	}
	if err == nil {
		s.applyDrainMarker(&host)
		s.fillReserve()
	}
	return s, host, err
}

// LoadHost reads the host.json of dataDirectory, and changes nothing there.
func LoadHost(dataDirectory string) (host Host, err error) {
	err = readFile(Store{directory: dataDirectory}.getHostPath(), &host)
	return host, err
}

func (s Store) getHostPath() string { return filepath.Join(s.directory, "host.json") }

// SaveHost replaces the host's record durably.
func (s Store) SaveHost(host Host) error { return writeDurably(s.getHostPath(), host) }

// Deadline is the end of the grace window, for the next worker of the same FUSE connection.
type Deadline struct {
	SinceBoot time.Duration `json:"since_boot"`
	Grace     time.Duration `json:"grace"`
}

// SaveDeadline writes the deadline to path, with no flush.
func SaveDeadline(path string, deadline Deadline) error { return writeHint(path, deadline) }

// LoadDeadline returns the deadline at path, or one that has passed if none can be read.
func LoadDeadline(path string) Deadline {
	var deadline Deadline
	if readFile(path, &deadline) != nil {
		return Deadline{}
	}
	return deadline
}
