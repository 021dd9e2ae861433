package capture

import (
	"slices"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/linux/watch"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// location is a node with the inode of its directory, which is 0 for the root.
type location struct {
	parent watch.Inode
	node   *node
}

// index is the latest version of the upper tree, with its nodes by inode.
type index struct {
	root *node
	// locations has several values for hard links, and for a directory that moved during a scan.
	locations map[watch.Inode]locationSet
	// watched has the files that every scan examines, because they can change with no event.
	watched map[location]struct{}
	// excluded has the nodes at or below which a checkpoint can differ from the mount because of the policy.
	excluded map[location]struct{}
	// replacements has the directories that are opaque or redirected. If ext4 rejects the rename of one with ENOTEMPTY,
	// it undoes a whiteout, which changes the parent's mtime with no event.
	replacements map[location]struct{}
}

func newIndex(root *node) *index {
	created := &index{
		locations: map[watch.Inode]locationSet{}, watched: map[location]struct{}{}, excluded: map[location]struct{}{},
		replacements: map[location]struct{}{},
	}
	created.setRoot(root)
	return created
}

// setRoot moves the index to another version, at the cost of the difference.
func (x *index) setRoot(root *node) {
	x.replaceNode(0, x.root, root)
	x.root = root
}

func (x *index) replaceNode(parent watch.Inode, before, after *node) {
	if before == after {
		return
	}
	if before != nil && after != nil && before.inode != after.inode {
		x.replaceNode(parent, before, nil)
		before = nil
	}
	var inode watch.Inode
	if before != nil {
		inode = before.inode
		x.removeLocation(location{parent, before})
	}
	if after != nil {
		inode = after.inode
		x.addLocation(location{parent, after})
	}
	pairChildren(before, after, func(_ string, before, after *node) { x.replaceNode(inode, before, after) })
}

func (x *index) addLocation(added location) {
	if added.node.kind == kindHidden {
		return // Whiteouts share one inode, and only an event on the name can change one.
	}
	locations := x.locations[added.node.inode]
	locations.add(added)
	x.locations[added.node.inode] = locations
	if added.node.isOpen || added.node.isUnsettled {
		x.watched[added] = struct{}{}
	}
	if added.node.kind == kindExcluded || added.node.isReclassified || added.node.isResidue {
		x.excluded[added] = struct{}{}
	}
	if added.node.getType() == tree.Directory && !isCopiedUp(added.node) {
		x.replacements[added] = struct{}{}
	}
}

func (x *index) removeLocation(removed location) {
	locations := x.locations[removed.node.inode]
	isLeft := locations.remove(removed)
	if locations.countDistinct() == 0 {
		delete(x.locations, removed.node.inode)
	} else {
		x.locations[removed.node.inode] = locations
	}
	// A directory that moved is added at its new location before or after it is removed at the old one.
	if !isLeft {
		delete(x.watched, removed)
		delete(x.excluded, removed)
		delete(x.replacements, removed)
	}
}

// isLinked reports whether the file or symlink inode has several names in the layer.
func (x *index) isLinked(inode watch.Inode) bool {
	locations := x.locations[inode]
	return locations.countDistinct() > 1
}

func (x *index) findDirectory(inode watch.Inode) (location, bool) {
	locations := x.locations[inode]
	for candidate := range locations.listAll {
		if candidate.node.isDirectory() {
			return candidate, true
		}
	}
	return location{}, false
}

// getPath returns the path of a location, and whether the base shows through all of its ancestors under that path.
func (x *index) getPath(current location) (path string, isMerged bool) {
	isMerged = true
	var names []string
	// The bound ends a cycle, which a scan that raced with renames can leave until the next one.
	for current.parent != 0 && len(names) <= maxDepth {
		names = append(names, current.node.name)
		current, _ = x.findDirectory(current.parent)
		if current.node != nil {
			isMerged = isMerged && !current.node.isOpaque && current.node.link == ""
		}
	}
	for _, name := range slices.Backward(names) {
		path = snapshot.JoinPath(path, name)
	}
	return path, isMerged
}

func (x *index) listPaths(locations map[location]struct{}) []string {
	paths := make([]string, 0, len(locations))
	for current := range locations {
		path, _ := x.getPath(current)
		if current.node.mode&unix.S_IFMT == unix.S_IFDIR {
			path += "/"
		}
		paths = append(paths, path)
	}
	slices.Sort(paths)
	return paths
}

// candidates has, by directory, the names that a scan must examine. It includes the way to each from the root.
type candidates map[watch.Inode]map[string]struct{}

func (x *index) findCandidates(hints *watch.Hints, checksRenames bool) candidates {
	found := candidates{}
	var addInode func(inode watch.Inode)
	addName := func(directory watch.Inode, name string) {
		if found[directory] == nil {
			found[directory] = map[string]struct{}{}
			addInode(directory)
		}
		found[directory][name] = struct{}{}
	}
	addInode = func(inode watch.Inode) {
		locations := x.locations[inode]
		for current := range locations.listAll {
			addName(current.parent, current.node.name)
		}
	}
	for directory, names := range hints.Entries {
		for name := range names {
			addName(directory, name)
		}
	}
	for inode := range hints.Inodes {
		addInode(inode)
	}
	for inode := range hints.NewDirectories {
		addInode(inode)
	}
	watchedInodes := map[watch.Inode]struct{}{}
	for current := range x.watched {
		watchedInodes[current.node.inode] = struct{}{}
	}
	if checksRenames {
		for current := range x.replacements {
			watchedInodes[current.parent] = struct{}{}
		}
	}
	for inode := range watchedInodes {
		addInode(inode)
	}
	return found
}
