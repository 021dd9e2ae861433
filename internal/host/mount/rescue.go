package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/git/gitmount"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/layer"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// Rescue saves a mount that cannot be checkpointed as a new workspace. The mount stays until it is discarded.
func (g *Manager) Rescue(ctx context.Context, c *call.Call, request *tinev1.RescueRequest) (checkpoint.Outcome, error) {
	runRescue := func(acquire checkpoint.AcquireFunc) (result checkpoint.Outcome, err error) {
		m, err := g.findMount(c, request.GetMount(), lease.Lost)
		if err != nil {
			return checkpoint.Outcome{}, err
		}
		err = m.runLocked(ctx, c, func(ctx context.Context) (err error) {
			result, err = m.rescue(ctx, c, request, acquire)
			return err
		})
		return result, err
	}
	return g.Catalog.RunWithNewLease(ctx, c, request.GetName(), runRescue)
}

// prepareRescue fails if a checkpoint can save the mount. Otherwise it ends the writes that the mount must not take.
func (m *Mount) prepareRescue(ctx context.Context, c *call.Call) error {
	if m.getState() != stateFenced && !m.record.IsReadOnly {
		// The host may not have detected a takeover yet.
		if _, err := call.Control(ctx, c, m.lease.Confirm, ""); err != nil && !errors.Is(err, errcode.Fenced) {
			return err
		}
	}
	if name := m.layer.GetSuspectName(); name != "" {
		c.AddWarnings(fmt.Sprintf("the host stopped uncleanly, so rescued files such as %q may have zeros "+
			"in place of unsynced writes", name))
	}
	switch volumeErr := m.layer.CheckVolume(); {
	case errors.Is(volumeErr, layer.ErrTorn):
		return volumeErr
	case errors.Is(volumeErr, errcode.Corrupt):
		c.AddWarnings("some rescued files may have wrong contents: " + volumeErr.Error())
	case m.getState() == stateFenced:
	case m.record.Restore != nil: // A checkpoint must finish that restore first, which may be impossible.
		return nil
	case m.hasCorruptSave: // A checkpoint needs lost data, which a rescue leaves out.
		return nil
	default:
		return errcode.FailedPrecondition.Errorf(
			"workspace %q is not fenced: save it with `tine checkpoint`, then fork it", m.getName())
	}
	// A mount that cannot be attached takes no write either.
	if err := m.enforce(); err != nil && m.getLifecycle().IsWritable {
		return fmt.Errorf("make workspace %q read-only before its rescue: %w", m.getName(), err)
	}
	return nil
}

