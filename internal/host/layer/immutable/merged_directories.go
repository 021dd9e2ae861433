package immutable

import (
	"fmt"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// mergedDirectories has the overlay's directory for each upper directory that an fd.Walker has open.
type mergedDirectories struct {
	// layerRoot is Layer.Root. overlayRoot is -1 if the layer has no overlay.
	layerRoot, overlayRoot int
	byUpper                sync.Map
}

// get returns -1 if upper has no directory in the overlay.
func (m *mergedDirectories) get(upper int) int {
	if directory, exists := m.byUpper.Load(upper); exists {
		return directory.(int)
	}
	return -1
}

// take is get that passes the descriptor to the caller.
func (m *mergedDirectories) take(upper int) int {
	if directory, exists := m.byUpper.LoadAndDelete(upper); exists {
		return directory.(int)
	}
	return -1
}

// put takes the descriptor directory.
func (m *mergedDirectories) put(upper, directory int) {
	fd.Close(m.take(upper)) // A directory that the walk left after a failure had the descriptor upper.
	m.byUpper.Store(upper, directory)
}

// open opens the overlay's counterpart of entry. It returns -1 after an error.
func (m *mergedDirectories) open(entry fd.Entry) (int, error) {
	if entry.Parent == m.layerRoot && entry.Name == overlay.UpperDirectory {
		return fd.OpenDirectory(m.overlayRoot, ".")
	}
	if entry.Type == unix.DT_DIR {
		return fd.OpenDirectory(m.get(entry.Parent), entry.Name)
	}
	return fd.OpenFile(m.get(entry.Parent), entry.Name)
}

// suspend is fd.Walker.Suspend.
func (m *mergedDirectories) suspend(upper, child int) (resume func(upper, child int) error) {
	directory := m.take(upper)
	hasChild := m.get(child) >= 0
	if hasChild { // Otherwise nothing below has a descriptor, so at most one directory stays open.
		fd.Close(directory)
		directory = -1
	}
	return func(upper, child int) (err error) {
		if upper < 0 {
			fd.Close(directory)
			return nil
		}
		if hasChild {
			directory, err = fd.OpenDirectory(m.get(child), "..")
		}
		m.put(upper, directory)
		if err != nil {
			return fmt.Errorf("reopen a directory of the overlay, whose subdirectory may have been moved: %w", err)
		}
		return nil
	}
}

func (m *mergedDirectories) closeAll() {
	for _, directory := range m.byUpper.Range {
		fd.Close(directory.(int))
	}
}
