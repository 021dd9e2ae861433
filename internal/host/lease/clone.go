package lease

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// A copy of a data directory has the host id and the mounts of its original. Two rules keep the two apart.
//
// A process whose session another process has replaced never reconciles again. So the sessions of a process are
// consecutive, and a disk that lacks a published attempt has only lower ones, which Reconcile detects.
// This rule alone keeps a workspace on one history, and needs no clock.
//
// A process does not reconcile while the service says that another instance may still be running, and stops once
// that instance has shown that it is. So it is the copy that is fenced, not the host on which jobs run.
// A copy on the machine of its original needs no such evidence: see Config.OriginalDirectory.

const (
	// The renewals of a dead process may still arrive, but the service counts only those that follow a new reply.
	provingRenewalCount    = 4
	provingRenewalInterval = time.Second
)

// duplicateDetector collects the evidence that another instance with this host's id is running.
type duplicateDetector struct {
	// renewalCount is the other instance's at observedAt.
	renewalCount uint64
	observedAt   time.Time
	// advanceCount is the number of intervals in which renewalCount grew.
	advanceCount int
}

// observe reports whether the other instance is certainly running.
func (d *duplicateDetector) observe(holder *controlv1.SessionHolder, now time.Time) bool {
	isFirst := d.observedAt.IsZero()
	if !isFirst && (now.Sub(d.observedAt) < provingRenewalInterval || holder.GetRenewalCount() == d.renewalCount) {
		return false
	}
	// A new leader counts from 0.
	if !isFirst && holder.GetRenewalCount() > d.renewalCount {
		d.advanceCount++
	}
	d.renewalCount = holder.GetRenewalCount()
	d.observedAt = now
	return d.advanceCount >= provingRenewalCount
}

// checkSoleProcess returns an error if response shows that this process must not start a session. It needs k.mutex.
func (k *Keeper) checkSoleProcess(response *controlv1.RenewResponse) error {
	other := response.GetOtherInstance()
	// A restored catalog has an older session than k.session.
	isReplaced := k.session != 0 && response.GetSession() > k.session &&
		(k.sessionToken == "" || response.GetSessionToken() != k.sessionToken)
	switch {
	case k.cloneError != nil:
	case isReplaced:
		k.fenceClone("has replaced this one's session")
	case other == nil || k.session != 0:
		k.duplicates = duplicateDetector{}
		k.duplicateError = nil
		return nil
	case k.duplicates.observe(other, time.Now()):
		k.fenceClone(fmt.Sprintf("is running at %q", other.GetPeerAddress()))
	default:
		k.duplicateError = fmt.Errorf("a daemon at %q with the same host id %s, on a clone of this data directory or "+
			"before a reboot, renewed its leases just now", other.GetPeerAddress(), k.config.HostID)
		return k.duplicateError
	}
	return k.cloneError
}

func (k *Keeper) fenceLocalClone() {
	if k.config.OriginalDirectory == "" {
		return
	}
	k.mutex.Lock()
	k.fenceClone(fmt.Sprintf("is running on this machine in %q", k.config.OriginalDirectory))
	k.mutex.Unlock()
	k.notifyChange()
}

// fenceClone loses every lease, and ends this process's use of the control service. It needs k.mutex.
func (k *Keeper) fenceClone(evidence string) {
	k.cloneError = errcode.Fenced.Errorf("another daemon with the same host id %s %s, so one data directory is a "+
		"clone of the other; give this host its own id: stop its daemon, delete host.json in its data directory, and "+
		"start it again, which keeps unsaved changes for `tine rescue`", k.config.HostID, evidence)
	k.config.Logger.Error("this host is fenced", "error", k.cloneError)
	for _, l := range k.leases {
		l.markLost(k.cloneError.Error())
	}
	k.wakeCalls()
}

// checkOwnHead loses the lease if head is a checkpoint that this process did not publish. Only a clone of the process
// itself, as in a copy of a running virtual machine, can do that: it has the same session. It needs the Keeper's mutex.
func (l *Lease) checkOwnHead(head *controlv1.Checkpoint) {
	isNewer := head.GetSequence() > l.state.Head.GetSequence()
	if l.state.Phase == Held && isNewer && string(head.GetDigest()) != l.sentDigest {
		l.markLostToClone(head)
	}
}

func (l *Lease) markLostToClone(head *controlv1.Checkpoint) {
	l.markLost(fmt.Sprintf("a clone of this host has saved checkpoint %s@%d", l.state.Name, head.GetSequence()))
}

// CaptureID names the two heads that a layer is known to contain: the parent of its last capture, and that capture.
// Attempt numbers cannot, because a clone of a process counts as its original does.
type CaptureID struct {
	ParentSequence, Nonce uint64
}

// IdentifyCapture sets a.Nonce. The result must be durable in the mount's local state before Publish.
// Call it after the capture: two clones that share the nonce then share the captured contents too.
func (a *Attempt) IdentifyCapture() CaptureID {
	var random [8]byte
	_, _ = rand.Read(random[:]) // It never fails.
	// A hypervisor that does not announce a clone leaves both kernels with one random state for a while.
	a.Nonce = max(binary.LittleEndian.Uint64(random[:])^uint64(time.Now().UnixNano()), 1)
	return CaptureID{ParentSequence: a.Head.GetSequence(), Nonce: a.Nonce}
}

// checkAdoptedHead is checkOwnHead for a process that has restarted, and knows only what its disk records.
func (l *Lease) checkAdoptedHead(result *controlv1.ClaimResult) {
	last := l.state.LastCapture
	head := result.GetWorkspace().GetHead()
	if last.Nonce != 0 && head.GetSequence() != last.ParentSequence && result.GetPublishedNonce() != last.Nonce {
		l.markLostToClone(head)
	}
}
