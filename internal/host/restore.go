package host

import (
	"cmp"
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/failpoint"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/localdir"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// Restore implements the API.
func (d *daemon) Restore(ctx context.Context, request *connect.Request[tinev1.RestoreRequest]) (*connect.Response[tinev1.RestoreResponse], error) {
	m, result, err := d.findMountToSave(ctx, request.Msg.GetMount())
	if m != nil {
		err = m.runLocked(ctx, func(ctx context.Context) (err error) {
			result, err = d.restore(ctx, m, request.Msg)
			if intent := m.record.Restore; err != nil && intent != nil && intent.RequestID == request.Msg.GetRequestId() && !m.isDiscarding.Load() {
				d.background.Go(func() { d.resumeRestore(m.lifetime, m) })
				return errcode.OutcomeUnknown.Errorf("the restore has begun, and the daemon finishes it when it can: %w", err)
			}
			return err
		})
	}
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&tinev1.RestoreResponse{Checkpoint: convertCheckpoint(result.checkpoint)}), nil
}

func (d *daemon) restore(ctx context.Context, m *mount, request *tinev1.RestoreRequest) (outcome, error) {
	// This comes first, because it also drops the intent of a mount that has been fenced meanwhile.
	if intent := m.record.Restore; intent != nil && intent.RequestID == request.GetRequestId() {
		return d.finishRestore(ctx, m)
	}
	result, err := confirmHead(ctx, m.lease, request.GetRequestId())
	if err != nil || result.isReplayed {
		return result, err
	}
	getCall(ctx).mayHaveCommitted = false
	// The ref is resolved before the changes are saved, so restoring a workspace's own name undoes its unsaved changes.
	target, err := callControl(ctx, m.lease.AddPin, request.GetRef())
	if err != nil {
		return outcome{}, err
	}
	before, err := d.saveMount(ctx, m, saveOptions{message: "before restore to " + formatRef(target)})
	if err != nil {
		return outcome{}, err
	}
	if err := d.requests.Add(request.GetRequestId()); err != nil {
		return outcome{}, err
	}
	err = d.saveRestoreIntent(m, &record.Restore{
		RequestID: request.GetRequestId(), Message: cmp.Or(request.GetMessage(), "restore to "+formatRef(target)),
		From: record.Checkpoint{Checkpoint: before.checkpoint}, To: record.Checkpoint{Checkpoint: target},
	})
	if err != nil {
		return outcome{}, err
	}
	failpoint.Reach("restore-after-intent")
	return d.finishRestore(ctx, m)
}

func (d *daemon) saveRestoreIntent(m *mount, intent *record.Restore) error {
	updated := *m.record
	updated.Restore, updated.EndedRestore = intent, m.record.Restore
	if err := d.records.SaveMount(&updated); err != nil {
		return err
	}
	m.record.Restore, m.record.EndedRestore = intent, updated.EndedRestore
	m.lastRestore.Store(cmp.Or(intent, updated.EndedRestore))
	return nil
}

// newSwapFilter returns the filter that every snapshot of the mount's contents must pass.
func (m *mount) newSwapFilter(reader *snapshot.Reader) (*localdir.SwapFilter, error) {
	intent := m.lastRestore.Load()
	if intent == nil {
		return &localdir.SwapFilter{}, nil
	}
	from, fromErr := decodeRoot(intent.From.Checkpoint)
	to, toErr := decodeRoot(intent.To.Checkpoint)
	return &localdir.SwapFilter{Reader: reader, From: from, To: to, IsAfterCrash: intent.IsRecovered}, errors.Join(fromErr, toErr)
}

// finishRestore carries out the mount's intent. The intent stays only after a failure that time may remove.
func (d *daemon) finishRestore(ctx context.Context, m *mount) (outcome, error) {
	result, err := d.applyRestore(ctx, m, m.record.Restore)
	code := errcode.Classify(err)
	if code == errcode.Unavailable || code == errcode.OutcomeUnknown || code == errcode.NoSpace && !m.layer.IsLimitedByQuota() {
		return outcome{}, err
	}
	return result, errors.Join(err, d.saveRestoreIntent(m, nil))
}

func (d *daemon) applyRestore(ctx context.Context, m *mount, intent *record.Restore) (outcome, error) {
	// A head that has moved is the restore's own checkpoint: nothing else is published while the intent exists.
	head, err := confirmHead(ctx, m.lease, intent.RequestID)
	if err != nil || !isSameCheckpoint(head.checkpoint, intent.From.Checkpoint) {
		return head, err
	}
	from, fromErr := decodeRoot(intent.From.Checkpoint)
	to, toErr := decodeRoot(intent.To.Checkpoint)
	if err := errors.Join(fromErr, toErr); err != nil {
		return outcome{}, err
	}
	defer d.attachGit(m)
	err = d.writeThroughMount(ctx, m, localdir.RestoreConfig{
		From: *from, To: *to, Owner: m.record.Owner, IsExcluded: m.excluded.Match, ReportProgress: getCall(ctx).reportProgress,
		HasWriter: m.layer.HasWriter, IsAfterCrash: intent.IsRecovered,
	})
	if err != nil {
		return outcome{}, err
	}
	failpoint.Reach("restore-before-checkpoint")
	return d.saveLayer(ctx, m, saveOptions{requestID: intent.RequestID, message: intent.Message, reference: intent.To.Checkpoint})
}

func (d *daemon) writeThroughMount(ctx context.Context, m *mount, config localdir.RestoreConfig) error {
	if err := d.enforce(m); err != nil {
		return errcode.Unavailable.Errorf("%w", err)
	}
	root, err := m.layer.OpenRoot()
	if err == nil {
		defer func() { _ = root.Close() }()
		err = d.restoreWithGit(ctx, m, root, config)
	}
	if err != nil {
		// The intent may be dropped next, so a power loss must not bring back temporary or partial files.
		// If the volume has failed, this finds that out, and the intent stays.
		err = errors.Join(err, m.layer.Sync(0))
	}
	if err != nil && !d.mayWrite(m) {
		return cmp.Or(m.lease.GetState().CheckHeld(), errcode.Unavailable.Errorf("workspace %q is not writable: %s", m.getName(), d.explainState(m)))
	}
	return err
}
