package catalog

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// markDeleted frees the name of workspace and stores it. Its rows stay until the collector removes them.
func (t *transaction) markDeleted(workspace *catalogv1.Workspace) {
	t.revokeLease(workspace, "workspace "+strconv.Quote(workspace.GetName())+" was deleted")
	if t.has(formerNames) && len(t.listFencedMounts(workspace.GetId())) > 0 {
		t.putValue(newFormerNameKey(workspace), nil)
	}
	t.takeRewriteHint(workspace)
	t.unchargeWorkspace(workspace)
	workspace.IsDeleted = true
	workspace.Options = nil
	workspace.TraceCost = 0
	t.scheduleExpiry(workspace, 0)
	t.deleteRow(newKey(nameTable).addStrings(workspace.GetName()))
	t.queueTask(workspace, 1)
	t.putWorkspace(workspace)
	t.cluster.WorkspaceCount--
}

func (r *Reader) checkDeletable(workspace *catalogv1.Workspace) error {
	if name := workspace.GetName(); workspace.GetOptions().GetProtect() {
		return errcode.PermissionDenied.Errorf(
			"workspace %q is protected; run `tine set %s --protect=false` first", name, name,
		)
	}
	if holder := r.getHolder(workspace); holder != nil {
		return newLeaseHeldError(workspace, holder, "or wait for its lease to lapse if that host is down")
	}
	return nil
}

// requireWorkspaceWithID is requireWorkspace for a name that must still belong to id, unless id is 0.
func (r *Reader) requireWorkspaceWithID(name string, id uint64) (*catalogv1.Workspace, error) {
	workspace, err := r.requireWorkspace(name)
	if err == nil && id != 0 && id != workspace.GetId() {
		return nil, errcode.NotFound.Errorf(
			"workspace id %d does not exist; the name %q now belongs to id %d", id, name, workspace.GetId())
	}
	return workspace, err
}

func (t *transaction) deleteWorkspace(
	request *controlv1.DeleteWorkspaceRequest,
) (*controlv1.DeleteWorkspaceResponse, error) {
	c := call{requestID: request.GetRequestId(), kind: "delete", subject: request.GetName()}
	_, _, err := t.executeOnce(c, func() (*catalogv1.Request, error) {
		workspace, err := t.requireWorkspaceWithID(request.GetName(), request.GetWorkspaceId())
		if err != nil {
			return nil, err
		}
		if epoch := request.GetEpoch(); epoch != 0 && epoch != workspace.GetEpoch() {
			return nil, errcode.NotFound.Errorf("workspace %q has epoch %d, expected %d",
				request.GetName(), workspace.GetEpoch(), epoch)
		}
		if err := t.checkDeletable(workspace); err != nil {
			return nil, err
		}
		t.markDeleted(workspace)
		return &catalogv1.Request{WorkspaceId: workspace.GetId(), Workspace: workspace.GetName()}, nil
	})
	return &controlv1.DeleteWorkspaceResponse{}, err
}

func (t *transaction) deleteMatching(
	request *controlv1.DeleteMatchingRequest,
) (*controlv1.DeleteMatchingResponse, error) {
	c := call{requestID: request.GetRequestId(), kind: "delete_matching"}
	c.subject = request.GetFilter().GetSelector() + " " + request.GetFilter().GetOlderThan().AsDuration().String()
	if request.GetPageToken() != "" {
		c.requestID += "\x01" + request.GetPageToken() // No caller's id has a control character.
	}
	result, _, err := t.executeOnce(c, func() (*catalogv1.Request, error) {
		parsed, err := parseFilter(request.GetFilter())
		if err != nil {
			return nil, err
		}
		matches, nextPageToken := t.confirmSelection(parsed, request.GetPageToken())
		response := &controlv1.DeleteMatchingResponse{NextPageToken: nextPageToken}
		for _, workspace := range matches {
			if t.checkDeletable(workspace) != nil || t.isExemptFromSelection(workspace, parsed) {
				response.SkippedNames = append(response.SkippedNames, workspace.GetName())
				continue
			}
			t.markDeleted(workspace)
			response.DeletedNames = append(response.DeletedNames, workspace.GetName())
		}
		return &catalogv1.Request{Deleted: response}, nil
	})
	return result.GetDeleted(), err
}

