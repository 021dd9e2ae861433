package layer

import (
	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/host/layer/writers/gate"
)

// sharedSpareInodeCount exceeds the threads that jobs create files with, each of which can take a lent inode.
const sharedSpareInodeCount = 128

// holdNeighbourOpens stops each thread in the shared volume's other overlays at its next open, which follows its
// creation of a file. It finds them in the mount table, because two layers must not wait for each other's mountMutex.
func (l *Layer) holdNeighbourOpens() (admit func()) {
	table, err := overlay.ReadTable()
	if err != nil || !l.isShared() {
		return func() {}
	}
	var roots []int
	for _, other := range l.manager.listOpenLayers() {
		if other == l || !other.isShared() {
			continue
		}
		if mount := table.Find(other.getOverlayName()); mount != nil {
			defer mount.Close()
			roots = append(roots, mount.GetDescriptor())
		}
	}
	return gate.HoldOpens(roots...)
}
