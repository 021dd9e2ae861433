package capture

import (
	"errors"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/format/metadata"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/linux/watch"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/exclude"
)

type nodeKind uint8

const (
	kindFile nodeKind = iota + 1
	kindDirectory
	kindSymlink
	// kindHidden is a whiteout, socket, FIFO, device or transient file. It is not saved, and it hides the base's entry.
	kindHidden
	// kindExcluded is left as the head has it.
	kindExcluded
)

// signature identifies one version of a file. It is only ever compared for equality.
type signature struct {
	inode watch.Inode
	mode  uint32
	size  int64
	// changeTime is in nanoseconds.
	changeTime int64
	modTime    tree.Timestamp
}

func newSignature(inode watch.Inode, stat *unix.Stat_t) signature {
	return signature{
		inode: inode, mode: stat.Mode, size: stat.Size, changeTime: stat.Ctim.Nano(),
		modTime: tree.Timestamp{Seconds: stat.Mtim.Sec, Nanoseconds: uint32(stat.Mtim.Nsec)},
	}
}

// readSignature returns the signature of an open file or directory, and fills stat.
func readSignature(descriptor int, stat *unix.Stat_t) (signature, error) {
	inode, inodeErr := watch.ReadInode(descriptor, "")
	statErr := unix.Fstat(descriptor, stat)
	return newSignature(inode, stat), errors.Join(inodeErr, statErr)
}

// attributes is the comparable part of a node.
type attributes struct {
	signature
	name string
	// link is a symlink's target, or a directory's overlay redirect.
	link     string
	kind     nodeKind
	isOpaque bool
	// isOpen marks a file that was open for writing, and so can change with no event.
	isOpen bool
	// isUnsettled marks a file whose content can still change under this signature.
	isUnsettled bool
	// isReclassified marks a directory of the base that was renamed into another scope of the policy.
	isReclassified bool
	// isResidue marks a directory that a restore kept only for its excluded files. It is not saved until it changes.
	isResidue bool
	// isInGraft marks a directory whose lower directory is one that a restore brought back, or is inside one.
	isInGraft bool
	// loss is the metadata of the entry that a checkpoint omits.
	loss metadata.Loss
}

// node is an entry of the upper directory. Nodes are immutable, so versions of the tree share what did not change.
type node struct {
	attributes
	// children are sorted by name.
	children []*node
	// childLoss is the union of the losses of all saved entries below a directory.
	childLoss metadata.Loss
	below     treeSize
	// scope decided the kinds of a directory's children.
	scope *exclude.Scope
	// committedState is set in the root of a committed version.
	*committedState
}

// committedState is what a capture knew of the whole tree.
type committedState struct {
	links *linkPlan
	moves moves
	// frozen has the versions of open files that a freeze has seen, and that therefore have no pending page fault.
	frozen map[signature]bool
}

func (n *node) wasFrozen(version signature) bool {
	return n != nil && n.committedState != nil && n.frozen[version]
}

func (n *node) getLinks() *linkPlan {
	if n == nil || n.committedState == nil || n.links == nil {
		return emptyLinkPlan
	}
	return n.links
}

func (n *node) getMoves() moves {
	if n.committedState == nil {
		return moves{}
	}
	return n.moves
}

func (n *node) getType() tree.Type {
	switch n.mode & unix.S_IFMT {
	case unix.S_IFDIR:
		return tree.Directory
	case unix.S_IFLNK:
		return tree.Symlink
	default:
		return tree.File
	}
}

func (n *node) isDirectory() bool { return n != nil && n.kind == kindDirectory }

func (n *node) isSaved() bool { return n.kind != kindHidden && n.kind != kindExcluded && !n.isResidue }

// hideResidue returns the node that a checkpoint sees in place of n.
func (n *node) hideResidue() *node {
	if n != nil && n.isResidue {
		return &node{attributes: attributes{name: n.name, kind: kindHidden}}
	}
	return n
}

func (n *node) getChildren() []*node {
	if n == nil {
		return nil
	}
	return n.children
}

func (n *node) findChild(name string) (index int, child *node) {
	children := n.getChildren()
	index, isFound := slices.BinarySearchFunc(children, name, func(child *node, name string) int {
		return strings.Compare(child.name, name)
	})
	if !isFound {
		return index, nil
	}
	return index, children[index]
}

// pairChildren calls visit for each name whose nodes in the two directories are not identical. Either may be nil.
func pairChildren(before, after *node, visit func(name string, before, after *node)) {
	left := before.getChildren()
	right := after.getChildren()
	for len(left) > 0 || len(right) > 0 {
		switch {
		case len(left) > 0 && len(right) > 0 && left[0] == right[0]:
			left = left[1:]
			right = right[1:]
		case len(right) == 0 || len(left) > 0 && left[0].name < right[0].name:
			visit(left[0].name, left[0], nil)
			left = left[1:]
		case len(left) == 0 || right[0].name < left[0].name:
			visit(right[0].name, nil, right[0])
			right = right[1:]
		default:
			visit(left[0].name, left[0], right[0])
			left = left[1:]
			right = right[1:]
		}
	}
}

// lowerDirectory is the directory of the base that shows through an upper directory, if there is one.
type lowerDirectory struct {
	exists bool
	path   string
}

var lowerRoot = lowerDirectory{exists: true}

// resolveChild applies the overlay's lookup rules to a subdirectory, with no access to the base. The kernel tries to
// mark a directory opaque when it is created in a merged one. If that fails, the base lacks the result.
func (l lowerDirectory) resolveChild(child *node) lowerDirectory {
	switch {
	case child.isOpaque:
		return lowerDirectory{}
	case strings.HasPrefix(child.link, "/"):
		return lowerDirectory{true, child.link[1:]}
	case !l.exists:
		return lowerDirectory{}
	case child.link != "":
		return l.join(child.link)
	default:
		return l.join(child.name)
	}
}

func (l lowerDirectory) join(name string) lowerDirectory {
	return lowerDirectory{l.exists, snapshot.JoinPath(l.path, name)}
}
