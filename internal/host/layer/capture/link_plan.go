package capture

import (
	"context"
	"slices"
	"strings"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/linux/watch"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/exclude"
)

// linkPlan says what a checkpoint must have for each name whose hard links may differ from the base's. It is immutable.
// A file stays in later plans while it has a name, so that its last one loses its Link.
type linkPlan struct {
	root *plannedDirectory
	// names has the names that show each inode of the layer. The list is empty if all of them are left out.
	names namesByInode
	// excludedNames has the base's excluded names of the files in the overlay's index.
	excludedNames []plannedName
}

type namesByInode map[watch.Inode][]*plannedName

type plannedDirectory struct {
	parent      *plannedDirectory
	directories map[string]*plannedDirectory
	files       map[string]*plannedName
}

// plannedName is one name of a file or symlink. Its content is that of inode, or if that is 0, of base.
type plannedName struct {
	parent *plannedDirectory
	path   string
	link   *tree.Link
	inode  watch.Inode
	// base is a name that the base has for the file, if the layer has no copy of it.
	base snapshot.LinkedName
	// indexEntry is the name of inode in the overlay's index, if it has one.
	indexEntry string
}

var emptyLinkPlan = newLinkPlan()

func newLinkPlan() *linkPlan {
	return &linkPlan{root: newPlannedDirectory(nil), names: namesByInode{}}
}

func newPlannedDirectory(parent *plannedDirectory) *plannedDirectory {
	return &plannedDirectory{parent, map[string]*plannedDirectory{}, map[string]*plannedName{}}
}

func (p *linkPlan) isEmpty() bool { return len(p.names)+len(p.root.files)+len(p.root.directories) == 0 }

func (p *linkPlan) appendPaths(paths []string, inode watch.Inode) []string {
	for _, name := range p.names[inode] {
		paths = append(paths, name.path)
	}
	return paths
}

func (p *linkPlan) addName(name plannedName) {
	name.parent = p.root
	last := name.path
	for {
		first, remainder, isDirectory := strings.Cut(last, "/")
		if !isDirectory {
			break
		}
		if name.parent.directories[first] == nil {
			name.parent.directories[first] = newPlannedDirectory(name.parent)
		}
		name.parent = name.parent.directories[first]
		last = remainder
	}
	name.parent.files[last] = &name
	if name.inode != 0 {
		p.names[name.inode] = append(p.names[name.inode], &name)
	}
}

// addFile plans paths as all names of the file that content describes.
func (p *linkPlan) addFile(content plannedName, paths []string) {
	if content.inode != 0 {
		p.names[content.inode] = nil
	}
	for index, link := range tree.NewLinks(paths) {
		content.path = paths[index]
		content.link = link
		p.addName(content)
	}
}

// linkPlanner makes the plan for one version of the upper tree.
type linkPlanner struct {
	plan  *linkPlan
	index *index
	rules *exclude.Policy
	// moved has the renamed directories by their path in the base.
	moved map[string]directoryVersion
	// upperPaths has the saved names, in the upper directory, of each inode that is to be planned.
	upperPaths map[watch.Inode][]string
	previous   namesByInode
}

func newLinkPlanner(index *index, policy *Policy, previous namesByInode) *linkPlanner {
	p := &linkPlanner{
		plan: newLinkPlan(), index: index, rules: policy.Rules, previous: previous,
		moved: map[string]directoryVersion{}, upperPaths: map[watch.Inode][]string{},
	}
	p.visitDirectory(directoryVersion{node: index.root, lower: lowerRoot})
	return p
}

// listIndexEntries returns the entries of the overlay's index, by the node id of their file in the base.
func listIndexEntries(index *index) map[uint64]*node {
	copies := map[uint64]*node{}
	_, indexDirectory := index.root.findChild(indexName)
	for _, entry := range indexDirectory.getChildren() {
		nodeID, _ := overlay.ParseIndexName(entry.name)
		copies[nodeID] = entry
	}
	return copies
}

