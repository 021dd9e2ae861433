package restore

import (
	"cmp"
	"path"
	"slices"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
)

// maxLentInodeCount bounds the inodes that a layer's own volume adds to its free ones during a restore.
const maxLentInodeCount = 1024

// copyCounter adds up the space that copy-ups take in the layer. A copy-up also creates the directories above its file.
// Each of those counts once, even if the layer has it.
type copyCounter struct {
	space
	// fileCounts has the number of counted files at or below each path.
	fileCounts map[string]int64
}

func newCopyCounter() *copyCounter { return &copyCounter{fileCounts: map[string]int64{}} }

func (c *copyCounter) hasFile(entryPath string) bool { return c.fileCounts[entryPath] > 0 }

func (c *copyCounter) addFile(entryPath string, entry *tree.Entry) {
	c.byteCount += int64(entry.Ref.Size)
	for ; entryPath != "."; entryPath = path.Dir(entryPath) {
		if c.fileCounts[entryPath] == 0 {
			c.byteCount += blockBytes
			c.inodeCount++
		}
		c.fileCounts[entryPath]++
	}
}

// removeFile undoes addFile.
func (c *copyCounter) removeFile(entryPath string, entry *tree.Entry) {
	c.byteCount -= int64(entry.Ref.Size)
	for ; entryPath != "."; entryPath = path.Dir(entryPath) {
		c.fileCounts[entryPath]--
		if c.fileCounts[entryPath] == 0 {
			delete(c.fileCounts, entryPath)
			c.byteCount -= blockBytes
			c.inodeCount--
		}
	}
}

// addStagedEntry adds a restored entry to p.staged, unless it is in a graft.
func (p *plan) addStagedEntry(entryPath string, entry *tree.Entry) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for ; entryPath != "."; entryPath = path.Dir(entryPath) {
		if _, isGraft := p.graftIndexes[entryPath]; isGraft {
			return
		}
	}
	p.staged.inodeCount++
	if entry.Link != nil {
		p.stagedLinkCount++
	}
	p.staged.byteCount += blockBytes
	if entry.Type == tree.File {
		holeBytes := int64(entry.Ref.Summary.HoleBlockCount) * tree.BlockSize // A restore does not write holes.
		p.staged.byteCount += max(int64(entry.Ref.Size)-holeBytes, 0)
	}
}

// getSpareSpace returns what copies for new mtimes may take: half of what the restored files leave, up to
// p.maxCopyBytes. A failed restore cannot undo a copy-up, so the other half is the job's in any case.
func (p *plan) getSpareSpace() (space, error) {
	freeBytes, freeInodeCount, err := p.config.Layer.GetFreeSpace()
	// A layer with its own volume can exceed its limit on bytes during a restore, but not that on inodes.
	freeBytes -= max(p.staged.byteCount-p.getTemporarySpace().byteCount, 0)
	freeInodeCount -= p.staged.inodeCount
	return space{byteCount: min(max(freeBytes, 0)/2, p.maxCopyBytes), inodeCount: max(freeInodeCount, 0) / 2}, err
}

// checkInodeCount rejects a restore whose new entries cannot fit. The limit of a layer in the shared volume is enforced
// by periodic walks, so such a restore could overshoot it, and thereby make the mount read-only.
func (p *plan) checkInodeCount() error {
	createdCount := p.staged.inodeCount - p.stagedLinkCount
	neededCount := createdCount - p.getTemporarySpace().inodeCount - maxLentInodeCount
	if neededCount <= 0 { // GetFreeSpace may walk the layer.
		return nil
	}
	_, freeCount, err := p.config.Layer.GetFreeSpace()
	if err != nil || neededCount <= freeCount {
		return err
	}
	largest := slices.MaxFunc(p.nodes, func(a, b *node) int { return cmp.Compare(a.createdCount, b.createdCount) })
	return errcode.NoSpace.Errorf("nothing was restored: the restore creates %d files and directories, %d of them "+
		"at or below %q, and the layer has room for %d; fork the checkpoint instead",
		createdCount, largest.createdCount, largest.Path, max(freeCount, 0))
}
