package gateway

import (
	"context"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// checkNoOtherFencedMount fails if a host has a fenced mount of a workspace called name, other than selected.
//
// A restored catalog lacks the mounts that are newer than its backup, so only their hosts know them.
func (f *fleet) checkNoOtherFencedMount(ctx context.Context, name string, selected *controlv1.Route) error {
	mountID := selected.GetMountId()
	for h := range f.findFencedMounts(name, mountID) {
		f.pollHost(ctx, h) // The caller may just have discarded that mount.
	}
	for h, fencedID := range f.findFencedMounts(name, mountID) {
		return errcode.InvalidArgument.Errorf(
			"the name %q has several mounts; give one of the ids %s:%s and %s:%s (fenced)",
			name, selected.GetHostName(), mountID, h.name, fencedID)
	}
	return nil
}

// findFencedMounts returns the id of one such mount for each host whose last status has any.
func (f *fleet) findFencedMounts(name, ignoredID string) map[*host]string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	found := map[*host]string{}
	for _, h := range f.hosts {
		for _, fenced := range h.status.GetPlacement().GetFencedMounts() {
			if fenced.GetWorkspace() == name && fenced.GetMountId() != ignoredID {
				found[h] = fenced.GetMountId()
			}
		}
	}
	return found
}
