package catalog

import (
	"cmp"
	"fmt"
	"math"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// attemptCounterBits is the width of the part of an attempt number that the host counts.
const attemptCounterBits = 32

func (t *transaction) reconcileHost(request *controlv1.ReconcileRequest) (*controlv1.ReconcileResponse, error) {
	host, err := t.authenticateHost(request.GetHostId(), t.command.GetCaller())
	switch {
	case err != nil:
		return nil, err
	case t.cluster.GetHasBundles() && !request.GetReadsBundles():
		return nil, errcode.Unsupported.Errorf(
			"host %q runs a release before 0.4.0, which cannot read this cluster's bundles; upgrade it",
			t.command.GetCaller())
	case host.GetSession() == request.GetExpectedSession():
		t.startSession(cmp.Or(host, &catalogv1.Host{Id: request.GetHostId(), Name: t.command.GetCaller()}), request)
		if request.GetReadsBundles() {
			t.enableBundles()
		}
	case host.GetReconcileRequestId() != request.GetRequestId() || !t.isCurrent(host, host.GetSession()):
		return nil, errcode.StaleSession.Errorf("host %q expected session %d, and the current one is %d",
			t.command.GetCaller(), request.GetExpectedSession(), host.GetSession())
	}
	// A repetition changes nothing: it may be late, and must not release the mounts that the host has made since.
	host = t.getHost(request.GetHostId())
	attemptBase := uint64(host.GetAttemptPrefix()) << attemptCounterBits
	return &controlv1.ReconcileResponse{
		Session: host.GetSession(), AttemptBase: attemptBase, FlushBases: t.cluster.GetFlushBases(),
		SupportsActivation: t.has(provisionalMounts),
	}, nil
}

// DescribeClaims returns the results of a Reconcile that started session, from a view in which that is still current.
// It is no part of the command, because it reads several times as many rows, and every replica would do so serially.
func (r *Reader) DescribeClaims(
	request *controlv1.ReconcileRequest, session uint64, caller string,
) ([]*controlv1.ClaimResult, error) {
	_, err := r.checkSession(&controlv1.MountIdentity{HostId: request.GetHostId(), Session: session}, caller)
	if err != nil {
		return nil, r.finish(err)
	}
	results := make([]*controlv1.ClaimResult, len(request.GetClaims()))
	for index, claim := range request.GetClaims() {
		results[index] = r.describeClaim(request.GetHostId(), claim.GetMountId())
	}
	return results, r.err
}

func (t *transaction) startSession(host *catalogv1.Host, request *controlv1.ReconcileRequest) {
	// A host of release 0.1.0 has no instance id, and its presence in the list switches staging off.
	hasOtherRelease := (host.GetInstanceId() == "") != (request.GetInstanceId() == "")
	if !t.isCurrent(host, host.GetSession()) || host.GetPeerAddress() != request.GetPeerAddress() || hasOtherRelease {
		t.cluster.PeerListVersion = t.index
	}
	claims := make(map[string]*controlv1.Claim, len(request.GetClaims()))
	for _, claim := range request.GetClaims() {
		claims[claim.GetMountId()] = claim
	}
	mounts := t.listMounts(host.GetId())
	t.resolveProvisionalMounts(host, mounts, claims)
	isForeign := t.selectForeignMounts(host, mounts, request)
	hasWrapped := false
	if t.has(attemptPrefixes) {
		hasWrapped = advanceAttemptPrefix(host, mounts, claims)
		if host.GetSession() == 0 {
			host.JoinIndex = t.index
		}
	}
	host.Session = t.index
	host.ReconcileRequestId = request.GetRequestId()
	host.PeerAddress = request.GetPeerAddress()
	host.IsPinOnly = request.GetIsPinOnly() && t.has(pinOnlyHosts)
	host.SessionToken = request.GetSessionToken()
	host.ReadsBundles = request.GetReadsBundles()
	host.LapsedAt = 0
	host.SteadyLapsedAt = 0
	for _, mount := range mounts {
		if claim := claims[mount.GetId()]; claim == nil {
			t.deleteMount(host, mount)
			if isForeign[mount.GetId()] {
				t.keepReplacedPins(host, mount)
			}
		} else {
			t.reclaimReplacedLease(host, mount, claim, hasWrapped)
			if workspace := t.getLeasedWorkspace(mount); workspace != nil {
				t.resumeLease(host, workspace, mount, claim, hasWrapped)
			}
		}
		delete(claims, mount.GetId())
	}
	for _, claim := range request.GetClaims() {
		if claims[claim.GetMountId()] == claim {
			t.pinClaimed(host, claim)
		}
	}
	host.InstanceId = request.GetInstanceId()
	if host.GetIsPinOnly() {
		t.releaseReplacedPins(host)
	}
	t.putHost(host)
	if request.GetIsPinOnly() {
		t.lapseHost(&catalogv1.Lapse{HostId: host.GetId(), Session: host.GetSession()})
	}
}

// advanceAttemptPrefix puts the next session's attempts above those of all earlier sessions. Two copies of one disk
// then never use one number for different layers, and a copy that lacks a published attempt has only lower ones.
// It reports whether the prefix wrapped around, which only the prefixes of release 0.1.0 come close to.
func advanceAttemptPrefix(host *catalogv1.Host, mounts []*catalogv1.Mount, claims map[string]*controlv1.Claim) bool {
	// The hosts of release 0.1.0 take the lower half of the session as their prefix.
	prefix := cmp.Or(host.GetAttemptPrefix(), uint32(host.GetSession()))
	for _, mount := range mounts {
		if mount.GetLostReason() == "" {
			highest := max(mount.GetClosedAttempt(), claims[mount.GetId()].GetSyncedAttempt())
			prefix = max(prefix, uint32(highest>>attemptCounterBits))
		}
	}
	host.AttemptPrefix = max(prefix+1, 1)
	return prefix == math.MaxUint32
}

const fencedByHostReason = "its host fenced it"

// findRevocationReason returns why claim cannot keep lease, a lease of mount on workspace, or "".
func (r *Reader) findRevocationReason(
	workspace *catalogv1.Workspace, lease *catalogv1.Lease, mount *catalogv1.Mount,
	claim *controlv1.Claim, hasWrapped bool,
) (reason string) {
	switch {
	case lease.GetIndex() < r.cluster.GetFenceIndex():
		reason = "the catalog was restored or recovered, which fences every mount"
	case !claim.GetIsAttemptUnknown() && mount.GetClosedAttempt() > claim.GetSyncedAttempt():
		reason = fmt.Sprintf(
			"the host's disk is older than checkpoint %s@%d, which this mount saved",
			workspace.GetName(), workspace.GetHeadSequence(),
		)
	case claim.GetIsLost():
		reason = fencedByHostReason
	case hasWrapped:
		reason = "the host's attempt numbers wrapped around"
	}
	return reason
}

// resumeLease decides a claim on a lease that nobody else has taken.
func (t *transaction) resumeLease(
	host *catalogv1.Host, workspace *catalogv1.Workspace, mount *catalogv1.Mount,
	claim *controlv1.Claim, hasWrapped bool,
) {
	reason := t.findRevocationReason(workspace, workspace.GetLease(), mount, claim, hasWrapped)
	switch {
	case reason == fencedByHostReason && claim.GetIsUnmounted() && t.has(unmountedClaims):
		t.endLease(mount)
		return
	case reason != "":
	case t.isCurrent(host, workspace.GetLease().GetIndex()):
		return
	case workspace.HeadSequence == nil:
		reason = "the lease lapsed before the workspace's first checkpoint"
	default:
		t.startEpoch(workspace)
		t.putWorkspace(workspace)
		return
	}
	t.revokeLease(workspace, reason)
	t.finishLease(workspace)
}

func (r *Reader) describeClaim(hostID, mountID string) *controlv1.ClaimResult {
	mount := r.getMount(hostID, mountID)
	if mount.GetIsFromClaim() {
		mount = nil
	}
	result := &controlv1.ClaimResult{
		MountId: mountID, ClosedAttempt: mount.GetClosedAttempt(), Reason: mount.GetLostReason(),
		Base: r.getCheckpointByID(mount.GetBase()), Published: r.getCheckpointByID(mount.GetPublished()),
		PublishedNonce: mount.GetPublishedNonce(), LostEpoch: mount.GetLostEpoch(),
	}
	result.IsPublishedUnverified = mount.GetPublished() != nil && r.getIntegrity(mount.GetPublished()) != intact
	switch workspace := r.getLeasedWorkspace(mount); {
	case mount == nil:
		result.State = controlv1.ClaimState_CLAIM_STATE_UNKNOWN
		result.Reason = "the catalog has no record of the mount"
	case mount.GetWorkspaceId() == 0:
		result.State = controlv1.ClaimState_CLAIM_STATE_PINNED
	case workspace == nil:
		result.State = controlv1.ClaimState_CLAIM_STATE_LOST
	default:
		result.State = controlv1.ClaimState_CLAIM_STATE_HELD
		result.Workspace = r.describeWorkspace(workspace)
	}
	return result
}
