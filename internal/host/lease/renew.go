package lease

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
)

const (
	// The pause between renewals is also how long a mount may stay writable after a takeover, and how stale the list of
	// peers may be.
	renewalInterval = time.Second
	// A slow service gets fewer renewals: the interval is at least this multiple of the last one's latency.
	latencyMultiple  = 20
	renewalsPerGrace = 8
	renewalTimeout   = 3 * time.Second
	retryDelay       = 100 * time.Millisecond
)

func (k *Keeper) runRenewals(ctx context.Context) {
	var peerListVersion uint64
	// The service must know of a longer interval before it begins, or would consider this host stopped.
	// So each renewal announces the backoff that the latency of the previous one gave.
	var backoff time.Duration
	// The renewals of a clone would keep the leases of its original from lapsing.
	for !k.isClone() {
		delay := retryDelay
		start := time.Now()
		if response := k.renew(ctx, peerListVersion, backoff); response != nil {
			k.reportStoreState(response)
			if response.GetPeerListVersion() != peerListVersion && k.config.OnPeers != nil {
				k.config.OnPeers(response.GetPeers(), response.GetRemovedNames())
			}
			peerListVersion = response.GetPeerListVersion()
			if !response.GetMustReconcile() {
				latency := time.Since(start)
				interval := getRenewalDelay(latency, time.Duration(response.GetGraceNanoseconds()))
				if response.GetStoreId() == "" && k.config.OnStoreState != nil {
					interval = min(interval, renewalInterval) // A write waits only a few seconds for the store id.
				}
				delay = max(min(interval, renewalInterval+backoff)-latency, retryDelay)
				backoff = max(interval-renewalInterval, 0)
			}
		}
		if !sleep(ctx, delay) {
			return
		}
	}
}

func (k *Keeper) isClone() bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.cloneError != nil
}

func (k *Keeper) newRenewRequest(peerListVersion uint64, backoff time.Duration) *controlv1.RenewRequest {
	return &controlv1.RenewRequest{
		HostId: k.config.HostID, InstanceId: k.config.InstanceID, PeerListVersion: peerListVersion,
		BackoffNanoseconds: int64(backoff), ReplyNumber: k.renewalReplyCount.Load() + 1,
	}
}

func (k *Keeper) reportStoreState(response *controlv1.RenewResponse) {
	if k.config.OnStagingServers != nil {
		k.config.OnStagingServers(response.GetStagingServers())
	}
	if k.config.OnMissingPacks != nil && len(response.GetMissingPacks()) > 0 {
		k.config.OnMissingPacks(response.GetMissingPacks())
	}
	if k.config.OnStoreState != nil {
		k.config.OnStoreState(response.GetStoreId(), response.GetMustConfirmPacks())
	}
}

// getRenewalDelay returns the interval between renewals that take latency.
func getRenewalDelay(latency, grace time.Duration) time.Duration {
	return min(max(renewalInterval, latencyMultiple*latency), grace/renewalsPerGrace)
}

// renew returns nil if the service did not respond.
func (k *Keeper) renew(ctx context.Context, peerListVersion uint64, backoff time.Duration) *controlv1.RenewResponse {
	k.mutex.Lock()
	session := k.session
	k.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, renewalTimeout)
	defer cancel()
	sentAt := Now()
	request := k.newRenewRequest(peerListVersion, backoff)
	k.addAbsentPacks(request)
	response, err := k.config.Service.Renew(ctx, request)
	if err == nil {
		k.renewalReplyCount.Add(1)
	}

	k.mutex.Lock()
	k.setRenewalError(err)
	// A lost lease is marked before the deadline moves, so the new deadline never covers it.
	hasChanged := errors.Is(err, contract.ErrHostRemoved) && k.loseAllLeases(err.Error())
	for _, mountID := range response.GetLostMountIds() {
		if lost := k.leases[mountID]; lost != nil && lost.state.Phase != Lost {
			lost.markLost(cmp.Or(response.GetLostReasons()[mountID], "the control service revoked the lease"))
			hasChanged = true
		}
	}
	// A reply says nothing about a session that began or ended while it was in flight.
	isCurrent := err == nil && session != 0 && session == k.session
	isRenewed := isCurrent && !response.GetMustReconcile() && response.GetSession() == session
	if isRenewed {
		k.extendDeadline(sentAt, response.GetGraceNanoseconds())
	}
	hasEnded := isCurrent && !isRenewed && k.isReconciled
	k.mutex.Unlock()

	if hasEnded {
		k.config.Logger.Warn(
			"the control service ended this host's session",
			"session", session, "current_session", response.GetSession(),
		)
		k.requestReconciliation()
	}
	if hasChanged {
		k.notifyChange()
	}
	return response
}

// loseAllLeases reports whether any lease was held. It needs k.mutex.
func (k *Keeper) loseAllLeases(reason string) (hasChanged bool) {
	for _, l := range k.leases {
		if l.state.CheckHeld() == nil {
			l.markLost(reason)
			hasChanged = true
		}
	}
	return hasChanged
}

// setRenewalError needs k.mutex.
func (k *Keeper) setRenewalError(err error) {
	wasFailing := k.renewalError != nil
	switch k.renewalError = err; {
	case err != nil && !wasFailing:
		k.config.Logger.Warn("lease renewal failed", "error", err, "grace_remaining", k.deadline.GetRemaining())
	case err == nil && wasFailing:
		k.config.Logger.Info("the control service responds again")
		k.wakeCalls()
	}
}

// wakeCalls needs k.mutex.
func (k *Keeper) wakeCalls() {
	close(k.connected)
	k.connected = make(chan struct{})
}

// extendDeadline counts from the time of sending, which is before the service restarted its own clock. It needs
// k.mutex.
func (k *Keeper) extendDeadline(sentAt Instant, graceNanoseconds int64) {
	if Now() > k.deadline {
		k.wakeCalls()
	}
	k.grace = time.Duration(graceNanoseconds)
	k.deadline = sentAt + Instant(k.grace)
	k.renewalLatency = time.Duration(Now() - sentAt)
	if k.config.OnRenewal != nil {
		k.config.OnRenewal(k.deadline, k.grace)
	}
}
