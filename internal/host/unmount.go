package host

import (
	"cmp"
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/failpoint"
	"github.com/nuvola-labs/tine/internal/lease"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// Unmount implements the API.
func (d *daemon) Unmount(ctx context.Context, request *connect.Request[tinev1.UnmountRequest]) (*connect.Response[tinev1.UnmountResponse], error) {
	m, err := d.findMountToRemove(ctx, request.Msg.GetMount(), lease.Held)
	var result outcome
	if m != nil && err == nil {
		result, err = d.unmount(ctx, m, request.Msg)
	} else if err == nil && request.Msg.GetCheckpoint() {
		result, _, err = d.findPublished(ctx, "")
	}
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&tinev1.UnmountResponse{Checkpoint: convertCheckpoint(result.checkpoint), UploadedBytes: result.uploadedBytes}), nil
}

func (d *daemon) unmount(ctx context.Context, m *mount, request *tinev1.UnmountRequest) (result outcome, err error) {
	err = m.runLocked(ctx, func(ctx context.Context) error {
		if result.uploadedBytes, err = d.detachSaved(ctx, m, request); err != nil {
			m.access.isDetaching.Store(false)
			m.access.isStopped.Store(false)
			return errors.Join(err, d.resumeAfterRefusal(m))
		}
		result.checkpoint = m.lease.GetState().Head
		failpoint.Reach("unmount-before-removal")
		return d.removeMount(ctx, m)
	})
	return result, err
}

func (d *daemon) resumeAfterRefusal(m *mount) error {
	_ = d.enforce(m) // The enforcer retries, and status shows the cause.
	d.attachGit(m)
	if m.stopServices != nil {
		return nil
	}
	return d.startServices(m)
}

// detachSaved returns nil only once the overlay's superblock is gone and a full scan after that has found nothing unsaved.
func (d *daemon) detachSaved(ctx context.Context, m *mount, request *tinev1.UnmountRequest) (uploadedBytes uint64, err error) {
	// The head is known for certain only after the service has answered.
	if phase := m.lease.GetState().Phase; phase == lease.Held || phase == lease.Unconfirmed {
		if _, err := callControl(ctx, m.lease.Confirm, ""); err != nil && !errors.Is(err, errcode.Fenced) {
			return 0, err
		}
	}
	shouldSave := request.GetCheckpoint() && !m.record.IsReadOnly
	if shouldSave {
		m.access.isStopped.Store(true)
		if err := d.enforce(m); err != nil && m.layer.IsMounted() {
			return 0, err
		}
		result, err := d.saveMount(ctx, m, saveOptions{requestID: request.GetRequestId(), message: request.GetMessage()})
		if err != nil {
			return 0, err
		}
		uploadedBytes = result.uploadedBytes
	} else if err := d.checkSaved(ctx, m, request, false); err != nil {
		return 0, err
	}
	failpoint.Reach("unmount-before-detach")
	if err := d.unmountOverlay(ctx, m); err != nil {
		return 0, err
	}
	failpoint.Reach("unmount-after-detach")
	if shouldSave {
		// A shared mapping can write until it is gone, and a repeated request id saves nothing.
		result, err := d.saveMount(ctx, m, saveOptions{message: request.GetMessage(), isFullScan: true})
		if err != nil {
			return 0, err
		}
		uploadedBytes += result.uploadedBytes
	}
	return uploadedBytes, d.checkSaved(ctx, m, request, !shouldSave)
}

func (d *daemon) unmountOverlay(ctx context.Context, m *mount) error {
	m.git.Detach() // It may wait for a read, so it first runs while the grace deadline is still enforced.
	m.access.isDetaching.Store(true)
	m.access.mutex.Lock()
	defer m.access.mutex.Unlock()
	// A control socket inside the mount would keep it busy.
	d.endServices(m)
	err := m.layer.Unmount(ctx)
	m.access.isSettled.Store(m.access.isSettled.Load() && m.layer.IsMounted())
	return err
}

func (d *daemon) checkSaved(ctx context.Context, m *mount, request *tinev1.UnmountRequest, isFullScan bool) error {
	unsaved, err := d.findUnsaved(ctx, m, 1, isFullScan)
	remedy := "save them with `tine unmount --checkpoint`"
	if m.getState() == stateFenced {
		remedy = "keep them with `tine rescue`"
	}
	switch {
	case errors.Is(err, snapshot.ErrChanged):
		return errcode.UnsavedChanges.Errorf("workspace %q is being written: stop the job first", m.getName())
	case err != nil:
		return err
	case len(unsaved.changes) > 0:
		return errcode.UnsavedChanges.Errorf("workspace %q has unsaved changes, such as to %q: %s, or remove them with `tine discard`", m.getName(), cmp.Or(unsaved.changes[0].Path, "."), remedy)
	case len(unsaved.excludedPaths) > 0 && !request.GetDiscardExcluded():
		return errcode.UnsavedChanges.Errorf("workspace %q has excluded files, such as %q, which no checkpoint saves: remove them with `tine unmount --discard-excluded`", m.getName(), unsaved.excludedPaths[0])
	}
	return nil
}
