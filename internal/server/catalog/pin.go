package catalog

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// maxExtraPinCount bounds a mount's row. A restore needs its pin only until it has published.
const maxExtraPinCount = 16

// newPinKey returns the index row which says that mount may pin checkpoints of a workspace. Publish does not touch it.
func newPinKey(workspaceID uint64, mount *catalogv1.Mount) key {
	return newKey(pinTable, workspaceID).addStrings(mount.GetHostId(), mount.GetId())
}

func listPins(mount *catalogv1.Mount) []*controlv1.CheckpointID {
	pins := append([]*controlv1.CheckpointID{mount.GetBase(), mount.GetPublished()}, mount.GetExtraPins()...)
	return slices.DeleteFunc(pins, func(id *controlv1.CheckpointID) bool { return id == nil })
}

func hasPin(mount *catalogv1.Mount, id *controlv1.CheckpointID) bool {
	return slices.ContainsFunc(listPins(mount), func(pin *controlv1.CheckpointID) bool {
		return isSameCheckpoint(pin, id)
	})
}

func isSameCheckpoint(a, b *controlv1.CheckpointID) bool {
	return a.GetWorkspaceId() == b.GetWorkspaceId() && a.GetSequence() == b.GetSequence()
}

// listPinningMounts returns the mounts that have or had the lease of a workspace, or pin one of its checkpoints.
func (r *Reader) listPinningMounts(workspaceID uint64) []*catalogv1.Mount {
	var mounts []*catalogv1.Mount
	for suffix := range r.scan(newKey(pinTable, workspaceID)) {
		hostID, mountID, _ := bytes.Cut(suffix, []byte{0})
		mounts = append(mounts, r.getMount(string(hostID), key(mountID).getString()))
	}
	return mounts
}

// findPinnedSequences returns the set of a workspace's pinned checkpoints.
func (r *Reader) findPinnedSequences(workspaceID uint64) map[uint64]bool {
	sequences := map[uint64]bool{}
	for _, mount := range r.listPinningMounts(workspaceID) {
		for _, pin := range listPins(mount) {
			if pin.GetWorkspaceId() == workspaceID {
				sequences[pin.GetSequence()] = true
			}
		}
	}
	return sequences
}

func (r *Reader) isRetainedOrPinned(id *controlv1.CheckpointID) bool {
	return r.isRetained(r.getWorkspace(id.GetWorkspaceId()), id.GetSequence()) ||
		r.findPinnedSequences(id.GetWorkspaceId())[id.GetSequence()]
}

func (r *Reader) listMounts(hostID string) []*catalogv1.Mount {
	var mounts []*catalogv1.Mount
	for _, value := range r.scan(newKey(mountTable).addStrings(hostID)) {
		mount := &catalogv1.Mount{}
		r.decode(value, mount)
		mounts = append(mounts, mount)
	}
	return mounts
}

// getOrCreateMount returns a row that the caller stores.
func (t *transaction) getOrCreateMount(host *catalogv1.Host, mountID string) *catalogv1.Mount {
	if mount := t.getMount(host.GetId(), mountID); mount != nil {
		return mount
	}
	host.MountCount++
	t.putHost(host)
	return &catalogv1.Mount{HostId: host.GetId(), Id: mountID, IsProvisional: t.startsProvisionalMount()}
}

// deleteMount ends a mount's lease and pins. The caller stores host.
func (t *transaction) deleteMount(host *catalogv1.Host, mount *catalogv1.Mount) {
	if workspace := t.getLeasedWorkspace(mount); workspace != nil {
		t.finishLease(workspace)
	} else if mount.GetIsReadOnlyMount() ||
		(mount.GetWorkspaceId() != 0 && mount.GetLostReason() != contract.UnmountedReason) {
		t.recordUse(t.getWorkspace(getMountedID(mount)))
	}
	for _, pin := range listPins(mount) {
		t.releaseCheckpoint(pin)
		if pin.GetWorkspaceId() != mount.GetWorkspaceId() {
			t.deleteRow(newPinKey(pin.GetWorkspaceId(), mount))
		}
	}
	if mount.GetWorkspaceId() != 0 {
		t.deleteRow(newPinKey(mount.GetWorkspaceId(), mount))
	}
	if mount.GetLostReason() != "" {
		t.deleteRow(newKey(lostMountTable).addStrings(mount.GetHostId(), mount.GetId()))
	}
	t.unchargeMount(mount)
	t.deleteRow(newMountKey(mount.GetHostId(), mount.GetId()))
	host.MountCount--
}

// recordUse restarts the age of workspace, which may be nil, at the start or the end of a mount that has no lease.
func (t *transaction) recordUse(workspace *catalogv1.Workspace) {
	if t.has(retentionOfUsed) && workspace != nil && !workspace.GetIsDeleted() {
		t.markUpdated(workspace)
		t.putWorkspace(workspace)
	}
}

func (t *transaction) releaseMount(request *controlv1.ReleaseRequest) (*controlv1.ReleaseResponse, error) {
	host, err := t.checkSession(request.GetMount(), t.command.GetCaller())
	if err != nil {
		return nil, err
	}
	mount := t.getMount(host.GetId(), request.GetMount().GetMountId())
	t.recordUnmount(mount, request.GetUnmount())
	t.returnReplacedLease(mount)
	if request.GetHasFailed() || request.GetIsAbandoned() {
		t.undoMountSettings(mount)
	}
	if request.GetIsAbandoned() {
		t.recordAbandonment(mount)
	}
	if request.GetDiscardedWorkspaceId() != 0 {
		t.recordDiscard(mount)
	}
	if request.GetKeepPins() {
		t.endLease(mount)
	} else if mount != nil {
		t.deleteMount(host, mount)
		t.putHost(host)
	}
	return &controlv1.ReleaseResponse{IsWorkspaceDeleted: t.deleteDiscarded(request)}, nil
}

