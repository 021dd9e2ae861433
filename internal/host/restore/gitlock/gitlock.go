// Package gitlock gives its caller exclusive use of git repositories in a mount.
//
// git has no lock for a whole repository. Its lock files cover one ref, index or table each, and a command holds none
// while it writes or deletes objects. What every command does is open files directly in the repository's directory,
// HEAD and config, before it reads a ref or an object. So a Lock rests on two invariants:
//
//  1. From the start of Acquire until Release, no other process completes such an open, unless it is admitted. The open
//     waits in a fanotify permission event, and fails after maxHoldDuration.
//  2. A git that may have read the repository earlier is admitted, with its descendants, so that it can end. Acquire
//     succeeds only once a search of the processes finds no git other than those which wait in their first open.
//
// The first search follows the marks, so each git is either found or held. The kernel ends a Lock with its process.
package gitlock

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const (
	// Timeout is how long Acquire waits for running commands.
	Timeout      = 2 * time.Second
	pollInterval = 20 * time.Millisecond
	// startupDuration is the age until which a git that only reads may still be opening its repository.
	startupDuration = time.Second
	// maxHoldDuration and maxHeldCount bound the opens that wait, each of which takes a descriptor of this process.
	maxHoldDuration = 10 * time.Second
	maxHeldCount    = 256
	eventSize       = int(unsafe.Sizeof(unix.FanotifyEventMetadata{}))
)

// Lock holds repositories. Its methods are for one goroutine.
type Lock struct {
	group  *os.File
	device uint64
	// isReaderDone is closed when readEvents returns.
	isReaderDone chan struct{}
	expiry       *time.Timer

	// mutex guards the fields below.
	mutex sync.Mutex
	held  []unix.FanotifyEventMetadata
	// admitted has process ids. hasAdmittedOpen is true if one of those has passed since the last search began.
	admitted        map[int]bool
	hasAdmittedOpen bool

	isExpired, isReleased bool
}

// Acquire locks the repositories whose directories are at paths below root, the root directory of a mount. It returns
// errcode.Busy if a git that may change a repository of that mount still runs after Timeout. It skips a missing path.
func Acquire(ctx context.Context, root *os.File, paths []string) (*Lock, error) {
	group, err := createGroup(ctx)
	if err != nil {
		return nil, err
	}
	l := &Lock{
		group: os.NewFile(uintptr(group), "fanotify"), isReaderDone: make(chan struct{}), admitted: map[int]bool{},
	}
	l.device, _ = fd.GetIdentity(int(root.Fd()))
	l.expiry = time.AfterFunc(maxHoldDuration, func() { l.update(func() { l.isExpired = true }) })
	go l.readEvents()
	for _, directory := range paths {
		if err := addMark(group, root, directory); err != nil && !fd.IsReplaced(err) {
			l.Release()
			return nil, fmt.Errorf("watch the opens in %q with fanotify: %w", directory, err)
		}
	}
	if err := l.waitForCommands(ctx); err != nil {
		l.Release()
		return nil, err
	}
	return l, nil
}

// createGroup waits up to Timeout while root has its limit of fanotify groups.
func createGroup(ctx context.Context) (int, error) {
	const flags = unix.FAN_CLASS_CONTENT | unix.FAN_CLOEXEC | unix.FAN_NONBLOCK | unix.FAN_UNLIMITED_MARKS |
		unix.FAN_UNLIMITED_QUEUE
	for deadline := time.Now().Add(Timeout); ; {
		group, err := unix.FanotifyInit(flags, unix.O_RDONLY|unix.O_CLOEXEC|unix.O_NONBLOCK)
		switch {
		case err == nil:
			return group, nil
		case !fd.IsExhausted(err):
			return 0, errcode.Unsupported.Errorf("a change of a git repository needs fanotify: %v", err)
		case time.Now().After(deadline):
			return 0, errcode.Unavailable.Errorf(
				"create a fanotify group to keep git out: %v; check fs.fanotify.max_user_groups", err)
		}
		if err := Sleep(ctx); err != nil {
			return 0, err
		}
	}
}

// addMark marks the overlay's inode, which bind mounts share and other forks do not.
func addMark(group int, root *os.File, directoryPath string) error {
	directory, err := fd.OpenBeneath(int(root.Fd()), "./"+directoryPath)
	if err != nil {
		return err
	}
	defer fd.Close(directory)
	err = unix.FanotifyMark(group, unix.FAN_MARK_ADD, unix.FAN_OPEN_PERM|unix.FAN_EVENT_ON_CHILD, directory, "")
	if errors.Is(err, unix.EINVAL) {
		return errcode.Unsupported.Errorf("the kernel lacks CONFIG_FANOTIFY_ACCESS_PERMISSIONS: %v", err)
	}
	return err
}

