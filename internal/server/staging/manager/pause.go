package manager

import (
	"context"
	"math"
)

// flushSlotCount is the size of Manager.flushSlots. Each write of staged packs and each of its probes holds one slot.
const flushSlotCount = math.MaxInt32

// PauseFlushes waits for the running writes of staged packs, and lets this leader start no other until resume is
// called. StoreBundle is not affected.
func (m *Manager) PauseFlushes(ctx context.Context) (resume func(), err error) {
	if err := m.flushSlots.Acquire(ctx, flushSlotCount); err != nil {
		return nil, err
	}
	return func() { m.flushSlots.Release(flushSlotCount) }, nil
}
