package mount

import (
	"github.com/nuvola-labs/tine/internal/host/layer"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs"
)

// getLower describes the mount's base for its layer.
func (m *Mount) getLower() layer.Lower {
	var lower layer.Lower
	lower.Path = m.lowerPath
	lower.EmptyPath = m.manager.Lower.GetEmptyPath()
	lower.HasLinks = m.base.HasLinks()
	lower.IsVolatile = m.record.OwnerProcess != nil // Its caller has asked for a discard, which any reboot brings.
	lower.LoadLinks = m.loadLinks
	return lower
}

func (m *Mount) getCapturePolicy() layer.CapturePolicy {
	return layer.CapturePolicy{
		Rules: m.excluded, Reader: m.manager.Reader, Base: *m.base, Views: m.views, Owner: m.record.Owner,
		GetNodeID: lowerfs.NewNodeIDFunc(*m.base, m.record.Owner.UID, m.record.Owner.GID),
	}
}
