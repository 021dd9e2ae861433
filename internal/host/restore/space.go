package restore

import (
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/format/tree"
)

const (
	// The staging directory and the journal need fixedBytes and fixedInodeCount, and bytesPerNode besides each path.
	fixedBytes      = 256 << 10
	fixedInodeCount = 16
	bytesPerNode    = 256
	sectorBytes     = 512
)

// deletionSpace is no limit in practice. Deleting a directory of the base takes space for a while.
var deletionSpace = space{byteCount: 1 << 50, inodeCount: 1 << 40}

// space is an amount of the layer's capacity.
type space struct{ byteCount, inodeCount int64 }

func (s space) fitsIn(limit space) bool {
	return s.byteCount <= limit.byteCount && s.inodeCount <= limit.inodeCount
}

// addEntry counts an entry that the layer has, or will have after a copy-up. It serves as verifier.visit.
func (s *space) addEntry(_ string, status *unix.Stat_t) error {
	nameCount := int64(1)
	if getType(status) != tree.Directory {
		nameCount = max(int64(status.Nlink), 1)
	}
	s.byteCount += status.Blocks * sectorBytes / nameCount
	s.inodeCount++
	return nil
}

// getTemporarySpace returns what the restore frees when it ends. The layer may exceed its limits by that much
// meanwhile, so a restore fits whenever its result does, also in a layer that is full.
func (p *plan) getTemporarySpace() space {
	total := space{byteCount: fixedBytes, inodeCount: fixedInodeCount + int64(len(p.listEditedRepositories()))}
	for _, current := range p.nodes {
		total.byteCount += bytesPerNode + 2*int64(len(current.Path))
		if current.action == replaceEntry {
			total.byteCount += current.freed.byteCount
			total.inodeCount += current.freed.inodeCount
		}
		if slices.Contains(lockedNames, path.Base(current.Path)) && p.config.isRepository(path.Dir(current.Path)) {
			total.inodeCount += int64(len(lockNames))
		}
	}
	return total
}

func (c *Config) withExtraSpace(extra space, run func() error) error {
	return c.Layer.WithExtraSpace(extra.byteCount, extra.inodeCount, run)
}
