package view

import (
	"slices"
	"sort"
	"strings"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/internal/format/tree"
)

// Set is the views of one mount. Add needs one caller at a time; the other methods are safe for concurrent use.
// A nil Set is empty.
type Set struct {
	store   Store
	mountID string
	// views is sorted by Start. Their live mtimes do not overlap.
	views atomic.Pointer[[]*View]
}

// NewID returns an unused ID for a view of the mount.
func (s *Set) NewID() ID { return newID(s.mountID) }

// FindFreeStart returns the earliest Start, from start on, of a view whose live mtimes span duration.
func (s *Set) FindFreeStart(start time.Time, duration time.Duration) time.Time {
	for _, current := range s.listViews() {
		if !current.GetEnd().Before(start) && !current.Start.After(start.Add(duration)) {
			start = current.GetEnd().Add(time.Nanosecond)
		}
	}
	return start
}

// Add stores added durably. Its Start must come from FindFreeStart.
func (s *Set) Add(added *View) error {
	if err := s.store.save(added); err != nil {
		return err
	}
	s.setViews(append(slices.Clone(s.listViews()), added))
	return nil
}

func (s *Set) setViews(views []*View) {
	slices.SortFunc(views, func(a, b *View) int { return a.Start.Compare(b.Start) })
	s.views.Store(&views)
}

// findView returns the only view that live can belong to, or nil.
func (s *Set) findView(live tree.Timestamp) *View {
	views := s.listViews()
	count := sort.Search(len(views), func(index int) bool { return views[index].Start.After(live.Time()) })
	if count == 0 {
		return nil
	}
	return views[count-1]
}

func (s *Set) listViews() []*View {
	if s == nil || s.views.Load() == nil {
		return nil
	}
	return *s.views.Load()
}

// IsEmpty reports whether no restore has added a view.
func (s *Set) IsEmpty() bool { return len(s.listViews()) == 0 }

// GetFirstStart returns a time before every live mtime. The Set must not be empty.
func (s *Set) GetFirstStart() tree.Timestamp { return tree.NewTimestamp(s.listViews()[0].Start) }

// GetStoredTime returns the mtime that a checkpoint saves for a file whose mtime in the mount is live.
func (s *Set) GetStoredTime(live tree.Timestamp) tree.Timestamp {
	if current := s.findView(live); current != nil {
		return current.getStoredTime(live)
	}
	return live
}

// IsResidueTime reports whether live is the GetResidueTime of a view.
func (s *Set) IsResidueTime(live tree.Timestamp) bool {
	current := s.findView(live)
	return current != nil && current.GetResidueTime() == live
}

// ResolveRedirect returns an overlay's redirect with the path of a graft replaced by its path in the base.
func (s *Set) ResolveRedirect(redirect string) string {
	// The parts are "", the staging directory, the graft and the path inside it.
	parts := strings.SplitN(redirect, "/", 4)
	if len(parts) < 3 || parts[0] != "" {
		return redirect
	}
	id, isStaging := ParseDirectoryName(parts[1])
	views := s.listViews()
	index := slices.IndexFunc(views, func(current *View) bool { return isStaging && current.ID == id })
	if index < 0 || views[index].FindGraft(parts[2]) == nil {
		return redirect
	}
	return strings.Join(append([]string{"", views[index].FindGraft(parts[2]).Path}, parts[3:]...), "/")
}
