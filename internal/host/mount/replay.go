package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/lease"
	"github.com/nuvola-labs/tine/internal/restore"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/tree"
)

// planReplays returns the intent that gives a new mount the mtimes of its workspace's earlier restores, or nil.
// See restore.Replay. The checkpoints need no pins: only this mount can publish, and so make keep_last trim them.
func (g *Manager) planReplays(ctx context.Context, c *call.Call, state lease.State) (*record.Restore, error) {
	var replays []record.Replay
	for _, earlier := range state.Restores {
		abandoned, abandonedErr := g.findIntactCheckpoint(ctx, c, state.Name, earlier.GetSequence())
		restored, restoredErr := g.findNextCheckpoint(ctx, c, state.Name, earlier.GetSequence())
		if err := cmp.Or(abandonedErr, restoredErr); err != nil {
			return nil, err
		}
		if abandoned == nil {
			c.AddWarnings(missedReplayWarning)
			continue
		}
		replays = append(replays, record.Replay{
			Abandoned: record.Checkpoint{Checkpoint: abandoned},
			Restored:  record.Checkpoint{Checkpoint: cmp.Or(restored, state.Head)},
			StartTime: earlier.GetStartTime().AsTime(),
		})
	}
	if len(replays) == 0 {
		return nil, nil
	}
	head := record.Checkpoint{Checkpoint: state.Head}
	return &record.Restore{From: head, To: head, Replays: replays}, nil
}

// findNextCheckpoint returns the oldest intact checkpoint after sequence, or nil. keep_last and a restore of the
// catalog both leave gaps.
func (g *Manager) findNextCheckpoint(
	ctx context.Context, c *call.Call, name string, sequence uint64,
) (*controlv1.Checkpoint, error) {
	next, err := g.findIntactCheckpoint(ctx, c, name, sequence+1)
	if next != nil || err != nil {
		return next, err
	}
	for request := (&controlv1.ListCheckpointsRequest{Name: name}); ; {
		page, err := call.Control(ctx, c, g.Catalog.Control.ListCheckpoints, request)
		for _, listed := range page.GetCheckpoints() {
			if listed.GetSequence() <= sequence {
				return next, nil
			} else if !listed.GetCorrupt() {
				next = listed
			}
		}
		if err != nil || page.GetNextPageToken() == "" {
			return next, err
		}
		request.PageToken = page.GetNextPageToken()
	}
}

// findIntactCheckpoint returns nil if the checkpoint is not retained, or is corrupt.
func (g *Manager) findIntactCheckpoint(
	ctx context.Context, c *call.Call, name string, sequence uint64,
) (*controlv1.Checkpoint, error) {
	found, err := g.Catalog.Resolve(ctx, c, fmt.Sprintf("%s@%d", name, sequence))
	if errors.Is(err, errcode.NotFound) || errors.Is(err, errcode.Corrupt) || found.GetCorrupt() {
		return nil, nil
	}
	return found, err
}

// finishReplays carries out the intent of planReplays, unless that has been done.
func (m *Mount) finishReplays(ctx context.Context, c *call.Call) error {
	if !m.beganWithReplays {
		return nil
	}
	return m.runLocked(ctx, c, func(ctx context.Context) error {
		if !m.record.Restore.HasReplays() {
			return nil
		}
		if _, err := m.finishRestore(ctx, c); err != nil {
			return fmt.Errorf("give the restored files of workspace %q their mtimes: %w", m.getName(), err)
		}
		return nil
	})
}

// removeUnchanged removes a mount whose replay has failed, unless a process has written to it.
func (m *Mount) removeUnchanged(ctx context.Context, c *call.Call) error {
	if err := m.enforce(); err != nil {
		return err
	}
	err := m.runLocked(ctx, c, func(ctx context.Context) error {
		return m.checkSaved(ctx, c, &tinev1.UnmountRequest{}, true)
	})
	if err != nil {
		return err
	}
	return m.remove(ctx)
}

var errNotRelinking = errors.New("the difference is not that of a partial replay")

// checkRelinking returns errNotRelinking unless a partial replay can cause d. A replay replaces the names of a hard
// link one at a time by an equal file, which also changes their directories' mtimes.
func checkRelinking(d snapshot.Difference) error {
	if d.Old == nil || d.New == nil || d.Old.Type != d.New.Type || d.Old.Mode != d.New.Mode {
		return errNotRelinking
	}
	if d.Old.Type == tree.Directory || d.Old.Link != nil && d.Old.HasSameContent(d.New) {
		return nil
	}
	return errNotRelinking
}

// applyReplays records no commit. A replay changes no content, so after a crash it can start over.
func (m *Mount) applyReplays(ctx context.Context, c *call.Call, config restore.Config) error {
	for _, replay := range m.record.Restore.Replays {
		abandoned, abandonedErr := checkpoint.DecodeRoot(replay.Abandoned.Checkpoint)
		restored, restoredErr := checkpoint.DecodeRoot(replay.Restored.Checkpoint)
		if err := errors.Join(abandonedErr, restoredErr); err != nil {
			return err
		}
		config.Replay = &restore.Replay{Abandoned: *abandoned, Restored: *restored, StartTime: replay.StartTime}
		_, err := restore.Apply(ctx, config, func() error { return nil })
		if errors.Is(err, errcode.Corrupt) && !errors.Is(err, restore.ErrInterrupted) {
			// The loss of an old checkpoint must not keep the workspace from being mounted.
			c.AddWarnings(missedReplayWarning)
			m.manager.Logger.Warn("outputs outside the mount may look fresh", "workspace", m.getName(), "error", err)
		} else if err != nil {
			return err
		}
	}
	return m.git.FinishRestore(ctx, config.To, nil)
}
