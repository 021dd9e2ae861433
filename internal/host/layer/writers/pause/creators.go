package pause

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// Creators pauses the processes that create entries in one filesystem.
type Creators struct {
	group  int
	pauses map[int]*Pause
}

// WatchCreators starts to record who creates entries in the filesystem of the directory root.
// It records nothing if no fanotify group is left.
func WatchCreators(root int) *Creators {
	const flags = unix.FAN_REPORT_FID | unix.FAN_CLOEXEC | unix.FAN_NONBLOCK
	group, _ := unix.FanotifyInit(flags, unix.O_RDONLY) // A failure gives -1.
	_ = unix.FanotifyMark(group, unix.FAN_MARK_ADD|unix.FAN_MARK_FILESYSTEM, unix.FAN_CREATE|unix.FAN_ONDIR, root, ".")
	return &Creators{group: group, pauses: map[int]*Pause{}}
}

// PauseAll pauses every other process that has created an entry since WatchCreators.
func (c *Creators) PauseAll() {
	buffer := make([]byte, 16<<10)
	length, _ := unix.Read(c.group, buffer) // It is -1 without an event.
	for offset := 0; offset < length; {
		var event unix.FanotifyEventMetadata
		copy(unsafe.Slice((*byte)(unsafe.Pointer(&event)), unsafe.Sizeof(event)), buffer[offset:])
		offset += int(event.Event_len)
		if pid := int(event.Pid); pid > 0 && pid != os.Getpid() && c.pauses[pid] == nil {
			c.pauses[pid] = Start([]int{pid})
			c.pauses[pid].Settle()
		}
	}
}

// Close resumes the processes.
func (c *Creators) Close() {
	for _, paused := range c.pauses {
		paused.Resume()
	}
	go fd.Close(c.group) // It waits for a grace period.
}
