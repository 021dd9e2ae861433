package cache

import (
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/internal/format/pack"
)

const (
	// A Disk is stalled while one write or eviction has lasted for writeStallTimeout.
	writeStallTimeout = 2 * time.Second
	// renewalTimeout bounds how long a read waits for its block to be appended again.
	renewalTimeout = 100 * time.Millisecond
)

// writeLock is a mutex that reports how long its holder has had it.
type writeLock struct {
	slot     chan struct{}
	lockedAt atomic.Pointer[time.Time]
}

func (l *writeLock) lock() {
	l.slot <- struct{}{}
	l.lockedAt.Store(new(time.Now()))
}

func (l *writeLock) tryLock() bool {
	select {
	case l.slot <- struct{}{}:
		l.lockedAt.Store(new(time.Now()))
		return true
	default:
		return false
	}
}

func (l *writeLock) unlock() {
	l.lockedAt.Store(nil)
	<-l.slot
}

// IsStalled reports whether a write has not returned for a few seconds. Every other write then blocks too.
func (d *Disk) IsStalled() bool {
	lockedAt := d.writeMutex.lockedAt.Load()
	return lockedAt != nil && time.Since(*lockedAt) >= writeStallTimeout
}

// renewBlock appends a copy of block, unless another write is running. Close waits for a write that outlasts the call.
func (d *Disk) renewBlock(key blockKey, block []byte) {
	if !d.writeMutex.tryLock() {
		return
	}
	buffer := blockBuffers.Get().(*[BlockSize]byte)
	copied := buffer[:copy(buffer[:], block)]
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer d.writeMutex.unlock()
		defer blockBuffers.Put(buffer)
		d.appendBlocks(key.getExtent(), copied)
	}()
	select {
	case <-done:
	case <-time.After(renewalTimeout):
	}
}

// putBlocksUnlessStale is putBlocks, except that it leaves no block if isStale is set before the write ends.
func (d *Disk) putBlocksUnlessStale(extent pack.Extent, data []byte, isStale *atomic.Bool) {
	d.writeMutex.lock()
	defer d.writeMutex.unlock()
	if isStale.Load() || d.Has(extent) {
		return
	}
	d.appendBlocks(extent, data)
	if isStale.Load() {
		d.Drop(extent)
	}
}

// putBlocksUntilStalled is putBlocks, except that it returns once the disk is stalled. The write may then end later.
func (d *Disk) putBlocksUntilStalled(extent pack.Extent, data []byte) {
	if d.IsStalled() {
		return
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		d.putBlocks(extent, data)
	}()
	select {
	case <-done:
	case <-time.After(writeStallTimeout):
	}
}
