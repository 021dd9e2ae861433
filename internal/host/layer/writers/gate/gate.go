// Package gate delays or rejects a job's opens, with fanotify's permission events.
package gate

import (
	"encoding/binary"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const (
	// idleTimeout is when an unused group is closed. By default a user can have only 128 on a machine.
	idleTimeout = time.Second
	// errnoShift positions an error number in a response, from Linux 6.14 on.
	errnoShift = 24
)

// Gate serves any number of layers with one fanotify group. Its zero value is ready, and it needs no closing.
// The kernel admits every open if this process dies.
type Gate struct {
	// ProbeGroup, if set before the first use, is a fanotify group that outlives every probe.
	// Probes then need no other.
	ProbeGroup interface{ GetDescriptor() int }

	// leaseLocks has a channel for each file that has a lease or a probe; see lockFile. Such a lock precedes mutex.
	leaseLocks sync.Map
	// rejections has the argument getErrno of RejectWrites for each overlay's device number.
	rejections sync.Map
	// databaseWatches has the *DatabaseWatch for each overlay's device number.
	databaseWatches sync.Map
	// openHooks has a pointer to the argument hook of HookOpens for each overlay's device number.
	openHooks sync.Map
	// markMutex serializes updateFilesystemMark.
	markMutex sync.Mutex

	mutex      sync.Mutex
	group      *os.File
	descriptor int
	userCount  int
	wasUsed    bool
}

// acquireGroup returns the group's descriptor, or -1. The caller calls releaseGroup in both cases.
func (g *Gate) acquireGroup() int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.userCount++
	g.wasUsed = true
	if g.group == nil {
		const flags = unix.FAN_CLASS_PRE_CONTENT | unix.FAN_CLOEXEC | unix.FAN_NONBLOCK | unix.FAN_REPORT_TID
		descriptor, err := unix.FanotifyInit(flags, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC|unix.O_LARGEFILE)
		if err != nil {
			return -1
		}
		g.descriptor = descriptor
		g.group = os.NewFile(uintptr(descriptor), "fanotify")
		go g.serve(g.group)
	}
	return g.descriptor
}

func (g *Gate) releaseGroup() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.userCount--
}

// forgetIfIdle reports whether nobody used the group since the last call. The caller then closes it.
func (g *Gate) forgetIfIdle() (isIdle bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	isIdle = g.userCount == 0 && !g.wasUsed
	g.wasUsed = false
	if isIdle {
		g.group = nil
	}
	return isIdle
}

func (g *Gate) serve(group *os.File) {
	defer group.Close() //nolint:errcheck // It has no data.
	var events [64]unix.FanotifyEventMetadata
	buffer := unsafe.Slice((*byte)(unsafe.Pointer(&events)), unsafe.Sizeof(events))
	for {
		_ = group.SetReadDeadline(time.Now().Add(idleTimeout)) // The descriptor is pollable.
		length, err := group.Read(buffer)
		if os.IsTimeout(err) && g.forgetIfIdle() {
			return
		}
		for _, event := range events[:length/unix.FAN_EVENT_METADATA_LEN] {
			go g.respond(group, event) // It can wait for a copy-up.
		}
	}
}

