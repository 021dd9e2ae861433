package mount

import (
	"context"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/layer"
	"github.com/nuvola-labs/tine/internal/host/lease"
)

// Contents describes a mount as its base, and the paths at which it may differ from that.
type Contents struct {
	layer.ChangedPaths
	Base tree.Entry
	// BaseRef names the checkpoint that Base comes from.
	BaseRef  string
	OwnerUID uint32
}

// ListChangedPaths needs no control service, and pauses no writer.
func (g *Manager) ListChangedPaths(
	ctx context.Context, c *call.Call, selector string, options layer.ChangedPathsOptions,
) (Contents, error) {
	m, err := g.findMount(c, selector, lease.Held)
	if err != nil {
		return Contents{}, err
	}
	contents := Contents{Base: *m.base, BaseRef: m.record.Base.GetForkedFrom(), OwnerUID: m.record.Owner.UID}
	if contents.BaseRef == "" {
		contents.BaseRef = checkpoint.FormatRef(m.record.Base.Checkpoint)
	}
	err = m.runShared(ctx, func(ctx context.Context) (err error) {
		contents.ChangedPaths, err = m.layer.ListChangedPaths(ctx, options)
		return err
	})
	return contents, err
}
