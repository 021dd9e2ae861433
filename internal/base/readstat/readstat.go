// Package readstat counts reads by the source of their bytes. As with net/http/httptrace, the observer of a read
// travels in its context, because the layers in between have no use for it.
package readstat

import (
	"context"
	"sync/atomic"
	"time"
)

// Source is where this host got the bytes of a read.
type Source int

const (
	// Disk is the host's disk cache.
	Disk Source = iota
	// Peer is another host, which may itself have read the store.
	Peer
	// Store is the object store.
	Store
	// SourceCount bounds the sources.
	SourceCount
)

// Observer learns of the reads under a context. It is called concurrently, and must not block.
type Observer interface {
	ObserveRead(source Source, byteCount int, wait time.Duration)
}

// Key is the context key of the Observer.
type Key struct{}

// Report tells the Observer of ctx, if there is one, of a read.
func Report(ctx context.Context, source Source, byteCount int, wait time.Duration) {
	if observer, isObserved := ctx.Value(Key{}).(Observer); isObserved {
		observer.ObserveRead(source, byteCount, wait)
	}
}

// Total is the sum of the reads from one source. Reads that overlap in time each add their Wait.
type Total struct {
	ReadCount, ByteCount int64
	Wait                 time.Duration
}

// Meter is an Observer that adds up. Its zero value is ready.
type Meter struct {
	sources [SourceCount]struct{ readCount, byteCount, wait atomic.Int64 }
}

// ObserveRead implements Observer.
func (m *Meter) ObserveRead(source Source, byteCount int, wait time.Duration) {
	counters := &m.sources[source]
	counters.readCount.Add(1)
	counters.byteCount.Add(int64(byteCount))
	counters.wait.Add(int64(wait))
}

// GetTotals returns the sums so far, by Source.
func (m *Meter) GetTotals() (totals [SourceCount]Total) {
	for source := range totals {
		counters := &m.sources[source]
		totals[source] = Total{
			counters.readCount.Load(), counters.byteCount.Load(), time.Duration(counters.wait.Load()),
		}
	}
	return totals
}