func (m *Mount) rescue(
	ctx context.Context, c *call.Call, request *tinev1.RescueRequest, acquire checkpoint.AcquireFunc,
) (checkpoint.Outcome, error) {
	if err := m.prepareRescue(ctx, c); err != nil {
		return checkpoint.Outcome{}, err
	}
	// A restart forgets a loss that an unmount has found. After a loss, the head's digest must select the rescue.
	if !m.lastCopy.NeedsRepair() && m.layer.CheckVolume() == nil {
		_, _ = m.lastCopy.CheckPacks(ctx, c, m.lease.GetState().Head, nil, nil) // NeedsRepair has the result.
	}
	held, err := acquire(&controlv1.AcquireRequest{
		MustCreate: true, Options: &controlv1.WorkspaceOptions{ExcludePatterns: m.record.ExcludePatterns},
	})
	if err != nil {
		return checkpoint.Outcome{}, err
	}
	failpoint.Reach("rescue-after-lease")
	// The new workspace has no head, so the capture must be relative to the base.
	m.baselineMutex.Lock()
	m.layer.Reset()
	m.baselineMutex.Unlock()
	// A restored catalog may lack the head, and the base too, or their packs. Each rejection drops one source.
	references := []*controlv1.Checkpoint{m.lease.GetState().Head}
	base := m.record.Base.Checkpoint
	flattener := &snapshot.Flattener{Reader: m.manager.Reader, Base: *m.base}
	runAttempt := func(attempt lease.Attempt, earlierErrors error) (checkpoint.Outcome, error) {
		result, err := m.publishRescue(ctx, &checkpoint.Publication{
			Call: c, Lease: held, Attempt: attempt, RequestID: request.GetRequestId(),
			Message: cmp.Or(request.GetMessage(), "rescued from "+m.getName()),
			Base:    base, References: references, GetMountPath: m.record.GetJobPath,
			// A discard usually follows, so no file of the layer may depend on a pack that the store could have lost.
			StoresAllChanges: true, HasNoKnownLoss: !m.lastCopy.NeedsRepair(),
		}, flattener, layer.CaptureOptions{
			CopyAll:                 errors.Is(earlierErrors, snapshot.ErrChanged),
			SkipsCorruptDirectories: flattener.ReportLoss != nil,
		})
		if checkpoint.IsSourceRejected(err) {
			if references == nil {
				base = nil
			} else {
				base = m.manager.replaceLostBase(ctx, c, base)
			}
			references = nil
		}
		return result, err
	}
	result, err := checkpoint.RunAttempts(ctx, c, held, runAttempt)
	if errcode.Classify(err) != errcode.Corrupt {
		return result, err
	}
	// A part of the base is gone. The layer's own files do not depend on it.
	base = nil
	references = nil
	losses := &rescueLosses{call: c}
	flattener.ReportLoss = losses.addPath
	defer losses.addWarning()
	return checkpoint.RunAttempts(ctx, c, held, runAttempt)
}

// publishRescue publishes a capture. If p has no base, it uploads the files of the mount's base too.
func (m *Mount) publishRescue(
	ctx context.Context, p *checkpoint.Publication, flattener *snapshot.Flattener, options layer.CaptureOptions,
) (checkpoint.Outcome, error) {
	conflicts, err := m.getRestorer().FindConflicts(ctx, p.Call)
	if err != nil {
		return checkpoint.Outcome{}, err
	}
	defer conflicts.Close()
	if intent := cmp.Or(m.record.Restore, m.record.EndedRestore); conflicts.HasMoves() && !intent.IsApplied {
		p.Call.AddWarnings(fmt.Sprintf("a restore or an advance was interrupted, so the rescue may have files of both "+
			"its target and %s, which has the earlier contents", checkpoint.FormatRef(intent.From.Checkpoint)))
	} else if unpublished := m.getRestorer().DescribeUnpublished(); unpublished != "" {
		p.Call.AddWarnings(unpublished)
	}
	capture, err := m.layer.Capture(ctx, options)
	if err != nil {
		return checkpoint.Outcome{}, err
	}
	defer capture.Close()
	p.Call.AddWarnings(capture.ListWarnings()...)
	if p.Base == nil {
		changes := m.git.IsolateLinkedWorktrees(ctx, *capture.Change)
		p.Changes = conflicts.AddTo(gitmount.RemoveRecord(flattener.Flatten(ctx, changes)))
	} else {
		p.Changes = conflicts.AddTo(*capture.Change)
		p.ContentBytes = capture.ContentBytes
		p.Git = m.git
	}
	return m.manager.Publisher.Publish(ctx, p)
}

const maxNamedLossCount = 10

// rescueLosses collects the paths whose data a rescue could not read from the base.
type rescueLosses struct {
	call      *call.Call
	mutex     sync.Mutex
	paths     []string
	pathCount int
}

func (l *rescueLosses) addPath(path string) {
	l.call.ReportProgress(1, 0)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pathCount++
	if len(l.paths) < maxNamedLossCount {
		l.paths = append(l.paths, cmp.Or(path, "."))
	}
}

func (l *rescueLosses) addWarning() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.pathCount > 0 {
		slices.Sort(l.paths)
		l.call.AddWarnings(fmt.Sprintf("the rescue is incomplete: the store no longer has the unchanged contents of "+
			"%d files or directories, such as %q", l.pathCount, l.paths))
	}
}