func planLinks(
	index *index, policy *Policy, baseFiles map[uint64][]snapshot.LinkedName, previous namesByInode,
) *linkPlan {
	p := newLinkPlanner(index, policy, previous)
	copies := listIndexEntries(index)
	for nodeID, names := range baseFiles {
		p.addBaseFile(names, copies[nodeID])
	}
	for inode, paths := range p.upperPaths {
		p.plan.addFile(plannedName{inode: inode}, paths)
	}
	return p.plan
}

func (p *linkPlanner) visitDirectory(directory directoryVersion) {
	// A graft shows no hard link of the base, and may be a second copy of its directory.
	if isMoved(directory.node) && directory.lower.exists && !directory.node.isInGraft {
		p.moved[directory.lower.path] = directory
	}
	for _, child := range directory.node.children {
		_, wasPlanned := p.previous[child.inode]
		switch {
		case child.name == indexName:
		case child.kind == kindDirectory:
			p.visitDirectory(directory.getChild(child))
		case (child.kind == kindFile || child.kind == kindSymlink) && (wasPlanned || p.index.isLinked(child.inode)):
			p.upperPaths[child.inode] = append(p.upperPaths[child.inode], snapshot.JoinPath(directory.path, child.name))
		}
	}
}

// addBaseFile plans the hard link of the base that has names. copied is its entry in the overlay's index, or nil.
func (p *linkPlanner) addBaseFile(names []snapshot.LinkedName, copied *node) {
	var paths []string
	isUnchanged := copied == nil
	savedNames := make([]snapshot.LinkedName, 0, len(names))
	for _, name := range names {
		path, isShown := p.findName(name.Path)
		isUnchanged = isUnchanged && path == name.Path
		if isShown && !p.rules.IsOmitted(path, false) {
			paths = append(paths, path)
			savedNames = append(savedNames, name)
		} else if path != "" && copied != nil && p.rules.Classify(path, false) == exclude.Excluded {
			excluded := plannedName{path: path, base: name, indexEntry: copied.name}
			p.plan.excludedNames = append(p.plan.excludedNames, excluded)
		}
	}
	switch {
	case isUnchanged:
		// The saved names stay linked to the excluded ones.
		for _, name := range savedNames {
			p.plan.addName(plannedName{path: name.Path, link: name.Entry.Link, base: name})
		}
	case copied == nil:
		p.plan.addFile(plannedName{base: names[0]}, paths)
	default:
		paths = slices.Concat(paths, p.upperPaths[copied.inode])
		p.plan.addFile(plannedName{inode: copied.inode, indexEntry: copied.name}, paths)
		delete(p.upperPaths, copied.inode)
	}
}

// findName returns the path at which the mount shows the base's name basePath, or "" if the upper directory hides it.
// Below an excluded directory it cannot tell. It then returns the path, and isShown is false.
func (p *linkPlanner) findName(basePath string) (path string, isShown bool) {
	directory := directoryVersion{node: p.index.root, lower: lowerRoot}
	remainder := basePath
	for end := len(basePath); len(p.moved) > 0 && end > 0; {
		end = max(strings.LastIndexByte(basePath[:end], '/'), 0)
		if moved, isFound := p.moved[basePath[:end]]; isFound {
			directory = moved
			remainder = basePath[end+1:]
			break
		}
	}
	for {
		name, below, isDirectory := strings.Cut(remainder, "/")
		_, child := directory.node.findChild(name)
		switch {
		case child == nil, isDirectory && child.kind == kindExcluded:
			return snapshot.JoinPath(directory.path, remainder), child == nil
		case !isDirectory || !isCopiedUp(child):
			return "", false
		}
		directory = directory.getChild(child)
		remainder = below
	}
}

// FindBaseFiles returns the paths at which the mount shows the files that the base has at basePaths, which differ if a
// directory was renamed. It leaves out those that the upper directory is known to hide.
func (t *Tracker) FindBaseFiles(ctx context.Context, basePaths []string) (paths []string, err error) {
	if err := t.acquireLock(ctx); err != nil {
		return nil, err
	}
	defer t.releaseLock()
	if err := t.scan(ctx); err != nil {
		return nil, err
	}
	planner := newLinkPlanner(t.index, t.policy, nil)
	for _, basePath := range basePaths {
		if path, _ := planner.findName(basePath); path != "" {
			paths = append(paths, path)
		}
	}
	return paths, nil
}
