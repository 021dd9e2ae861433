package control

import (
	"context"
	"crypto/rand"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/nuvola-labs/tine/api/controlv1"
)

// ensureRequestID returns request, or a copy with a random id if it has none. That id carries no time: nobody can
// repeat it later, and a wrong clock must not get the call rejected.
func ensureRequestID[Request interface {
	proto.Message
	GetRequestId() string
}](request Request) Request {
	if request.GetRequestId() != "" {
		return request
	}
	request = proto.CloneOf(request)
	message := request.ProtoReflect()
	message.Set(message.Descriptor().Fields().ByName("request_id"), protoreflect.ValueOfString(rand.Text()))
	return request
}

// newRepeatablePolicy returns the policy of a command that a user may repeat with requestID, unless that is empty.
func newRepeatablePolicy(name, requestID string) policy {
	return policy{name: name, isMutating: true, hasPrivateID: requestID == ""}
}

// Renew extends all of the host's leases.
func (c *Client) Renew(ctx context.Context, request *controlv1.RenewRequest) (*controlv1.RenewResponse, error) {
	return invoke(ctx, c, policy{name: "Renew", isPriority: true}, service.Renew, request)
}

// Reconcile starts the host's next session.
func (c *Client) Reconcile(
	ctx context.Context, request *controlv1.ReconcileRequest,
) (*controlv1.ReconcileResponse, error) {
	p := policy{name: "Reconcile", isMutating: true, hasLargeReply: true}
	return invoke(ctx, c, p, service.Reconcile, ensureRequestID(request))
}

// Fork creates a workspace, and optionally takes its lease.
func (c *Client) Fork(ctx context.Context, request *controlv1.ForkRequest) (*controlv1.ForkResponse, error) {
	p := newRepeatablePolicy("Fork", request.GetRequestId())
	p.sendsGrant = true
	p.startsMount = true
	return invoke(ctx, c, p, service.Fork, ensureRequestID(request))
}

// Acquire takes a workspace's lease.
func (c *Client) Acquire(ctx context.Context, request *controlv1.AcquireRequest) (*controlv1.AcquireResponse, error) {
	p := newRepeatablePolicy("Acquire", request.GetRequestId())
	p.sendsGrant = true
	p.startsMount = true
	return invoke(ctx, c, p, service.Acquire, ensureRequestID(request))
}

// Pin resolves a ref and protects it from collection.
func (c *Client) Pin(ctx context.Context, request *controlv1.PinRequest) (*controlv1.PinResponse, error) {
	p := policy{name: "Pin", sendsGrant: true, isMutating: true, startsMount: true}
	return invoke(ctx, c, p, service.Pin, ensureRequestID(request))
}

// Release ends a mount's lease and pins.
func (c *Client) Release(ctx context.Context, request *controlv1.ReleaseRequest) (*controlv1.ReleaseResponse, error) {
	return invoke(ctx, c, policy{name: "Release", isMutating: true}, service.Release, request)
}

// Publish appends a checkpoint.
func (c *Client) Publish(ctx context.Context, request *controlv1.PublishRequest) (*controlv1.PublishResponse, error) {
	p := policy{name: "Publish", sendsGrant: true, isMutating: true}
	return invoke(ctx, c, p, service.Publish, ensureRequestID(request))
}

// RetainHead exempts a mount's head from keep_last.
func (c *Client) RetainHead(
	ctx context.Context, request *controlv1.RetainHeadRequest,
) (*controlv1.RetainHeadResponse, error) {
	return invoke(ctx, c, policy{name: "RetainHead", isMutating: true}, service.RetainHead, ensureRequestID(request))
}

// FindProbe reports whether the leader's store has an object that this host wrote.
func (c *Client) FindProbe(
	ctx context.Context, request *controlv1.FindProbeRequest,
) (*controlv1.FindProbeResponse, error) {
	return invoke(ctx, c, policy{name: "FindProbe", isLongRunning: true}, service.FindProbe, request)
}

// ClaimStore has a new catalog claim its store, or reports the progress of that.
func (c *Client) ClaimStore(
	ctx context.Context, request *controlv1.ClaimStoreRequest,
) (*controlv1.ClaimStoreResponse, error) {
	return invoke(ctx, c, policy{name: "ClaimStore", isLongRunning: true}, service.ClaimStore, request)
}

// ConfirmPack reports whether the leader's store has a pack.
func (c *Client) ConfirmPack(
	ctx context.Context, request *controlv1.ConfirmPackRequest,
) (*controlv1.ConfirmPackResponse, error) {
	p := policy{name: "ConfirmPack", isLongRunning: request.GetIsReadBack()} // An upload waits for a slow store.
	return invoke(ctx, c, p, service.ConfirmPack, request)
}

