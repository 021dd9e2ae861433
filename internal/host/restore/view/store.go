package view

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/object"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const (
	formatVersion = 2
	fileSuffix    = ".json"
)

// Store keeps the views of all mounts, in a file each, below Directory.
type Store struct{ Directory string }

// storedView has paths as bytes, because they need not be UTF-8. Version 1 has Step in place of Offsets.
type storedView struct {
	Version      int             `json:"version"`
	Base         []byte          `json:"base"`
	Grafts       []storedGraft   `json:"grafts"`
	StoredTimes  [][2]int64      `json:"stored_times"`
	Start        int64           `json:"start"`
	Step         int64           `json:"step,omitempty"`
	Offsets      []time.Duration `json:"offsets"`
	KeptPatterns []string        `json:"kept_patterns"`
	KeptBefore   [2]int64        `json:"kept_before"`
}

type storedGraft struct {
	Path []byte `json:"path"`
	Root []byte `json:"root"`
}

func encodeTime(value tree.Timestamp) [2]int64 {
	return [2]int64{value.Seconds, int64(value.Nanoseconds)}
}

func decodeTime(value [2]int64) tree.Timestamp {
	return tree.Timestamp{Seconds: value[0], Nanoseconds: uint32(value[1])}
}

func encodeView(source *View) ([]byte, error) {
	stored := storedView{
		Version: formatVersion, Base: source.Base[:], Start: source.Start.UnixNano(), Offsets: source.Offsets,
		KeptPatterns: source.KeptPatterns, KeptBefore: encodeTime(source.KeptBefore),
	}
	for _, graft := range source.Grafts {
		graft.Entry.Name = ""
		stored.Grafts = append(stored.Grafts, storedGraft{Path: []byte(graft.Path), Root: tree.EncodeRoot(graft.Entry)})
	}
	for _, value := range source.StoredTimes {
		stored.StoredTimes = append(stored.StoredTimes, encodeTime(value))
	}
	return json.Marshal(stored)
}

func decodeView(id ID, data []byte) (*View, error) {
	var stored storedView
	if err := json.Unmarshal(data, &stored); err != nil {
		return nil, errcode.Corrupt.Errorf("%w", err)
	}
	if stored.Version == 1 {
		stored.Offsets = NewUniformOffsets(len(stored.StoredTimes), time.Duration(stored.Step))
	} else if stored.Version != formatVersion {
		return nil, errcode.Unsupported.Errorf(
			"format version %d, and this release reads version %d: upgrade tine", stored.Version, formatVersion)
	}
	if len(stored.Base) != len(object.Digest{}) {
		return nil, errcode.Corrupt.Errorf("base %x is invalid", stored.Base)
	}
	if len(stored.Offsets) != len(stored.StoredTimes) || !slices.IsSorted(stored.Offsets) ||
		len(stored.Offsets) > 0 && stored.Offsets[0] <= 0 {
		return nil, errcode.Corrupt.Errorf("the offsets are not %d positive, sorted values", len(stored.StoredTimes))
	}
	decoded := &View{
		ID: id, Base: object.Digest(stored.Base), Start: time.Unix(0, stored.Start), Offsets: stored.Offsets,
		KeptPatterns: stored.KeptPatterns, KeptBefore: decodeTime(stored.KeptBefore),
	}
	for _, graft := range stored.Grafts {
		entry, err := tree.DecodeRoot(graft.Root)
		if err != nil {
			return nil, err
		}
		decoded.Grafts = append(decoded.Grafts, Graft{Path: string(graft.Path), Entry: entry})
	}
	for _, value := range stored.StoredTimes {
		decoded.StoredTimes = append(decoded.StoredTimes, decodeTime(value))
	}
	if !slices.IsSortedFunc(decoded.StoredTimes, CompareTimes) {
		return nil, errcode.Corrupt.Errorf("the stored times are not sorted")
	}
	return decoded, nil
}

func (s Store) getMountDirectory(prefix []byte) string {
	return filepath.Join(s.Directory, hex.EncodeToString(prefix))
}

func (s Store) getPath(id ID) string {
	return filepath.Join(s.getMountDirectory(id[:mountPrefixLength]), id.GetDirectoryName()[1:]+fileSuffix)
}

// Load returns a view, or an error that matches fs.ErrNotExist.
func (s Store) Load(id ID) (*View, error) {
	data, err := os.ReadFile(s.getPath(id))
	if err != nil {
		return nil, err
	}
	loaded, err := decodeView(id, data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", s.getPath(id), err)
	}
	return loaded, nil
}

// OpenSet loads the views of a mount.
func (s Store) OpenSet(mountID string) (*Set, error) {
	paths, err := os.ReadDir(s.getMountDirectory(getMountPrefix(mountID)))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var views []*View
	for _, path := range paths {
		name := path.Name()
		if id, isView := ParseDirectoryName("." + name[:max(len(name)-len(fileSuffix), 0)]); isView {
			loaded, err := s.Load(id)
			if err != nil {
				return nil, err
			}
			views = append(views, loaded)
		}
	}
	set := &Set{store: s, mountID: mountID}
	set.setViews(views)
	return set, nil
}

// DeleteSet removes the views of a mount.
func (s Store) DeleteSet(mountID string) error {
	return os.RemoveAll(s.getMountDirectory(getMountPrefix(mountID)))
}

func (s Store) save(saved *View) error {
	data, err := encodeView(saved)
	if err != nil {
		return err
	}
	path := s.getPath(saved.ID)
	for _, directory := range []string{s.Directory, filepath.Dir(path)} {
		err = os.Mkdir(directory, 0o700)
		if err == nil {
			err = fd.SyncDirectory(filepath.Dir(directory))
		}
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return fd.WriteDurably(path, data)
}
