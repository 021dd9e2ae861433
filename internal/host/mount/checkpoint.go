package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/layer"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// CreateCheckpoint saves a mount.
func (g *Manager) CreateCheckpoint(
	ctx context.Context, c *call.Call, request *tinev1.CreateCheckpointRequest,
) (result checkpoint.Outcome, err error) {
	m, result, err := g.findMountToSave(ctx, c, request.GetMount())
	if m == nil {
		return result, err
	}
	err = m.runLocked(ctx, c, func(ctx context.Context) (err error) {
		if c.MayHaveCommitted {
			// This call runs in a session in which the earlier one can no longer commit, so its result is final.
			result, err = checkpoint.ConfirmHead(ctx, c, m.lease, c.RequestID)
			if err != nil || result.IsReplayed {
				return err
			}
			c.MayHaveCommitted = false
		}
		if err := m.checkRollback(c, clientAudience); err != nil {
			return err
		}
		result, err = m.saveMount(ctx, c, saveOptions{
			requestID: c.RequestID, message: request.GetMessage(), labels: request.GetLabels(), mayBeRejected: true,
		})
		if err != nil {
			return err
		}
		return m.getRestorer().AcceptHead()
	})
	if errors.Is(err, errcode.Fenced) {
		_ = m.enforce() // A caller who is told that the mount is fenced finds it read-only. The enforcer retries.
	}
	return result, err
}

// findMountToSave returns a mount that has or had a lease. If there is none, it returns a nil mount, and either an
// error or the checkpoint that an earlier call with this request id published.
func (g *Manager) findMountToSave(
	ctx context.Context, c *call.Call, selector string,
) (*Mount, checkpoint.Outcome, error) {
	m, err := g.findMount(c, selector, lease.Held)
	if err == nil && !m.record.IsReadOnly {
		return m, checkpoint.Outcome{}, nil
	}
	if err == nil {
		err = m.lease.GetState().CheckHeld()
	} else if !errors.Is(err, errcode.NotFound) {
		return nil, checkpoint.Outcome{}, err
	}
	if !c.MayHaveCommitted {
		result, err := g.findSaveElsewhere(ctx, c, selector, err)
		return nil, result, err
	}
	if result, isFound, err := g.findPublishedFinally(ctx, c); isFound || err != nil {
		return nil, result, err
	}
	return nil, checkpoint.Outcome{}, err
}

// findPublishedFinally reports that c's request id has published nothing only once no try of this host still can.
func (g *Manager) findPublishedFinally(ctx context.Context, c *call.Call) (checkpoint.Outcome, bool, error) {
	if result, isFound, err := g.Catalog.FindPublished(ctx, c, ""); isFound || err != nil {
		return result, isFound, err
	}
	if err := g.Catalog.WaitForSession(ctx, c); err != nil {
		return checkpoint.Outcome{}, false, err
	}
	return g.Catalog.FindPublished(ctx, c, "")
}

type saveOptions struct {
	requestID, message string
	labels             map[string]string
	// reference is a pinned checkpoint that the mount's contents probably resemble.
	reference *controlv1.Checkpoint
	// isFullScan examines the whole layer, instead of relying on change notification.
	isFullScan bool
	// storesTouchedFiles stores each file again whose ctime has changed, even if its content has not.
	storesTouchedFiles bool
	// These are those of checkpoint.Publication.
	mayBeRejected, isUncounted bool
}

// saveMount finishes an interrupted restore, and then publishes the mount's contents. It needs the operation lock.
func (m *Mount) saveMount(ctx context.Context, c *call.Call, options saveOptions) (checkpoint.Outcome, error) {
	if err := m.getRestorer().PrepareSave(ctx, c); err != nil {
		return checkpoint.Outcome{}, err
	}
	return m.saveLayer(ctx, c, options)
}

