package manager

import (
	"time"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/staging"
)

const (
	// A lane should take at most this much in one slot. A larger object saves the store little more, and the record of
	// more packs would delay the commands behind it.
	targetLaneBytes     = 6 << 20
	targetLanePackCount = 256
	// initialLaneCount is for the backlog that the hosts may have for a new leader.
	initialLaneCount = 16
)

// laneSizer follows a rising load at once, and a falling one by a quarter in each slot.
type laneSizer struct {
	laneCount int
	// packCount and byteCount are those since windowStart.
	windowStart          time.Time
	packCount, byteCount int
}

func (s *laneSizer) countPack(size int) {
	s.packCount++
	s.byteCount += size
}

func (s *laneSizer) updateLaneCount(now time.Time) {
	neededCount := max(s.packCount/targetLanePackCount, s.byteCount/targetLaneBytes) + 1
	if now.Sub(s.windowStart) >= staging.SlotDuration {
		*s = laneSizer{laneCount: s.laneCount * 3 / 4, windowStart: now}
	}
	s.laneCount = min(max(s.laneCount, neededCount), pack.MaxLaneCount)
}
