package restorer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/host/restore"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

const missedReplayWarning = "the checkpoint before one of the workspace's restores is lost, so the restored files " +
	"have their stored mtimes: delete any build outputs outside the mount that are older than that restore"

const oversizedReplayWarning = "the layer has no room for the copies that give the files of one of the workspace's " +
	"restores new mtimes, or those exceed 1 GiB, so the files have their stored mtimes: delete any build outputs " +
	"outside the mount that are older than that restore, or mount with a higher --max-bytes"

const linkLimitReplayWarning = "a file of one of the workspace's restores has the maximum number of hard links, so " +
	"the restored files have their stored mtimes: delete any build outputs outside the mount that are older than " +
	"that restore"

const unorderedReplayWarning = "the files of a restore with --mtimes=now have their new mtimes, and those of a later " +
	"restore do not, so a stale build output in the mount can look fresh: delete it, or fork the head"

// PlanReplays returns the intent that gives a new mount the mtimes of its workspace's earlier restores, or nil.
// See restore.Replay. The checkpoints need no pins: only this mount can publish, and so make keep_last trim them.
func PlanReplays(
	ctx context.Context, c *call.Call, catalog *checkpoint.Catalog, state lease.State,
) (*record.Restore, error) {
	var replays []record.Replay
	for _, earlier := range state.Restores {
		abandoned, abandonedErr := findIntactCheckpoint(ctx, c, catalog, state.Name, earlier.GetSequence())
		restored, restoredErr := findNextCheckpoint(ctx, c, catalog, state.Name, earlier.GetSequence())
		if err := cmp.Or(abandonedErr, restoredErr); err != nil {
			return nil, err
		}
		if abandoned == nil {
			c.AddWarnings(missedReplayWarning)
			replays = slices.DeleteFunc(replays, isUnordered) // See selectReplays.
			continue
		}
		replays = append(replays, record.Replay{
			Abandoned: record.Checkpoint{Checkpoint: abandoned},
			Restored:  record.Checkpoint{Checkpoint: cmp.Or(restored, state.Head)},
			StartTime: earlier.GetStartTime().AsTime(), IsUnordered: earlier.GetIsUnordered(),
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
func findNextCheckpoint(
	ctx context.Context, c *call.Call, catalog *checkpoint.Catalog, name string, sequence uint64,
) (*controlv1.Checkpoint, error) {
	next, err := findIntactCheckpoint(ctx, c, catalog, name, sequence+1)
	if next != nil || err != nil {
		return next, err
	}
	for request := (&controlv1.ListCheckpointsRequest{Name: name}); ; {
		page, err := call.Control(ctx, c, catalog.Control.ListCheckpoints, request)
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
func findIntactCheckpoint(
	ctx context.Context, c *call.Call, catalog *checkpoint.Catalog, name string, sequence uint64,
) (*controlv1.Checkpoint, error) {
	found, err := catalog.Resolve(ctx, c, fmt.Sprintf("%s@%d", name, sequence))
	if errors.Is(err, errcode.NotFound) || errors.Is(err, errcode.Corrupt) || found.GetCorrupt() {
		return nil, nil
	}
	return found, err
}

// FinishReplays carries out the intent of PlanReplays, unless that has succeeded.
// A replay that has failed with no caller to tell, as after a restart, runs again.
func (r *Restorer) FinishReplays(ctx context.Context, c *call.Call) error {
	if ended := r.Record.EndedRestore; ended.HasReplays() && ended.HasFailed {
		if err := r.saveRestoreIntent(ended); err != nil {
			return err
		}
		r.Mount.ResumeLater()
	}
	if !r.Record.Restore.HasReplays() {
		return nil
	}
	if _, err := r.Finish(ctx, c); err != nil {
		return fmt.Errorf("give the restored files of workspace %q their mtimes: %w", r.getName(), err)
	}
	return nil
}

// ErrNotRelinking is the result of CheckRelinking for any other difference.
var ErrNotRelinking = errors.New("the difference is not that of a partial replay")

// CheckRelinking returns ErrNotRelinking unless a partial replay can cause d. A replay replaces the names of a hard
// link one at a time by an equal file, which also changes their directories' mtimes.
func CheckRelinking(d snapshot.Difference) error {
	if d.Old == nil || d.New == nil || d.Old.Type != d.New.Type || d.Old.Mode != d.New.Mode {
		return ErrNotRelinking
	}
	if d.Old.Type == tree.Directory || d.Old.Link != nil && d.Old.HasSameContent(d.New) {
		return nil
	}
	return ErrNotRelinking
}

// applyReplays records no commit. A replay changes no content, so after a crash it can start over.
func (r *Restorer) applyReplays(ctx context.Context, c *call.Call, config restore.Config) error {
	var configs []restore.Config
	for _, replay := range r.Record.Restore.Replays {
		abandoned, abandonedErr := checkpoint.DecodeRoot(replay.Abandoned.Checkpoint)
		restored, restoredErr := checkpoint.DecodeRoot(replay.Restored.Checkpoint)
		if err := errors.Join(abandonedErr, restoredErr); err != nil {
			return err
		}
		config.Replay = &restore.Replay{Abandoned: *abandoned, Restored: *restored, StartTime: replay.StartTime}
		config.TimeMode = restore.OrderedTimes
		if replay.IsUnordered {
			config.TimeMode = restore.CurrentTimes
		}
		configs = append(configs, config)
	}
	configs, err := r.selectReplays(ctx, c, configs)
	if err != nil {
		return err
	}
	hasUnorderedTimes := false
	for _, selected := range configs {
		_, cause := restore.Apply(ctx, selected, func() error { return nil })
		if err := r.reportSkippedReplay(c, cause); err != nil {
			return err
		}
		if cause == nil {
			hasUnorderedTimes = hasUnorderedTimes || selected.TimeMode == restore.CurrentTimes
		} else if hasUnorderedTimes { // selectReplays has not predicted this failure.
			if err := r.undoReplays(ctx, c, config); err != nil {
				return err
			}
		}
	}
	return r.Git.FinishRestore(ctx, config.To, nil)
}

func (r *Restorer) undoReplays(ctx context.Context, c *call.Call, config restore.Config) error {
	err := restore.UndoReplays(ctx, config)
	if r.explainSkippedReplay(err) == "" {
		return err
	}
	c.AddWarnings(unorderedReplayWarning)
	r.Logger.Warn("outputs in the mount may look fresh", "workspace", r.getName(), "error", err)
	return nil
}

func isUnordered(replay record.Replay) bool { return replay.IsUnordered }

// selectReplays returns the replays after the last one that cannot be applied.
//
// An unordered replay can give an output a new mtime, and only a later replay then gives its input a newer one.
// An ordered replay keeps the stored order by itself, so those alone need no second plan.
func (r *Restorer) selectReplays(ctx context.Context, c *call.Call, all []restore.Config) ([]restore.Config, error) {
	if !slices.ContainsFunc(r.Record.Restore.Replays[:len(all)-1], isUnordered) {
		return all, nil
	}
	selected := all
	usage := restore.NewReplayUsage()
	for index, config := range all {
		if cause := usage.Add(ctx, config); cause != nil {
			if err := r.reportSkippedReplay(c, cause); err != nil {
				return nil, err
			}
			selected = all[index+1:]
			usage = restore.NewReplayUsage()
		}
	}
	return selected, nil
}

// reportSkippedReplay turns err into a warning if explainSkippedReplay has one, and otherwise returns it.
func (r *Restorer) reportSkippedReplay(c *call.Call, err error) error {
	warning := r.explainSkippedReplay(err)
	if warning == "" {
		return err
	}
	c.AddWarnings(warning)
	r.Logger.Warn("outputs outside the mount may look fresh", "workspace", r.getName(), "error", err)
	return nil
}

// explainSkippedReplay returns a warning if every repetition of a replay would fail with err, and otherwise "".
// Such a failure must not keep the workspace from being mounted.
func (r *Restorer) explainSkippedReplay(err error) string {
	switch {
	case errors.Is(err, restore.ErrInterrupted):
		return ""
	case errors.Is(err, errcode.Corrupt):
		return missedReplayWarning
	case errors.Is(err, restore.ErrReplayTooLarge),
		errcode.Classify(err) == errcode.NoSpace && r.Layer.IsLimitedByQuota():
		return oversizedReplayWarning
	case errors.Is(err, unix.EMLINK):
		return linkLimitReplayWarning
	default:
		return ""
	}
}
