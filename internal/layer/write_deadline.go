package layer

import (
	"errors"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/internal/writers/deadline"
)

// writeDeadline keeps one layer's entry in the Manager's deadline.Table. Its mutex is last in the lock order, and is
// never held across a call that can block.
//
// The entry is 0 while isSealed, and otherwise requested, which starts as 0 too. An adopted overlay keeps an
// earlier worker's entry until the first switch.
type writeDeadline struct {
	mutex sync.Mutex
	// device is the overlay's number while the layer holds its superblock, and otherwise 0.
	device    uint64
	isSealed  bool
	requested time.Duration
	// stored is the entry's value, if isStored.
	stored   time.Duration
	isStored bool
}

// openDeadlines leaves deadlines nil if the kernel cannot load the programs.
func (m *Manager) openDeadlines() {
	if m.config.DeadlineDirectory == "" {
		return
	}
	var err error
	m.deadlines, err = deadline.Open(m.config.DeadlineDirectory)
	const message = "no BPF deadline; only the read-only switch stops writes at the grace deadline"
	if errors.Is(err, deadline.ErrNoBTF) {
		m.config.Logger.Info(message, "cause", err)
	} else if err != nil {
		m.config.Logger.Warn(message, "error", err)
	}
}

// SetDeadline makes the kernel reject writes once CLOCK_BOOTTIME reaches sinceBoot, even if no process is left to call
// SetReadOnly. It holds for later mounts too, never blocks, and does not reverse SetReadOnly.
// With Config.DeadlineDirectory it must precede Mount and SetWritable. It does nothing without the BPF programs.
func (l *Layer) SetDeadline(sinceBoot time.Duration) {
	l.updateDeadline(func(d *writeDeadline) { d.requested = sinceBoot })
}

// setDeadlineSealed stops or permits writes at once. It needs mountMutex, or a closed layer.
func (l *Layer) setDeadlineSealed(isSealed bool) {
	if l.manager.deadlines == nil {
		return
	}
	var device uint64
	if l.mount.IsOpen() {
		device = uint64(l.mount.GetSuperblock())
	} else if l.detached.IsOpen() {
		device = uint64(l.detached.GetSuperblock())
	}
	l.updateDeadline(func(d *writeDeadline) {
		d.device = device
		d.isSealed = isSealed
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
	if d.isSealed {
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
