package lease

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
)

const (
	reconcileTimeout  = 5 * time.Second
	maxReconcileDelay = time.Second
)

// requestReconciliation makes calls wait for the next session. Renewals go on in the present one,
// so a service that is too busy to commit costs no host its grace window.
func (k *Keeper) requestReconciliation() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.isReconciled = false
	select {
	case k.reconcileSignal <- struct{}{}:
	default:
	}
}

func (k *Keeper) runReconciliations(ctx context.Context) {
	for {
		select {
		case <-k.reconcileSignal:
		case <-ctx.Done():
			return
		}
		for delay := retryDelay; ; delay = min(2*delay, maxReconcileDelay) {
			err := k.reconcile(ctx)
			if err == nil {
				break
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
	ctx, cancel := context.WithTimeout(ctx, reconcileTimeout)
	defer cancel()
	current, err := k.config.Service.Renew(ctx, &controlv1.RenewRequest{HostId: k.config.HostID})
	if err != nil {
		return err
	}
	if err := k.gate.Acquire(ctx, maxConcurrentCalls); err != nil {
		return err
	}
	defer k.gate.Release(maxConcurrentCalls)

	request := &controlv1.ReconcileRequest{HostId: k.config.HostID, ExpectedSession: current.GetSession(), PeerAddress: k.config.PeerAddress}
	var claimed []*Lease
	k.mutex.Lock()
	// These claims satisfy every request so far. A later one leaves a signal.
	select {
	case <-k.reconcileSignal:
	default:
	}
	for _, l := range k.leases {
		claimed = append(claimed, l)
		request.Claims = append(request.Claims, &controlv1.Claim{MountId: l.mountID, SyncedAttempt: l.attempt})
	}
	k.mutex.Unlock()

	sentAt := Now()
	response, err := k.config.Service.Reconcile(ctx, request)
	if err != nil {
		return err
	}
	if len(response.GetResults()) != len(claimed) {
		return fmt.Errorf("reconciliation has %d results for %d claims", len(response.GetResults()), len(claimed))
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for index, result := range response.GetResults() {
		claimed[index].applyClaimResult(result)
	}
	k.session, k.isReconciled = response.GetSession(), true
	k.extendDeadline(sentAt, response.GetGraceNanoseconds())
	k.setRenewalError(nil)
	k.wakeCalls()
	k.config.Logger.Info("reconciled leases", "session", k.session, "claim_count", len(claimed))
	return nil
}

// applyClaimResult needs the Keeper's mutex.
func (l *Lease) applyClaimResult(result *controlv1.ClaimResult) {
	switch result.GetState() {
	case controlv1.ClaimState_CLAIM_STATE_HELD:
		if l.state.Phase != Lost {
			l.markHeld(result.GetWorkspace())
		}
	case controlv1.ClaimState_CLAIM_STATE_PINNED:
		l.state.Phase = Pinned
	case controlv1.ClaimState_CLAIM_STATE_LOST:
		// A restored catalog may lack checkpoints that this lease published. Their changes are then unsaved again.
		l.state.Head = cmp.Or(result.GetPublished(), l.state.Base)
		l.markLost(result.GetReason())
	default:
		l.state.Head = l.state.Base
		l.markLost("the control service has no record of this mount")
	}
}
