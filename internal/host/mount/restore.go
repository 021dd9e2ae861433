package mount

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/importer"
	"github.com/nuvola-labs/tine/internal/host/layer"
	"github.com/nuvola-labs/tine/internal/host/mount/restorer"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// Restore sets a mount to another checkpoint, and publishes that as its head.
func (g *Manager) Restore(
	ctx context.Context, c *call.Call, request *tinev1.RestoreRequest,
) (checkpoint.Outcome, error) {
	m, result, err := g.findMountToSave(ctx, c, request.GetMount())
	if m == nil {
		return result, err
	}
	err = m.runRestoreCall(ctx, c, func(ctx context.Context) (err error) {
		result, err = m.getRestorer().Restore(ctx, c, request)
		return err
	})
	return result, err
}

// Advance moves a mount's tracked files to another commit.
func (g *Manager) Advance(
	ctx context.Context, c *call.Call, request *tinev1.AdvanceRequest,
) (checkpoint.Outcome, error) {
	m, result, err := g.findMountToSave(ctx, c, request.GetMount())
	if m == nil {
		return result, err
	}
	resolve := func(ref string) (*controlv1.Checkpoint, error) {
		return g.resolveTarget(ctx, c, ref, request.GetWait())
	}
	// A commit means the same to every try, whichever workspace holds it. resolve reports a malformed ref.
	parsed, _ := naming.ParseRef(request.GetRef())
	for count := 1; ; count++ {
		// A wait or an import must not hold the mount's lock. targetErr counts only for an unfinished call.
		var target *controlv1.Checkpoint
		var targetErr error
		if count == 1 && parsed.GitCommit == "" {
			target, targetErr = restorer.ResolveRefOnce(c, request.GetRef(), resolve)
		} else {
			target, targetErr = resolve(request.GetRef())
		}
		isTargetGone := false
		getTarget := func() (*controlv1.Checkpoint, error) { return target, targetErr }
		err = m.runRestoreCall(ctx, c, func(ctx context.Context) (err error) {
			result, isTargetGone, err = m.getRestorer().Advance(ctx, c, request, getTarget)
			return err
		})
		if !isTargetGone || count == maxForkAttemptCount {
			return result, err
		}
	}
}

// resolveTarget returns the import that an advance to ref moves to.
func (g *Manager) resolveTarget(
	ctx context.Context, c *call.Call, ref string, waits bool,
) (*controlv1.Checkpoint, error) {
	target, err := g.resolveRef(ctx, c, ref, waits)
	if err != nil {
		return nil, err
	}
	return target, importer.CheckTarget(ref, target)
}

// runRestoreCall calls run under operationLock. If the intent of c outlasts a failure, the daemon takes it over.
func (m *Mount) runRestoreCall(ctx context.Context, c *call.Call, run func(ctx context.Context) error) error {
	return m.runLocked(ctx, c, func(ctx context.Context) error {
		hasResumer := m.getRestorer().IsPending(c) // The earlier try, or the recovery, has started one.
		err := run(ctx)
		if errors.Is(err, errcode.Fenced) {
			if unpublished := m.getRestorer().DescribeUnpublished(); unpublished != "" {
				err = fmt.Errorf("%w; %s", err, unpublished)
			}
		}
		if err == nil || !m.getRestorer().IsPending(c) || !m.getLifecycle().IsListed() {
			return err
		}
		if !hasResumer {
			restoredMount{m}.ResumeLater()
		}
		return errcode.OutcomeUnknown.Errorf("the restore has begun, and the daemon finishes it when it can: %w", err)
	})
}

func (m *Mount) newRestorer() *restorer.Restorer {
	g := m.manager
	return restorer.New(restorer.Config{
		Mount: restoredMount{m}, Lifetime: m.lifetime, Record: m.record, SaveRecord: g.Records.SaveMount,
		Lease: m.lease, Layer: m.layer, Git: m.git, Views: m.views, Base: m.base, Excluded: m.excluded,
		Catalog: g.Catalog, Importer: g.Importer, Reader: g.Reader, Logger: g.Logger,
	})
}

// restoredMount implements restorer.Mount.
type restoredMount struct{ *Mount }

func (m restoredMount) Save(
	ctx context.Context, c *call.Call, options restorer.SaveOptions,
) (checkpoint.Outcome, error) {
	return m.saveLayer(ctx, c, saveOptions{
		requestID: options.RequestID, message: options.Message, reference: options.Reference,
		isFullScan: options.StoresTouchedFiles, storesTouchedFiles: options.StoresTouchedFiles,
	})
}

func (m restoredMount) CheckPacks(
	ctx context.Context, c *call.Call, check restorer.PackCheck,
) (isComplete bool, err error) {
	if check.IsAdvisory {
		return m.lastCopy.ProbePacks(ctx, c, check.Head, check.Target, check.Selects)
	}
	return m.lastCopy.CheckPacks(ctx, c, check.Head, check.Target, check.Selects)
}

func (m restoredMount) ListUnsaved(
	ctx context.Context, c *call.Call, editCapture func(snapshot.Change) snapshot.Change,
) ([]snapshot.PathChange, error) {
	page := StatusPage{Changes: snapshot.ChangePage{Limit: math.MaxInt}, editCapture: editCapture}
	unsaved, err := m.compareWithHead(ctx, c, page, hintedScan)
	return unsaved.changes, err
}

func (m restoredMount) ListExcluded(
	ctx context.Context, head tree.Entry, includesDeleted bool,
) (paths []string, err error) {
	if m.excluded == nil {
		return nil, nil
	}
	captured, err := m.layer.Capture(ctx, layer.CaptureOptions{NeverFreeze: true})
	if err != nil {
		return nil, err
	}
	defer captured.Close()
	changes, _, err := captured.ListExcludedChanges(ctx, m.manager.Reader, head, snapshot.ChangePage{})
	for _, change := range changes {
		if includesDeleted || change.Kind != snapshot.Deleted {
			paths = append(paths, change.Path)
		}
	}
	return paths, err
}

func (m restoredMount) GetAccess() (isWritable bool, reason string) {
	if m.mayWrite() {
		return true, ""
	}
	return false, m.explainState()
}

func (m restoredMount) EnforceAccess() error { return m.enforce() }

func (m restoredMount) ReportDataLoss(c *call.Call) error { return m.checkRollback(c, clientAudience) }

func (m restoredMount) AttachGit() { m.attachGit() }

func (m restoredMount) WatchDatabases(restored *controlv1.Checkpoint) { m.watchDatabases(restored) }

func (m restoredMount) ResumeLater() { m.manager.background.Go(func() { m.resumeRestore(m.lifetime) }) }
