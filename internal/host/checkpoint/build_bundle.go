package checkpoint

import (
	"context"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

type bundlingBuilder struct {
	base         Builder
	chooseBundle func() (pack.BundleID, bool)
	isResident   func(workspaceID uint64) bool
}

// NewBundlingBuilder names a bundle in the id of the first pack of each publication that may be staged at once. The
// pack's size is not known by then. A large one usually gets its own key, which costs a cold read a further request.
//
// It also sets snapshot.BuildConfig.AllowsDeltas for a mount that is not resident. A cluster that has bundles has no
// node of a release that cannot read deltas.
func NewBundlingBuilder(
	base Builder, chooseBundle func() (pack.BundleID, bool), isResident func(workspaceID uint64) bool,
) Builder {
	return &bundlingBuilder{base: base, chooseBundle: chooseBundle, isResident: isResident}
}

func (b *bundlingBuilder) Build(ctx context.Context, p *Publication) (*snapshot.BuildResult, *tree.Entry, error) {
	prefersStore := p.Attempt.HasWaiter || b.isResident(p.Attempt.WorkspaceID)
	if p.MayStage && !prefersStore {
		p.chooseBundle = b.chooseBundle
	}
	_, hasBundles := b.chooseBundle()
	p.allowsDeltas = hasBundles && p.GetSource() == SourceCapture && !b.isResident(p.Attempt.WorkspaceID)
	return b.base.Build(ctx, p)
}
