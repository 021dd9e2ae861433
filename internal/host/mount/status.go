package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/readstat"
	"github.com/nuvola-labs/tine/internal/git/gitmount"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/layer"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/host/mount/lifecycle"
	"github.com/nuvola-labs/tine/internal/host/mount/restorer"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// maxComparisonCount bounds how often a status starts again because the head moved.
const maxComparisonCount = 3

// StatusPage selects a part of each of the two lists of a Status.
type StatusPage struct {
	Changes, Excluded snapshot.ChangePage
	// omitsRelinking lists no change if the mount differs from its head only as a partial replay does.
	omitsRelinking bool
	// editCapture, if set, returns the changes to compare.
	editCapture func(snapshot.Change) snapshot.Change
}

// newRemovalPage is enough to tell whether the removal of the layer of saved would lose a job's change.
func newRemovalPage(saved *record.Mount) StatusPage {
	first := snapshot.ChangePage{Limit: 1}
	return StatusPage{Changes: first, Excluded: first, omitsRelinking: saved.Restore.HasReplays()}
}

// Status is a mount's state, and how it differs from its head.
type Status struct {
	Info
	// Reason says why the mount is not writable.
	Reason         string
	GraceRemaining time.Duration
	LayerBytes     int64
	CopyUps        layer.CopyUps
	// Reads are those of the mount's jobs since this worker opened it, by readstat.Source.
	Reads   [readstat.SourceCount]readstat.Total
	Changes []snapshot.PathChange
	// HasMoreChanges is true if Changes has a next page, and IsIncomplete if they could not be listed.
	HasMoreChanges, IsIncomplete bool
	// ExcludedChanges are those that no checkpoint saves.
	ExcludedChanges []snapshot.PathChange
	// HasMoreExcluded and IsExcludedIncomplete say of ExcludedChanges what the two above say of Changes.
	HasMoreExcluded, IsExcludedIncomplete bool
}

// GetStatus compares a mount with its head.
func (g *Manager) GetStatus(
	ctx context.Context, c *call.Call, selector string, page StatusPage,
) (*Status, error) {
	m, err := g.findMount(c, selector, lease.Held)
	if err != nil {
		return nil, err
	}
	var response *Status
	err = m.runShared(ctx, func(ctx context.Context) (err error) {
		response, err = m.buildStatus(ctx, c, page)
		return err
	})
	return response, err
}

func (m *Mount) buildStatus(ctx context.Context, c *call.Call, page StatusPage) (*Status, error) {
	unsaved, err := m.findUnsaved(ctx, c, page, hintedScan)
	isTransient := errors.Is(err, errcode.Unavailable) || errors.Is(err, snapshot.ErrChanged)
	// The state and its reason matter most for a mount that may hold the last copy of its head.
	isIncomplete := (isTransient && ctx.Err() == nil) || errcode.Classify(err) == errcode.Corrupt
	switch {
	case isIncomplete:
		c.AddWarnings("the unsaved changes cannot be listed: " + err.Error())
	case err != nil:
		return nil, err
	default:
		m.addDatabaseWarning(ctx, c)
	}
	if m.lease.GetState().Phase != lease.Lost {
		m.getRestorer().AddPendingWarning(c)
	} else if unpublished := m.getRestorer().DescribeUnpublished(); unpublished != "" {
		c.AddWarnings(unpublished)
	}
	layerBytes, err := m.layer.UsedBytes()
	if err != nil {
		return nil, err
	}
	copyUps, err := m.layer.CountCopyUps(ctx)
	if err != nil {
		return nil, err
	}
	// The reported state is then the kernel's, or the reason says why not.
	if m.getAction() != lifecycle.None {
		_ = m.enforce()
	}
	response := &Status{
		Info: m.describe(), LayerBytes: layerBytes, CopyUps: copyUps, Reads: m.reads.GetTotals(),
		Changes: unsaved.changes, HasMoreChanges: unsaved.hasMore, IsIncomplete: isIncomplete,
		ExcludedChanges: unsaved.excluded, HasMoreExcluded: unsaved.hasMoreExcluded,
		IsExcludedIncomplete: unsaved.isExcludedIncomplete,
	}
	if response.State != stateWritable {
		var lostHead string
		if m.manager.Leases.GetStatus().Err == nil {
			lostHead = m.lastCopy.DescribeLostHead(ctx, c)
		}
		response.Reason = m.explainState() + cmp.Or(lostHead, m.describeKeptCause())
	} else if isDisplaced(m.record, m.layer) {
		response.Reason = displacedReason + ": " + displacedRemediation
	}
	if phase := m.lease.GetState().Phase; phase == lease.Held || phase == lease.Unconfirmed {
		response.GraceRemaining = m.manager.Leases.GetStatus().Deadline.GetRemaining()
	}
	return response, nil
}

// explainState says why a mount is not writable.
func (m *Mount) explainState() string {
	state := m.lease.GetState()
	status := m.manager.Leases.GetStatus()
	switch problem := m.getProblem(); {
	case m.layer.CheckVolume() != nil:
		return m.layer.CheckVolume().Error()
	case problem != "":
		return problem
	case state.Phase == lease.Lost:
		return state.CheckHeld().Error()
	case state.Phase == lease.Pinned:
		return "it was mounted read-only"
	case m.getLifecycle().Phase == lifecycle.Unmounting:
		return "it is being unmounted"
	case state.Phase == lease.Unconfirmed:
		return fmt.Sprint("the daemon has restarted, and the control service has not confirmed the lease: ", status.Err)
	default:
		return fmt.Sprint(
			"the grace window ended with no lease renewal; writes resume when the control service responds: ",
			status.Err)
	}
}