// isExemptFromSelection reports whether a match of f is in use, whether or not its lease is in force. Unlike expiry,
// a selection takes a workspace whose only layer is unmounted, because it may directly follow that unmount.
func (t *transaction) isExemptFromSelection(workspace *catalogv1.Workspace, f filter) bool {
	if !t.has(retentionOfUsed) {
		return false
	}
	isMounted := func(mount *catalogv1.Mount) bool {
		isReader := mount.GetIsReader() && mount.GetWorkspaceId() == 0
		return t.isMountOf(mount, workspace) && mount.GetLostReason() != contract.UnmountedReason && !isReader
	}
	return (f.minimumAge != 0 && t.isWaitingForStore(workspace)) ||
		slices.ContainsFunc(t.listPinningMounts(workspace.GetId()), isMounted)
}

// isWaitingForStore reports whether the store may lack a part of the head of workspace. It has no age until then.
func (t *transaction) isWaitingForStore(workspace *catalogv1.Workspace) bool {
	return t.has(retentionOfUsed) && isIncomplete(workspace, workspace.GetHeadSequence())
}

func (t *transaction) setOptions(request *controlv1.SetOptionsRequest) (*controlv1.SetOptionsResponse, error) {
	c := call{requestID: request.GetRequestId(), kind: "set", subject: request.GetName()}
	c.fingerprint = t.hashArguments(mergeOptions(nil, request), fmt.Sprintf("%q", request.GetRemoveLabels()),
		request.KeepLast != nil, request.GetTtl() != nil, request.Protect != nil, request.GetClearExcludePatterns())
	result, _, err := t.executeOnce(c, func() (*catalogv1.Request, error) {
		workspace, err := t.requireWorkspaceWithID(request.GetName(), request.GetWorkspaceId())
		if err != nil {
			return nil, err
		}
		oldKeepLast := workspace.GetOptions().GetKeepLast()
		oldTTL := workspace.GetOptions().GetTtl()
		workspace.Options = mergeOptions(workspace.GetOptions(), request)
		if ttl := oldTTL.AsDuration(); request.GetKeepLongerTtl() && (ttl == 0 || ttl > request.GetTtl().AsDuration()) {
			workspace.Options.Ttl = oldTTL
		}
		t.markUpdated(workspace)
		if err := limits.CheckOptionCounts(workspace.GetOptions()); err != nil {
			return nil, err
		}
		t.scheduleExpiry(workspace, getAgeStart(workspace))
		// A higher limit, or none, asks for more history, and must delete nothing.
		if keepLast := request.GetKeepLast(); keepLast != 0 && (keepLast <= oldKeepLast || oldKeepLast == 0) {
			t.dropExemptions(workspace, 0)
			t.dropRestoreTargets(workspace, 0)
			workspace.UncountedCount = 0
		}
		t.trimHistory(workspace)
		t.putWorkspace(workspace)
		return &catalogv1.Request{WorkspaceId: workspace.GetId(), Workspace: workspace.GetName()}, nil
	})
	if err != nil {
		return nil, err
	}
	return &controlv1.SetOptionsResponse{Workspace: t.describeResult(result)}, nil
}

