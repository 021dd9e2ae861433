package host

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/failpoint"
	"github.com/nuvola-labs/tine/internal/layer"
	"github.com/nuvola-labs/tine/internal/lease"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// CreateCheckpoint implements the API.
func (d *daemon) CreateCheckpoint(ctx context.Context, request *connect.Request[tinev1.CreateCheckpointRequest]) (*connect.Response[tinev1.CreateCheckpointResponse], error) {
	result, err := d.createCheckpoint(ctx, request.Msg)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&tinev1.CreateCheckpointResponse{Checkpoint: convertCheckpoint(result.checkpoint), UploadedBytes: result.uploadedBytes}), nil
}

func (d *daemon) createCheckpoint(ctx context.Context, request *tinev1.CreateCheckpointRequest) (result outcome, err error) {
	c := getCall(ctx)
	m, result, err := d.findMountToSave(ctx, request.GetMount())
	if m == nil {
		return result, err
	}
	err = m.runLocked(ctx, func(ctx context.Context) (err error) {
		if c.mayHaveCommitted {
			// This call runs in a session in which the earlier one can no longer commit, so its answer is final.
			if result, err = confirmHead(ctx, m.lease, c.requestID); err != nil || result.isReplayed {
				return err
			}
			c.mayHaveCommitted = false
		}
		result, err = d.saveMount(ctx, m, saveOptions{requestID: c.requestID, message: request.GetMessage()})
		return err
	})
	if errors.Is(err, errcode.Fenced) {
		_ = d.enforce(m) // A caller who is told that the mount is fenced finds it read-only. The enforcer retries.
	}
	return result, err
}

// findMountToSave returns a mount that has or had a lease. If there is none, it returns a nil mount, and either an
// error or the checkpoint that an earlier call with this request id published.
func (d *daemon) findMountToSave(ctx context.Context, selector string) (*mount, outcome, error) {
	m, err := d.findMount(ctx, selector, lease.Held)
	if err == nil && !m.record.IsReadOnly {
		return m, outcome{}, nil
	}
	if (err == nil || errors.Is(err, errcode.NotFound)) && getCall(ctx).mayHaveCommitted {
		if result, isFound, err := d.findPublished(ctx, ""); isFound || err != nil {
			return nil, result, err
		}
	}
	if err == nil {
		err = m.lease.GetState().CheckHeld()
	}
	return nil, outcome{}, err
}

type saveOptions struct {
	requestID, message string
	// reference is a pinned checkpoint that the mount's contents probably resemble.
	reference *controlv1.Checkpoint
	// isFullScan examines the whole layer, instead of relying on change notification.
	isFullScan bool
}

// saveMount finishes an interrupted restore, and then publishes the mount's contents. It needs the operation lock.
func (d *daemon) saveMount(ctx context.Context, m *mount, options saveOptions) (outcome, error) {
	if m.record.Restore != nil {
		if _, err := d.finishRestore(ctx, m); err != nil && m.record.Restore != nil {
			return outcome{}, err
		}
	}
	return d.saveLayer(ctx, m, options)
}

func (d *daemon) saveLayer(ctx context.Context, m *mount, options saveOptions) (outcome, error) {
	defer d.saveHead(m)
	return runAttempts(ctx, m.lease, func(attempt lease.Attempt, earlierErrors error) (outcome, error) {
		m.rebase(attempt.Head)
		capture, err := m.layer.Capture(ctx, layer.CaptureOptions{CopyAll: errors.Is(earlierErrors, snapshot.ErrChanged), FullScan: options.isFullScan})
		if err != nil {
			return outcome{}, err
		}
		defer capture.Close()
		failpoint.Reach("checkpoint-after-capture")
		if capture.Change == nil {
			return confirmHead(ctx, m.lease, options.requestID)
		}
		swapFilter, err := m.newSwapFilter(d.reader)
		if err != nil {
			return outcome{}, err
		}
		p := &publication{
			lease: m.lease, attempt: attempt, requestID: options.requestID, message: options.message,
			changes: swapFilter.Apply(ctx, *capture.Change), contentBytes: capture.ContentBytes, git: m.git, base: m.record.Base.Checkpoint,
			// A layer that a power loss left older than its head would make the next checkpoint revert this one.
			syncLocalState: func() error { return m.layer.SyncCapture(capture, attempt.Number) },
		}
		switch {
		case errors.Is(earlierErrors, errcode.SourceGone):
			d.recentUploads.clear()
		case options.reference != nil:
			p.references = []*controlv1.Checkpoint{options.reference}
		default:
			p.references = d.recentUploads.listReferences(m, capture.ContentBytes)
		}
		result, err := d.publish(ctx, p)
		if err == nil && !result.isReplayed {
			m.commit(capture, result.checkpoint, swapFilter.HasMatch())
			d.recentUploads.add(m, result)
		}
		return result, err
	})
}

// rebase makes the layer's next capture apply to head. A head that is not the baseline was published by a call whose reply was lost.
func (m *mount) rebase(head *controlv1.Checkpoint) {
	m.baselineMutex.RLock()
	isCurrent := isSameCheckpoint(head, m.baseline)
	m.baselineMutex.RUnlock()
	if isCurrent {
		return
	}
	m.baselineMutex.Lock()
	defer m.baselineMutex.Unlock()
	m.layer.Reset()
	m.baseline = head
}

// commit makes head the baseline. If isFiltered, head differs from capture, so the next capture is relative to the base.
func (m *mount) commit(capture *layer.Capture, head *controlv1.Checkpoint, isFiltered bool) {
	m.baselineMutex.Lock()
	defer m.baselineMutex.Unlock()
	if isFiltered {
		m.layer.Reset()
	} else {
		capture.Commit()
	}
	m.baseline = head
}
