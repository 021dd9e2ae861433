package catalog

import (
	"cmp"
	"fmt"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/errcode"
)

func (t *transaction) reconcileHost(request *controlv1.ReconcileRequest) (*controlv1.ReconcileResponse, error) {
	host, err := t.authenticateHost(request.GetHostId(), t.command.GetCaller())
	switch {
	case err != nil:
		return nil, err
	case host.GetSession() == request.GetExpectedSession():
		t.startSession(cmp.Or(host, &catalogv1.Host{Id: request.GetHostId(), Name: t.command.GetCaller()}), request)
	case host.GetReconcileRequestId() != request.GetRequestId() || !t.isCurrent(host, host.GetSession()):
		return nil, errcode.StaleSession.Errorf("host %q expected session %d, and the current one is %d",
			t.command.GetCaller(), request.GetExpectedSession(), host.GetSession())
	}
	// A repetition changes nothing: it may be late, and must not release the mounts that the host has made since.
	return &controlv1.ReconcileResponse{Session: t.getHost(request.GetHostId()).GetSession()}, nil
}

// DescribeClaims returns the results of a Reconcile that started session, from a view in which that is still current.
// It is no part of the command, because it reads several times as many rows, and every replica would do so serially.
func (r *Reader) DescribeClaims(request *controlv1.ReconcileRequest, session uint64, caller string) ([]*controlv1.ClaimResult, error) {
	if _, err := r.checkSession(&controlv1.MountIdentity{HostId: request.GetHostId(), Session: session}, caller); err != nil {
		return nil, r.finish(err)
	}
	results := make([]*controlv1.ClaimResult, len(request.GetClaims()))
	for index, claim := range request.GetClaims() {
		results[index] = r.describeClaim(request.GetHostId(), claim.GetMountId())
	}
	return results, r.err
}

func (t *transaction) startSession(host *catalogv1.Host, request *controlv1.ReconcileRequest) {
	if !t.isCurrent(host, host.GetSession()) || host.GetPeerAddress() != request.GetPeerAddress() {
		t.cluster.PeerListVersion = t.index
	}
	host.Session, host.ReconcileRequestId, host.PeerAddress = t.index, request.GetRequestId(), request.GetPeerAddress()
	claims := make(map[string]*controlv1.Claim, len(request.GetClaims()))
	for _, claim := range request.GetClaims() {
		claims[claim.GetMountId()] = claim
	}
	for _, mount := range t.listMounts(host.GetId()) {
		if claim := claims[mount.GetId()]; claim == nil {
			t.deleteMount(host, mount)
		} else if workspace := t.getLeasedWorkspace(mount); workspace != nil {
			t.resumeLease(host, workspace, mount, claim)
		}
	}
	t.putHost(host)
}

// resumeLease decides a claim on a lease that nobody else has taken.
func (t *transaction) resumeLease(host *catalogv1.Host, workspace *catalogv1.Workspace, mount *catalogv1.Mount, claim *controlv1.Claim) {
	var reason string
	switch lease := workspace.GetLease(); {
	case lease.GetIndex() < t.cluster.GetFenceIndex():
		reason = "the catalog was restored or recovered, which fences every mount"
	case mount.GetClosedAttempt() > claim.GetSyncedAttempt():
		reason = fmt.Sprintf("the host's disk is older than checkpoint %s@%d, which this mount saved", workspace.GetName(), workspace.GetHeadSequence())
	case t.isCurrent(host, lease.GetIndex()):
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
	result := &controlv1.ClaimResult{
		MountId: mountID, ClosedAttempt: mount.GetClosedAttempt(), Reason: mount.GetLostReason(),
		Base: r.getCheckpointByID(mount.GetBase()), Published: r.getCheckpointByID(mount.GetPublished()),
	}
	switch workspace := r.getLeasedWorkspace(mount); {
	case mount == nil:
		result.State, result.Reason = controlv1.ClaimState_CLAIM_STATE_UNKNOWN, "the catalog has no record of the mount"
	case mount.GetWorkspaceId() == 0:
		result.State = controlv1.ClaimState_CLAIM_STATE_PINNED
	case workspace == nil:
		result.State = controlv1.ClaimState_CLAIM_STATE_LOST
	default:
		result.State, result.Workspace = controlv1.ClaimState_CLAIM_STATE_HELD, r.describeWorkspace(workspace)
	}
	return result
}
