package capture

import (
	"slices"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/linux/watch"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// maxSourceCount bounds the hints of one capture, each of which can cost the build a lookup.
const maxSourceCount = 256

// directoryVersion is an upper directory in one version of the tree. Its node is nil if it is only in the base.
type directoryVersion struct {
	node  *node
	path  string
	lower lowerDirectory
	// isUnfiltered marks an origin that is read from the base, to which the policy has not been applied.
	isUnfiltered bool
}

func (d directoryVersion) getChild(child *node) directoryVersion {
	return directoryVersion{
		node:  child,
		path:  snapshot.JoinPath(d.path, child.name),
		lower: d.lower.resolveChild(child),
	}
}

// canPrecede reports whether the head's copy of d can be the origin of target.
func (d directoryVersion) canPrecede(target directoryVersion) bool {
	return d.lower == target.lower && d.node.scope.Equal(target.node.scope)
}

// changedFile is a regular file whose content a capture provides.
type changedFile struct {
	node *node
	path string
}

// differ turns two versions of the upper tree into changes.
//
// A directory shows its upper entries over its lower directory. So two versions of one directory that have the same
// scope differ by their upper entries alone, and one can be the origin of the other.
type differ struct {
	committed, current  directoryVersion
	openFile            func(changedFile) (snapshot.Content, error)
	listOmissions       func(directoryVersion) ([]snapshot.Change, error)
	policy              *Policy
	isLinked            func(watch.Inode) bool
	isBaseCopy          func(path string) (bool, error)
	listHeadDirectories func(basePath string) ([]string, error)
	// err is the first error of those two.
	err error
	// files has one name of each changed file. linkedFiles has those of them with several names.
	files         []changedFile
	linkedFiles   map[signature]changedFile
	changedInodes []watch.Inode
	// sources becomes snapshot.Change.Sources.
	sources []snapshot.Origin
	// movedDirectories has the committed directories that were moved or deleted. It is filled on first use.
	movedDirectories map[watch.Inode]directoryVersion
}

// diffRoots returns nil if the versions are equivalent. With no committed node, the result is relative to the base.
func (d *differ) diffRoots() *snapshot.Change {
	origin := snapshot.Origin{}
	if d.committed.node == nil {
		origin.Kind = snapshot.FromBase
		d.committed.isUnfiltered = true
	}
	change, isChanged := d.diffDirectory(d.committed, d.current, origin)
	if !isChanged {
		return nil
	}
	change.Name = ""
	change.Sources = d.sources
	return &change
}

func (p *Policy) newChange(source *node, entryType tree.Type) snapshot.Change {
	return snapshot.Change{
		Name: source.name, Type: entryType, Mode: source.mode & tree.ModeMask, Size: source.size,
		ModTime: p.getStoredTime(source),
	}
}

// getStoredTime returns the mtime that a checkpoint saves. A write during a restore can hit one of its live mtimes by
// chance. That write sets the ctime to the same value, which a restore does not.
func (p *Policy) getStoredTime(source *node) tree.Timestamp {
	if source.changeTime == source.modTime.Time().UnixNano() {
		return source.modTime
	}
	return p.Views.GetStoredTime(source.modTime)
}

func (d *differ) diffDirectory(
	before, after directoryVersion, origin snapshot.Origin,
) (change snapshot.Change, isChanged bool) {
	var changes []snapshot.Change
	pairChildren(before.node, after.node, func(name string, oldChild, newChild *node) {
		if change, isChanged := d.diffEntry(before, after, oldChild.hideResidue(), newChild.hideResidue()); isChanged {
			change.Name = name
			changes = append(changes, change)
			if change.Deleted || (!newChild.isDirectory() && d.isLinked(newChild.inode)) {
				d.addSource(before, after, name, oldChild != nil)
			}
		}
	})
	change = d.policy.newChange(after.node, tree.Directory)
	change.Origin = origin
	listOmissions := d.listOmissions
	change.List = func() ([]snapshot.Change, error) {
		if !before.isUnfiltered {
			return slices.Clone(changes), nil
		}
		omissions, err := listOmissions(after)
		return append(omissions, changes...), err
	}
	return change, len(changes) > 0 || origin.Kind != snapshot.FromParent || before.node == nil ||
		before.node.mode != after.node.mode || before.node.modTime != after.node.modTime
}

// addSource records that what a directory had under name may have another name now.
func (d *differ) addSource(before, after directoryVersion, name string, wasInLayer bool) {
	switch {
	case len(d.sources) == maxSourceCount:
	case wasInLayer:
		d.sources = append(d.sources, snapshot.Origin{
			Kind: snapshot.FromHead,
			Path: snapshot.JoinPath(before.path, name),
		})
	case after.lower.exists:
		d.sources = append(d.sources, snapshot.Origin{Kind: snapshot.FromBase, Path: after.lower.join(name).path})
	}
}

func (d *differ) diffEntry(
	oldParent, newParent directoryVersion, before, after *node,
) (change snapshot.Change, isChanged bool) {
	switch {
	case after == nil || after.kind == kindHidden:
		// The overlay leaves a whiteout wherever the lower directory has the name, so removal never uncovers an entry.
		if before == nil {
			return snapshot.Change{Deleted: true}, newParent.lower.exists
		}
		return snapshot.Change{Deleted: true}, before.kind != kindHidden
	case after.kind == kindExcluded:
		isUnchanged := before != nil && before.kind == kindExcluded && before.getType() == after.getType()
		change = snapshot.Change{IsExcluded: true, Type: after.getType()}
		if before == nil {
			change.Origin, change.HeadDirectories = d.findExcludedOrigin(newParent, after)
		}
		return change, !isUnchanged
	case after.kind == kindDirectory:
		target := newParent.getChild(after)
		source, origin := d.findOrigin(oldParent, before, target)
		return d.diffDirectory(source, target, origin)
	case before != nil && before.kind == after.kind && before.signature == after.signature &&
		before.link == after.link:
		return snapshot.Change{}, false
	}
	d.changedInodes = append(d.changedInodes, after.inode)
	file := changedFile{after, snapshot.JoinPath(newParent.path, after.name)}
	if first, isKnown := d.linkedFiles[after.signature]; isKnown {
		file = first
	} else if after.kind == kindFile {
		d.files = append(d.files, file)
		if d.isLinked(after.inode) {
			d.linkedFiles[after.signature] = file
		}
	}
	return d.policy.newLeafChange(file, d.openFile), true
}

// newStoredFileChange returns the change of a file with the content of origin, but for its name.
func (p *Policy) newStoredFileChange(file *node, origin snapshot.Origin) snapshot.Change {
	change := p.newChange(file, tree.File)
	change.Origin = origin
	change.HasOriginContent = true
	return change
}

// newLeafChange returns the change of a file or symlink, but for its name.
func (p *Policy) newLeafChange(file changedFile, openFile func(changedFile) (snapshot.Content, error)) snapshot.Change {
	change := p.newChange(file.node, file.node.getType())
	if file.node.kind == kindSymlink {
		change.Open = snapshot.OpenBytes([]byte(file.node.link))
	} else {
		change.Open = func() (snapshot.Content, error) { return openFile(file) }
	}
	return change
}

// findOrigin chooses what target is described relative to. The node before had its name in the parent's origin.
func (d *differ) findOrigin(
	oldParent directoryVersion, before *node, target directoryVersion,
) (directoryVersion, snapshot.Origin) {
	if before.isDirectory() && before.inode == target.node.inode {
		if source := oldParent.getChild(before); source.canPrecede(target) {
			return source, snapshot.Origin{}
		}
	}
	if source, isFound := d.findMovedDirectory(target.node.inode); isFound && source.canPrecede(target) {
		source.node = invalidateGitFiles(source.node)
		return source, snapshot.Origin{Kind: snapshot.FromHead, Path: source.path}
	}
	source := directoryVersion{lower: target.lower}
	switch {
	case !target.lower.exists:
		return source, snapshot.Origin{Kind: snapshot.FromNothing}
	case before == nil && target.lower == oldParent.lower.join(target.node.name):
		// The first copy-up: the parent's origin still has the base's directory.
		source.isUnfiltered = oldParent.isUnfiltered
		return source, snapshot.Origin{}
	default:
		source.isUnfiltered = true
		// On a full layer the kernel can fail to mark a new directory as opaque. Only a redirect proves a lower one.
		return source, snapshot.Origin{
			Kind: snapshot.FromBase, Path: target.lower.path, MayBeMissing: !isMoved(target.node),
		}
	}
}

func (d *differ) findMovedDirectory(inode watch.Inode) (directoryVersion, bool) {
	if d.movedDirectories == nil {
		d.movedDirectories = map[watch.Inode]directoryVersion{}
		d.collectMovedDirectories(d.committed, d.current.node)
	}
	source, isFound := d.movedDirectories[inode]
	return source, isFound
}

func (d *differ) collectMovedDirectories(directory directoryVersion, current *node) {
	pairChildren(directory.node, current, func(_ string, before, after *node) {
		if !before.hideResidue().isDirectory() {
			return
		}
		child := directory.getChild(before)
		if !after.hideResidue().isDirectory() || after.inode != before.inode {
			d.movedDirectories[before.inode] = child
			after = nil
		}
		d.collectMovedDirectories(child, after)
	})
}
