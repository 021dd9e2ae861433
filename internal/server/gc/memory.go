package gc

import (
	"context"

	"github.com/nuvola-labs/tine/internal/format/object"
)

// The marks of all traces together take at most maxConcurrentPlans*smallTraceBytes + largeSlotCount*largeTraceBytes.
const (
	smallTraceBytes = 4 << 20
	largeTraceBytes = 256 << 20
	largeSlotCount  = 2

	// The sizes of marks, with their map slots at the lowest load factor.
	visitedNodeBytes = 48
	foreignNodeBytes = 320
	packUsageBytes   = 400
	frameUsageBytes  = 160
	blobRangeBytes   = 16
)

// nodeHash identifies a node in a set.
type nodeHash [16]byte

func hashNode(n node) (hash nodeHash) {
	digest := object.Hash(encodeNode(n))
	copy(hash[:], digest[:])
	return hash
}

// largeSlot is one trace's permission to grow past smallTraceBytes. A holder waits for no other, so none can deadlock.
// It is not safe for concurrent use.
type largeSlot struct {
	slots  slots
	isHeld bool
}

func (s *largeSlot) acquire(ctx context.Context) error {
	if s.isHeld {
		return nil
	}
	err := s.slots.acquire(ctx)
	s.isHeld = err == nil
	return err
}

func (s *largeSlot) release() {
	if s.isHeld {
		s.slots.release()
		s.isHeld = false
	}
}
