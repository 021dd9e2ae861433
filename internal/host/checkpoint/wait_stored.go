package checkpoint

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/protocol/control"
)

const (
	storedPollInterval = 20 * time.Millisecond
	copyRetryDelay     = 100 * time.Millisecond
)

// RetryUntilStored calls try, which builds on ref. While that fails with errcode.NotStored, it has the staged packs
// of ref flushed and calls try again. It returns errcode.Unavailable once ctx has ended, or the flush has not advanced
// for the call's idle timeout. If it had advanced before, the error is a ProgressError. An outage of the control
// service ends it at once.
func (t *Catalog) RetryUntilStored(ctx context.Context, c *call.Call, ref string, try func() error) error {
	return retryUntilStored(ctx, c, ref, t.Control.WaitForStored, try)
}

type waitForStoredFunc func(context.Context, *controlv1.WaitForStoredRequest) (*controlv1.WaitForStoredResponse, error)

func retryUntilStored(
	ctx context.Context, c *call.Call, ref string, waitForStored waitForStoredFunc, try func() error,
) error {
	err := try()
	if !errors.Is(err, errcode.NotStored) {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timeout := time.AfterFunc(c.IdleTimeout, cancel)
	defer timeout.Stop()
	var progress flushProgress
	var advancedAt time.Time
	remediation := "retry when the store is available"
	for {
		response, waitErr := waitForStored(ctx, &controlv1.WaitForStoredRequest{Ref: ref})
		if errors.Is(waitErr, control.ErrOutage) {
			return waitErr
		}
		isRejected := waitErr != nil && ctx.Err() == nil && errcode.Classify(waitErr) != errcode.Unavailable
		if response.GetIsStored() || isRejected {
			if err := try(); !errors.Is(err, errcode.NotStored) {
				return err
			}
		}
		if waitErr == nil && progress.observe(response) {
			advancedAt = time.Now()
			timeout.Reset(c.IdleTimeout)
			c.ReportActivity()
		}
		if lastRef := response.GetLastCompleteRef(); lastRef != "" {
			remediation = "retry when the store is available, or use " + lastRef
		}
		if !tick.Sleep(ctx, storedPollInterval) {
			err := errcode.Unavailable.Errorf("%q is saved on the servers, but not yet in the object store: %s",
				ref, remediation)
			if advancedAt.IsZero() {
				return err
			}
			return &errcode.ProgressError{Err: err, AdvancedAt: advancedAt}
		}
	}
}

// flushProgress has what the earlier responses of one wait have reported.
type flushProgress struct{ flushedCount *uint64 }

// observe reports whether the leader's FlushedCount has risen. StagedCount is no measure of progress: it rises and
// falls with the packs of later checkpoints.
func (p *flushProgress) observe(response *controlv1.WaitForStoredResponse) (hasAdvanced bool) {
	if response.GetStagedCount() == 0 {
		return false
	}
	hasAdvanced = p.flushedCount != nil && response.GetFlushedCount() > *p.flushedCount
	p.flushedCount = new(response.GetFlushedCount())
	return hasAdvanced
}

// CopyStagedPacks returns nil once a read of checkpoint needs no server. needed is what the catalog returned with it.
// If the packs cannot be copied, it waits for the store, and fails once neither has advanced for the idle timeout.
func (t *Catalog) CopyStagedPacks(
	ctx context.Context, c *call.Call, checkpoint *controlv1.Checkpoint, needed *controlv1.NeededPacks,
) error {
	return t.copyStagedPacks(ctx, c, t.Control, checkpoint, needed)
}

// stagingService is the part of the control service that copyStagedPacks calls.
type stagingService interface {
	WaitForStored(context.Context, *controlv1.WaitForStoredRequest) (*controlv1.WaitForStoredResponse, error)
	CheckCopies(context.Context, *controlv1.CheckCopiesRequest) (*controlv1.CheckCopiesResponse, error)
}

func (t *Catalog) copyStagedPacks(
	ctx context.Context, c *call.Call, service stagingService,
	checkpoint *controlv1.Checkpoint, needed *controlv1.NeededPacks,
) error {
	if needed == nil {
		return nil
	}
	defer c.Steps.Start("copy")()
	var progressCount atomic.Uint64
	ctx, cancel := c.WithSharedProgress(ctx, progressCount.Load)
	defer cancel()
	var flush flushProgress
	remediation := ""
	for {
		err := t.CopyPacks(ctx, needed, func() { progressCount.Add(1) })
		if err == nil {
			return nil
		}
		response, waitErr := service.WaitForStored(ctx, &controlv1.WaitForStoredRequest{Ref: FormatRef(checkpoint)})
		if errors.Is(waitErr, control.ErrOutage) {
			return waitErr
		}
		// After any other error the response is nil, and the next try follows.
		if response.GetIsStored() {
			return nil
		}
		// A pack of needed may have become garbage, or a restore of the catalog may have lost it with its checkpoint.
		latest, listErr := service.CheckCopies(ctx, &controlv1.CheckCopiesRequest{Checkpoint: checkpoint})
		if listErr == nil {
			if needed = latest.GetNeededPacks(); needsNoCopy(needed) {
				return nil
			}
		}
		if flush.observe(response) {
			progressCount.Add(1)
		}
		if lastRef := response.GetLastCompleteRef(); lastRef != "" {
			remediation = "; retry when the store is available, or use " + lastRef
		}
		if !tick.Sleep(ctx, copyRetryDelay) {
			return errcode.Unavailable.Errorf("%q is saved on the servers, but not yet in the object store: %s%s",
				FormatRef(checkpoint), err.Error(), remediation)
		}
	}
}

// RecopyStagedPacks is CopyStagedPacks for a checkpoint whose needed packs the caller does not have. It may be nil.
func (t *Catalog) RecopyStagedPacks(ctx context.Context, c *call.Call, checkpoint *controlv1.Checkpoint) error {
	if !checkpoint.GetIncomplete() {
		return nil
	}
	response, err := call.Control(ctx, c, t.Control.CheckCopies, &controlv1.CheckCopiesRequest{Checkpoint: checkpoint})
	if err != nil {
		return err
	}
	needed := response.GetNeededPacks()
	if needsNoCopy(needed) {
		return nil
	}
	return t.CopyStagedPacks(ctx, c, checkpoint, needed)
}

// needsNoCopy reports whether the checkpoint of needed has become complete, or is gone.
func needsNoCopy(needed *controlv1.NeededPacks) bool {
	return len(needed.GetStaged()) == 0 && !needed.GetIsOverLimit()
}

// AddPin adds ref to the pins of held, once all of that checkpoint is in the store.
func (t *Catalog) AddPin(
	ctx context.Context, c *call.Call, held Lease, ref string,
) (pinned *controlv1.Checkpoint, err error) {
	err = t.RetryUntilStored(ctx, c, ref, func() (err error) {
		pinned, err = call.Control(ctx, c, held.AddPin, ref)
		return err
	})
	return pinned, err
}
