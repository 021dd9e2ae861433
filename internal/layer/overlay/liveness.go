package overlay

import (
	"encoding/binary"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/fd"
)

// Liveness follows overlays that leave this mount namespace while a container or an open file still uses them.
// It has an inotify watch on each, which keeps no mount busy, and which the kernel removes with the superblock.
// It holds one descriptor for the life of the process, and is not safe for concurrent use. Its zero value is ready.
type Liveness struct {
	isStarted bool
	inotify   int
	// nameByWatch has the overlays whose superblocks existed at the last Update, and watchByName is its inverse.
	nameByWatch map[uint32]Name
	watchByName map[Name]uint32
}

// Update adds the overlays of owner in table, and the first time those of every namespace. It forgets those that are
// gone, and reports whether any remains.
func (l *Liveness) Update(table *Table, owner string) (isAnyAlive bool) {
	records := table.records
	if !l.isStarted {
		inotify, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
		if err != nil {
			return false // The next call tries again.
		}
		*l = Liveness{isStarted: true, inotify: inotify, nameByWatch: map[uint32]Name{}, watchByName: map[Name]uint32{}}
		others, _ := findSelectedMounts(func(name Name) bool { return name.Owner == owner }) // table remains.
		records = append(records[:len(records):len(records)], others...)
	}
	var event [unix.SizeofInotifyEvent]byte // An event of the watched inode itself has no name.
	for {
		if length, _ := unix.Read(l.inotify, event[:]); length != len(event) { // It is -1 without an event.
			break
		}
		watch := binary.NativeEndian.Uint32(event[:])
		if name, isKnown := l.nameByWatch[watch]; isKnown {
			delete(l.nameByWatch, watch)
			delete(l.watchByName, name)
		}
	}
	for _, record := range records {
		if record.name.Owner == owner {
			l.addWatch(record)
		}
	}
	for name := range l.watchByName {
		isAnyAlive = isAnyAlive || name.Owner == owner
	}
	return isAnyAlive
}

func (l *Liveness) addWatch(record mountRecord) {
	if l.Contains(record.name) {
		return
	}
	mount := record.open()
	if mount == nil {
		return
	}
	defer mount.Close()
	if watch, err := unix.InotifyAddWatch(l.inotify, fd.GetPath(mount.root), unix.IN_DELETE_SELF); err == nil {
		l.nameByWatch[uint32(watch)] = record.name
		l.watchByName[record.name] = uint32(watch)
	}
}

// Contains reports whether the overlay called name was alive at the last Update.
func (l *Liveness) Contains(name Name) bool {
	_, isAlive := l.watchByName[name]
	return isAlive
}