// RegisterStaging starts a new incarnation of the calling server.
func (c *Client) RegisterStaging(
	ctx context.Context, request *controlv1.RegisterStagingRequest,
) (*controlv1.RegisterStagingResponse, error) {
	return invoke(ctx, c, policy{name: "RegisterStaging"}, service.RegisterStaging, request)
}

// RecordStored reports staged packs that this host has uploaded. A report that is lost costs the leader a flush.
func (c *Client) RecordStored(
	ctx context.Context, request *controlv1.RecordStoredRequest,
) (*controlv1.RecordStoredResponse, error) {
	return invoke(ctx, c, policy{name: "RecordStored"}, service.RecordStored, request)
}

// CheckCopies returns the state of the staged packs of which this host has a copy.
func (c *Client) CheckCopies(
	ctx context.Context, request *controlv1.CheckCopiesRequest,
) (*controlv1.CheckCopiesResponse, error) {
	return invoke(ctx, c, policy{name: "CheckCopies"}, service.CheckCopies, request)
}

// WaitForStored waits for up to a second until a checkpoint is complete.
func (c *Client) WaitForStored(
	ctx context.Context, request *controlv1.WaitForStoredRequest,
) (*controlv1.WaitForStoredResponse, error) {
	return invoke(ctx, c, policy{name: "WaitForStored"}, service.WaitForStored, request)
}

// ReportSuspectPacks records packs in which a verification has found a loss.
func (c *Client) ReportSuspectPacks(
	ctx context.Context, request *controlv1.ReportSuspectPacksRequest,
) (*controlv1.ReportSuspectPacksResponse, error) {
	return invoke(ctx, c, policy{name: "ReportSuspectPacks"}, service.ReportSuspectPacks, request)
}

// FindSuspectPacks returns those of some packs that the scrub or a verification suspects.
func (c *Client) FindSuspectPacks(
	ctx context.Context, request *controlv1.FindSuspectPacksRequest,
) (*controlv1.FindSuspectPacksResponse, error) {
	return invoke(ctx, c, policy{name: "FindSuspectPacks"}, service.FindSuspectPacks, request)
}

// ConfirmLease returns the head if the mount still has the lease.
func (c *Client) ConfirmLease(
	ctx context.Context, request *controlv1.ConfirmLeaseRequest,
) (*controlv1.ConfirmLeaseResponse, error) {
	return invoke(ctx, c, policy{name: "ConfirmLease"}, service.ConfirmLease, request)
}

// ConfirmCheckpoint reports whether the cluster still has all of a checkpoint.
func (c *Client) ConfirmCheckpoint(
	ctx context.Context, request *controlv1.ConfirmCheckpointRequest,
) (*controlv1.ConfirmCheckpointResponse, error) {
	return invoke(ctx, c, policy{name: "ConfirmCheckpoint"}, service.ConfirmCheckpoint, request)
}

// LookupRequest returns the result of a committed request id.
func (c *Client) LookupRequest(
	ctx context.Context, request *controlv1.LookupRequestRequest,
) (*controlv1.LookupRequestResponse, error) {
	return invoke(ctx, c, policy{name: "LookupRequest"}, service.LookupRequest, request)
}

// Resolve returns the checkpoint that a ref names.
func (c *Client) Resolve(ctx context.Context, request *controlv1.ResolveRequest) (*controlv1.ResolveResponse, error) {
	return invoke(ctx, c, policy{name: "Resolve", sendsGrant: true}, service.Resolve, request)
}

// ListCheckpoints returns one page of a workspace's history.
func (c *Client) ListCheckpoints(
	ctx context.Context, request *controlv1.ListCheckpointsRequest,
) (*controlv1.ListCheckpointsResponse, error) {
	return invoke(ctx, c, policy{name: "ListCheckpoints", prefersFollower: true}, service.ListCheckpoints, request)
}

// ListWorkspaces returns one page of the workspaces that match a filter.
func (c *Client) ListWorkspaces(
	ctx context.Context, request *controlv1.ListWorkspacesRequest,
) (*controlv1.ListWorkspacesResponse, error) {
	p := policy{name: "ListWorkspaces", sendsGrant: true, prefersFollower: true}
	return invoke(ctx, c, p, service.ListWorkspaces, request)
}

// ListRetained returns one page of all retained or pinned checkpoints.
func (c *Client) ListRetained(
	ctx context.Context, request *controlv1.ListRetainedRequest,
) (*controlv1.ListRetainedResponse, error) {
	return invoke(ctx, c, policy{name: "ListRetained", prefersFollower: true}, service.ListRetained, request)
}

