package verify

import (
	"context"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// maxReferenceIdleTime bounds the wait for a store that serves nothing. The changes may then still be staged.
const maxReferenceIdleTime = 10 * time.Second

type referenceCheckingPublisher struct {
	base    checkpoint.Publisher
	checker *ReuseChecker
}

// NewReferenceCheckingPublisher returns the Publisher of mounts. It fails with errcode.SourceGone unless the store
// returns every object that a checkpoint or rescue takes from an optional reference, since the layer has those bytes.
func NewReferenceCheckingPublisher(base checkpoint.Publisher, checker *ReuseChecker) checkpoint.Publisher {
	return &referenceCheckingPublisher{base: base, checker: checker}
}

func (r *referenceCheckingPublisher) Publish(
	ctx context.Context, p *checkpoint.Publication,
) (checkpoint.Outcome, error) {
	p.CheckResult = func(ctx context.Context, result *snapshot.BuildResult) error {
		if len(result.UsedReferences) == 0 || p.IsRestore {
			return nil
		}
		return r.checkReferences(ctx, p, result)
	}
	return r.base.Publish(ctx, p)
}

func (r *referenceCheckingPublisher) checkReferences(
	parent context.Context, p *checkpoint.Publication, result *snapshot.BuildResult,
) error {
	var origins []tree.Entry
	for _, origin := range []*controlv1.Checkpoint{p.Attempt.Head, p.Base} {
		root, err := checkpoint.DecodeRoot(origin)
		if err != nil {
			return err
		} else if root != nil {
			origins = append(origins, *root)
		}
	}
	subcall := p.Call.NewSubcall()
	subcall.IdleTimeout = min(maxReferenceIdleTime, p.Call.IdleTimeout/2)
	ctx, cancel := subcall.WithSharedProgress(parent, r.checker.data.GetStoreProgress)
	defer cancel()
	err := r.checker.checkObjectsOutside(ctx, result, origins)
	if err != nil && parent.Err() == nil {
		return errcode.SourceGone.Errorf("the store does not return the data that another checkpoint shares: %s",
			err.Error())
	}
	return err
}
