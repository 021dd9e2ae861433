package catalog

import (
	"cmp"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// A host of release 0.3.0 gives a new mount to its caller only after Activate, which it sends once the mount's record
// is durable. Activate needs the current session. So a mount that is still provisional when a session starts has had
// no job, on the original of a clone either, and can get none unless that session claims it. Later hosts record a
// mount before its lease, and make no provisional one.

// startsProvisionalMount reports whether a mount that the command creates is provisional.
func (t *transaction) startsProvisionalMount() bool {
	identity := cmp.Or(t.command.GetFork().GetMount(), t.command.GetAcquire().GetMount(), t.command.GetPin().GetMount())
	return identity.GetIsProvisional() && t.has(provisionalMounts)
}

func (t *transaction) activateMount(request *controlv1.ActivateRequest) (*controlv1.ActivateResponse, error) {
	host, err := t.checkSession(request.GetMount(), t.command.GetCaller())
	if err != nil {
		return nil, err
	}
	if mount := t.getMount(host.GetId(), request.GetMount().GetMountId()); mount.GetIsProvisional() {
		t.markActivated(mount)
	}
	return &controlv1.ActivateResponse{}, nil
}

func (t *transaction) markActivated(mount *catalogv1.Mount) {
	mount.IsProvisional = false
	t.putMount(mount)
}

// resolveProvisionalMounts precedes a new session of host, which still has the earlier one.
func (t *transaction) resolveProvisionalMounts(
	host *catalogv1.Host, mounts []*catalogv1.Mount, claims map[string]*controlv1.Claim,
) {
	// The log that a restore of the catalog has lost may have had the activation.
	isRestored := host.GetSession() <= t.cluster.GetFenceIndex()
	for _, mount := range mounts {
		switch claim := claims[mount.GetId()]; {
		case !mount.GetIsProvisional():
		case isRestored || (claim != nil && !claim.GetIsProvisional()):
			t.markActivated(mount)
		case claim == nil:
			if workspace := t.getLeasedWorkspace(mount); workspace != nil {
				workspace.AbandonedMountId = mount.GetId()
				t.putWorkspace(workspace)
			}
		}
	}
}

// isMountAbandoned is LookupRequestResponse.is_mount_abandoned.
func (r *Reader) isMountAbandoned(stored *catalogv1.Request) bool {
	workspace := r.getWorkspace(stored.GetWorkspaceId())
	// The log that a restore of the catalog has lost may have given the workspace to another mount.
	return stored.GetMountId() != "" && workspace.GetAbandonedMountId() == stored.GetMountId() &&
		!workspace.GetIsDeleted() && stored.GetCheckpoint().GetEpoch() >= r.cluster.GetFenceIndex()
}
