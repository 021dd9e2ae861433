package mount

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/linux/caller"
)

// stagedRecopy replaces the copies of staged packs that a recovered mount may have lost. A nil one has none to replace.
type stagedRecopy struct {
	manager     *Manager
	checkpoints []*controlv1.Checkpoint
	isDone      atomic.Bool
}

// newStagedRecopy covers the base of saved and the targets of its last restores. It returns nil if all were complete.
func newStagedRecopy(g *Manager, saved *record.Mount) *stagedRecopy {
	checkpoints := []*controlv1.Checkpoint{saved.Base.Checkpoint}
	for _, restore := range []*record.Restore{saved.Restore, saved.EndedRestore} {
		if restore != nil {
			checkpoints = append(checkpoints, restore.To.Checkpoint)
		}
	}
	if !slices.ContainsFunc(checkpoints, (*controlv1.Checkpoint).GetIncomplete) {
		return nil
	}
	return &stagedRecopy{manager: g, checkpoints: checkpoints}
}

func (r *stagedRecopy) isPending() bool { return r != nil && !r.isDone.Load() }

// copyPacks returns nil once each pack has a copy or is stored. Concurrent calls share their fetches.
func (r *stagedRecopy) copyPacks(ctx context.Context, c *call.Call) error {
	if !r.isPending() {
		return nil
	}
	for _, checkpoint := range r.checkpoints {
		if err := r.manager.Catalog.RecopyStagedPacks(ctx, c, checkpoint); err != nil {
			return err
		}
	}
	r.isDone.Store(true)
	return nil
}

// start repeats copyPacks in the background until it succeeds or ctx ends. After a success it calls enforce.
func (r *stagedRecopy) start(ctx context.Context, enforce func() error) {
	if r == nil {
		return
	}
	g := r.manager
	g.background.Go(func() {
		_ = g.Leases.WaitForSession(ctx) // After an error, copyPacks fails too.
		for delay := firstRetryDelay; ; delay = min(2*delay, maxRecoveryDelay) {
			err := r.copyPacks(ctx, call.New(caller.Identity{}))
			if err == nil {
				_ = enforce() // The enforcer retries a failure.
				return
			}
			if !tick.Sleep(ctx, delay) {
				return
			}
			if delay == firstRetryDelay {
				g.Logger.Warn("cannot copy the staged packs of a recovered mount yet",
					"workspace", r.checkpoints[0].GetWorkspace(), "error", err)
			}
		}
	})
}
