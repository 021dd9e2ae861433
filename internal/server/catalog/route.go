package catalog

import (
	"slices"
	"strings"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/access"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// A workspace's name selects another mount after a move, and none after an unmount. A gateway keeps no state, so the
// catalog records the mount that a request id selected first, for as long as it keeps the results of requests.

// maxListedMountCount bounds the mounts that the error about an ambiguous name lists.
const maxListedMountCount = 8

func newRouteCall(request *controlv1.RouteRequest) call {
	// No caller's id has a control character.
	return call{requestID: request.GetRequestId() + "\x02", kind: "route", subject: request.GetWorkspace()}
}

// findRecordedRoute returns nil if the request id has no route.
func (r *Reader) findRecordedRoute(request *controlv1.RouteRequest) (*controlv1.Route, error) {
	route := getRow[catalogv1.Request](r, newRequestKey(newRouteCall(request).requestID)).GetRoute()
	if route != nil && request.GetWorkspace() != "" && route.GetWorkspace() != request.GetWorkspace() {
		return nil, errcode.InvalidArgument.Errorf("request id %q was used for workspace %q; use a new id",
			request.GetRequestId(), route.GetWorkspace())
	}
	return route, nil
}

// FindRoute returns the route that BindRoute has recorded for the request id, or else would record now.
func (r *Reader) FindRoute(request *controlv1.RouteRequest) (*controlv1.Route, error) {
	route, err := r.findRecordedRoute(request)
	if route == nil && err == nil {
		route, err = r.selectRoute(request)
	}
	return route, r.finish(err)
}

func (t *transaction) bindRoute(request *controlv1.RouteRequest) (*controlv1.Route, error) {
	if route, err := t.findRecordedRoute(request); route != nil || err != nil {
		return route, err
	}
	result, _, err := t.executeOnce(newRouteCall(request), func() (*catalogv1.Request, error) {
		route, err := t.selectRoute(request)
		return &catalogv1.Request{Route: route}, err
	})
	if err != nil {
		return nil, err
	}
	return result.GetRoute(), nil
}

func (r *Reader) selectRoute(request *controlv1.RouteRequest) (*controlv1.Route, error) {
	if request.GetIsMove() {
		if err := r.checkMovable(r.findWorkspace(request.GetWorkspace())); err != nil {
			return nil, err
		}
	}
	if request.GetRoute() != nil {
		return request.GetRoute(), nil
	}
	mounts := r.selectMounts(r.findWorkspace(request.GetWorkspace()), request)
	if request.GetRequiresOnlyMount() && access.Check(r.grant, access.Write, request.GetWorkspace()) == nil {
		mounts = append(mounts, r.listFormerMounts(request.GetWorkspace())...)
	}
	switch len(mounts) {
	case 0:
		return nil, errcode.NotFound.Errorf("workspace %.200q is not mounted on any host", request.GetWorkspace())
	case 1:
		return &controlv1.Route{
			HostName: r.getHost(mounts[0].GetHostId()).GetName(), MountId: mounts[0].GetId(),
			Workspace: request.GetWorkspace(),
		}, nil
	}
	var ids []string
	for _, mount := range mounts[:min(len(mounts), maxListedMountCount)] {
		id := naming.FormatRoutedMountID(r.getHost(mount.GetHostId()).GetName(), mount.GetId())
		ids = append(ids, id+" ("+describeMountRole(mount)+")")
	}
	return nil, errcode.InvalidArgument.Errorf("workspace %q has %d mounts: give a mount id, such as %s",
		request.GetWorkspace(), len(mounts), strings.Join(ids, ", "))
}

// checkMovable returns the error that the new mount of a move would get, before the old one is removed.
func (r *Reader) checkMovable(workspace *catalogv1.Workspace) error {
	if workspace.GetOptions().GetProtect() {
		return errcode.PermissionDenied.Errorf("workspace %[1]q is protected, so it could not be mounted again: run "+
			"`tine set %[1]s --protect=false` before the move", workspace.GetName())
	}
	lease := workspace.GetLease()
	if r.getMount(lease.GetHostId(), lease.GetMountId()).GetTokenId() == r.grant.GetTokenId() {
		return nil // The new mount takes the old one's place in the count.
	}
	return r.checkMountLimit()
}

func describeMountRole(mount *catalogv1.Mount) string {
	switch {
	case mount.GetIsReadOnlyMount():
		return "read-only"
	case mount.GetLostReason() != "":
		return "fenced"
	default:
		return "has the lease"
	}
}

// selectMounts returns the mounts that the name of workspace, which may be nil, stands for. A lease that has expired
// still counts: its host may have unsaved changes, and reports the mount's state itself.
func (r *Reader) selectMounts(workspace *catalogv1.Workspace, request *controlv1.RouteRequest) []*catalogv1.Mount {
	if workspace == nil {
		return nil
	}
	var holders []*catalogv1.Mount
	if lease := workspace.GetLease(); lease.GetPurpose() == controlv1.Purpose_PURPOSE_MOUNT {
		holders = append(holders, r.getMount(lease.GetHostId(), lease.GetMountId()))
	}
	prefersHolder := !request.GetPrefersFenced() && !request.GetRequiresOnlyMount()
	if len(holders) > 0 && prefersHolder {
		return holders
	}
	others := slices.DeleteFunc(r.listPinningMounts(workspace.GetId()), func(mount *catalogv1.Mount) bool {
		return !isFencedMountOf(mount, workspace.GetId()) && !r.isOwnReadOnlyMountOf(mount, workspace)
	})
	if len(others) == 0 || request.GetRequiresOnlyMount() {
		return append(holders, others...)
	}
	return others
}

func newFormerNameKey(deleted *catalogv1.Workspace) key {
	return newKey(formerNameTable).addStrings(deleted.GetName()).addNumbers(deleted.GetId())
}

// listFormerMounts returns the fenced mounts of deleted workspaces called name. Their hosts still list them under it.
func (r *Reader) listFormerMounts(name string) (mounts []*catalogv1.Mount) {
	for suffix := range r.scan(newKey(formerNameTable).addStrings(name)) {
		mounts = append(mounts, r.listFencedMounts(suffix.getNumber(0))...)
	}
	return mounts
}

func (r *Reader) listFencedMounts(workspaceID uint64) []*catalogv1.Mount {
	return slices.DeleteFunc(r.listPinningMounts(workspaceID), func(mount *catalogv1.Mount) bool {
		return !isFencedMountOf(mount, workspaceID)
	})
}

func isFencedMountOf(mount *catalogv1.Mount, workspaceID uint64) bool {
	return mount.GetWorkspaceId() == workspaceID && mount.GetLostReason() != "" && mayHaveFiles(mount)
}

func (r *Reader) isOwnReadOnlyMountOf(mount *catalogv1.Mount, workspace *catalogv1.Workspace) bool {
	isOwn := mount.GetTokenId() == r.grant.GetTokenId()
	return isOwn && mount.GetIsReadOnlyMount() && mount.GetBase().GetWorkspaceId() == workspace.GetId()
}
