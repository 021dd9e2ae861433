package capture

import (
	"cmp"
	"slices"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// A checkpoint, a status and git's hook each hold the whole path of every entry that they report. These limits keep
// that in proportion to the number of entries, whatever a job creates.
const (
	maxDepth = tree.MaxDepth
	// The paths of a layer may total maxAveragePathBytes for each entry, plus maxExtraPathBytes.
	maxAveragePathBytes = 512
	maxExtraPathBytes   = 128 << 20
	// maxReportedPathBytes is where a path that is kept only for messages stops growing.
	maxReportedPathBytes = 200
)

// treeSize measures the entries below a directory.
type treeSize struct {
	// pathBytes sums the lengths of their paths, relative to the directory.
	nameCount, pathBytes int64
	// height is the number of levels of directories among them.
	height int64
}

func measureChildren(children []*node) (size treeSize) {
	for _, child := range children {
		nameCount := 1 + child.below.nameCount
		size.nameCount += nameCount
		size.pathBytes += child.below.pathBytes + nameCount*int64(len(child.name)+1)
		if child.isDirectory() {
			size.height = max(size.height, child.below.height+1)
		}
	}
	return size
}

// checkLimits examines the whole tree, because a scan does not descend into a directory that has only moved.
func (t *Tracker) checkLimits(root *node) error {
	switch size := root.below; {
	case size.height > maxDepth:
		return newDepthError(root.findLargestPath(func(size treeSize) int64 { return size.height }))
	case size.nameCount > t.config.MaxNameCount:
		return t.newNameCountError()
	case size.pathBytes > size.nameCount*maxAveragePathBytes+maxExtraPathBytes:
		return errcode.LimitExceeded.Errorf("the paths of the mount's %d changed entries total %d bytes; "+
			"the limit is %d for each, plus %d; move or delete the tree at %.200q...",
			size.nameCount, size.pathBytes, maxAveragePathBytes, maxExtraPathBytes,
			root.findLargestPath(func(size treeSize) int64 { return size.pathBytes }))
	}
	return nil
}

// findLargestPath returns the start of the path that follows the child with the largest measure in each directory.
func (n *node) findLargestPath(getMeasure func(treeSize) int64) (path string) {
	for len(n.children) > 0 && len(path) < maxReportedPathBytes {
		n = slices.MaxFunc(n.children, func(a, b *node) int {
			return cmp.Compare(getMeasure(a.below), getMeasure(b.below))
		})
		path = snapshot.JoinPath(path, n.name)
	}
	return path
}

func newDepthError(path string) error {
	return errcode.LimitExceeded.Errorf(
		"%.200q... is nested deeper than %d directories; move or delete it", path, maxDepth)
}

func (t *Tracker) newNameCountError() error {
	return errcode.LimitExceeded.Errorf(
		"the mount has more than %d changed names, counting each hard link; delete or exclude some",
		t.config.MaxNameCount)
}
