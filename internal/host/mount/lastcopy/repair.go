package lastcopy

import (
	"errors"
	"fmt"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/lease"
)

type publishedAttempt struct {
	checkpoint *controlv1.Checkpoint
	number     uint64
}

func (a publishedAttempt) hasPack(id pack.ID) bool {
	return id.Workspace == a.checkpoint.GetWorkspaceId() && id.Epoch == a.checkpoint.GetEpoch() &&
		id.Attempt == a.number
}

// RecordPublication follows each publication of the layer.
func (g *Guard) RecordPublication(p *checkpoint.Publication, published *controlv1.Checkpoint) {
	if g.uploadingCall != p.Call {
		g.uploadingCall = p.Call
		g.uploads = nil
	}
	attempt := publishedAttempt{published, p.Attempt.Number}
	g.uploads = append(g.uploads, attempt)
	if p.StoresAllChanges && !p.HasNoKnownLoss {
		g.needsRepair = false
		g.repair = attempt
		p.Call.AddWarnings(fmt.Sprintf("Checkpoint %s stored all of the mount's changed files again, because the "+
			"store has lost data of earlier ones. Use it in their place; `tine verify --all` lists them.",
			checkpoint.FormatRef(published)))
	}
}

// NeedsRepair is true from a check that found a loss until a checkpoint has stored the whole layer again.
func (g *Guard) NeedsRepair() bool { return g.needsRepair }

type attemptFunc = func(attempt lease.Attempt, earlierErrors error) (checkpoint.Outcome, error)

// WithRepair makes the next attempt a repair if the catalog tells runAttempt that the head has lost data. It warns of
// a result that lacks data which the layer cannot supply.
func (g *Guard) WithRepair(c *call.Call, runAttempt attemptFunc) attemptFunc {
	return func(attempt lease.Attempt, earlierErrors error) (checkpoint.Outcome, error) {
		result, err := runAttempt(attempt, earlierErrors)
		// A layer that has no change to store cannot repair its head.
		if result.NeedsRepair && !g.needsRepair {
			err = checkpoint.ErrRepairNeeded
		}
		if errors.Is(err, checkpoint.ErrRepairNeeded) {
			g.needsRepair = true
			return checkpoint.Outcome{}, err
		}
		if result.Checkpoint.GetCorrupt() && !attempt.Head.GetCorrupt() {
			c.AddWarnings(fmt.Sprintf("The store has lost data of checkpoint %s, so it cannot be forked. "+
				"`tine verify` lists those files. Checkpoint again to store all of this mount's changes anew.",
				checkpoint.FormatRef(result.Checkpoint)))
		} else if result.Checkpoint.GetCorrupt() {
			c.AddWarnings(fmt.Sprintf("Checkpoint %s has this mount's changes, but the store has lost other data "+
				"of it, so it cannot be forked. `tine verify` lists those files.",
				checkpoint.FormatRef(result.Checkpoint)))
		}
		return result, err
	}
}
