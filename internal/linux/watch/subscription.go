package watch

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// Subscription accumulates the hints of one layer. A nil Subscription always gives incomplete hints.
type Subscription struct {
	group *Group
	id    filesystemID
	owner *filesystem
	layer Inode
	// changeCount grows with each event but an open, and removalCount with each that can free space.
	changeCount, removalCount atomic.Uint64

	// The group's mutex guards hints.
	hints *Hints
}

// Subscribe watches the directory layerRoot. filesystemRoot must stay open until the last of its subscriptions is
// closed. Opens through its mount are not reported, so that examining a file does not make it a candidate again.
// A nil Group returns a nil Subscription.
func (g *Group) Subscribe(filesystemRoot, layerRoot int) (*Subscription, error) {
	if g == nil {
		return nil, nil
	}
	var stat unix.Statfs_t
	if err := unix.Fstatfs(filesystemRoot, &stat); err != nil {
		return nil, os.NewSyscallError("fstatfs", err)
	}
	layer, layerErr := ReadInode(layerRoot, "")
	rootInode, rootErr := ReadInode(filesystemRoot, "")
	if err := errors.Join(layerErr, rootErr); err != nil {
		return nil, err
	}
	s := &Subscription{group: g, id: stat.Fsid.Val, layer: layer, hints: newHints()}
	defer s.drain()()
	s.owner = g.filesystems[s.id]
	if s.owner == nil {
		const ignore = unix.FAN_MARK_ADD | unix.FAN_MARK_MOUNT | unix.FAN_MARK_IGNORED_MASK |
			unix.FAN_MARK_IGNORED_SURV_MODIFY
		err := unix.FanotifyMark(g.descriptor, unix.FAN_MARK_ADD|unix.FAN_MARK_FILESYSTEM, eventMask, filesystemRoot,
			".")
		if err == nil {
			err = unix.FanotifyMark(g.descriptor, ignore, unix.FAN_OPEN, filesystemRoot, ".")
		}
		if err != nil {
			return nil, os.NewSyscallError("fanotify_mark", err)
		}
		s.owner = &filesystem{root: filesystemRoot, rootInode: rootInode, subscriptions: map[Inode]*Subscription{},
			layers: map[Inode]Inode{}}
		g.filesystems[s.id] = s.owner
	} else if s.owner.root != filesystemRoot {
		return nil, fmt.Errorf("another watched filesystem has the ID %x", s.id)
	}
	s.owner.subscriptions[s.layer] = s
	return s, nil
}

// drain locks the group and delivers the queued events. The caller must call unlock.
func (s *Subscription) drain() (unlock func()) {
	s.group.mutex.Lock()
	s.group.drainLocked()
	return s.group.mutex.Unlock
}

func (s *Subscription) addEvent(event *event) {
	if s == nil {
		return
	}
	s.hints.addEvent(event)
	if event.mask&^(unix.FAN_OPEN|unix.FAN_ONDIR) == 0 {
		return
	}
	s.changeCount.Add(1)
	if event.mask&(unix.FAN_DELETE|unix.FAN_MOVED_TO) != 0 {
		s.removalCount.Add(1)
	}
}

// TakeHints returns the hints of all operations that completed since the previous call.
func (s *Subscription) TakeHints() *Hints {
	if s == nil {
		return &Hints{Incomplete: true}
	}
	defer s.drain()()
	hints := s.hints
	s.hints = newHints()
	return hints
}

// ReturnHints undoes the last TakeHints, after a scan that failed.
func (s *Subscription) ReturnHints(hints *Hints) {
	if s != nil {
		defer s.drain()()
		hints.addLater(s.hints)
		s.hints = hints
	}
}

// AddInode makes inode a hint, for a change that causes no event.
func (s *Subscription) AddInode(inode Inode) {
	if s != nil {
		s.group.mutex.Lock()
		defer s.group.mutex.Unlock()
		s.hints.addEvent(&event{mask: unix.FAN_OPEN, object: inode})
	}
}

// HasHiddenWriter reports whether a thread outside the daemon's PID namespace has written to the layer's filesystem.
func (s *Subscription) HasHiddenWriter() bool {
	if s == nil {
		return false
	}
	defer s.drain()()
	return s.owner.hasHiddenWriter
}

// Counts compares two states of a layer. Those of a nil Subscription never repeat.
type Counts struct{ Changes, Removals uint64 }

var lastUnknownCount atomic.Uint64

// GetCounts returns the counts of the delivered events, or of all completed operations if isExact.
func (s *Subscription) GetCounts(isExact bool) Counts {
	if s == nil {
		return Counts{lastUnknownCount.Add(1), lastUnknownCount.Add(1)}
	} else if isExact {
		s.drain()()
	}
	return Counts{s.changeCount.Load(), s.removalCount.Load()}
}

// IdentifyOpen returns the upper inode of the file that open opens through the overlay, or 0.
// The overlay itself reports the number of the lower file, for one that was copied up.
func (s *Subscription) IdentifyOpen(open func()) Inode {
	if s == nil {
		open()
		return 0
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	thread := &threadState{}
	unlock := s.drain()
	s.group.threads[unix.Gettid()] = thread
	unlock()
	open()
	defer s.drain()()
	return thread.opened
}

// OpenInode opens a regular file of the layer for reading, even if it is unlinked.
func (s *Subscription) OpenInode(inode Inode) (int, error) {
	return s.owner.open(inode, unix.O_RDONLY|unix.O_NONBLOCK)
}

// Close ends the subscription. The kernel removes the marks with the filesystem.
func (s *Subscription) Close() {
	if s == nil {
		return
	}
	defer s.drain()()
	if s.owner.subscriptions[s.layer] == s {
		delete(s.owner.subscriptions, s.layer)
	}
	if len(s.owner.subscriptions) == 0 && s.group.filesystems[s.id] == s.owner {
		delete(s.group.filesystems, s.id)
	}
}
