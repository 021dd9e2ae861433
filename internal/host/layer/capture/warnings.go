package capture

import (
	"github.com/nuvola-labs/tine/internal/format/metadata"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// ListWarnings names the metadata in the layer that no checkpoint saves, whether or not it changed in this capture.
func (c *Capture) ListWarnings() []string {
	var report metadata.Report
	for _, kind := range metadata.Kinds {
		if c.root.getTotalLoss()&kind != 0 {
			report.AddLoss(c.root.findLoss("", kind), kind)
		}
	}
	// setxattr changes a hard link that is already in the overlay's index without adding its
	// name to the upper directory.
	if _, directory := c.root.findChild(indexName); directory != nil && directory.childLoss != 0 {
		for _, entry := range directory.children {
			if names := c.links.names[entry.inode]; len(names) > 0 {
				report.AddLoss(names[0].path, entry.loss)
			}
		}
	}
	return report.FormatWarnings()
}

// getTotalLoss returns what a checkpoint omits of n and the entries below it.
func (n *node) getTotalLoss() metadata.Loss {
	if n == nil || n.name == indexName || n.isResidue {
		return 0
	}
	return n.loss | n.childLoss
}

func sumLosses(children []*node) (loss metadata.Loss) {
	for _, child := range children {
		loss |= child.getTotalLoss()
	}
	return loss
}

// findLoss returns the path of the first entry with that kind of loss at or below n, whose own path is path.
func (n *node) findLoss(path string, kind metadata.Loss) string {
	for _, child := range n.children {
		if n.loss&kind == 0 && child.getTotalLoss()&kind != 0 {
			return child.findLoss(snapshot.JoinPath(path, child.name), kind)
		}
	}
	return path
}