func (m *Mount) saveLayer(ctx context.Context, c *call.Call, options saveOptions) (checkpoint.Outcome, error) {
	defer m.saveHead()
	runAttempt := func(attempt lease.Attempt, earlierErrors error) (checkpoint.Outcome, error) {
		m.rebase(attempt.Head)
		isRepair := m.lastCopy.NeedsRepair() && options.reference == nil
		if isRepair {
			m.resetLayer()
		}
		endCapture := c.Steps.Start("capture")
		capture, err := m.layer.Capture(ctx, layer.CaptureOptions{
			CopyAll: errors.Is(earlierErrors, snapshot.ErrChanged), FullScan: options.isFullScan,
			ReportProgress: c.ReportActivity,
		})
		endCapture()
		if err != nil {
			return checkpoint.Outcome{}, err
		}
		defer capture.Close()
		c.AddWarnings(capture.ListWarnings()...)
		if err := m.checkNoOutsideFiles(); err != nil {
			return checkpoint.Outcome{}, err
		}
		failpoint.Reach("checkpoint-after-capture")
		if failpoint.Enabled("drop-incremental-changes") && !capture.IsRelativeToBase {
			capture.Commit()
			capture.Change = nil
		}
		if capture.Change == nil {
			return saveUnchanged(ctx, c, m, attempt, capture, options)
		}
		syncLayer := prepareSync(m.layer, &attempt, capture)
		p := &checkpoint.Publication{
			Call: c, Lease: m.lease, Attempt: attempt, RequestID: options.requestID, Message: options.message,
			Changes: *capture.Change, ContentBytes: capture.ContentBytes, Git: m.git, Base: m.record.Base.Checkpoint,
			MayStage:       !m.record.NoStaging,
			MayBeRejected:  options.mayBeRejected,
			IsUncounted:    options.isUncounted,
			GetMountPath:   m.record.GetJobPath,
			RestoreTarget:  options.reference,
			CheckoutCommit: cmp.Or(options.reference, attempt.Head).GetCheckoutCommit(),
			Labels:         options.labels,
			SyncLocalState: syncLayer,
		}
		switch {
		case isRepair:
			p.StoresAllChanges = true
		case options.storesTouchedFiles, attempt.Head.GetCorrupt() && options.reference == nil:
			// An equal object of a marked head may be the lost one.
			p.StoresAllChanges = true
			p.HasNoKnownLoss = true
		case checkpoint.IsSourceRejected(earlierErrors):
			m.manager.recentUploads.clear()
		case options.reference != nil:
			p.References = []*controlv1.Checkpoint{options.reference}
			p.IsRestore = true
		default:
			p.References = m.manager.recentUploads.listReferences(m, capture.ContentBytes)
		}
		result, err := m.manager.Publisher.Publish(ctx, p)
		if err == nil && !result.IsReplayed {
			m.commit(capture, result.Checkpoint)
			if result.Checkpoint.GetCorrupt() && !attempt.Head.GetCorrupt() {
				m.resetLayer() // The mark is news, so the next checkpoint stores what this one has reused.
			}
			m.lastCopy.RecordPublication(p, result.Checkpoint)
			m.manager.recentUploads.add(m, result)
		}
		return result, err
	}
	result, err := checkpoint.RunAttempts(ctx, c, m.lease, m.lastCopy.WithRepair(c, runAttempt))
	if errcode.Classify(err) == errcode.Corrupt && !errors.Is(err, layer.ErrTorn) {
		m.hasCorruptSave = true
		err = fmt.Errorf("%w; `tine rescue` saves what remains of workspace %q", err, m.getName())
	} else if err == nil {
		m.hasCorruptSave = false
	}
	return result, err
}

// prepareSync gives attempt its nonce, and returns Publication.SyncLocalState for it. A layer that a power loss left
// older than its head would make the next checkpoint revert this one.
func prepareSync(synced Layer, attempt *lease.Attempt, capture *layer.Capture) func() error {
	captureID := attempt.IdentifyCapture()
	return func() error {
		if err := synced.SetLastCapture(captureID.ParentSequence, captureID.Nonce); err != nil {
			return err
		}
		return synced.SyncCapture(capture, attempt.Number)
	}
}

// rebase makes the layer's next capture apply to head. A head that is not the baseline was published by a call whose
// reply was lost.
func (m *Mount) rebase(head *controlv1.Checkpoint) {
	m.baselineMutex.RLock()
	isCurrent := checkpoint.IsSame(head, m.baseline)
	m.baselineMutex.RUnlock()
	if isCurrent {
		return
	}
	m.baselineMutex.Lock()
	defer m.baselineMutex.Unlock()
	m.layer.Reset()
	m.baseline = head
}

// resetLayer makes the layer's next capture relative to the base.
func (m *Mount) resetLayer() {
	m.baselineMutex.Lock()
	defer m.baselineMutex.Unlock()
	m.layer.Reset()
}

// commit makes head the baseline.
func (m *Mount) commit(capture *layer.Capture, head *controlv1.Checkpoint) {
	m.baselineMutex.Lock()
	defer m.baselineMutex.Unlock()
	capture.Commit()
	m.baseline = head
}
