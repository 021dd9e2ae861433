package mount

import (
	"context"
	"os"
	"sync"

	"github.com/nuvola-labs/tine/internal/failpoint"
)

// beginCreation writes the record of a new mount, and creates its layer while the record is flushed.
// o.waitForRecord and then finishCreation, unless nil, must succeed before the overlay is attached, so no job writes
// without a durable record.
// If a power loss keeps only the layer, its unfinished intent lets recovery delete it.
func (m *Mount) beginCreation(ctx context.Context, o *opening) (finishCreation func() error, err error) {
	g := m.manager
	intent, err := g.Layers.Begin(m.record.ID)
	if err != nil {
		return nil, err
	}
	m.record.LayerIntent = &intent
	if err := os.WriteFile(g.getProvisionalPath(m.record.ID), nil, 0o600); err != nil {
		return nil, err
	}
	if m.record.ControlSocket != "" {
		if err := os.WriteFile(g.getPendingSocketPath(m.record.ID), nil, 0o600); err != nil {
			return nil, err
		}
	}
	flush, err := g.Records.CreateMount(m.record)
	if err != nil {
		return nil, err
	}
	waitForFlush := sync.OnceValue(flush)
	g.background.Go(func() { _ = waitForFlush() }) // Every later call returns the same error.
	o.undo = append(o.undo, waitForFlush)
	o.waitForRecord = waitForFlush
	failpoint.Reach("mount-after-record")
	// The journal of a layer's own volume is not ordered with the intent, so nothing overlaps for such a layer.
	hasOwnVolume := m.record.MaxBytes > 0
	if hasOwnVolume {
		if err := waitForFlush(); err != nil {
			return nil, err
		}
	}
	created, err := m.createLayer(ctx)
	if err != nil {
		return nil, err
	}
	m.setLayer(created)
	o.timer.endStep("layer")
	failpoint.Reach("mount-after-layer")
	if hasOwnVolume {
		return nil, g.Layers.Finish(m.record.ID, intent)
	}
	return func() error {
		o.timer.endStep("overlay")
		return g.Layers.Finish(m.record.ID, intent)
	}, nil
}
