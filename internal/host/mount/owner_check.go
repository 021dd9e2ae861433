package mount

import (
	"math"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/linux/caller"
)

// CheckOwner fails unless identity may have a mount whose files belong to uid and gid.
func CheckOwner(identity caller.Identity, uid, gid uint32) error {
	if !identity.IsRoot() && (uid != identity.UID || !identity.IsMember(gid)) {
		return errcode.PermissionDenied.Errorf(
			"only root may mount for another user or group, but uid %d asked for %d:%d", identity.UID, uid, gid)
	}
	if uid == math.MaxUint32 || gid == math.MaxUint32 {
		return errcode.InvalidArgument.Errorf("%d is not a valid uid or gid", uint32(math.MaxUint32))
	}
	return nil
}
