package gitmount

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxPendingOpenCount bounds the opens that wait for a rewrite. Further ones go ahead without it.
	maxPendingOpenCount = 256
	eventSize           = int(unsafe.Sizeof(unix.FanotifyEventMetadata{}))
	eventBatchSize      = 64
)

// Relocator adapts a mount's index to the path at which git is about to use it.
//
// git discards an untracked cache that was recorded at another path, and lists every directory instead. It does so
// before it runs any hook, and only git knows the path that a container gives the mount. So the Relocator holds git's
// open of .git/tine-config, which precedes its read of the index, with a fanotify permission event, and rewrites the
// path meanwhile. That is also when the hook's socket is created. It allows every open, and so does the kernel if the daemon dies. A fork that never needs its index
// pays nothing.
//
// One Relocator serves all mounts, because a user has few fanotify groups.
type Relocator struct {
	group      *os.File
	descriptor int
	logger     *slog.Logger
	tasks      sync.WaitGroup
	slots      chan struct{}

	mutex       sync.Mutex
	attachments map[fileID]*attachment
}

// NewRelocator fails without CAP_SYS_ADMIN, or on a kernel without CONFIG_FANOTIFY_ACCESS_PERMISSIONS.
func NewRelocator(logger *slog.Logger) (*Relocator, error) {
	descriptor, err := unix.FanotifyInit(unix.FAN_CLASS_CONTENT|unix.FAN_CLOEXEC|unix.FAN_NONBLOCK|unix.FAN_UNLIMITED_MARKS|unix.FAN_UNLIMITED_QUEUE,
		unix.O_RDONLY|unix.O_CLOEXEC|unix.O_NONBLOCK)
	if err != nil {
		return nil, fmt.Errorf("create a fanotify group for permission events: %w", err)
	}
	relocator := &Relocator{
		group: os.NewFile(uintptr(descriptor), "fanotify"), descriptor: descriptor, logger: logger,
		slots: make(chan struct{}, maxPendingOpenCount), attachments: map[fileID]*attachment{},
	}
	relocator.tasks.Go(relocator.readEvents)
	return relocator, nil
}

// Close lets every waiting open go ahead. No Monitor may attach afterwards.
func (r *Relocator) Close() {
	if r != nil {
		closeFile(r.group)
		r.tasks.Wait()
	}
}

func (r *Relocator) watch(configFile *os.File, owner *attachment) error {
	var stat unix.Stat_t
	if err := unix.Fstat(int(configFile.Fd()), &stat); err != nil || stat.Mode&unix.S_IFMT != unix.S_IFREG {
		return err
	}
	r.mutex.Lock()
	r.attachments[getFileID(&stat)] = owner
	r.mutex.Unlock()
	// The mark is on the overlay's inode, which bind mounts share and other forks do not. It ends with the mount.
	if err := unix.FanotifyMark(r.descriptor, unix.FAN_MARK_ADD, unix.FAN_OPEN_PERM, int(configFile.Fd()), ""); err != nil {
		return fmt.Errorf("watch opens of %s with fanotify: %w", configFile.Name(), err)
	}
	return nil
}

// forget ensures that no further task of owner starts.
func (r *Relocator) forget(owner *attachment) {
	if r != nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		maps.DeleteFunc(r.attachments, func(_ fileID, candidate *attachment) bool { return candidate == owner })
	}
}

func (r *Relocator) readEvents() {
	var events [eventBatchSize]unix.FanotifyEventMetadata
	buffer := unsafe.Slice((*byte)(unsafe.Pointer(&events)), eventBatchSize*eventSize)
	for {
		length, err := r.group.Read(buffer)
		if errors.Is(err, os.ErrClosed) {
			return
		} else if err != nil { // The kernel could not open the file for this process, and has consumed the event.
			r.logger.Warn("cannot read a fanotify event", "error", err)
		}
		for _, event := range events[:length/eventSize] {
			if event.Fd >= 0 {
				r.dispatchEvent(event)
			}
		}
	}
}

func (r *Relocator) dispatchEvent(event unix.FanotifyEventMetadata) {
	select {
	case r.slots <- struct{}{}:
	default:
		r.allowOpen(event)
		return
	}
	r.tasks.Go(func() {
		defer func() { <-r.slots }()
		owner := r.claimAttachment(event)
		if owner == nil {
			r.allowOpen(event)
			return
		}
		defer owner.tasks.Done()
		defer r.allowOpen(event)
		// Nothing may appear in .git under a program that only copies it, such as tar.
		isGit, needsCache := inspectProcess(int(event.Pid))
		if isGit {
			owner.ensureSocket()
		}
		if needsCache {
			if err := owner.relocateIndex(int(event.Pid), int(event.Fd)); err != nil {
				r.logger.Debug("cannot adapt git's untracked cache", "error", err)
			}
		}
	})
}

// claimAttachment returns the attachment that event is for with one task added, or nil.
func (r *Relocator) claimAttachment(event unix.FanotifyEventMetadata) *attachment {
	var stat unix.Stat_t
	if int(event.Pid) == os.Getpid() || unix.Fstat(int(event.Fd), &stat) != nil {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	owner := r.attachments[getFileID(&stat)]
	if owner != nil {
		owner.tasks.Add(1)
	}
	return owner
}

func (r *Relocator) allowOpen(event unix.FanotifyEventMetadata) {
	response := binary.NativeEndian.AppendUint32(binary.NativeEndian.AppendUint32(nil, uint32(event.Fd)), unix.FAN_ALLOW)
	_, _ = r.group.Write(response) // It fails if the opener was killed, or after Close.
	_ = unix.Close(int(event.Fd))
}