func mergeOptions(old *controlv1.WorkspaceOptions, request *controlv1.SetOptionsRequest) *controlv1.WorkspaceOptions {
	options := &controlv1.WorkspaceOptions{
		Labels:   map[string]string{},
		KeepLast: *cmp.Or(request.KeepLast, new(old.GetKeepLast())),
		Ttl:      cmp.Or(request.GetTtl(), old.GetTtl()),
		Protect:  *cmp.Or(request.Protect, new(old.GetProtect())),

		MountSettings: old.GetMountSettings(),
	}
	maps.Copy(options.Labels, old.GetLabels())
	for _, label := range request.GetRemoveLabels() {
		delete(options.Labels, label)
	}
	maps.Copy(options.Labels, request.GetSetLabels())
	if !request.GetClearExcludePatterns() {
		options.ExcludePatterns = old.GetExcludePatterns()
	}
	options.ExcludePatterns = appendPatterns(options.ExcludePatterns, request.GetAddExcludePatterns())
	return options
}

// scheduleExpiry sets the next check of workspace, which the caller stores, to one TTL after start.
// Later activity does not update the index, so the check may come early and then reschedules itself.
func (t *transaction) scheduleExpiry(workspace *catalogv1.Workspace, start int64) {
	if workspace.GetExpiryCheckAt() != 0 {
		t.deleteRow(newKey(expiryTable, uint64(workspace.GetExpiryCheckAt()), workspace.GetId()))
		workspace.ExpiryCheckAt = 0
	}
	if ttl := workspace.GetOptions().GetTtl().AsDuration(); ttl > 0 {
		workspace.ExpiryCheckAt = start + int64(ttl)
		t.putValue(newKey(expiryTable, uint64(workspace.GetExpiryCheckAt()), workspace.GetId()), nil)
	}
}

// isInUse reports whether workspace is protected, mounted read-only, or has a layer that may hold unsaved changes.
func (t *transaction) isInUse(workspace *catalogv1.Workspace) bool {
	return workspace.GetOptions().GetProtect() ||
		slices.ContainsFunc(t.listPinningMounts(workspace.GetId()), func(mount *catalogv1.Mount) bool {
			return t.isMountOf(mount, workspace)
		})
}

// isMountOf counts the copy for a replaced instance, whose original may still have the mount.
func (t *transaction) isMountOf(mount *catalogv1.Mount, workspace *catalogv1.Workspace) bool {
	isIgnored := !t.has(permanentReplacedPins) && mount.GetLostReason() == replacedInstanceReason
	return getMountedID(mount) == workspace.GetId() && !isIgnored
}

// getMountedID returns the id of the workspace that mount shows.
func getMountedID(mount *catalogv1.Mount) uint64 {
	return cmp.Or(mount.GetWorkspaceId(), mount.GetBase().GetWorkspaceId())
}

func hasOutlivedTTL(workspace *catalogv1.Workspace, now int64) bool {
	ttl := workspace.GetOptions().GetTtl().AsDuration()
	return ttl > 0 && now-getAgeStart(workspace) >= int64(ttl)
}

// ListExpiryChecks returns up to limit workspaces that are due for ExpireWorkspaces at the steady time now.
func (r *Reader) ListExpiryChecks(now time.Time, limit int) (ids []uint64, err error) {
	for suffix := range r.scanRange(1, newKey(expiryTable), newKey(expiryTable, uint64(now.UnixNano())+1)) {
		ids = append(ids, suffix.getNumber(1))
		if len(ids) == limit {
			break
		}
	}
	return ids, r.err
}

func (t *transaction) expireWorkspaces(command *catalogv1.ExpireWorkspaces) (count uint64, err error) {
	if err := t.CheckCollectionEnabled(); err != nil {
		return 0, err
	}
	for _, id := range command.GetWorkspaceIds() {
		workspace := t.getWorkspace(id)
		switch now := t.getAgeEnd(); {
		case workspace.GetExpiryCheckAt() == 0:
			continue
		case !hasOutlivedTTL(workspace, now):
			t.scheduleExpiry(workspace, getAgeStart(workspace))
		case t.isInUse(workspace) || t.isWaitingForStore(workspace):
			t.scheduleExpiry(workspace, now)
		default:
			t.markDeleted(workspace)
			count++
			continue
		}
		t.putWorkspace(workspace)
	}
	return count, nil
}
