package lease

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/protocol/control"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
)

const (
	// reconcileTimeout starts again whenever a part of the reply arrives, which may have many megabytes.
	reconcileTimeout  = 5 * time.Second
	maxReconcileDelay = time.Second

	unknownMountReason = "the control service has no record of this mount"
)

// requestReconciliation makes calls wait for the next session. Renewals go on in the present one,
// so a service that is too busy to commit costs no host its grace window.
func (k *Keeper) requestReconciliation() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.requestReconciliationLocked()
}

// requestReconciliationLocked needs k.mutex.
func (k *Keeper) requestReconciliationLocked() {
	k.isReconciled = false
	select {
	case k.reconcileSignal <- struct{}{}:
	default:
	}
}

func (k *Keeper) runReconciliations(ctx context.Context) {
	for {
		var saveTimer <-chan time.Time
		if k.unsavedFlushBases != nil {
			saveTimer = time.After(maxReconcileDelay)
		}
		select {
		case <-k.reconcileSignal:
		case <-saveTimer:
			_ = k.saveFlushBases(k.unsavedFlushBases) // The first failure is logged.
			continue
		case <-ctx.Done():
			return
		}
		for delay := retryDelay; ; delay = min(2*delay, maxReconcileDelay) {
			err := k.reconcile(ctx)
			if err == nil {
				break
			}
			if k.isClone() {
				k.notifyChange()
				k.keepPinsAfterReplacement(ctx)
				return
			}
			k.config.Logger.Debug("reconciliation failed", "error", err)
			if !sleep(ctx, delay) {
				return
			}
		}
		k.notifyChange()
	}
}

func (k *Keeper) reconcile(ctx context.Context) error {
	ctx, cancel := control.WithIdleTimeout(ctx, reconcileTimeout)
	defer cancel()
	current, err := k.config.Service.Renew(ctx, k.newRenewRequest(0, 0))
	if err != nil {
		return err
	}
	k.mutex.Lock()
	err = k.checkSoleProcess(current)
	k.mutex.Unlock()
	if err != nil {
		return err
	}
	k.reportStoreState(current)
	if err := k.callSemaphore.Acquire(ctx, maxConcurrentCalls); err != nil {
		return err
	}
	defer k.callSemaphore.Release(maxConcurrentCalls)

	request, claimed := k.buildReconcileRequest(current.GetSession())
	if k.config.ListLastMountIDs != nil {
		request.LastMountIds = k.config.ListLastMountIDs()
	}
	sentAt := Now()
	response, err := k.config.Service.Reconcile(ctx, request)
	if err != nil {
		return err
	}
	if len(response.GetResults()) != len(claimed) {
		return fmt.Errorf("reconciliation has %d results for %d claims", len(response.GetResults()), len(claimed))
	}
	if err := k.saveFlushBases(response.GetFlushBases()); errcode.Classify(err) == errcode.NoSpace {
		k.config.Logger.Warn("the key numbers of packs are only in memory until the disk has space", "error", err)
	} else if err != nil {
		k.config.Logger.Error("cannot save the key numbers of staged packs, so no session starts", "error", err)
		return err
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for index, result := range response.GetResults() {
		claimed[index].applyClaimResult(result)
	}
	for _, id := range request.GetEndedMountIds() {
		delete(k.endedMountIDs, id)
	}
	k.session = response.GetSession()
	k.attemptBase = response.GetAttemptBase()
	k.sessionToken = ""
	k.isReconciled = len(k.reconcileSignal) == 0 // Otherwise the claims have changed since the request.
	k.extendDeadline(sentAt, response.GetGraceNanoseconds())
	k.setRenewalError(nil)
	k.wakeCalls()
	k.config.Logger.Info("reconciled leases", "session", k.session, "claim_count", len(claimed))
	return nil
}

func (k *Keeper) saveFlushBases(bases []uint64) (err error) {
	if k.config.SaveFlushBases != nil {
		err = k.config.SaveFlushBases(bases)
	}
	k.unsavedFlushBases = nil
	if err != nil {
		k.unsavedFlushBases = bases
	}
	return err
}

// buildReconcileRequest also returns the leases in the order of their claims.
func (k *Keeper) buildReconcileRequest(expectedSession uint64) (*controlv1.ReconcileRequest, []*Lease) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	// These claims satisfy every request so far. A later one leaves a signal.
	select {
	case <-k.reconcileSignal:
	default:
	}
	k.sessionToken = cmp.Or(k.sessionToken, rand.Text())
	request := &controlv1.ReconcileRequest{
		HostId: k.config.HostID, ExpectedSession: expectedSession, PeerAddress: k.config.PeerAddress,
		InstanceId: k.config.InstanceID, SessionToken: k.sessionToken,
	}
	endedIDs := slices.Collect(maps.Keys(k.endedMountIDs))
	request.EndedMountIds = endedIDs[:min(len(endedIDs), limits.MaxClaimCount)]
	request.KnowsAllMounts = k.session != 0 && len(endedIDs) <= limits.MaxClaimCount
	var claimed []*Lease
	for _, l := range k.leases {
		claimed = append(claimed, l)
		claim := &controlv1.Claim{MountId: l.mountID, SyncedAttempt: l.attempt, IsLost: l.state.Phase == Lost}
		claim.IsUnmounted = l.state.Reason == contract.UnmountedReason
		if l.attempt == UnknownAttempt {
			claim.SyncedAttempt = 0
			claim.IsAttemptUnknown = true
		}
		for _, checkpoint := range slices.Compact([]*controlv1.Checkpoint{l.state.Head, l.state.Base}) {
			if checkpoint.GetRoot() != nil {
				claim.Checkpoints = append(claim.Checkpoints, contract.NewClaimedCheckpoint(checkpoint))
			}
		}
		request.Claims = append(request.Claims, claim)
	}
	return request, claimed
}

