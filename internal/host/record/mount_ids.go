package record

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/nuvola-labs/tine/internal/protocol/limits"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
)

// mountIDs numbers the mounts of this process, and keeps the highest id of each recent series whose mount has
// ended. A restored catalog still has the mounts that were released since its backup, and learns from these ids that
// the disk has had them.
//
// Each such id is the name of an empty file in directory, so a rename updates it, on a full disk too. That is not
// flushed: the journal orders it before the record's deletion, and an older name only leaks pins after a restore.
type mountIDs struct {
	directory string
	series    string

	// creationMutex guards count, and is held until a new id has its record. So no id is saved before all lower ones
	// have had theirs.
	creationMutex sync.Mutex
	count         uint64

	mutex        sync.Mutex
	lastBySeries map[string]string
}

// loadMountIDs keeps the newest series that can be read, and leaves room for the one that it starts.
func loadMountIDs(directory string) *mountIDs {
	ids := &mountIDs{directory: directory, series: naming.NewMountSeries(), lastBySeries: map[string]string{}}
	_ = os.Mkdir(directory, 0o700) // A host must start on a full disk.
	entries, _ := os.ReadDir(directory)
	var files []fs.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			files = append(files, info)
		}
	}
	slices.SortFunc(files, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	for _, file := range files {
		series := naming.GetMountSeries(file.Name())
		if ids.lastBySeries[series] == "" && len(ids.lastBySeries) < limits.MaxMountSeriesCount/2 {
			ids.lastBySeries[series] = file.Name()
		} else {
			_ = os.Remove(filepath.Join(directory, file.Name())) // The next start tries again.
		}
	}
	return ids
}

// create calls createRecord with a new id.
func (i *mountIDs) create(createRecord func(id string) error) error {
	i.creationMutex.Lock()
	defer i.creationMutex.Unlock()
	i.count++
	return createRecord(naming.NewMountID(i.series, i.count))
}

// saveEnded follows the end of the mount id. It does not fail, since a removal must work on a full disk.
func (i *mountIDs) saveEnded(id string) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	series := naming.GetMountSeries(id)
	lastID := i.lastBySeries[series]
	if series == "" || id <= lastID {
		return
	}
	path := filepath.Join(i.directory, id)
	if lastID == "" || os.Rename(filepath.Join(i.directory, lastID), path) != nil {
		_ = os.WriteFile(path, nil, 0o600)
	}
	i.lastBySeries[series] = id
}

// ListLastMountIDs returns controlv1.ReconcileRequest.LastMountIds.
func (s Store) ListLastMountIDs() []string {
	s.ids.mutex.Lock()
	defer s.ids.mutex.Unlock()
	ids := slices.Collect(maps.Values(s.ids.lastBySeries))
	return ids[:min(len(ids), limits.MaxMountSeriesCount)]
}
