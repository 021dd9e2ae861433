package profile

import (
	"slices"

	"github.com/nuvola-labs/tine/internal/snapshot/inode"
)

const (
	ownerHistoryLength = 64
	// An owner is frequent if it has minOwnerJobCount of the recent jobs, and one in ownerShareDivisor of them.
	minOwnerJobCount  = 3
	ownerShareDivisor = 6
)

// ownerHistory has the owners of the recent jobs of a trunk. The kernel's caches are apart for each owner, so filling
// them pays only for an owner that returns.
type ownerHistory struct{ owners []inode.Owner }

func (h *ownerHistory) add(owner inode.Owner) {
	h.owners = append(slices.Delete(h.owners, 0, len(h.owners)/ownerHistoryLength), owner)
}

// listFrequent returns at most maxOwnerCount owners.
func (h *ownerHistory) listFrequent() (frequent []inode.Owner) {
	minCount := max(minOwnerJobCount, len(h.owners)/ownerShareDivisor)
	counts := map[inode.Owner]int{}
	for _, owner := range h.owners {
		counts[owner]++
		if counts[owner] == minCount && len(frequent) < maxOwnerCount {
			frequent = append(frequent, owner)
		}
	}
	return frequent
}
