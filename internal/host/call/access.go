package call

import (
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/access"
)

// CanSeeMount reports whether the caller may learn that a mount of workspace exists.
func (c *Call) CanSeeMount(workspace string) bool {
	return access.IsAllowed(c.Grant, access.Read, workspace)
}

// CheckMountAccess fails unless the caller may use a mount of workspace. A token's right to a writable mount follows
// from its patterns alone: with the right to write, it could take the workspace from any owner. A read-only mount
// belongs to the token in requestID, which is that of the call that made it, since tokens can share a uid.
func (c *Call) CheckMountAccess(workspace string, ownerUID uint32, isReadOnly bool, requestID string) error {
	if c.Grant != nil && !isReadOnly {
		return access.Check(c.Grant, c.Mode, workspace)
	}
	if c.Grant != nil && access.ParseTokenID(requestID) != c.Grant.GetTokenId() {
		return errcode.PermissionDenied.Errorf(
			"this read-only mount of %q was not made with this token, so the token may not use it", workspace)
	}
	if !c.Identity.IsRoot() && c.Identity.UID != ownerUID {
		return errcode.PermissionDenied.Errorf(
			"the mount of %q belongs to uid %d: only that user and root may use it", workspace, ownerUID)
	}
	return nil
}
