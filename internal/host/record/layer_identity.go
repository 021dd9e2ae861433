package record

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// layerIdentity is stored twice: in the layer directory, and beside the records of the mounts whose layers are there.
type layerIdentity struct {
	ID string `json:"id"`
}

// readLayerIdentity returns an empty ID if path does not exist.
func readLayerIdentity(path string) (layerIdentity, error) {
	var identity layerIdentity
	if err := readFile(path, &identity); !errors.Is(err, fs.ErrNotExist) {
		return identity, err
	}
	return identity, nil
}

// CheckLayerDirectory fails, and writes nothing, unless directory is the one that holds the layers of the recorded
// mounts. A host with no mounts accepts any directory, since that may be a disk that is wiped at every boot.
func (s Store) CheckLayerDirectory(directory string) (hasMounts bool, err error) {
	expectedPath := filepath.Join(s.directory, "layers.json")
	actualPath := filepath.Join(directory, "identity.json")
	expected, expectedErr := readLayerIdentity(expectedPath)
	actual, actualErr := readLayerIdentity(actualPath)
	mounts, mountErr := s.ListMounts()
	if err := errors.Join(expectedErr, actualErr, mountErr); err != nil {
		return false, err
	}
	maps.DeleteFunc(mounts, func(_ string, stage Stage) bool { return stage == Requested || stage.IsEnded() })
	hasMounts = len(mounts) > 0
	switch {
	case expected.ID != "" && expected == actual:
		return hasMounts, nil
	// Release 0.1.0 wrote no identity, but never left its layer directory empty.
	case hasMounts && isEmptyDirectory(directory):
		return false, errcode.FailedPrecondition.Errorf(
			"the layer directory %s is empty, but %d mounts have their changes there: mount its filesystem, "+
				"or delete %s if that is lost for good", directory, len(mounts), s.getMountDirectory())
	case hasMounts && expected.ID != "":
		return false, errcode.FailedPrecondition.Errorf(
			"the layer directory %s has identity %q, but %d mounts have their changes in the one with identity %q: "+
				"mount that filesystem there, or delete %s to use this one",
			directory, actual.ID, len(mounts), expected.ID, expectedPath)
	}
	if actual.ID == "" {
		actual.ID = strings.ToLower(rand.Text())
		if err := errors.Join(os.MkdirAll(directory, 0o700), writeDurably(actualPath, actual)); err != nil {
			return false, err
		}
	}
	return hasMounts, writeDurably(expectedPath, actual)
}

func isEmptyDirectory(path string) bool {
	entries, _ := os.ReadDir(path) // A directory that cannot be read proves nothing either.
	return !slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() != "lost+found" })
}
