package catalog

import (
	"fmt"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// An import takes an expired lease only provisionally. Until it publishes, the head is the one that the replaced mount
// knows, and that mount gets the lease back when the import ends or its own host returns.

// findReclaimableWorkspace returns the workspace whose replaced lease names mount, which may be nil, or nil.
func (r *Reader) findReclaimableWorkspace(mount *catalogv1.Mount) *catalogv1.Workspace {
	if mount.GetLostReason() == "" {
		return nil
	}
	workspace := r.getWorkspace(mount.GetWorkspaceId())
	lease := workspace.GetReplacedLease()
	if lease.GetHostId() != mount.GetHostId() || lease.GetMountId() != mount.GetId() || workspace.GetIsDeleted() {
		return nil
	}
	return workspace
}

// restoreReplacedLease gives mount its lease on workspace again, still expired.
func (t *transaction) restoreReplacedLease(workspace *catalogv1.Workspace, mount *catalogv1.Mount) {
	workspace.Lease = workspace.GetReplacedLease()
	workspace.ReplacedLease = nil
	t.markUpdated(workspace)
	t.putWorkspace(workspace)
	mount.LostReason = ""
	t.putMount(mount)
	t.deleteRow(newKey(lostMountTable).addStrings(mount.GetHostId(), mount.GetId()))
}

// returnReplacedLease precedes the release of importer, which may be nil.
func (t *transaction) returnReplacedLease(importer *catalogv1.Mount) {
	lease := t.getLeasedWorkspace(importer).GetReplacedLease()
	if lease == nil {
		return
	}
	mount := t.getMount(lease.GetHostId(), lease.GetMountId())
	if workspace := t.findReclaimableWorkspace(mount); workspace != nil {
		t.restoreReplacedLease(workspace, mount)
	}
}

// reclaimReplacedLease fences the import, if any, that has taken the lease of mount, unless claim could not keep that.
func (t *transaction) reclaimReplacedLease(
	host *catalogv1.Host, mount *catalogv1.Mount, claim *controlv1.Claim, hasWrapped bool,
) {
	workspace := t.findReclaimableWorkspace(mount)
	if workspace == nil {
		return
	}
	if t.findRevocationReason(workspace, workspace.GetReplacedLease(), mount, claim, hasWrapped) != "" {
		workspace.ReplacedLease = nil // The reply tells the host that its mount is fenced, which is final.
		t.putWorkspace(workspace)
		return
	}
	t.revokeLease(workspace, fmt.Sprintf("host %q, which has workspace %q mounted, returned during the import",
		host.GetName(), workspace.GetName()))
	t.restoreReplacedLease(workspace, mount)
}
