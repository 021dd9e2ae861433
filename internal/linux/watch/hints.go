package watch

import (
	"bytes"
	"maps"

	"golang.org/x/sys/unix"
)

// Bounds of one Hints value, which keep it under about 8 MB.
const (
	maxInodeCount = 1 << 17
	maxNameBytes  = 4 << 20
	// nameOverheadBytes estimates what a map adds to each name.
	nameOverheadBytes = 64
)

// EntryEvents is the set of things that happened to a name in a directory.
type EntryEvents uint64

// InvolvesDirectory reports whether a directory had the name at some time.
func (e EntryEvents) InvolvesDirectory() bool { return e&unix.FAN_ONDIR != 0 }

// IsOnlyMoveIn reports whether the name was only ever the target of a rename, as in a copy-up of a directory.
func (e EntryEvents) IsOnlyMoveIn() bool { return e&entryMask == unix.FAN_MOVED_TO }

// Hints says where a layer may have changed during an interval.
// Stores through a mapping cause no event, but opening the file does.
type Hints struct {
	// Incomplete is true if events were lost. The other fields are then empty.
	Incomplete bool
	// Entries has, by directory, the names that were created, removed or renamed.
	Entries map[Inode]map[string]EntryEvents
	// Inodes has the files and directories that were opened, written, moved, linked or given new attributes.
	Inodes map[Inode]struct{}
	// NewDirectories has the directories that were created, and must be scanned whole.
	// While the value is true, events inside the directory are not recorded.
	NewDirectories map[Inode]bool
	// UnroutedDirectories has the directories of any layer whose events were dropped, because that layer is unknown.
	UnroutedDirectories map[Inode]struct{}

	nameBytes int
}

func newHints() *Hints {
	return &Hints{
		Entries:             map[Inode]map[string]EntryEvents{},
		Inodes:              map[Inode]struct{}{},
		NewDirectories:      map[Inode]bool{},
		UnroutedDirectories: map[Inode]struct{}{},
	}
}

func (h *Hints) markIncomplete() { *h = Hints{Incomplete: true} }

func (h *Hints) addEvent(event *event) {
	isEntryEvent := event.mask&entryMask != 0
	isDirectory := event.mask&unix.FAN_ONDIR != 0
	isOnlyOpen := event.mask&^(unix.FAN_OPEN|unix.FAN_ONDIR) == 0
	if h.Incomplete || isOnlyOpen && isDirectory {
		return
	}
	if isDirectory && event.mask&unix.FAN_CREATE != 0 && event.object != 0 {
		// The overlay prepares copy-ups under names that start with "#". They are not new to the job, so events
		// inside them are recorded. Another directory with such a name only costs some hints.
		h.NewDirectories[event.object] = !bytes.HasPrefix(event.name, []byte("#"))
	}
	isInNewDirectory := h.NewDirectories[event.parent]
	// A file gets into a new directory by creation, by a move, or by link(2),
	// which also causes an event with no parent.
	if event.object != 0 && (!isInNewDirectory || event.mask&unix.FAN_MOVED_TO != 0) {
		h.Inodes[event.object] = struct{}{}
	}
	if isEntryEvent && !isInNewDirectory {
		h.addEntry(event.parent, string(event.name), EntryEvents(event.mask))
	}
	h.enforceBounds()
}

func (h *Hints) addUnroutedDirectory(directory Inode) {
	if !h.Incomplete {
		h.UnroutedDirectories[directory] = struct{}{}
		h.enforceBounds()
	}
}

// addLater extends h by the hints of the interval that followed it.
func (h *Hints) addLater(later *Hints) {
	if h.Incomplete || later.Incomplete {
		h.markIncomplete()
		return
	}
	maps.Copy(h.Inodes, later.Inodes)
	maps.Copy(h.UnroutedDirectories, later.UnroutedDirectories)
	maps.Copy(h.NewDirectories, later.NewDirectories)
	for directory, names := range later.Entries {
		for name, events := range names {
			h.addEntry(directory, name, events)
		}
	}
	h.enforceBounds()
}

func (h *Hints) enforceBounds() {
	if h.nameBytes > maxNameBytes || len(h.Inodes)+len(h.NewDirectories)+len(h.UnroutedDirectories) > maxInodeCount {
		h.markIncomplete()
	}
}

func (h *Hints) addEntry(directory Inode, name string, events EntryEvents) {
	names := h.Entries[directory]
	if names == nil {
		names = map[string]EntryEvents{}
		h.Entries[directory] = names
		h.nameBytes += 4 * nameOverheadBytes
	}
	previous, isKnown := names[name]
	if !isKnown {
		h.nameBytes += len(name) + nameOverheadBytes
	}
	names[name] = previous | events
}
