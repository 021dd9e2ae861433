package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/failpoint"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/mount/lifecycle"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/lease"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// Unmount removes a mount that has nothing unsaved.
func (g *Manager) Unmount(
	ctx context.Context, c *call.Call, request *tinev1.UnmountRequest,
) (checkpoint.Outcome, error) {
	m, removal, err := g.findMountToRemove(c, request.GetMount(), lease.Held)
	switch {
	case err != nil:
		return checkpoint.Outcome{}, err
	case !removal.IsGone:
		c.Request.RecordTarget()
		result, err := m.unmount(ctx, c, request)
		if err == nil && m.record.OwnerProcess != nil {
			err = g.waitForRelease(ctx, c)
		}
		return result, err
	case len(removal.Result) > 0:
		if err := g.waitForRelease(ctx, c); err != nil {
			return checkpoint.Outcome{}, err
		}
		var result controlv1.PublishResponse
		err := proto.Unmarshal(removal.Result, &result)
		return checkpoint.Outcome{Checkpoint: result.GetCheckpoint(), UploadedBytes: result.GetUploadedBytes()}, err
	case !removal.HasResult:
		// A checkpoint under this request id proves only the first save, which a rejected unmount has too.
		return checkpoint.Outcome{}, newRemovedMountError(c)
	}
	// Release 0.1.0 recorded the removal without its result.
	var result checkpoint.Outcome
	if request.GetCheckpoint() {
		result, _, err = g.Catalog.FindPublished(ctx, c, "")
	}
	return result, err
}

// waitForRelease returns once the catalog has ended the lease of a committed unmount. Until then an older copy of this
// host's disk could resume that lease, and delete the workspace for its owner process.
func (g *Manager) waitForRelease(ctx context.Context, c *call.Call) error {
	if err := g.Catalog.WaitForSession(ctx, c); errcode.Classify(err) == errcode.Unavailable {
		return errcode.OutcomeUnknown.Errorf("the mount is removed, but its lease may not have ended: %s", err.Error())
	}
	return nil
}

// confirmForUnmount confirms the lease. It rejects a request id under which another mount has saved, as on another
// host, since m is not the mount that the call meant.
func (m *Mount) confirmForUnmount(ctx context.Context, c *call.Call, request *tinev1.UnmountRequest) error {
	var requestID string
	if request.GetCheckpoint() {
		requestID = request.GetRequestId()
	}
	response, err := call.Control(ctx, c, m.lease.Confirm, requestID)
	if !response.GetReplayed() {
		return err
	}
	lookup := &controlv1.LookupRequestRequest{RequestId: requestID}
	earlier, err := call.Control(ctx, c, m.manager.Catalog.Control.LookupRequest, lookup)
	if err != nil {
		return err
	} else if earlier.GetMountId() != m.record.ID {
		return errcode.InvalidArgument.Errorf(
			"request id %q has saved %s from another mount: to unmount this one, choose a new id",
			requestID, checkpoint.FormatRef(response.GetCheckpoint()))
	}
	_, err = call.Control(ctx, c, m.lease.Confirm, "") // A replay says nothing of the lease.
	return err
}

// unmount saves while the job can still write, and seals only a mount that has proved unused. So a rejected unmount
// fails no write. Every step before the commit is undone by attaching the same overlay again.
func (m *Mount) unmount(ctx context.Context, c *call.Call, request *tinev1.UnmountRequest) (checkpoint.Outcome, error) {
	var result checkpoint.Outcome
	err := m.runLocked(ctx, c, func(ctx context.Context) (err error) {
		if err := m.checkJobEnded(c); err != nil {
			return err
		}
		// The head is known for certain only after the service has responded.
		if m.lease.GetState().CheckHeld() == nil {
			if err := m.confirmForUnmount(ctx, c, request); err != nil && !errors.Is(err, errcode.Fenced) {
				return err
			}
		}
		if err := m.checkRollbackForUnmount(c); err != nil {
			return err
		}
		options := saveOptions{requestID: request.GetRequestId(), message: request.GetMessage()}
		m.removeRestoreLeftovers(ctx, c)
		result.UploadedBytes, err = m.saveForUnmount(ctx, c, request, options)
		if err == nil {
			err = m.checkNoRestoreConflict(ctx, c)
		}
		if err != nil {
			return err
		}
		if !m.apply(lifecycle.BeginUnmount) {
			return errcode.FailedPrecondition.Errorf(
				"workspace %q is already unmounted, and its layer may hold the last copy of its files: "+
					"keep them with `tine rescue` before `tine discard` removes it%s",
				m.getName(), m.describeKeptCause())
		}
		err = m.detachAndCommit(ctx, c, request, &result)
		if err != nil {
			return errors.Join(err, m.abortUnmount())
		}
		failpoint.Reach("unmount-after-commit")
		m.releasePath()
		return nil
	})
	if err == nil {
		m.releaseUnmounted(context.WithoutCancel(ctx))
	}
	return result, err
}

// saveForUnmount publishes the mount's contents if request asks for that, and otherwise checks that they are saved.
func (m *Mount) saveForUnmount(
	ctx context.Context, c *call.Call, request *tinev1.UnmountRequest, options saveOptions,
) (uploadedBytes uint64, err error) {
	if request.GetCheckpoint() && !m.record.IsReadOnly {
		result, err := m.saveMount(ctx, c, options)
		if err != nil {
			return 0, err
		}
		uploadedBytes = result.UploadedBytes
		if m.getLifecycle().IsAttached {
			return uploadedBytes, nil // The job may have written again, which the save after the seal takes.
		}
		err = m.checkSaved(ctx, c, request, options.isFullScan)
		if !errors.Is(err, errcode.UnsavedChanges) || !options.isFullScan {
			return uploadedBytes, err
		}
		// If the captures have missed a change, checkSaved has reset the layer, so this one has it.
		result, err = m.saveMount(ctx, c, options)
		if err != nil {
			return 0, err
		}
		uploadedBytes += result.UploadedBytes
	}
	return uploadedBytes, m.checkSaved(ctx, c, request, options.isFullScan)
}

