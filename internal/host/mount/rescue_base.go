package mount

import (
	"bytes"
	"context"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
)

// replaceLostBase returns base, or the checkpoint that it was forked from if the catalog has only that one, as after
// a restore. The two must have the same root, and so the same packs. The publication checks that those are intact.
func (g *Manager) replaceLostBase(ctx context.Context, c *call.Call, base *controlv1.Checkpoint) *controlv1.Checkpoint {
	if base.GetForkedFrom() == "" {
		return base
	}
	// After any error the rescue at worst uploads the base's files.
	if current, _ := g.Catalog.Resolve(ctx, c, checkpoint.FormatRef(base)); checkpoint.IsSame(current, base) {
		return base
	}
	origin, err := g.Catalog.Resolve(ctx, c, base.GetForkedFrom())
	if err != nil || origin.GetCorrupt() || !bytes.Equal(origin.GetRoot(), base.GetRoot()) {
		return base
	}
	return origin
}