// keepPinsAfterReplacement pins the checkpoints of this process's mounts again, if a clone has replaced its session.
// That released every mount which the clone's disk lacks. The pins belong to a new, expired host id, and so stay until
// an operator removes that.
func (k *Keeper) keepPinsAfterReplacement(ctx context.Context) {
	request, claimed := k.buildReconcileRequest(0)
	if k.session == 0 || len(claimed) == 0 { // Only this goroutine sets session.
		return
	}
	request.HostId = "fenced-" + rand.Text()
	request.IsPinOnly = true
	for {
		_, err := k.config.Service.Reconcile(ctx, request)
		if code := errcode.Classify(err); code != errcode.Unavailable && code != errcode.OutcomeUnknown {
			k.config.Logger.Warn("after rescuing the mounts, release their pins with `tine cluster remove-host`",
				"host_id", request.GetHostId(), "error", err)
			return
		}
		if !sleep(ctx, maxReconcileDelay) {
			return
		}
	}
}

// applyClaimResult needs the Keeper's mutex.
func (l *Lease) applyClaimResult(result *controlv1.ClaimResult) {
	if l.state.Head == nil && result.GetBase() != nil {
		l.setBase(result.GetBase()) // The disk has only the request, or the reply to that was lost.
	}
	switch result.GetState() {
	case controlv1.ClaimState_CLAIM_STATE_HELD:
		l.checkOwnHead(result.GetWorkspace().GetHead())
		l.checkAdoptedHead(result)
		if l.state.Phase != Lost {
			l.markHeld(result.GetWorkspace())
		}
	case controlv1.ClaimState_CLAIM_STATE_PINNED:
		l.state.Phase = Pinned
	case controlv1.ClaimState_CLAIM_STATE_LOST:
		// A restored catalog may lack checkpoints that this lease published, or their packs. Their changes are then
		// unsaved again. The lease's own head stays: it was pinned all along, and an unmount has it confirmed.
		published := result.GetPublished()
		if result.GetIsPublishedUnverified() && published.GetSequence() != l.state.Head.GetSequence() {
			published = nil
		}
		l.state.Head = cmp.Or(published, l.state.Base)
		l.state.Epoch = cmp.Or(l.state.Epoch, result.GetLostEpoch()) // A disk with only the request has none.
		l.markLost(result.GetReason())
	default:
		l.state.Head = l.state.Base
		l.markLost(unknownMountReason)
		if l.state.Reason == contract.UnmountedReason {
			l.state.Reason = unknownMountReason // That is why its layer now differs from its head, and is kept.
		}
	}
}
