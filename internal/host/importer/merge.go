package importer

import (
	"context"
	"crypto/sha256"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/protocol/control"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// PublishMerge applies changes, whose base is source, to saved. The result is in a workspace like that of a private
// advance, which the caller deletes.
func (i *Importer) PublishMerge(
	ctx context.Context, c *call.Call, saved, source *controlv1.Checkpoint, changes snapshot.Change,
) (*controlv1.Checkpoint, error) {
	digest := sha256.Sum256([]byte(control.NewRequestID()))
	outcome, err := i.publishShared(ctx, c, &sharedWorkspace{
		source: saved.GetWorkspace(), suffix: naming.FormatAdvanceSuffix(digest[:]), ttl: advancedTTL,
		listPins: func() ([]*controlv1.Checkpoint, error) { return []*controlv1.Checkpoint{saved, source}, nil },
		publish: func(p *checkpoint.Publication) (checkpoint.Outcome, error) {
			p.Parent = p.References[0]
			p.Base = p.References[1]
			p.Changes = changes
			p.CheckoutCommit = saved.GetCheckoutCommit()
			p.GetMountPath = saved.GetMountPath
			p.Message = "restore of paths in " + checkpoint.FormatRef(saved)
			return i.Publisher.Publish(ctx, p)
		},
	})
	return outcome.Checkpoint, err
}
