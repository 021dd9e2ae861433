package gitmount

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"time"
	"unsafe"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const (
	// These bound the opens that wait for the daemon, on the host and in one mount. Further ones go ahead at once.
	maxPendingOpenCount      = 1024
	maxMountPendingOpenCount = 64
	eventSize                = int(unsafe.Sizeof(unix.FanotifyEventMetadata{}))
	eventBatchSize           = 8
	// spareDescriptorCount is how many descriptors must be free for a read of events. Other goroutines take some too.
	spareDescriptorCount = 4 * eventBatchSize
	rewatchInterval      = 100 * time.Millisecond
)

var errNoSpareDescriptors = errors.New("too few descriptors are free")

// Interceptor holds each open of a mount's .git/tine-config, with a fanotify permission event, while that mount's
// Monitor acts on the process. git opens the file before it reads the index, and the hook opens it to make a query.
// Neither needs anything in the mount but regular files, and both work in containers and read-only mounts.
// In a repository that is nested or not from an import, it holds the opens of .git/worktrees instead.
//
// The kernel allows every open if the daemon dies, or closes the group for lack of descriptors. One Interceptor serves
// all mounts, because a user has few fanotify groups. Lock order: Monitor.mutex, then mutex.
type Interceptor struct {
	logger *slog.Logger
	tasks  sync.WaitGroup
	slots  chan struct{}
	// worktreeLists has the paths at which checkpoints have saved the worktrees directory of a nested repository.
	worktreeLists *lru.Cache[string, struct{}]
	// listsPath is the file that stores those, or "". listsMutex serializes its writes.
	listsPath  string
	listsMutex sync.Mutex

	mutex sync.Mutex
	// group is nil until a mount needs it, and again after suspendGroup.
	group       *os.File
	descriptor  int
	isClosed    bool
	attachments map[fileID]watchedFile
}

// NewInterceptor returns an Interceptor that holds no resource yet. It stores the paths of nested repositories in
// stateDirectory, unless that is "".
func NewInterceptor(logger *slog.Logger, stateDirectory string) *Interceptor {
	worktreeLists, _ := lru.New[string, struct{}](maxWorktreeListCount) // Only a size below 1 fails.
	created := &Interceptor{
		logger: logger, slots: make(chan struct{}, maxPendingOpenCount), attachments: map[fileID]watchedFile{},
		worktreeLists: worktreeLists,
	}
	if stateDirectory != "" {
		created.listsPath = filepath.Join(stateDirectory, listsFileName)
		created.loadWorktreeLists()
	}
	return created
}

// Close lets every waiting open go ahead. No Monitor can attach afterwards.
func (i *Interceptor) Close() {
	i.mutex.Lock()
	i.isClosed = true
	if i.group != nil {
		closeFile(i.group)
	}
	i.mutex.Unlock()
	i.tasks.Wait()
}

// watch fails on a kernel without CONFIG_FANOTIFY_ACCESS_PERMISSIONS, and while root has its limit of fanotify groups.
func (i *Interceptor) watch(watched *os.File, target watchedFile) error {
	var stat unix.Stat_t
	if err := unix.Fstat(int(watched.Fd()), &stat); err != nil {
		return err
	}
	mask := uint64(unix.FAN_OPEN_PERM)
	if target.path != configPath {
		mask |= unix.FAN_ONDIR
	} else if stat.Mode&unix.S_IFMT != unix.S_IFREG {
		return nil
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.isClosed {
		return nil
	}
	if i.group == nil {
		const flags = unix.FAN_CLASS_CONTENT | unix.FAN_CLOEXEC | unix.FAN_NONBLOCK | unix.FAN_UNLIMITED_MARKS |
			unix.FAN_UNLIMITED_QUEUE
		descriptor, err := unix.FanotifyInit(flags, unix.O_RDONLY|unix.O_CLOEXEC|unix.O_NONBLOCK)
		if err != nil {
			return fmt.Errorf("create a fanotify group for permission events: %w", err)
		}
		i.descriptor = descriptor
		group := os.NewFile(uintptr(descriptor), "fanotify")
		i.group = group
		i.tasks.Go(func() { i.readEvents(group) })
	}
	// The mark is on the overlay's inode, which bind mounts share and other forks do not. It ends with the mount.
	err := unix.FanotifyMark(i.descriptor, unix.FAN_MARK_ADD, mask, int(watched.Fd()), "")
	if err != nil {
		return fmt.Errorf("watch opens of %s with fanotify: %w", watched.Name(), err)
	}
	i.attachments[getFileID(&stat)] = target
	return nil
}

// forget ensures that no further task of owner starts.
func (i *Interceptor) forget(owner *attachment) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	maps.DeleteFunc(i.attachments, func(_ fileID, candidate watchedFile) bool { return candidate.owner == owner })
}