// scanDepth is how much of a layer a comparison with its head examines.
type scanDepth int

const (
	// hintedScan examines the names that change notification has reported.
	hintedScan scanDepth = iota
	// metadataScan examines every name, and reads the files that have changed since the last checkpoint.
	metadataScan
	// contentScan reads every file, and relies on no hint and no earlier capture.
	contentScan
)

// unsavedChanges is how a mount differs from its head.
type unsavedChanges struct {
	changes              []snapshot.PathChange
	hasMore              bool
	excluded             []snapshot.PathChange
	hasMoreExcluded      bool
	isExcludedIncomplete bool
}

// findUnsaved lists one page of changes. It neither pauses writers nor uploads.
//
// The mount pins only its base and its latest checkpoint. A head that moves during the comparison, by a concurrent
// checkpoint or one whose reply was lost, may be collected at once. Its missing objects are then no corruption.
func (m *Mount) findUnsaved(
	ctx context.Context, c *call.Call, page StatusPage, depth scanDepth,
) (unsavedChanges, error) {
	for attemptCount := 1; ; attemptCount++ {
		head := m.lease.GetState().Head
		unsaved, err := m.compareWithHead(ctx, c, page, depth)
		if !errors.Is(err, errcode.Corrupt) {
			return unsaved, err
		}
		isHeadCertain := m.manager.Leases.GetStatus().Err == nil
		hasMoved := !checkpoint.IsSame(head, m.lease.GetState().Head)
		if isHeadCertain && !hasMoved {
			return unsaved, err
		} else if !hasMoved || attemptCount == maxComparisonCount {
			return unsaved, errcode.Unavailable.Errorf("the head of workspace %q may have moved: %s",
				m.getName(), err.Error())
		}
	}
}

func (m *Mount) compareWithHead(
	ctx context.Context, c *call.Call, page StatusPage, depth scanDepth,
) (unsavedChanges, error) {
	m.rebase(m.lease.GetState().Head) // No pin protects a baseline other than the head.
	m.baselineMutex.RLock()
	headCheckpoint := m.lease.GetState().Head
	baselineCheckpoint := m.baseline
	endCapture := c.Steps.Start("capture")
	capture, err := m.layer.Capture(ctx, layer.CaptureOptions{
		NeverFreeze: true, FullScan: depth == metadataScan, IsIndependent: depth == contentScan,
		ListsAttributes: true, ReportProgress: c.ReportActivity,
	})
	endCapture()
	m.baselineMutex.RUnlock()
	if err != nil {
		return unsavedChanges{}, err
	}
	defer capture.Close()
	c.AddWarnings(capture.ListWarnings()...)
	var unsaved unsavedChanges
	if capture.IsRelativeToBase {
		baselineCheckpoint = headCheckpoint // As in a checkpoint, excluded paths stay as the head has them.
	}
	head, headErr := checkpoint.DecodeRoot(headCheckpoint)
	current, baselineErr := checkpoint.DecodeRoot(baselineCheckpoint)
	if err := errors.Join(headErr, baselineErr); err != nil {
		return unsaved, err
	}
	reader := m.manager.Reader.WithRetryTimeout(0)
	unsaved.excluded, unsaved.hasMoreExcluded, err = capture.ListExcludedChanges(ctx, reader, *head, page.Excluded)
	if errors.Is(err, errcode.Unavailable) {
		unsaved.isExcludedIncomplete = true
	} else if err != nil {
		return unsaved, err
	}
	if depth == contentScan { // It reads directories of the head that no earlier comparison has needed.
		reader = m.manager.Reader.WithRetryTimeout(c.IdleTimeout)
	}
	if capture.Change != nil {
		config := snapshot.BuildConfig{Head: current, Base: m.base}
		preview := func() (err error) {
			changes := m.git.IsolateLinkedWorktrees(ctx, *capture.Change)
			changes = gitmount.PrepareComparison(ctx, reader, changes, config)
			if page.editCapture != nil {
				changes = page.editCapture(changes)
			}
			*current, reader, err = snapshot.Preview(ctx, reader, changes, config)
			return err
		}
		err = m.manager.previews.Run(ctx, c, checkpoint.SourceCapture, capture.ContentBytes, &config, preview)
		if err != nil {
			return unsaved, err
		}
	}
	if page.omitsRelinking {
		err := reader.Diff(ctx, *head, *current, restorer.CheckRelinking)
		if !errors.Is(err, restorer.ErrNotRelinking) {
			return unsaved, err
		}
	}
	unsaved.changes, unsaved.hasMore, err = reader.SummarizePage(ctx, *head, *current, page.Changes)
	if unsaved.hasMore && unsaved.isExcludedIncomplete {
		unsaved.excluded = nil // The list has gaps, which the next page would skip.
	}
	return unsaved, err
}

// ListFenced returns the mounts that have lost their lease. It does no I/O.
func (g *Manager) ListFenced() (fenced []*tinev1.FencedMount) {
	for _, m := range g.mounts.listVisible() {
		if m.lease.GetState().Phase == lease.Lost {
			fenced = append(fenced, &tinev1.FencedMount{Workspace: m.getName(), MountId: m.record.ID})
		}
	}
	return fenced
}
