package checkpoint

import (
	"context"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

const (
	// maxJobSequence separates a job's workspace from a trunk that a mount writes, which may be forked only later.
	maxJobSequence = 256
	// From then on, one checkpoint in rewriteInterval improves the layout. It uploads about 30 times as much.
	rewriteInterval = 32
)

type mergeSkippingBuilder struct {
	base       Builder
	isResident func(workspaceID uint64) bool
}

// NewMergeSkippingBuilder sets snapshot.BuildConfig.IsRarelyForked for the first checkpoints of a mounted workspace
// that is not resident, and for most of its later ones.
func NewMergeSkippingBuilder(base Builder, isResident func(workspaceID uint64) bool) Builder {
	return &mergeSkippingBuilder{base: base, isResident: isResident}
}

func (b *mergeSkippingBuilder) Build(ctx context.Context, p *Publication) (*snapshot.BuildResult, *tree.Entry, error) {
	sequence := p.Attempt.Head.GetSequence()
	isJob := p.GetSource() == SourceCapture && (sequence < maxJobSequence || sequence%rewriteInterval != 0)
	p.isRarelyForked = isJob && !b.isResident(p.Attempt.WorkspaceID)
	return b.base.Build(ctx, p)
}
