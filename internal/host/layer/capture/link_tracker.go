package capture

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// indexName is the child of the root node that stands for overlay.IndexDirectory. No file can have this name.
// It sorts late, so a capture reads a file by its name in the upper directory if it has one.
const indexName = "\xff\x00index"

// getLayerPath returns the path in the layer of the node at path.
func getLayerPath(path string) string {
	if remainder, isIndexed := strings.CutPrefix(path, indexName); isIndexed {
		return overlay.IndexDirectory + remainder
	}
	return overlay.UpperDirectory + "/" + path
}

// selectIndexEntries drops the kernel's temporary files from the names in the overlay's index.
func selectIndexEntries(names []string) []string {
	return slices.DeleteFunc(names, func(name string) bool {
		_, isEntry := overlay.ParseIndexName(name)
		return !isEntry
	})
}

// examineIndex returns root with the present state of the overlay's index as its child.
// previous is the last version of root.
func (s *scanner) examineIndex(at position, root, previous *node) (*node, error) {
	_, known := previous.findChild(indexName)
	at.name = overlay.IndexDirectory
	at.path = indexName
	at.depth = 1
	directory, err := s.examineDirectory(at, known)
	if _, present := root.findChild(indexName); err != nil || directory == present {
		return root, err
	}
	merged := *root
	merged.children = mergeChildren(root, []string{indexName}, []*node{directory})
	if previous != nil && previous.attributes == merged.attributes && previous.scope.Equal(merged.scope) &&
		slices.Equal(previous.children, merged.children) {
		return previous, nil
	}
	return &merged, nil
}

// linkTracker follows the hard links of a mount. The tracker's lock guards it.
//
// The upper directory shows only some names of a file. The others are the base's, in directories that the job may have
// renamed or never entered. They have the base's content, or that of an entry of the overlay's index.
type linkTracker struct {
	// root and policy are the versions that plan describes.
	root   *node
	policy *Policy
	plan   *linkPlan
	// baseFiles has, by node id, each hard link of the base of which the layer has ever hidden or moved a name.
	// That includes every file in the overlay's index, because a copy-up hides the name by which it was made.
	baseFiles map[uint64][]snapshot.LinkedName
}

func newLinkTracker() linkTracker {
	return linkTracker{plan: emptyLinkPlan, baseFiles: map[uint64][]snapshot.LinkedName{}}
}

// addIndexedFiles searches the whole base for the names of the files in the overlay's index. The name by which a file
// was copied up does not lead to the others if its directory is corrupt. It must precede the first update.
func (l *linkTracker) addIndexedFiles(ctx context.Context, index *index, policy *Policy) error {
	copies := listIndexEntries(index)
	if len(copies) == 0 {
		return nil
	}
	return policy.Reader.VisitLinks(ctx, &policy.Base, "", func(path string, entry *tree.Entry) error {
		if nodeID := policy.GetNodeID(entry); copies[nodeID] != nil {
			l.baseFiles[nodeID] = append(l.baseFiles[nodeID], snapshot.LinkedName{Path: path, Entry: entry})
		}
		return nil
	})
}

// update makes plan describe the version in index. It costs the difference unless some link has a new set of names.
func (l *linkTracker) update(ctx context.Context, index *index, policy *Policy, reader *snapshot.Reader) error {
	finder := linkFinder{linkTracker: l, index: index, reader: reader, base: policy.Base, getNodeID: policy.GetNodeID}
	if err := finder.compareDirectories(ctx, l.root, directoryVersion{node: index.root, lower: lowerRoot}); err != nil {
		return err
	}
	files, err := reader.ListLinkedNames(ctx, policy.Base, finder.newNames)
	if err != nil {
		return err
	}
	for _, names := range files {
		l.baseFiles[policy.GetNodeID(names[0].Entry)] = names
	}
	if finder.isChanged || (policy != l.policy && !l.plan.isEmpty()) {
		l.plan = planLinks(index, policy, l.baseFiles, l.plan.names)
	}
	l.root = index.root
	l.policy = policy
	return nil
}

// coverCommitted returns plan, with every file of the committed plan that still has a name. A scan that raced with a
// rename may have seen none of its names, so that the plans since then lack it.
func (l *linkTracker) coverCommitted(index *index, committed *linkPlan) *linkPlan {
	if committed == l.plan {
		return l.plan
	}
	for inode := range committed.names {
		_, isPlanned := l.plan.names[inode]
		if _, isPresent := index.locations[inode]; isPresent && !isPlanned {
			planned := maps.Clone(l.plan.names)
			maps.Copy(planned, committed.names)
			l.plan = planLinks(index, l.policy, l.baseFiles, planned)
			break
		}
	}
	return l.plan
}

