package residency

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/format/pack"
)

// Within jobActivityTime of a mount, a ThrottledSource pauses for throttlePause after each throttleSlice.
const (
	jobActivityTime = 5 * time.Second
	throttleSlice   = 10 * time.Millisecond
	throttlePause   = 150 * time.Millisecond
)

// ThrottledSource limits its one reader to a sixteenth of the time while this host starts jobs. An exact listing
// reads every node of a snapshot, and begins with the storm that it would otherwise slow.
type ThrottledSource struct {
	pack.Source
	lastMountAt atomic.Pointer[time.Time]
	resumedAt   time.Time
}

// RecordMount notes a mount on this host. Any goroutine may call it.
func (s *ThrottledSource) RecordMount() { s.lastMountAt.Store(new(time.Now())) }

// Read implements pack.Source.
func (s *ThrottledSource) Read(ctx context.Context, extent pack.Extent) ([]byte, error) {
	lastMountAt := s.lastMountAt.Load()
	if lastMountAt != nil && time.Since(*lastMountAt) < jobActivityTime && time.Since(s.resumedAt) >= throttleSlice {
		tick.Sleep(ctx, throttlePause)
		s.resumedAt = time.Now()
	}
	return s.Source.Read(ctx, extent)
}
