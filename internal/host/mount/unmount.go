package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/host/mount/lifecycle"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

const (
	// repeatedReleaseTimeout bounds waitForRepeatedRelease in an outage that no renewal has detected yet.
	repeatedReleaseTimeout = 5 * time.Second
	// overlayEndTimeout bounds the wait of releasePins.
	overlayEndTimeout      = 2 * time.Second
	overlayEndPollInterval = 20 * time.Millisecond
)

// Unmount removes a mount that has nothing unsaved.
func (g *Manager) Unmount(
	ctx context.Context, c *call.Call, request *tinev1.UnmountRequest,
) (checkpoint.Outcome, error) {
	m, removal, err := g.findMountToRemove(c, request.GetMount(), lease.Held)
	switch {
	case errors.Is(err, errcode.NotFound):
		return g.findUnmountElsewhere(ctx, c, request.GetMount(), err)
	case err != nil:
		return checkpoint.Outcome{}, err
	case !removal.IsGone:
		c.Request.RecordTarget()
		c.Usage = measureUsage(ctx, m)
		result, err := m.unmount(ctx, c, request)
		if err == nil && m.record.OwnerProcess != nil {
			err = g.waitForRelease(ctx, c)
		} else if err == nil {
			g.waitForRepeatedRelease(ctx, c)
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

// waitForRepeatedRelease waits for the reconciliation that follows a release which a busy service has rejected, so that
// the caller can delete the workspace or mount it elsewhere. It waits for no outage.
func (g *Manager) waitForRepeatedRelease(ctx context.Context, c *call.Call) {
	status := g.Leases.GetStatus()
	if status.Err != nil && status.IsReachable {
		ctx, cancel := context.WithTimeout(ctx, repeatedReleaseTimeout)
		defer cancel()
		status.Err = g.Catalog.WaitForSession(ctx, c)
	}
	if status.Err != nil {
		c.AddWarnings("the mount is removed, but its lease may last until the control service responds")
	}
}

// confirmForUnmount confirms the lease. It rejects a request id under which another mount has saved, as on another
// host, since m is not the mount that the call meant. isHeadDamaged is true if the catalog knows of lost data.
func (m *Mount) confirmForUnmount(
	ctx context.Context, c *call.Call, request *tinev1.UnmountRequest,
) (isHeadDamaged bool, err error) {
	var requestID string
	if request.GetCheckpoint() {
		requestID = request.GetRequestId()
	}
	response, err := call.Control(ctx, c, m.lease.Confirm, requestID)
	if response.GetReplayed() {
		if err := m.checkSavedByThisMount(ctx, c, requestID, response.GetCheckpoint()); err != nil {
			return false, err
		}
		response, err = call.Control(ctx, c, m.lease.Confirm, "") // A replay says nothing of the lease.
	}
	return response.GetNeedsRepair() || response.GetCheckpoint().GetCorrupt(), err
}

func (m *Mount) checkSavedByThisMount(
	ctx context.Context, c *call.Call, requestID string, saved *controlv1.Checkpoint,
) error {
	lookup := &controlv1.LookupRequestRequest{RequestId: requestID}
	earlier, err := call.Control(ctx, c, m.manager.Catalog.Control.LookupRequest, lookup)
	if err == nil && earlier.GetMountId() != m.record.ID {
		return errcode.InvalidArgument.Errorf(
			"request id %q has saved %s from another mount: to unmount this one, choose a new id",
			requestID, checkpoint.FormatRef(saved))
	}
	return err
}

// unmount saves while the job can still write, and seals only a mount that has proved unused. So a rejected unmount
// fails no write. Every step before the commit is undone by attaching the same overlay again.
//
// The layer stays until verifyUnmounted has read it and its packs, so the call reads neither. It does if the host is
// draining, and so may not run that step, or if a loss is known, which only the lease's holder can repair.
func (m *Mount) unmount(ctx context.Context, c *call.Call, request *tinev1.UnmountRequest) (checkpoint.Outcome, error) {
	var result checkpoint.Outcome
	var release sync.WaitGroup
	var hadLease bool
	err := m.runLocked(ctx, c, func(ctx context.Context) (err error) {
		if err := m.checkJobEnded(c); err != nil {
			return err
		}
		// The head is known for certain only after the service has responded.
		var isHeadDamaged bool
		if m.lease.GetState().CheckHeld() == nil {
			isHeadDamaged, err = m.confirmForUnmount(ctx, c, request)
			if err != nil && !errors.Is(err, errcode.Fenced) {
				return err
			}
		}
		depth := metadataScan
		if isHeadDamaged || m.lastCopy.NeedsRepair() || m.manager.IsDraining() {
			depth = contentScan
		}
		if err := m.checkRollbackForUnmount(c); err != nil {
			return err
		}
		m.getRestorer().RemoveLeftovers(ctx, c)
		result.UploadedBytes, err = m.saveAttached(ctx, c, request)
		if err == nil {
			err = m.getRestorer().CheckNoConflict(ctx, c)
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
		err = m.detachAndCommit(ctx, c, request, depth, &result)
		if err != nil {
			return errors.Join(err, m.abortUnmount())
		}
		failpoint.Reach("unmount-after-commit")
		hadLease = m.lease.GetState().CheckHeld() == nil
		release.Go(func() { m.lease.ReleaseKeepingPins(context.WithoutCancel(ctx)) })
		m.releasePath()
		return nil
	})
	if err != nil {
		return result, err
	}
	defer c.Steps.Start("release")()
	release.Wait()
	if hadLease {
		m.reconciler.start(0)
	} else {
		m.releasePins(ctx, c)
	}
	return result, nil
}

// releasePins ends an unmounted mount that has no lease. The catalog takes it for mounted until then. The overlay's
// superblock can outlive the unmount briefly, as while a new process has a copy of a descriptor, so that is waited for.
// The reconciler repeats a step that still fails.
func (m *Mount) releasePins(ctx context.Context, c *call.Call) {
	deadline := time.Now().Add(overlayEndTimeout)
	for errors.Is(m.reconciler.reconcile(ctx, c, false), errPending) && time.Now().Before(deadline) {
		select {
		case <-time.After(overlayEndPollInterval):
		case <-ctx.Done():
			return
		}
	}
}

// saveAttached publishes the mount's contents if request asks for that, and otherwise checks that they are saved.
func (m *Mount) saveAttached(
	ctx context.Context, c *call.Call, request *tinev1.UnmountRequest,
) (uploadedBytes uint64, err error) {
	if !request.GetCheckpoint() || m.record.IsReadOnly {
		return 0, m.checkSaved(ctx, c, request, hintedScan)
	}
	// The job may write again, which saveSealed takes.
	result, err := m.saveMount(ctx, c, saveOptions{requestID: request.GetRequestId(), message: request.GetMessage()})
	return result.UploadedBytes, err
}

// saveSealed checks that the mount's contents are saved, and publishes them if they are not and request asks for that.
func (m *Mount) saveSealed(
	ctx context.Context, c *call.Call, request *tinev1.UnmountRequest, depth scanDepth,
) (uploadedBytes uint64, err error) {
	err = m.checkSaved(ctx, c, request, depth)
	if !request.GetCheckpoint() || m.record.IsReadOnly {
		return 0, err
	}
	// A save can store late writes on a head in which the next check finds a loss.
	const maxSaveCount = 2
	for saveCount := 0; saveCount < maxSaveCount && errors.Is(err, errcode.UnsavedChanges); saveCount++ {
		// This save has no request id, since a repeated one would save nothing.
		result, saveErr := m.saveMount(ctx, c, saveOptions{message: request.GetMessage()})
		if saveErr != nil {
			return 0, saveErr
		}
		uploadedBytes += result.UploadedBytes
		err = m.checkSaved(ctx, c, request, depth)
	}
	return uploadedBytes, err
}

func (m *Mount) detachAndCommit(
	ctx context.Context, c *call.Call, request *tinev1.UnmountRequest, depth scanDepth, result *checkpoint.Outcome,
) error {
	failpoint.Reach("unmount-before-detach")
	endDetach := c.Steps.Start("detach")
	err := m.detachAndSeal(ctx)
	endDetach()
	if err != nil {
		return err
	}
	failpoint.Reach("unmount-after-detach")
	uploadedBytes, err := m.saveSealed(ctx, c, request, depth)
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
	m.lastCopy.RecordUnmount(c)
	// The commit lets the reconciler send the release.
	if c.Request != nil {
		m.lease.SetUnmountCall(&controlv1.UnmountCall{RequestId: c.RequestID, Fingerprint: c.Request.GetFingerprint()})
	}
	if err := m.commitStage(record.Unmounted, lifecycle.CommitUnmount); err != nil {
		m.lease.SetUnmountCall(nil)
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
		m.placeholder = installPlaceholderBeneath(m.record, m.layer.GetOverlayDevice())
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
	m.manager.background.Go(m.attachGit)
	return m.startServices()
}

// checkSaved returns errcode.UnsavedChanges if removing the layer would lose anything that request does not give up.
func (m *Mount) checkSaved(ctx context.Context, c *call.Call, request *tinev1.UnmountRequest, depth scanDepth) error {
	// A mount that never was ready has published nothing, so its layer is no copy of a checkpoint.
	if !m.record.Restore.HasReplays() {
		checksPacks := depth == contentScan && m.getLifecycle().Phase == lifecycle.Unmounting
		if err := m.lastCopy.ConfirmHead(ctx, c, checksPacks); err != nil {
			return err
		}
	}
	unsaved, err := m.findUnsaved(ctx, c, newRemovalPage(m.record), depth)
	if depth == contentScan && len(unsaved.changes) > 0 {
		m.resetLayer() // The next checkpoint must save them, even if the tracker takes them for saved.
	}
	remediation := "save them with `tine unmount --checkpoint`"
	if m.getState() == stateFenced {
		remediation = "keep them with `tine rescue`"
		if err == nil {
			err = m.getRestorer().CheckNoConflict(ctx, c)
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