// DeleteWorkspace deletes an unmounted workspace.
func (c *Client) DeleteWorkspace(
	ctx context.Context, request *controlv1.DeleteWorkspaceRequest,
) (*controlv1.DeleteWorkspaceResponse, error) {
	p := newRepeatablePolicy("DeleteWorkspace", request.GetRequestId())
	return invoke(ctx, c, p, service.DeleteWorkspace, ensureRequestID(request))
}

// DeleteMatching deletes one page of the workspaces that match a filter.
func (c *Client) DeleteMatching(
	ctx context.Context, request *controlv1.DeleteMatchingRequest,
) (*controlv1.DeleteMatchingResponse, error) {
	p := newRepeatablePolicy("DeleteMatching", request.GetRequestId())
	p.sendsGrant = true
	p.isSelection = true
	return invoke(ctx, c, p, service.DeleteMatching, ensureRequestID(request))
}

// SetOptions changes a workspace's labels and retention.
func (c *Client) SetOptions(
	ctx context.Context, request *controlv1.SetOptionsRequest,
) (*controlv1.SetOptionsResponse, error) {
	p := newRepeatablePolicy("SetOptions", request.GetRequestId())
	return invoke(ctx, c, p, service.SetOptions, ensureRequestID(request))
}

// Collect runs one collection. An interrupted one may have deleted some garbage.
func (c *Client) Collect(ctx context.Context, request *controlv1.CollectRequest) (*controlv1.CollectResponse, error) {
	return invoke(ctx, c, policy{name: "Collect", isLongRunning: true}, service.Collect, request)
}

// SetCollection suspends or resumes collection.
func (c *Client) SetCollection(
	ctx context.Context, request *controlv1.SetCollectionRequest,
) (*controlv1.SetCollectionResponse, error) {
	p := newRepeatablePolicy("SetCollection", request.GetRequestId())
	return invoke(ctx, c, p, service.SetCollection, ensureRequestID(request))
}

// GetClusterStatus describes the servers, the hosts and the catalog.
func (c *Client) GetClusterStatus(
	ctx context.Context, request *controlv1.GetClusterStatusRequest,
) (*controlv1.GetClusterStatusResponse, error) {
	return invoke(ctx, c, policy{name: "GetClusterStatus"}, service.GetClusterStatus, request)
}

// RemoveHost drops a host's leases and pins permanently.
func (c *Client) RemoveHost(
	ctx context.Context, request *controlv1.RemoveHostRequest,
) (*controlv1.RemoveHostResponse, error) {
	p := newRepeatablePolicy("RemoveHost", request.GetRequestId())
	p.isLongRunning = true // The leader waits for the store.
	return invoke(ctx, c, p, service.RemoveHost, ensureRequestID(request))
}

// AddServer returns once the new server has caught up and votes.
func (c *Client) AddServer(
	ctx context.Context, request *controlv1.AddServerRequest,
) (*controlv1.AddServerResponse, error) {
	return invoke(ctx, c, policy{name: "AddServer", isMutating: true, isLongRunning: true}, service.AddServer, request)
}

// RemoveServer removes a member.
func (c *Client) RemoveServer(
	ctx context.Context, request *controlv1.RemoveServerRequest,
) (*controlv1.RemoveServerResponse, error) {
	return invoke(
		ctx, c, policy{name: "RemoveServer", isMutating: true, isLongRunning: true, isRemoval: true},
		service.RemoveServer, request,
	)
}

// Backup writes the catalog to the object store.
func (c *Client) Backup(ctx context.Context, request *controlv1.BackupRequest) (*controlv1.BackupResponse, error) {
	return invoke(ctx, c, policy{name: "Backup", isLongRunning: true}, service.Backup, request)
}

// SetRetention stores or removes a retention policy.
func (c *Client) SetRetention(
	ctx context.Context, request *controlv1.SetRetentionRequest,
) (*controlv1.SetRetentionResponse, error) {
	p := newRepeatablePolicy("SetRetention", request.GetRequestId())
	return invoke(ctx, c, p, service.SetRetention, ensureRequestID(request))
}

// ListRetention returns the retention policies.
func (c *Client) ListRetention(
	ctx context.Context, request *controlv1.ListRetentionRequest,
) (*controlv1.ListRetentionResponse, error) {
	return invoke(ctx, c, policy{name: "ListRetention"}, service.ListRetention, request)
}

// PlanRetention returns one page of the checkpoints that a policy would release.
func (c *Client) PlanRetention(
	ctx context.Context, request *controlv1.PlanRetentionRequest,
) (*controlv1.PlanRetentionResponse, error) {
	return invoke(ctx, c, policy{name: "PlanRetention"}, service.PlanRetention, request)
}
