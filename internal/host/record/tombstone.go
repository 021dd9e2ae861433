package record

import (
	"os"
	"path/filepath"
	"strings"
)

const tombstoneSuffix = ".ended"

// A tombstone is an empty file that outlasts the record of a removed mount, until the catalog has released that.
// It is not flushed: the journal orders it before the deletion of the record, and its loss only leaks pins.

func (s Store) getTombstoneDirectory() string { return filepath.Join(s.directory, "tombstones") }

// SaveTombstone must follow the stage Removed, and precede DeleteMount.
func (s Store) SaveTombstone(mountID string) error {
	if err := os.MkdirAll(s.getTombstoneDirectory(), 0o700); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(s.getTombstoneDirectory(), mountID+tombstoneSuffix), nil, 0o600)
}

// ListTombstones returns the mount ids of the tombstones that can be listed.
func (s Store) ListTombstones() (mountIDs []string) {
	entries, _ := os.ReadDir(s.getTombstoneDirectory()) // The first tombstone creates the directory.
	for _, entry := range entries {
		if id, isTombstone := strings.CutSuffix(entry.Name(), tombstoneSuffix); isTombstone {
			mountIDs = append(mountIDs, id)
		}
	}
	return mountIDs
}

// DropTombstone undoes SaveTombstone.
func (s Store) DropTombstone(mountID string) error {
	return os.RemoveAll(filepath.Join(s.getTombstoneDirectory(), mountID+tombstoneSuffix))
}
