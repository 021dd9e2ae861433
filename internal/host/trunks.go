package host

import (
	"context"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/read/profile"
)

// headCheckInterval is how long hosts can follow a deleted trunk, or miss a commit that its host has not announced.
const headCheckInterval = 30 * time.Second

// announcingPublisher tells every host of each import and checkpoint of a trunk.
type announcingPublisher struct {
	base     checkpoint.Publisher
	profiles *profile.Service
}

func (a announcingPublisher) Publish(ctx context.Context, p *checkpoint.Publication) (checkpoint.Outcome, error) {
	outcome, err := a.base.Publish(ctx, p)
	if err == nil && !outcome.IsReplayed {
		a.profiles.ObserveHead(outcome.Checkpoint)
	}
	return outcome, err
}

// runHeadVerifier compares the hints with the catalog while this host is the root of their tree, until ctx ends.
func (d *daemon) runHeadVerifier(ctx context.Context) {
	resolve := func(ctx context.Context, name string) (*controlv1.Checkpoint, error) {
		response, err := d.control.Resolve(ctx, &controlv1.ResolveRequest{Ref: name})
		return response.GetCheckpoint(), err
	}
	for d.data.Hints.WaitUntilLoaded(ctx) == nil && ctx.Err() == nil {
		if d.data.Peers.GetTreeRoot() == nil {
			d.data.Profiles.VerifyHeads(ctx, resolve)
		}
		select {
		case <-time.After(headCheckInterval):
		case <-ctx.Done():
		}
	}
}
