package catalog

import (
	"cmp"
	"fmt"
	"strconv"

	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// getHolder returns the host whose lease on workspace is in force, or nil.
func (r *Reader) getHolder(workspace *catalogv1.Workspace) *catalogv1.Host {
	if lease := workspace.GetLease(); lease != nil {
		if host := r.getHost(lease.GetHostId()); r.isCurrent(host, lease.GetIndex()) {
			return host
		}
	}
	return nil
}

// getLeasedWorkspace returns the workspace whose lease names mount, lapsed or not, or nil.
// In a current session no lease is lapsed, since Reconcile has resumed or revoked each one.
func (r *Reader) getLeasedWorkspace(mount *catalogv1.Mount) *catalogv1.Workspace {
	if mount.GetWorkspaceId() == 0 {
		return nil
	}
	workspace := r.getWorkspace(mount.GetWorkspaceId())
	if lease := workspace.GetLease(); lease.GetHostId() != mount.GetHostId() || lease.GetMountId() != mount.GetId() {
		return nil
	}
	return workspace
}

func newLostLeaseError(mount *catalogv1.Mount) error {
	return errcode.Fenced.Errorf("the mount has lost its lease: %s",
		cmp.Or(mount.GetLostReason(), "the catalog records none for it"))
}

// checkNewMount returns the host of a mount that is about to take a lease. The mount may have pins already.
func (t *transaction) checkNewMount(identity *controlv1.MountIdentity) (*catalogv1.Host, error) {
	host, err := t.checkSession(identity, t.command.GetCaller())
	if err == nil && t.getMount(identity.GetHostId(), identity.GetMountId()).GetWorkspaceId() != 0 {
		err = errcode.InvalidArgument.Errorf("mount id %q has had a lease; use a new id", identity.GetMountId())
	}
	return host, err
}

// advanceEpoch makes every earlier epoch of workspace stale, including those that a restored catalog has forgotten.
func (t *transaction) advanceEpoch(workspace *catalogv1.Workspace) {
	workspace.Epoch = max(workspace.GetEpoch()+1, t.cluster.GetFenceIndex())
}

// startEpoch gives the lease of workspace a new epoch.
func (t *transaction) startEpoch(workspace *catalogv1.Workspace) {
	t.advanceEpoch(workspace)
	workspace.Lease.Index = t.index
}

// grantLease gives workspace, which the caller stores, to a mount, and pins the head as the mount's base.
func (t *transaction) grantLease(
	workspace *catalogv1.Workspace, host *catalogv1.Host, mountID string, purpose controlv1.Purpose,
) {
	workspace.Lease = &catalogv1.Lease{HostId: host.GetId(), MountId: mountID, Purpose: purpose}
	workspace.DiscardedLease = nil
	workspace.ReplacedLease = nil
	t.markUpdated(workspace)
	t.startEpoch(workspace)
	mount := t.getOrCreateMount(host, mountID)
	if mount.GetBase() != nil {
		mount.ExtraPins = append(mount.ExtraPins, mount.GetBase())
	}
	mount.WorkspaceId = workspace.GetId()
	mount.IsImport = purpose == controlv1.Purpose_PURPOSE_IMPORT && t.has(importMounts)
	mount.Base = nil
	if workspace.HeadSequence != nil {
		mount.Base = &controlv1.CheckpointID{WorkspaceId: workspace.GetId(), Sequence: workspace.GetHeadSequence()}
	}
	if purpose == controlv1.Purpose_PURPOSE_MOUNT {
		t.chargeMount(mount)
	}
	t.putValue(newPinKey(workspace.GetId(), mount), nil)
	t.putMount(mount)
}

// revokeLease fences the mount, if any, that the lease of workspace names. The caller stores workspace.
func (t *transaction) revokeLease(workspace *catalogv1.Workspace, reason string) {
	lease := workspace.GetLease()
	if lease == nil {
		return
	}
	workspace.Lease = nil
	if mount := t.getMount(lease.GetHostId(), lease.GetMountId()); mount != nil {
		mount.LostReason = reason
		if t.has(lostEpochs) {
			mount.LostEpoch = workspace.GetEpoch()
		}
		t.putMount(mount)
		t.putValue(newKey(lostMountTable).addStrings(mount.GetHostId(), mount.GetId()), nil)
	}
}

// endLease ends the lease of a mount that has been unmounted, if it has one, and keeps its pins.
func (t *transaction) endLease(mount *catalogv1.Mount) {
	if mount.GetTokenId() != "" {
		t.unchargeMount(mount)
		t.putMount(mount)
	}
	if workspace := t.getLeasedWorkspace(mount); workspace != nil {
		t.revokeLease(workspace, contract.UnmountedReason)
		t.finishLease(workspace)
	}
}

// finishLease stores workspace with no lease, or deletes it if it never had a checkpoint.
func (t *transaction) finishLease(workspace *catalogv1.Workspace) {
	workspace.Lease = nil
	t.markUpdated(workspace)
	if workspace.HeadSequence == nil {
		t.markDeleted(workspace)
		return
	}
	t.putWorkspace(workspace)
}

func (t *transaction) acquireLease(request *controlv1.AcquireRequest) (*controlv1.AcquireResponse, error) {
	var hint *controlv1.RewriteHint
	c := call{requestID: request.GetRequestId(), kind: "acquire", subject: request.GetName()}
	c.fingerprint = t.hashArguments(request.GetOptions(), request.GetForce(), int32(request.GetPurpose()))
	result, isReplayed, err := t.executeOnce(c, func() (*catalogv1.Request, error) {
		host, err := t.checkNewMount(request.GetMount())
		if err != nil {
			return nil, err
		}
		workspace, err := t.requireWorkspace(request.GetName())
		if id := request.GetWorkspaceId(); id != 0 && id != workspace.GetId() {
			return nil, errcode.NotFound.Errorf("workspace %q with id %d has been deleted", request.GetName(), id)
		}
		if err := t.checkRunUnstarted(request); err != nil {
			return nil, err
		}
		if workspace == nil && request.GetCreateIfMissing() {
			if err := t.checkWorkspaceLimit(request.GetOptions()); err != nil {
				return nil, err
			}
			workspace = t.createWorkspace(request.GetName(), request.GetOptions())
			err = nil
		} else if workspace != nil {
			err = cmp.Or(t.checkAvailable(workspace, request), t.checkTokenLease(workspace, request))
		}
		if err != nil {
			return nil, err
		}
		replaced := cmp.Or(workspace.GetReplacedLease(), workspace.GetLease())
		t.revokeLease(workspace, fmt.Sprintf("host %q took workspace %q", host.GetName(), workspace.GetName()))
		t.grantLease(
			workspace, host, request.GetMount().GetMountId(),
			cmp.Or(request.GetPurpose(), controlv1.Purpose_PURPOSE_MOUNT),
		)
		hasFenced := t.has(replacedLeases) && replaced.GetPurpose() == controlv1.Purpose_PURPOSE_MOUNT
		if hasFenced && request.GetPurpose() == controlv1.Purpose_PURPOSE_IMPORT && !request.GetForce() {
			workspace.ReplacedLease = replaced
		}
		if settings := request.GetOptions().GetMountSettings(); settings != nil {
			workspace.Lease.ReplacedSettings = replaceMountSettings(workspace, settings)
		}
		hint = t.takeRewriteHint(workspace)
		t.putWorkspace(workspace)
		return &catalogv1.Request{
			WorkspaceId: workspace.GetId(),
			Workspace:   workspace.GetName(),
			MountId:     request.GetMount().GetMountId(),
			HasFenced:   hasFenced,
		}, nil
	})
	if err != nil {
		return nil, err
	}
	return &controlv1.AcquireResponse{
		Workspace: t.describeResult(result), Replayed: isReplayed, RewriteHint: hint, HasFenced: result.GetHasFenced(),
	}, nil
}

// replaceMountSettings stores settings in workspace, and returns the earlier ones, or nil if those were the same.
func replaceMountSettings(workspace *catalogv1.Workspace, settings *controlv1.MountSettings) *controlv1.MountSettings {
	replaced := cmp.Or(workspace.GetOptions().GetMountSettings(), &controlv1.MountSettings{})
	workspace.Options = proto.CloneOf(cmp.Or(workspace.GetOptions(), &controlv1.WorkspaceOptions{}))
	workspace.Options.MountSettings = settings
	if proto.Equal(replaced, settings) {
		return nil
	}
	return replaced
}

// undoMountSettings restores the settings that the lease of mount, which no caller has had, has replaced.
func (t *transaction) undoMountSettings(mount *catalogv1.Mount) {
	workspace := t.getLeasedWorkspace(mount)
	if replaced := workspace.GetLease().GetReplacedSettings(); replaced != nil {
		replaceMountSettings(workspace, replaced)
		t.putWorkspace(workspace)
	}
}

func (r *Reader) checkAvailable(workspace *catalogv1.Workspace, request *controlv1.AcquireRequest) error {
	name := workspace.GetName()
	isImport := request.GetPurpose() == controlv1.Purpose_PURPOSE_IMPORT
	switch holder := r.getHolder(workspace); {
	case request.GetMustCreate():
		return newNameTakenError(name)
	case workspace.GetOptions().GetProtect() && !isImport:
		return errcode.PermissionDenied.Errorf(
			"workspace %q is protected; fork it, mount it with --read-only, or run `tine set %s --protect=false`",
			name, name,
		)
	case workspace.HeadSequence == nil && !isImport:
		return errcode.LeaseHeld.Errorf(
			"workspace %q has no checkpoint yet; wait for its import on host %q", name, holder.GetName(),
		)
	case holder != nil && !request.GetForce():
		return newLeaseHeldError(workspace, holder, "or take it with `tine mount --force`")
	}
	return r.checkIntact(r.getCheckpoint(workspace, workspace.GetHeadSequence()), request.GetCopiesStaged())
}

func newLeaseHeldError(workspace *catalogv1.Workspace, holder *catalogv1.Host, alternative string) error {
	if workspace.GetLease().GetPurpose() == controlv1.Purpose_PURPOSE_IMPORT {
		return errcode.LeaseHeld.Errorf(
			"workspace %q is being imported on host %q; wait for that to finish", workspace.GetName(), holder.GetName(),
		)
	}
	return errcode.LeaseHeld.Errorf(
		"workspace %q is mounted on host %q; unmount it there, %s", workspace.GetName(), holder.GetName(), alternative,
	)
}

// ConfirmLease returns the result of the request id if that has committed, or else the head if the mount has the lease.
func (r *Reader) ConfirmLease(
	request *controlv1.ConfirmLeaseRequest, caller string,
) (*controlv1.ConfirmLeaseResponse, error) {
	mount := r.getMount(request.GetMount().GetHostId(), request.GetMount().GetMountId())
	if request.GetRequestId() != "" && (mount != nil || request.GetWorkspaceId() != 0) {
		c := call{
			requestID: request.GetRequestId(),
			kind:      publishKind,
			subject:   strconv.FormatUint(cmp.Or(mount.GetWorkspaceId(), request.GetWorkspaceId()), 10),
		}
		result, err := r.findResult(c, getRow[catalogv1.Request](r, newRequestKey(c.requestID)))
		if err != nil {
			return nil, r.finish(err)
		}
		if result != nil {
			response := &controlv1.ConfirmLeaseResponse{
				Checkpoint: r.restoreCheckpoint(result), Replayed: true, UploadedBytes: result.GetUploadedBytes(),
				Options: r.getWorkspace(result.GetWorkspaceId()).GetOptions(), Fingerprint: result.GetFingerprint(),
			}
			return response, r.err
		}
	}
	if _, err := r.checkSession(request.GetMount(), caller); err != nil {
		return nil, r.finish(err)
	}
	workspace := r.getLeasedWorkspace(mount)
	if workspace == nil {
		return nil, r.finish(newLostLeaseError(mount))
	}
	response := &controlv1.ConfirmLeaseResponse{
		Checkpoint:  r.getCheckpoint(workspace, workspace.GetHeadSequence()),
		Options:     workspace.GetOptions(),
		NeedsRepair: r.needsRepair(workspace, mount),
	}
	return response, r.err
}
