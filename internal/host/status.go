package host

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/gitrepo/gitmount"
	"github.com/nuvola-labs/tine/internal/layer"
	"github.com/nuvola-labs/tine/internal/lease"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// maxListedChangeCount bounds the changes in one response.
const maxListedChangeCount = 250_000

// GetStatus implements the API.
func (d *daemon) GetStatus(ctx context.Context, request *connect.Request[tinev1.GetStatusRequest]) (*connect.Response[tinev1.GetStatusResponse], error) {
	m, err := d.findMount(ctx, request.Msg.GetMount(), lease.Held)
	if err != nil {
		return nil, err
	}
	var response *tinev1.GetStatusResponse
	err = m.runShared(ctx, func(ctx context.Context) (err error) {
		response, err = d.describeStatus(ctx, m)
		return err
	})
	return connect.NewResponse(response), err
}

func (d *daemon) describeStatus(ctx context.Context, m *mount) (*tinev1.GetStatusResponse, error) {
	unsaved, err := d.findUnsaved(ctx, m, maxListedChangeCount, false)
	if (errors.Is(err, errcode.Unavailable) || errors.Is(err, snapshot.ErrChanged)) && ctx.Err() == nil {
		unsaved.isTruncated = true
	} else if err != nil {
		return nil, err
	}
	layerBytes, err := m.layer.UsedBytes()
	if err != nil {
		return nil, err
	}
	// The reported state is then the kernel's, or the reason says why not.
	if d.needsEnforcement(m) {
		_ = d.enforce(m)
	}
	response := &tinev1.GetStatusResponse{
		Mount: m.describe(), LayerBytes: uint64(layerBytes),
		Changes: convertChanges(unsaved.changes), ChangesTruncated: unsaved.isTruncated, HasExcludedFiles: len(unsaved.excludedPaths) > 0,
	}
	if response.GetMount().GetState() != stateWritable {
		response.Reason = d.explainState(m)
	}
	if phase := m.lease.GetState().Phase; phase == lease.Held || phase == lease.Unconfirmed {
		response.GraceRemainingSeconds = d.keeper.GetStatus().Deadline.GetRemaining().Seconds()
	}
	return response, nil
}

// explainState says why a mount is not writable.
func (d *daemon) explainState(m *mount) string {
	state, status := m.lease.GetState(), d.keeper.GetStatus()
	switch problem := m.access.problem.Load(); {
	case m.layer.CheckVolume() != nil:
		return m.layer.CheckVolume().Error()
	case problem != nil:
		return *problem
	case state.Phase == lease.Lost:
		return state.CheckHeld().Error()
	case state.Phase == lease.Pinned:
		return "it was mounted read-only"
	case m.access.isStopped.Load():
		return "it is being unmounted"
	case state.Phase == lease.Unconfirmed:
		return fmt.Sprint("the daemon has restarted, and the control service has not confirmed the lease: ", status.Err)
	default:
		return fmt.Sprint("the grace window ended with no lease renewal; writes resume when the control service answers: ", status.Err)
	}
}

// unsavedChanges is how a mount differs from its head.
type unsavedChanges struct {
	changes       []snapshot.PathChange
	isTruncated   bool
	excludedPaths []string
}

// findUnsaved lists at most limit changes. It neither pauses writers nor uploads.
func (d *daemon) findUnsaved(ctx context.Context, m *mount, limit int, isFullScan bool) (unsavedChanges, error) {
	if state := m.lease.GetState(); state.Phase == lease.Lost {
		m.rebase(state.Head) // No pin protects a baseline that a restored catalog lacks.
	}
	m.baselineMutex.RLock()
	headCheckpoint, baselineCheckpoint := m.lease.GetState().Head, m.baseline
	capture, err := m.layer.Capture(ctx, layer.CaptureOptions{NeverFreeze: true, FullScan: isFullScan})
	m.baselineMutex.RUnlock()
	if err != nil {
		return unsavedChanges{}, err
	}
	defer capture.Close()
	unsaved := unsavedChanges{excludedPaths: capture.ExcludedPaths}
	if capture.IsRelativeToBase {
		baselineCheckpoint = headCheckpoint // As in a checkpoint, excluded paths stay as the head has them.
	}
	head, headErr := decodeRoot(headCheckpoint)
	current, baselineErr := decodeRoot(baselineCheckpoint)
	if err := errors.Join(headErr, baselineErr); err != nil {
		return unsaved, err
	}
	reader := d.reader.WithRetryTimeout(0)
	if capture.Change != nil {
		swapFilter, err := m.newSwapFilter(reader)
		if err != nil {
			return unsaved, err
		}
		config := snapshot.BuildConfig{Head: current, Base: m.base}
		err = d.previews.run(ctx, d.previews.captureSlots, capture.ContentBytes, &config, func() (err error) {
			*current, reader, err = snapshot.Preview(ctx, reader, gitmount.PrepareComparison(ctx, reader, swapFilter.Apply(ctx, *capture.Change), config), config)
			return err
		})
		if err != nil {
			return unsaved, err
		}
	}
	unsaved.changes, unsaved.isTruncated, err = reader.SummarizeChanges(ctx, *head, *current, limit)
	return unsaved, err
}
