package catalog

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// A new session is that of a restarted or rebooted host, of an old disk, or of a clone whose original is only stalled.
// The catalog cannot tell which, so the mounts that it does not claim may still hold unsaved changes. Their pins move
// to an expired host id, until the replaced process pins them itself, or an operator removes the id. A restart or a
// reboot leaves no such mount: the disk names each one from before its lease until its release is confirmed.

const replacedInstanceReason = "another daemon with the same host id has replaced its session"

func getReplacedInstanceID(hostName, instanceID string) string {
	return fmt.Sprintf("replaced-%016x", contract.HashText(hostName+" "+instanceID))
}

// mayHaveFiles reports whether a job may be using mount. Imports, exports and unmounted mounts have no files to keep.
func mayHaveFiles(mount *catalogv1.Mount) bool {
	if mount.GetWorkspaceId() == 0 {
		return mount.GetIsReadOnlyMount() || mount.GetIsFromClaim()
	}
	return !mount.GetIsImport() && mount.GetLostReason() != contract.UnmountedReason
}

// mayReplaceOtherProcess reports whether the session of host may belong to a live process other than the sender of
// request. An equal instance id proves nothing, because a copy of a running machine has that of its original.
func (t *transaction) mayReplaceOtherProcess(host *catalogv1.Host, request *controlv1.ReconcileRequest) bool {
	switch {
	case !t.has(replacedInstancePins) || host.GetInstanceId() == "":
		return false
	case host.GetInstanceId() != request.GetInstanceId():
		return true
	case host.GetSession() <= t.cluster.GetFenceIndex():
		return t.has(pinsAfterRestore)
	}
	return t.has(pinsAfterRestart) || request.GetKnowsAllMounts()
}

// selectForeignMounts returns the ids of those of mounts that another process than the sender of request may use,
// unless request claims them. host still has the session that request replaces.
func (t *transaction) selectForeignMounts(
	host *catalogv1.Host, mounts []*catalogv1.Mount, request *controlv1.ReconcileRequest,
) map[string]bool {
	if !t.mayReplaceOtherProcess(host, request) {
		return nil
	}
	isForeign := map[string]bool{}
	for _, mount := range mounts {
		isForeign[mount.GetId()] = mayHaveFiles(mount) && !mount.GetIsProvisional()
		if t.has(pinsAfterRestore) && host.GetSession() <= t.cluster.GetFenceIndex() {
			if hasEndedInLostLog(mount.GetId(), host, request) {
				delete(isForeign, mount.GetId())
			}
		}
	}
	for _, id := range request.GetEndedMountIds() {
		delete(isForeign, id)
	}
	return isForeign
}

// keepReplacedPins copies the pins of mount, which has just been deleted, to the row of the instance that host names.
func (t *transaction) keepReplacedPins(host *catalogv1.Host, mount *catalogv1.Mount) {
	id := getReplacedInstanceID(host.GetName(), host.GetInstanceId())
	if t.getMount(id, mount.GetId()) != nil {
		return // The instance has claimed it in between, which pinned nothing more.
	}
	holder := &catalogv1.Host{
		Id: id, Name: host.GetName(), PeerAddress: host.GetPeerAddress(), InstanceId: host.GetInstanceId(),
		Session: t.index, JoinIndex: t.index, LapseIndex: t.index, MountCount: t.getHost(id).GetMountCount() + 1,
		LapsedAt: t.command.GetTime(), SteadyLapsedAt: t.getSteadyTimestamp(),
		IsPinOnly: true, IsReplacedInstance: true,
	}
	t.putHost(holder)
	kept := proto.CloneOf(mount)
	kept.HostId = id
	kept.LostReason = replacedInstanceReason
	if kept.GetWorkspaceId() != 0 {
		t.putValue(newPinKey(kept.GetWorkspaceId(), kept), nil)
	}
	for _, pin := range listPins(kept) {
		t.putValue(newPinKey(pin.GetWorkspaceId(), kept), nil)
	}
	t.putMount(kept)
}

// releaseReplacedPins ends the pins that were kept for the instance of host, which has pinned its mounts itself.
func (t *transaction) releaseReplacedPins(host *catalogv1.Host) {
	holder := t.getHost(getReplacedInstanceID(host.GetName(), host.GetInstanceId()))
	if holder.GetIsReplacedInstance() {
		t.deleteHost(holder, &catalogv1.Request{})
	}
}