func (g *Gate) respond(group *os.File, event unix.FanotifyEventMetadata) {
	var stat unix.Statx_t
	// It stays zero.
	_ = unix.Statx(int(event.Fd), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC,
		unix.STATX_INO|unix.STATX_TYPE|unix.STATX_SIZE, &stat)
	// Its number identifies the event until the response.
	defer fd.Close(int(event.Fd))
	// The job's open must not find this reader.
	if stat.Mode&unix.S_IFMT == unix.S_IFIFO {
		if null, err := unix.Open(os.DevNull, unix.O_RDONLY|unix.O_CLOEXEC, 0); err == nil {
			_ = unix.Dup3(null, int(event.Fd), unix.O_CLOEXEC) // Both descriptors are open.
			fd.Close(null)
		}
	}
	sendResponse := func(response uint32) error {
		order := binary.NativeEndian
		_, err := group.Write(order.AppendUint32(order.AppendUint32(nil, uint32(event.Fd)), response))
		return err
	}
	getErrno, isRejecting := g.rejections.Load(unix.Mkdev(stat.Dev_major, stat.Dev_minor))
	var errno unix.Errno
	if isRejecting && stat.Mode&unix.S_IFMT == unix.S_IFREG {
		if flags, _ := readOpenFlags(int(event.Pid)); flags&writeFlags != 0 {
			errno = getErrno.(func(bool) unix.Errno)(flags&unix.O_CREAT != 0 && stat.Size == 0)
			if errno != 0 && flags&exclusiveFlags == exclusiveFlags {
				undoCreation(int(event.Fd), int(event.Pid))
			}
		}
	}
	if errno != 0 {
		if sendResponse(unix.FAN_DENY|uint32(errno)<<errnoShift) != nil {
			_ = sendResponse(unix.FAN_DENY) // It fails only if the job was killed.
		}
		return
	}
	isOwnThread := unix.Tgkill(os.Getpid(), int(event.Pid), 0) == nil
	if !isOwnThread && stat.Mode&unix.S_IFMT == unix.S_IFREG {
		device := unix.Mkdev(stat.Dev_major, stat.Dev_minor)
		g.runOpenHook(device, int(event.Fd))
		if watch, isWatched := g.databaseWatches.Load(device); isWatched {
			watch.(*DatabaseWatch).handleOpen(int(event.Fd), stat.Ino, int(event.Pid))
		}
	}
	_ = sendResponse(unix.FAN_ALLOW) // It fails only if the job was killed.
}

// lockFile shares no lock between files, because a change of flags can hold it for as long as a write is blocked.
func (g *Gate) lockFile(file int) (unlock func()) {
	device, inode := fd.GetIdentity(file)
	key := [2]uint64{device, inode}
	released := make(chan struct{})
	for {
		held, isHeld := g.leaseLocks.LoadOrStore(key, released)
		if !isHeld {
			return func() {
				g.leaseLocks.Delete(key)
				close(released)
			}
		}
		<-held.(chan struct{})
	}
}

// TestWriters calls use with whether a regular file is open for writing, or mapped from such a descriptor. If it is
// not, a lease keeps it so until use returns. It is for changes of a file's flags;
// to read its state, call ProbeWriters.
//
// The lease fails an open for writing with EAGAIN if that has O_NONBLOCK. The flag was or is about to be set, so that
// open could have failed anyway.
func (g *Gate) TestWriters(file int, use func(hasWriter bool) error) error {
	defer g.lockFile(file)()
	if _, err := unix.FcntlInt(uintptr(file), unix.F_SETLEASE, unix.F_RDLCK); err != nil {
		return use(true)
	}
	defer unix.FcntlInt(uintptr(file), unix.F_SETLEASE, unix.F_UNLCK) //nolint:errcheck // It may have expired.
	return use(false)
}

// RejectWrites fails each open for writing in the overlay of the directory root with the result of getErrno, unless
// that is 0. Before Linux 6.14 the job gets EPERM. mayHaveCreated is true for an open with O_CREAT of an empty file,
// which stays unless the open has O_EXCL. root must stay open until stop is called.
// Without a group, nothing is rejected, and isActive is false.
func (g *Gate) RejectWrites(root int, getErrno func(mayHaveCreated bool) unix.Errno) (stop func(), isActive bool) {
	device, _ := fd.GetIdentity(root)
	group := g.acquireGroup()
	g.rejections.Store(device, getErrno)
	err := unix.FanotifyMark(group, unix.FAN_MARK_ADD|unix.FAN_MARK_FILESYSTEM, unix.FAN_OPEN_PERM, root, ".")
	return func() {
		_ = unix.FanotifyMark(group, unix.FAN_MARK_REMOVE|unix.FAN_MARK_FILESYSTEM, unix.FAN_OPEN_PERM, root, ".")
		g.rejections.Delete(device)
		g.releaseGroup()
	}, err == nil
}