// recordAbandonment notes that no caller has had mount, if the lease still names it.
func (t *transaction) recordAbandonment(mount *catalogv1.Mount) {
	if workspace := t.getLeasedWorkspace(mount); workspace != nil {
		workspace.AbandonedMountId = mount.GetId()
		workspace.AbandonedEpoch = workspace.GetEpoch()
		t.putWorkspace(workspace)
	}
}

// recordDiscard gives mount the right to delete its workspace, if the lease still names mount. A host whose mount was
// unmounted or fenced never gets that right, whatever its disk or its delayed calls say.
func (t *transaction) recordDiscard(mount *catalogv1.Mount) {
	if workspace := t.getLeasedWorkspace(mount); workspace != nil {
		workspace.DiscardedLease = workspace.GetLease()
		t.putWorkspace(workspace)
	}
}

// deleteDiscarded carries out the deletion in request, if any, and reports whether the workspace is gone.
func (t *transaction) deleteDiscarded(request *controlv1.ReleaseRequest) bool {
	if request.GetDiscardedWorkspaceId() == 0 {
		return false
	}
	workspace := t.getWorkspace(request.GetDiscardedWorkspaceId())
	if workspace == nil || workspace.GetIsDeleted() {
		return true
	}
	lease := workspace.GetDiscardedLease()
	// The log that a restore of the catalog lost may have given the workspace to another mount.
	mayDelete := lease.GetHostId() == request.GetMount().GetHostId() &&
		lease.GetMountId() == request.GetMount().GetMountId() && lease.GetIndex() > t.cluster.GetFenceIndex()
	if !request.GetDeleteWorkspace() || !mayDelete || t.checkDeletable(workspace) != nil {
		return false
	}
	t.markDeleted(workspace)
	return true
}

func (t *transaction) pinCheckpoint(request *controlv1.PinRequest) (*controlv1.PinResponse, error) {
	mountID := request.GetMount().GetMountId()
	c := call{requestID: request.GetRequestId(), kind: "pin", subject: request.GetRef() + " " + mountID}
	c.isMountStep = true
	result, _, err := t.executeOnce(c, func() (*catalogv1.Request, error) {
		host, err := t.checkSession(request.GetMount(), t.command.GetCaller())
		if err != nil {
			return nil, err
		}
		workspace, checkpoint, err := t.resolveRef(request.GetRef())
		if err != nil {
			return nil, err
		}
		if err := t.checkUsable(checkpoint, request.GetCopiesStaged()); err != nil && !request.GetAllowsStaged() {
			return nil, err
		}
		// A writer builds on what it pins. A reader may still read or verify a corrupt checkpoint.
		if t.getMount(host.GetId(), mountID).GetWorkspaceId() != 0 {
			err := cmp.Or(t.checkIntact(checkpoint, request.GetCopiesStaged()), t.checkNoLossMark(checkpoint))
			if err != nil {
				return nil, err
			}
		}
		if request.GetIsMount() {
			if err := t.checkMountLimit(); err != nil {
				return nil, err
			}
		}
		mount := t.getOrCreateMount(host, mountID)
		if mount.GetBase() == nil && mount.GetWorkspaceId() == 0 && t.has(readerMounts) {
			mount.IsReader = request.GetAllowsStaged() && !request.GetIsMount()
		}
		if request.GetIsMount() {
			mount.IsReadOnlyMount = true
			t.chargeMount(mount)
			t.recordUse(workspace)
		}
		t.addPin(mount, contract.GetCheckpointID(checkpoint))
		t.recordRestoreStep(mount, checkpoint, request.GetRestoreStep())
		return &catalogv1.Request{
			WorkspaceId: workspace.GetId(),
			Workspace:   workspace.GetName(),
			Checkpoint:  checkpoint,
			MountId:     mountID,
		}, nil
	})
	if err != nil {
		return nil, err
	}
	return &controlv1.PinResponse{
		Checkpoint: t.restoreCheckpoint(result),
		Options:    t.getWorkspace(result.GetWorkspaceId()).GetOptions(),
	}, nil
}

func (t *transaction) addPin(mount *catalogv1.Mount, id *controlv1.CheckpointID) {
	if mount.GetBase() == nil && mount.GetWorkspaceId() == 0 {
		mount.Base = id
	} else {
		mount.ExtraPins = append(
			slices.DeleteFunc(mount.ExtraPins, func(pin *controlv1.CheckpointID) bool {
				return isSameCheckpoint(pin, id)
			}),
			id,
		)
	}
	if len(mount.ExtraPins) > maxExtraPinCount {
		dropped := mount.ExtraPins[0]
		mount.ExtraPins = mount.ExtraPins[1:]
		t.releaseCheckpoint(dropped)
		isSameWorkspace := func(pin *controlv1.CheckpointID) bool {
			return pin.GetWorkspaceId() == dropped.GetWorkspaceId()
		}
		if dropped.GetWorkspaceId() != mount.GetWorkspaceId() &&
			!slices.ContainsFunc(listPins(mount), isSameWorkspace) {
			t.deleteRow(newPinKey(dropped.GetWorkspaceId(), mount))
		}
	}
	t.putValue(newPinKey(id.GetWorkspaceId(), mount), nil)
	t.putMount(mount)
}
