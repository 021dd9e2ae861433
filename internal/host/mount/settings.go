package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/linux/caller"
)

// The catalog keeps the options of a workspace's last writable mount, so that the next mount, on any host, needs none.
// They are read before the lease is taken, and then pass the same checks as options that the caller has given.

// mergeSettings returns stored, which may be nil, with the options that the caller identity has given.
func mergeSettings(
	stored *controlv1.MountSettings, given *tinev1.MountOptions, identity caller.Identity,
) *controlv1.MountSettings {
	merged := &controlv1.MountSettings{
		Owner:     stored.GetOwner(),
		Autosave:  cmp.Or(given.GetAutosave(), stored.GetAutosave()),
		MaxBytes:  cmp.Or(given.GetMaxBytes(), stored.GetMaxBytes()),
		NoStaging: given.GetNoStaging() || stored.GetNoStaging(),
		CopyUp:    stored.GetCopyUp(),

		HasControlSocket: given.GetControlSocket() != "",
		// The job of `run` ends with its mount, and a later one finds its path in the checkpoint.
		HasJobPath: given.GetJobPath() != "" && !given.GetHoldJobPath(),
	}
	if len(given.GetCopyUp()) > 0 {
		merged.CopyUp = given.GetCopyUp()
	}
	if owner := given.GetOwner(); owner != nil {
		merged.Owner = &controlv1.MountOwner{Uid: owner.GetUid(), Gid: owner.GetGid(), IsSetByRoot: identity.IsRoot()}
	}
	return merged
}

// withForkSettings returns options with the settings of a fork's first mount.
func withForkSettings(
	options *controlv1.WorkspaceOptions, given *tinev1.MountOptions, identity caller.Identity,
) (*controlv1.WorkspaceOptions, error) {
	settings := mergeSettings(nil, given, identity)
	if proto.Size(settings) == 0 {
		return options, nil
	}
	options = proto.CloneOf(cmp.Or(options, &controlv1.WorkspaceOptions{}))
	options.MountSettings = settings
	// A fork with no mount has no other check.
	return options, checkAutosave(settings.GetAutosave().AsDuration())
}

func checkAutosave(interval time.Duration) error {
	if interval != 0 && interval < minAutosaveInterval {
		return errcode.InvalidArgument.Errorf(
			"the autosave interval is %s; the minimum is %s", interval, minAutosaveInterval)
	}
	return nil
}

// resolveMounted returns the workspace that message mounts writable. It returns nil if there is none, or if an earlier
// try has made the mount.
func (g *Manager) resolveMounted(
	ctx context.Context, c *call.Call, message *tinev1.MountWorkspaceRequest,
) (*controlv1.Workspace, error) {
	if message.GetReadOnly() || g.findOpenedMount(c) != nil {
		return nil, nil
	}
	resolved, err := call.Control(ctx, c, g.Catalog.Control.Resolve, &controlv1.ResolveRequest{Ref: message.GetRef()})
	// Only the lease's command can make not_found the result of the request id.
	if errors.Is(err, errcode.NotFound) {
		return nil, nil
	}
	return resolved.GetWorkspace(), err
}

// inheritOptions returns the options for the mount that message asks for, and the settings to store with it.
// workspace is the result of resolveMounted.
func (g *Manager) inheritOptions(
	c *call.Call, message *tinev1.MountWorkspaceRequest, workspace *controlv1.Workspace,
) (*tinev1.MountOptions, *controlv1.MountSettings) {
	given := message.GetMountOptions()
	if message.GetResetOptions() || workspace == nil {
		return given, mergeSettings(nil, given, c.Identity)
	}
	stored := workspace.GetOptions().GetMountSettings()
	merged := mergeSettings(stored, given, c.Identity)
	options := proto.CloneOf(cmp.Or(given, &tinev1.MountOptions{}))
	options.Autosave = merged.GetAutosave()
	options.NoStaging = merged.GetNoStaging()
	options.CopyUp = merged.GetCopyUp()
	if options.Owner == nil {
		options.Owner = inheritOwner(c, stored.GetOwner())
	}
	if options.GetMaxBytes() == 0 {
		options.MaxBytes = min(stored.GetMaxBytes(), uint64(g.MaxLayerBytes))
		if options.GetMaxBytes() < stored.GetMaxBytes() {
			c.AddWarnings(fmt.Sprintf("the workspace's --max-bytes is %d, and this host allows only %d",
				stored.GetMaxBytes(), g.MaxLayerBytes))
		}
	}
	if stored.GetHasControlSocket() && !merged.GetHasControlSocket() {
		c.AddWarnings("the workspace's last mount had a --control-socket, and this one has none")
	}
	if stored.GetHasJobPath() && given.GetJobPath() == "" {
		c.AddWarnings("the workspace's last mount had --at or --default-at, and this one records its own path")
	}
	return options, merged
}

// inheritOwner returns stored, or nil if the caller is to own the mount. A user gets no owner that it could not name,
// and root gets none that a user has chosen, since the owner may write to the mount and control it.
func inheritOwner(c *call.Call, stored *controlv1.MountOwner) *tinev1.Owner {
	if stored == nil {
		return nil
	}
	isAllowed := stored.GetIsSetByRoot()
	reason := "a user other than root has chosen"
	if !c.Identity.IsRoot() {
		isAllowed = stored.GetUid() == c.Identity.UID && c.Identity.IsMember(stored.GetGid())
		reason = "only root may mount for"
	}
	if !isAllowed {
		c.AddWarnings(fmt.Sprintf("this mount belongs to the caller, because %s the workspace's --owner %d:%d",
			reason, stored.GetUid(), stored.GetGid()))
		return nil
	}
	return &tinev1.Owner{Uid: stored.GetUid(), Gid: stored.GetGid()}
}
