package restorer

import (
	"context"
	"errors"
	"slices"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/git/gitmount"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/host/restore"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

const pathsMessagePrefix = "restore paths from "

func listPaths(request *tinev1.RestoreRequest) []string {
	paths := slices.Clone(request.GetFilePaths())
	for _, path := range request.GetFilePathsBytes() {
		paths = append(paths, string(path))
	}
	return paths
}

func parsePaths(request *tinev1.RestoreRequest) (snapshot.Selection, error) {
	if mode := request.GetMtimes(); mode != "" && mode != string(restore.CurrentTimes) {
		return snapshot.Selection{}, errcode.InvalidArgument.Errorf(
			"mtimes is %q, but a restore of paths supports only %q", mode, restore.CurrentTimes)
	}
	if request.GetDiscardExcluded() {
		return snapshot.Selection{}, errcode.InvalidArgument.Errorf("a restore of paths cannot discard excluded files")
	}
	paths := listPaths(request)
	if err := limits.CheckCount("number of paths", len(paths), limits.MaxRestoredPathCount); err != nil {
		return snapshot.Selection{}, err
	}
	return snapshot.NewSelection(paths)
}

// restorePaths publishes the saved mount with the chosen paths of request's ref in a temporary workspace. As an
// advance, it is a restore of that checkpoint from then on.
func (r *Restorer) restorePaths(
	ctx context.Context, c *call.Call, request *tinev1.RestoreRequest,
) (checkpoint.Outcome, error) {
	selection, err := parsePaths(request)
	if err != nil {
		return checkpoint.Outcome{}, err
	}
	var source *controlv1.Checkpoint
	result, err := r.runCall(ctx, c, func(ctx context.Context) (_ *record.Restore, err error) {
		if source, err = r.resolveTarget(ctx, c, request.GetRef()); err != nil {
			return nil, err
		}
		return r.planPaths(ctx, c, source, selection, request.GetMessage())
	})
	if err != nil || source == nil {
		return result, err
	}
	// The restore is complete, so a failure only keeps source from keep_last for longer.
	if err := errors.Join(r.releaseRestoreTarget(ctx, c, source), r.AcceptHead()); err != nil {
		r.Logger.Warn("cannot release the source of a restore", "workspace", r.getName(), "error", err)
	}
	return result, nil
}

func (r *Restorer) planPaths(
	ctx context.Context, c *call.Call, source *controlv1.Checkpoint, selection snapshot.Selection, message string,
) (*record.Restore, error) {
	if err := r.PrepareSave(ctx, c); err != nil {
		return nil, err
	}
	// isHeadOfFailedRestore expects this message.
	options := SaveOptions{Message: saveMessagePrefix + restoreMessagePrefix + checkpoint.FormatRef(source)}
	before, err := r.Mount.Save(ctx, c, options)
	if err != nil {
		return nil, err
	}
	savedRoot, savedErr := checkpoint.DecodeRoot(before.Checkpoint)
	sourceRoot, sourceErr := checkpoint.DecodeRoot(source)
	if err := errors.Join(savedErr, sourceErr); err != nil {
		return nil, err
	}
	merged, err := restore.PathMerge{
		Reader: r.Reader, Saved: *savedRoot, Source: *sourceRoot, Selection: selection,
		IsOmitted: r.Excluded.IsOmitted, ReportProgress: c.ReportProgress,
	}.Run(ctx)
	if err != nil {
		return nil, err
	}
	c.AddWarnings(merged.Warnings...)
	if merged.IsEmpty() {
		return nil, nil
	}
	changes := gitmount.ExtendRecord(ctx, r.Reader, *savedRoot, merged.GetChanges(), merged.ChangedPaths)
	target, err := r.Importer.PublishMerge(ctx, c, before.Checkpoint, source, changes)
	if err != nil {
		return nil, err
	}
	defer r.deleteTemporaryWorkspace(ctx, c, target)
	if message == "" {
		message = pathsMessagePrefix + checkpoint.FormatRef(source)
	}
	return r.planTemporaryTarget(ctx, c, before.Checkpoint, target, message)
}
