package layer

import (
	"sync"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/layer/writers/deadline"
)

// writeDeadline keeps one layer's entry in the Manager's deadline.Table. Its mutex is last in the lock order, and is
// never held across a call that can block.
//
// The entry is 0 while isReadOnly, and otherwise requested, which starts as 0 too. An adopted overlay keeps an
// earlier worker's entry until the first switch.
type writeDeadline struct {
	mutex sync.Mutex
	// device is the overlay's number while the layer holds its superblock, and otherwise 0.
	device     uint64
	isReadOnly bool
	requested  time.Duration
	// stored is the entry's value, if isStored.
	stored   time.Duration
	isStored bool
}

// openDeadlines leaves deadlines nil without Config.DeadlineDirectory.
func (m *Manager) openDeadlines() (err error) {
	if m.config.DeadlineDirectory == "" {
		return nil
	}
	m.deadlines, err = deadline.Open(m.config.DeadlineDirectory)
	if err != nil {
		return errcode.Unsupported.Errorf("%w; use a kernel with BTF that permits BPF tracing programs, or set "+
			"`bpf_deadline = false`, with which writes stop only while the daemon or its watchdog runs", err)
	}
	return nil
}

// hasKernelDeadline reports whether the BPF programs have an entry for the layer's overlay.
func (l *Layer) hasKernelDeadline() bool {
	l.deadline.mutex.Lock()
	defer l.deadline.mutex.Unlock()
	return l.deadline.isStored || l.manager.hasPinnedDeadlines
}

// SetDeadline makes the kernel reject writes once CLOCK_BOOTTIME reaches sinceBoot, even if no process is left to call
// SetReadOnly. It holds for later mounts too, never blocks, and does not reverse SetReadOnly.
// With Config.DeadlineDirectory it must precede Mount and SetWritable. It does nothing without the BPF programs.
func (l *Layer) SetDeadline(sinceBoot time.Duration) {
	l.updateDeadline(func(d *writeDeadline) { d.requested = sinceBoot })
}

// setDeadlineReadOnly stops or permits writes at once. It needs mountMutex, or a closed layer.
func (l *Layer) setDeadlineReadOnly(isReadOnly bool) {
	if l.manager.deadlines == nil {
		return
	}
	var device uint64
	if mount := l.getHeldMount(); mount.IsOpen() {
		device = uint64(mount.GetSuperblock())
	}
	l.updateDeadline(func(d *writeDeadline) {
		d.device = device
		d.isReadOnly = isReadOnly
		d.isStored = false
	})
}

// releaseDeadline must precede the release of the superblock. The entry stays for as long as the overlay does.
func (l *Layer) releaseDeadline() {
	l.updateDeadline(func(d *writeDeadline) { d.device = 0 })
}

func (l *Layer) updateDeadline(change func(*writeDeadline)) {
	if l.manager.deadlines == nil {
		return
	}
	d := &l.deadline
	d.mutex.Lock()
	defer d.mutex.Unlock()
	change(d)
	value := d.requested
	if d.isReadOnly {
		value = 0
	}
	if d.device == 0 || (d.isStored && d.stored == value) {
		return
	}
	err := l.manager.deadlines.Set(d.device, value)
	if err != nil {
		l.manager.config.Logger.Error("cannot set a layer's BPF deadline", "layer", l.id, "error", err)
	}
	d.stored = value
	d.isStored = err == nil
}