// linkFinder looks for changes to the names of hard links between two versions of the upper tree.
type linkFinder struct {
	*linkTracker
	index     *index
	reader    *snapshot.Reader
	base      tree.Entry
	getNodeID func(*tree.Entry) uint64
	isChanged bool
	// newNames belong to hard links of the base that are not in baseFiles yet.
	newNames []snapshot.LinkedName
}

func (f *linkFinder) compareDirectories(ctx context.Context, before *node, after directoryVersion) (err error) {
	var lower *tree.Entry
	if after.lower.exists && f.base.HasLinks() && before != after.node {
		lower, err = f.reader.ResolvePath(ctx, f.base, after.lower.path)
		if err != nil {
			return err
		}
	}
	pairChildren(before, after.node, func(name string, oldChild, newChild *node) {
		if err != nil {
			return
		}
		if !isSameFile(oldChild, newChild) {
			f.isChanged = f.isChanged || after.path == indexName || f.wasPlanned(oldChild) ||
				f.isLinkedOrMoved(newChild)
			if lower != nil && lower.Ref.HasLinks && (oldChild != nil || !isCopiedUp(newChild)) {
				err = f.findHiddenLinks(ctx, lower.Ref, after.lower.path, name)
			}
			oldChild = nil
		}
		if err == nil && newChild.isDirectory() {
			err = f.compareDirectories(ctx, oldChild, after.getChild(newChild))
		}
	})
	return err
}

// isSameFile reports whether two nodes of one name differ at most in content and metadata.
func isSameFile(before, after *node) bool {
	return before != nil && after != nil && before.kind == after.kind && before.inode == after.inode &&
		(before.kind != kindDirectory || (before.link == after.link && before.isOpaque == after.isOpaque))
}

func (f *linkFinder) wasPlanned(removed *node) bool {
	if removed == nil || f.plan.isEmpty() {
		return false
	}
	_, isPlanned := f.plan.names[removed.inode]
	return isPlanned || isMoved(removed) || slices.ContainsFunc(removed.children, f.wasPlanned)
}

func (f *linkFinder) isLinkedOrMoved(added *node) bool {
	if added.isDirectory() {
		return isMoved(added) && len(f.baseFiles) > 0
	}
	return added != nil && f.index.isLinked(added.inode)
}

// isMoved reports whether directory shows a directory of the base that had another name.
func isMoved(directory *node) bool { return directory.isDirectory() && directory.link != "" }

// findHiddenLinks finds the hard links at or below name in the base's directory at path.
func (f *linkFinder) findHiddenLinks(ctx context.Context, directory tree.Ref, path, name string) error {
	entry, err := f.reader.Lookup(ctx, directory, name)
	if entry == nil {
		return err
	}
	return f.reader.VisitLinks(ctx, entry, snapshot.JoinPath(path, name), func(path string, entry *tree.Entry) error {
		f.isChanged = true
		if f.baseFiles[f.getNodeID(entry)] == nil {
			f.newNames = append(f.newNames, snapshot.LinkedName{Path: path, Entry: entry})
		}
		return nil
	})
}

// resolveIndexPaths replaces the paths in the overlay's index, in the form of ChangedSince, by their files' names.
func (t *Tracker) resolveIndexPaths(ctx context.Context, paths []string) ([]string, error) {
	var resolved []string
	for _, path := range paths {
		name, isIndexed := strings.CutPrefix(path, indexName)
		if !isIndexed {
			resolved = append(resolved, path)
			continue
		}
		if t.links.root != t.index.root {
			if err := t.links.update(ctx, t.index, t.policy, t.policy.Reader); err != nil {
				return nil, err
			}
		}
		_, directory := t.index.root.findChild(indexName)
		entries := directory.getChildren()
		if name != "/" {
			_, entry := directory.findChild(strings.TrimPrefix(name, "/"))
			entries = []*node{entry}
		}
		for _, entry := range entries {
			if entry != nil {
				resolved = t.links.plan.appendPaths(resolved, entry.inode)
			}
		}
	}
	return resolved, nil
}
