package mounttable

import (
	"slices"
	"sync"
)

// SharedReader serves concurrent callers with one call of Read. A read of mountinfo holds a lock that every mount and
// unmount on the machine needs, so the count of reads must not grow with the count of waiting callers.
type SharedReader[Entry any] struct {
	// Read returns the entries for which isSelected is true. At most one call runs at a time.
	Read func(isSelected func(Entry) bool) ([]Entry, error)

	mutex sync.Mutex
	// running is the batch that is in Read, and pending the one that new callers join. Each may be nil.
	running, pending *readBatch[Entry]
}

type readBatch[Entry any] struct {
	selectors []func(Entry) bool
	// done is closed once entries and err are set.
	done    chan struct{}
	entries []Entry
	err     error
}

// List returns the entries for which isSelected is true, from a call of Read that began after this call.
// isSelected must not block, and may run in another goroutine. Other callers may get the same entries.
func (r *SharedReader[Entry]) List(isSelected func(Entry) bool) ([]Entry, error) {
	r.mutex.Lock()
	previous := r.running
	isFirst := r.pending == nil
	if isFirst {
		r.pending = &readBatch[Entry]{done: make(chan struct{})}
	}
	batch := r.pending
	batch.selectors = append(batch.selectors, isSelected)
	r.mutex.Unlock()
	if isFirst {
		if previous != nil {
			<-previous.done
		}
		r.runBatch(batch)
	}
	<-batch.done
	isOmitted := func(entry Entry) bool { return !isSelected(entry) }
	return slices.DeleteFunc(slices.Clone(batch.entries), isOmitted), batch.err
}

func (r *SharedReader[Entry]) runBatch(batch *readBatch[Entry]) {
	r.mutex.Lock()
	r.running = batch
	r.pending = nil
	r.mutex.Unlock()
	batch.entries, batch.err = r.Read(func(entry Entry) bool {
		return slices.ContainsFunc(batch.selectors, func(isSelected func(Entry) bool) bool { return isSelected(entry) })
	})
	r.mutex.Lock()
	r.running = nil
	r.mutex.Unlock()
	close(batch.done)
}
