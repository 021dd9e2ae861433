package mount

import (
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/job/jobpath"
)

// mountTable holds a host's mounts. Its mutex is the last in the lock order.
type mountTable struct {
	mutex sync.Mutex
	// byID also has the mounts that are unmounted, until their layers are deleted.
	byID map[string]*Mount
	// byPath has a nil value for a path that a running call has reserved.
	byPath map[string]*Mount

	jobPaths *jobpath.Registry
}

// findEnclosing returns the entry at or above the absolute path. It needs the mutex.
func (t *mountTable) findEnclosing(path string) (mountPath string, m *Mount) {
	for path = filepath.Clean(path); path != ""; path = path[:strings.LastIndexByte(path, '/')] {
		if m, isUsed := t.byPath[path]; isUsed {
			return path, m
		}
	}
	return "", nil
}

// findByPath returns the mount that contains the absolute path, or nil.
func (t *mountTable) findByPath(path string) *Mount {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, m := t.findEnclosing(path)
	return m
}

// findMountPath returns the path at or above path of a mount, which may still be being made, or "".
func (t *mountTable) findMountPath(path string) string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	mountPath, _ := t.findEnclosing(path)
	return mountPath
}

// findByID returns the mount with that id, or nil.
func (t *mountTable) findByID(id string) *Mount {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.byID[id]
}

// reserve claims path until releasePath.
func (t *mountTable) reserve(path string, maxCount int) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if used, _ := t.findEnclosing(path); used != "" {
		return errcode.AlreadyExists.Errorf("%q is at or inside the mount %q: choose another path", path, used)
	}
	if len(t.byPath) >= maxCount {
		return errcode.LimitExceeded.Errorf("%s %d mounts: unmount one, or use another host",
			errcode.MountLimitText, maxCount)
	}
	t.byPath[path] = nil
	return nil
}

// countUnmounted returns the number of mounts without a path, less the number of reserved paths.
func (t *mountTable) countUnmounted() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.byID) - len(t.byPath)
}

// isReserved reports whether selector is a path that is reserved, or whose mount has just been added.
func (t *mountTable) isReserved(selector string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, isUsed := t.byPath[filepath.Clean(selector)]
	return isUsed
}

func (t *mountTable) add(m *Mount, hasPath bool) {
	if hasPath {
		t.jobPaths.Add(m.record) // A recovered mount's job still runs.
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.byID[m.record.ID] = m
	if hasPath {
		t.byPath[m.record.Path] = m
	}
}

func (t *mountTable) releasePath(path string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.byPath, path)
}

func (t *mountTable) remove(id string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.byID, id)
}

// list returns the mounts in every phase.
func (t *mountTable) list() []*Mount {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Values(t.byID))
}

// filter selects among the mounts that users see.
func (t *mountTable) filter(isSelected func(*Mount) bool) []*Mount {
	return slices.DeleteFunc(t.list(), func(m *Mount) bool { return !isSelected(m) || !m.getLifecycle().IsListed() })
}

func (t *mountTable) listVisible() []*Mount { return t.filter(func(*Mount) bool { return true }) }
