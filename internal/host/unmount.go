package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/failpoint"
	"github.com/nuvola-labs/tine/internal/lease"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// removalKeySuffix marks a request id in the request log as that of an unmount or a discard.
const removalKeySuffix = "\x00remove"

// findMountToRemove is findMount for a call that may be a repeat. It returns nil if the mount that the first call chose
// is gone, so a repeat never removes a later mount of the same name.
func (d *daemon) findMountToRemove(ctx context.Context, selector string, preferredPhase lease.Phase) (*mount, error) {
	c := getCall(ctx)
	m, err := d.findMount(ctx, selector, preferredPhase)
	if errors.Is(err, errcode.NotFound) && c.mayHaveCommitted && d.requests.Contains(c.requestID+removalKeySuffix) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if isRepeated, err := d.bindRemoval(ctx, m.getName(), m.record.ID); isRepeated || err != nil {
		return nil, err
	}
	return m, nil
}

// bindRemoval records which mount a call removes. isRepeated is true if its request id chose an earlier mount of that name.
func (d *daemon) bindRemoval(ctx context.Context, name, mountID string) (isRepeated bool, err error) {
	c := getCall(ctx)
	kindKey := c.requestID + removalKeySuffix
	nameKey, idKey := kindKey+"\x00"+name, c.requestID+"\x00"+mountID
	switch {
	case !c.mayHaveCommitted || d.requests.Contains(idKey):
		return false, d.requests.Add(kindKey, nameKey, idKey, c.requestID)
	case d.requests.Contains(nameKey):
		return true, nil
	default:
		return false, errcode.InvalidArgument.Errorf("request id %q was used for another call: choose a new one", c.requestID)
	}
}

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

// Discard implements the API.
func (d *daemon) Discard(ctx context.Context, request *connect.Request[tinev1.DiscardRequest]) (*connect.Response[tinev1.DiscardResponse], error) {
	m, err := d.findMountToRemove(ctx, request.Msg.GetMount(), anyPhase)
	if unrecovered, isUnrecovered := errors.AsType[*unrecoveredMount](err); isUnrecovered {
		err = d.discardUnrecovered(ctx, unrecovered)
	} else if m != nil && err == nil {
		// From here on the discard must finish, and every operation ends promptly once it is cancelled.
		m.isDiscarding.Store(true)
		m.cancel()
		m.operationLock <- struct{}{}
		defer m.unlock()
		if !m.isRemoved.Load() {
			failpoint.Reach("discard-before-removal")
			err = d.removeMount(ctx, m)
		}
	}
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&tinev1.DiscardResponse{}), nil
}

// removeMount deletes a mount with its layer. Deleting the record commits that: recovery finishes the rest.
func (d *daemon) removeMount(ctx context.Context, m *mount) error {
	ctx = context.WithoutCancel(ctx)
	m.headMutex.Lock()
	err := d.records.DeleteMount(m.record.ID)
	m.isRemoved.Store(err == nil)
	m.headMutex.Unlock()
	if err != nil {
		return fmt.Errorf("delete the mount's record: %w", err)
	}
	failpoint.Reach("removal-after-record")
	m.cancel()
	m.access.isDetaching.Store(true)
	d.endServices(m)
	m.signalRemoval()
	m.layerUsers.Lock()
	m.access.mutex.Lock()
	err = m.layer.Destroy()
	m.access.mutex.Unlock()
	m.layerUsers.Unlock()
	failpoint.Reach("removal-after-layer")
	if err := errors.Join(err, d.releaseTarget(m.record), d.removeControlSocket(m)); err != nil {
		d.logger.Warn("a removed mount left something behind", "path", m.record.Path, "error", err)
	}
	m.lease.Release(ctx)
	d.background.Go(func() {
		if err := d.lower.Detach(m.lowerPath); err != nil {
			d.logger.Warn("cannot drop a snapshot's kernel caches", "error", err)
		}
	})
	return nil
}