// Sleep waits between two tries, unless ctx ends.
func Sleep(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(pollInterval):
		return nil
	}
}

func (l *Lock) waitForCommands(ctx context.Context) error {
	deadline := time.Now().Add(Timeout)
	for isFirstSearch := true; ; isFirstSearch = false {
		l.update(func() { l.hasAdmittedOpen = false })
		running, readers, err := findCommands(l.device)
		if err != nil {
			return err
		}
		isIdle := false
		l.update(func() {
			// A command that the first search finds may be waiting in a later open than its first.
			if !isFirstSearch {
				running = slices.DeleteFunc(running, l.isHeld)
			}
			for _, current := range running {
				l.admitted[current.processID] = true
			}
			// The search can miss a descendant that has started meanwhile, and whose admitted parent has ended.
			isIdle = len(running) == 0 && !l.hasAdmittedOpen
			if isIdle {
				clear(l.admitted)
			}
		})
		if isIdle {
			return l.waitForReaders(ctx, readers)
		}
		if len(running) > 0 && time.Now().After(deadline) {
			return errcode.Busy.Errorf("%q is running in the mount, as process %d",
				"git "+running[0].subcommand, running[0].processID)
		}
		if err := Sleep(ctx); err != nil {
			return err
		}
	}
}

// waitForReaders waits until each of readers has ended, is held, or has had startupDuration. One that has opened HEAD
// before the marks reads commondir several times during its setup, and would fail on the lock file of that name.
func (l *Lock) waitForReaders(ctx context.Context, readers []command) error {
	for deadline := time.Now().Add(startupDuration); ; {
		readers = slices.DeleteFunc(readers, func(reader command) bool { return !isStarting(reader.processID) })
		l.update(func() { readers = slices.DeleteFunc(readers, l.isHeld) })
		if len(readers) == 0 || time.Now().After(deadline) {
			return nil
		}
		if err := Sleep(ctx); err != nil {
			return err
		}
	}
}

func (l *Lock) isHeld(current command) bool {
	return slices.ContainsFunc(l.held, func(event unix.FanotifyEventMetadata) bool {
		return int(event.Pid) == current.processID
	})
}

// Release lets every waiting open go ahead. It may be repeated, and does nothing on a nil Lock.
func (l *Lock) Release() {
	if l == nil || l.isReleased {
		return
	}
	l.expiry.Stop()
	l.update(func() { l.isReleased = true })
	_ = l.group.Close() // The kernel allows the events that have no response.
	<-l.isReaderDone
}

func (l *Lock) readEvents() {
	defer close(l.isReaderDone)
	var event unix.FanotifyEventMetadata
	for {
		length, err := l.group.Read(unsafe.Slice((*byte)(unsafe.Pointer(&event)), eventSize))
		if errors.Is(err, os.ErrClosed) {
			return
		}
		// After any other error the kernel could not open the file for this process, and has denied the event.
		if length == eventSize && event.Fd >= 0 {
			l.update(func() { l.held = append(l.held, event) })
		}
	}
}

// update calls change under the mutex, and then responds to each event that need not wait.
func (l *Lock) update(change func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	change()
	isOverLimit := l.isExpired || len(l.held) > maxHeldCount
	l.held = slices.DeleteFunc(l.held, func(event unix.FanotifyEventMetadata) bool {
		switch {
		case l.isReleased, int(event.Pid) == os.Getpid():
			l.respond(event, unix.FAN_ALLOW)
		case l.isAdmitted(int(event.Pid)):
			l.hasAdmittedOpen = true
			l.respond(event, unix.FAN_ALLOW)
		case !isOverLimit:
			return false
		case isHead(int(event.Fd)):
			// A git that cannot read HEAD looks for a repository in the parent directory. It stops at config instead.
			l.respond(event, unix.FAN_ALLOW)
		default:
			l.respond(event, unix.FAN_DENY)
		}
		return true
	})
}

func (l *Lock) isAdmitted(processID int) bool {
	for ; len(l.admitted) > 0 && processID > 0; processID = readParentID(processID) {
		if l.admitted[processID] {
			return true
		}
	}
	return false
}

func isHead(descriptor int) bool {
	target, _ := os.Readlink(fd.GetPath(descriptor)) // It fails only for a path that git could not use.
	return path.Base(target) == "HEAD" || path.Base(target) == "HEAD (deleted)"
}

func (l *Lock) respond(event unix.FanotifyEventMetadata, decision uint32) {
	response := binary.NativeEndian.AppendUint32(binary.NativeEndian.AppendUint32(nil, uint32(event.Fd)), decision)
	_, _ = l.group.Write(response) // It fails if the opener was killed, or after Release.
	fd.Close(int(event.Fd))
}
