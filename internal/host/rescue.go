package host

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/caller"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/exclude"
	"github.com/nuvola-labs/tine/internal/failpoint"
	"github.com/nuvola-labs/tine/internal/gitrepo/gitmount"
	"github.com/nuvola-labs/tine/internal/layer"
	"github.com/nuvola-labs/tine/internal/lease"
	"github.com/nuvola-labs/tine/internal/localdir"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// Rescue implements the API. The mount stays fenced, with its changes, until it is discarded.
func (d *daemon) Rescue(ctx context.Context, request *connect.Request[tinev1.RescueRequest]) (*connect.Response[tinev1.RescueResponse], error) {
	result, err := d.runWithNewLease(ctx, request.Msg.GetName(), func(acquire acquireFunc) (result outcome, err error) {
		m, err := d.findMount(ctx, request.Msg.GetMount(), lease.Lost)
		if err != nil {
			return outcome{}, err
		}
		err = m.runLocked(ctx, func(ctx context.Context) (err error) {
			result, err = d.rescue(ctx, m, request.Msg, acquire)
			return err
		})
		return result, err
	})
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&tinev1.RescueResponse{Checkpoint: convertCheckpoint(result.checkpoint), UploadedBytes: result.uploadedBytes}), nil
}

func (d *daemon) rescue(ctx context.Context, m *mount, request *tinev1.RescueRequest, acquire acquireFunc) (outcome, error) {
	if m.getState() != stateFenced && !m.record.IsReadOnly {
		// The host may not have heard of a takeover yet.
		if _, err := callControl(ctx, m.lease.Confirm, ""); err != nil && !errors.Is(err, errcode.Fenced) {
			return outcome{}, err
		}
	}
	if m.getState() != stateFenced {
		return outcome{}, errcode.FailedPrecondition.Errorf("workspace %q is not fenced: save it with `tine checkpoint`, then fork it", m.getName())
	}
	swapFilter, err := m.newSwapFilter(d.reader)
	if err != nil {
		return outcome{}, err
	}
	held, err := acquire(&controlv1.AcquireRequest{MustCreate: true, Options: &controlv1.WorkspaceOptions{ExcludePatterns: m.record.ExcludePatterns}})
	if err != nil {
		return outcome{}, err
	}
	failpoint.Reach("rescue-after-lease")
	// The new workspace has no head, so the capture must be relative to the base.
	m.baselineMutex.Lock()
	m.layer.Reset()
	m.baselineMutex.Unlock()
	// A restored catalog may lack the head, and the base too. Each refusal drops one source.
	references, base := []*controlv1.Checkpoint{m.lease.GetState().Head}, m.record.Base.Checkpoint
	return runAttempts(ctx, held, func(attempt lease.Attempt, earlierErrors error) (outcome, error) {
		p := &publication{
			lease: held, attempt: attempt, requestID: request.GetRequestId(), message: cmp.Or(request.GetMessage(), "rescued from "+m.getName()),
			base: base, references: references,
		}
		if base == nil {
			return d.publishWholeMount(ctx, m, p, swapFilter)
		}
		capture, err := m.layer.Capture(ctx, layer.CaptureOptions{CopyAll: errors.Is(earlierErrors, snapshot.ErrChanged)})
		if err != nil {
			return outcome{}, err
		}
		defer capture.Close()
		p.changes, p.contentBytes, p.git = swapFilter.Apply(ctx, *capture.Change), capture.ContentBytes, m.git
		result, err := d.publish(ctx, p)
		if errors.Is(err, errcode.SourceGone) {
			if references == nil {
				base = nil
			}
			references = nil
		}
		return result, err
	})
}

// publishWholeMount uploads every file that the mount shows, so the result depends on no other checkpoint.
func (d *daemon) publishWholeMount(ctx context.Context, m *mount, p *publication, swapFilter *localdir.SwapFilter) (outcome, error) {
	if err := d.enforce(m); err != nil {
		return outcome{}, err
	}
	root, err := m.layer.OpenRoot()
	if err != nil {
		return outcome{}, err
	}
	defer func() { _ = root.Close() }()
	scan, err := localdir.NewScan(localdir.GetDescriptorPath(root), caller.Identity{}, func(path string, isDirectory bool) bool {
		return exclude.IsDraftName(filepath.Base(path)) || m.excluded.Match(path, isDirectory)
	})
	if err != nil {
		return outcome{}, err
	}
	defer scan.Close()
	p.changes = swapFilter.Apply(ctx, gitmount.RemoveRecord(scan.Root))
	return d.publish(ctx, p)
}