func (m *Mount) detachAndCommit(
	ctx context.Context, c *call.Call, request *tinev1.UnmountRequest, result *checkpoint.Outcome,
) error {
	failpoint.Reach("unmount-before-detach")
	if err := m.detachAndSeal(ctx); err != nil {
		return err
	}
	failpoint.Reach("unmount-after-detach")
	// This save has no request id, since a repeated one would save nothing.
	uploadedBytes, err := m.saveForUnmount(ctx, c, request, saveOptions{
		message: request.GetMessage(), isFullScan: true,
	})
	if err != nil {
		return err
	}
	result.UploadedBytes += uploadedBytes
	result.Checkpoint = m.lease.GetState().Head
	head := proto.CloneOf(result.Checkpoint)
	head.Root = nil
	encoded, err := proto.Marshal(&controlv1.PublishResponse{Checkpoint: head, UploadedBytes: result.UploadedBytes})
	if err == nil {
		err = c.Request.RecordRemoval(encoded)
	}
	if err != nil {
		return err
	}
	failpoint.Reach("unmount-before-removal")
	m.storeState.isUnmountVerified.Store(true)
	if err := m.commitStage(record.Unmounted, lifecycle.CommitUnmount); err != nil {
		return errors.Join(err, c.Request.CancelRemoval())
	}
	return nil
}

// detachAndSeal returns errcode.Busy, and has failed no write, if a process uses the overlay.
func (m *Mount) detachAndSeal(ctx context.Context) error {
	isAtPath := m.layer.IsMounted() && !isDisplaced(m.record, m.layer)
	if isAtPath {
		if err := m.layer.CheckCopiesUnused(m.record.Path); err != nil {
			return err
		}
	}
	// A control socket inside the mount would keep it busy.
	m.endServices()
	m.accessMutex.Lock()
	defer m.accessMutex.Unlock()
	// Until the commit the overlay may return, so the path must take no write and report no file as missing.
	if isAtPath && m.placeholder == 0 {
		m.placeholder = installPlaceholderBeneath(m.record)
	}
	err := m.layer.TryDetach(ctx)
	if err == nil && isAtPath {
		m.coverPath()
	}
	if err == nil {
		// Only now do propagated copies, which went with the mount, differ from the others.
		err = m.layer.CheckCopiesUnused(m.record.Path)
	}
	if err == nil {
		m.apply(lifecycle.Detached)
		return m.runAction(lifecycle.MakeReadOnly)
	}
	// The enforcer would seal a detached overlay, and so fail the writes of the container that uses it.
	if state := m.getLifecycle(); state.IsAttached && !m.layer.IsMounted() {
		m.apply(lifecycle.Detached)
		action := lifecycle.AttachReadOnly
		if state.MayWrite(m.getInputs()) {
			action = lifecycle.AttachWritable
		}
		err = errors.Join(err, m.runAction(action))
	}
	return err
}

func (m *Mount) abortUnmount() error {
	failpoint.Pause("unmount-before-abort")
	if !m.apply(lifecycle.AbortUnmount) {
		return nil // A discard has removed the mount.
	}
	_ = m.enforce() // The enforcer retries, and status shows the cause.
	m.attachGit()
	return m.startServices()
}

// checkSaved returns errcode.UnsavedChanges if removing the layer would lose anything that request does not give up.
func (m *Mount) checkSaved(ctx context.Context, c *call.Call, request *tinev1.UnmountRequest, isFullScan bool) error {
	// A mount that never was ready has published nothing, so its layer is no copy of a checkpoint.
	if !m.record.Restore.HasReplays() {
		if err := m.confirmHeadIntact(ctx, c); err != nil {
			return err
		}
	}
	page := firstChangePage
	page.omitsRelinking = m.record.Restore.HasReplays()
	unsaved, err := m.findUnsaved(ctx, c, page, isFullScan)
	if isFullScan && len(unsaved.changes) > 0 {
		m.resetLayer() // The next checkpoint must save them, even if the tracker takes them for saved.
	}
	remediation := "save them with `tine unmount --checkpoint`"
	if m.getState() == stateFenced {
		remediation = "keep them with `tine rescue`"
		if err == nil {
			err = m.checkNoRestoreConflict(ctx, c)
		}
	}
	switch {
	case errors.Is(err, snapshot.ErrChanged):
		return errcode.UnsavedChanges.Errorf("workspace %q is being written: stop the job first", m.getName())
	case err != nil:
		return err
	case len(unsaved.changes) > 0:
		return errcode.UnsavedChanges.Errorf(
			"workspace %q has unsaved changes, such as to %q: %s, or remove them with `tine discard`",
			m.getName(), cmp.Or(unsaved.changes[0].Path, "."), remediation)
	case request.GetDiscardExcluded() || (len(unsaved.excluded) == 0 && !unsaved.isExcludedIncomplete):
		return nil
	}
	var example string
	if len(unsaved.excluded) > 0 {
		example = fmt.Sprintf(", such as %q", unsaved.excluded[0].Path)
	}
	return errcode.UnsavedChanges.Errorf("workspace %q has excluded files or extended attributes%s, "+
		"which no checkpoint saves: remove them with `tine unmount --discard-excluded`", m.getName(), example)
}