// readEvents ends when group is closed. The kernel denies an open for which it cannot give this process a descriptor,
// so events are read only while there are spare ones.
func (i *Interceptor) readEvents(group *os.File) {
	var events [eventBatchSize]unix.FanotifyEventMetadata
	buffer := unsafe.Slice((*byte)(unsafe.Pointer(&events)), eventBatchSize*eventSize)
	var handlers sync.WaitGroup
	defer handlers.Wait()
	for {
		length, err := readWithSpareDescriptors(group, buffer)
		switch {
		case errors.Is(err, os.ErrClosed):
			return
		case errors.Is(err, errNoSpareDescriptors):
			handlers.Wait() // A hook that went ahead during its reply would add its own to that.
			i.suspendGroup()
			return
		case err != nil: // The kernel could not open the file for this process, and has consumed the event.
			i.logger.Warn("cannot read a fanotify event", "error", err)
		}
		for _, event := range events[:length/eventSize] {
			if event.Fd < 0 {
				continue
			} else if !tryAcquire(i.slots) {
				respond(group, event, unix.FAN_ALLOW)
				continue
			}
			handlers.Go(func() {
				defer func() { <-i.slots }()
				i.dispatchEvent(group, event)
			})
		}
	}
}

// readWithSpareDescriptors waits for an event, and reads it unless fewer than spareDescriptorCount are free.
func readWithSpareDescriptors(group *os.File, buffer []byte) (length int, err error) {
	connection, closedErr := group.SyscallConn()
	if closedErr == nil {
		closedErr = connection.Read(func(descriptor uintptr) (isDone bool) {
			// TIOCINQ is FIONREAD.
			if queued, err := unix.IoctlGetUint32(int(descriptor), unix.TIOCINQ); err == nil && queued == 0 {
				return false
			}
			err = errNoSpareDescriptors
			if canDuplicate(descriptor, spareDescriptorCount) {
				length, err = unix.Read(int(descriptor), buffer)
			}
			return !errors.Is(err, unix.EAGAIN)
		})
	}
	if closedErr != nil {
		return 0, os.ErrClosed
	}
	return max(length, 0), err
}

func canDuplicate(descriptor uintptr, count int) bool {
	if count == 0 {
		return true
	}
	duplicate, err := unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer fd.Close(duplicate)
	return canDuplicate(descriptor, count-1)
}

// suspendGroup closes the group, which lets every open go ahead, and watches each mount again once it can.
func (i *Interceptor) suspendGroup() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.isClosed {
		return
	}
	i.logger.Warn("git examines every file until the daemon has free descriptors")
	closeFile(i.group)
	i.group = nil
	for _, target := range i.attachments {
		i.tasks.Go(func() { i.resumeWatch(target) })
	}
	clear(i.attachments)
}

func (i *Interceptor) resumeWatch(target watchedFile) {
	for {
		time.Sleep(rewatchInterval)
		i.mutex.Lock()
		isClosed := i.isClosed
		i.mutex.Unlock()
		if isClosed {
			return
		}
		if err := target.watchAgain(); !fd.IsExhausted(err) {
			if err != nil {
				target.owner.monitor.config.Logger.Warn("git will examine every file of this mount", "error", err)
			}
			return
		}
	}
}

func (i *Interceptor) dispatchEvent(group *os.File, event unix.FanotifyEventMetadata) {
	target := i.claimAttachment(event)
	if target.owner == nil {
		respond(group, event, unix.FAN_ALLOW)
		return
	}
	defer target.owner.tasks.Done() // The event's descriptor keeps the mount busy until respond closes it.
	respond(group, event, i.handleEvent(target, event))
}

// handleEvent returns the response. A denial tells the hook that its reply is complete, or stops git.
func (i *Interceptor) handleEvent(target watchedFile, event unix.FanotifyEventMetadata) uint32 {
	owner := target.owner
	if !tryAcquire(owner.slots) {
		return unix.FAN_ALLOW
	}
	defer func() { <-owner.slots }()
	hasResponded, err := owner.handleOpen(target.path, int(event.Pid), int(event.Fd))
	if errors.Is(err, errUnsafeCommand) {
		owner.monitor.config.Logger.Warn("rejected a `git worktree` command", "error", err)
		return unix.FAN_DENY
	} else if err != nil {
		owner.monitor.config.Logger.Debug("git may examine every file", "error", err)
	}
	if hasResponded {
		return unix.FAN_DENY
	}
	return unix.FAN_ALLOW
}

func tryAcquire(slots chan struct{}) bool {
	select {
	case slots <- struct{}{}:
		return true
	default:
		return false
	}
}

// claimAttachment returns the file that event is for, with one task added to its owner, or the zero value.
func (i *Interceptor) claimAttachment(event unix.FanotifyEventMetadata) watchedFile {
	var stat unix.Stat_t
	if int(event.Pid) == os.Getpid() || unix.Fstat(int(event.Fd), &stat) != nil {
		return watchedFile{}
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	target := i.attachments[getFileID(&stat)]
	if target.owner != nil {
		target.owner.tasks.Add(1)
	}
	return target
}

func respond(group *os.File, event unix.FanotifyEventMetadata, decision uint32) {
	response := binary.NativeEndian.AppendUint32(binary.NativeEndian.AppendUint32(nil, uint32(event.Fd)), decision)
	_, _ = group.Write(response) // It fails if the opener was killed, or after Close.
	_ = unix.Close(int(event.Fd))
}
