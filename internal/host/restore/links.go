package restore

import (
	"os"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// keepRelinkedFiles keeps the inode of each file that differs from the target only in its other names. The restore
// removes the names that the target lacks, and links those that it adds to that inode. If the target splits a file or
// joins two, the first name in the plan keeps its inode.
func (p *plan) keepRelinkedFiles() {
	// targetIDs has the Link.ID of the target's file that each kept inode becomes, or zero if that has one name.
	targetIDs := map[uint64]tree.LinkID{}
	for _, current := range p.root.listNodes(nil) {
		if !p.isOnlyRelinked(current) {
			continue
		}
		targetID, isInodeKept := targetIDs[current.live.inode]
		link := current.New.Link
		switch {
		case isInodeKept:
			if link != nil && link.ID == targetID {
				current.action = editFile
			}
		case link == nil:
			targetIDs[current.live.inode] = tree.LinkID{}
			current.action = editFile
		case p.linkSources[current.New.ComputeFileID()] == nil:
			targetIDs[current.live.inode] = link.ID
			p.linkSources[current.New.ComputeFileID()] = current
			current.action = editFile
		}
	}
}

// isOnlyRelinked is false for a file that has a name which From lacks, such as an excluded one.
func (p *plan) isOnlyRelinked(n *node) bool {
	if n.action != replaceEntry || n.Old == nil || n.New == nil || n.live == nil {
		return false
	}
	relinked := *n.Old
	relinked.Link = n.New.Link
	if n.Old.Type != tree.File || !relinked.IsEquivalent(n.New) {
		return false
	}
	nameCount := uint64(1)
	if n.Old.Link != nil {
		nameCount = uint64(n.Old.Link.Count)
	}
	return n.live.nameCount == nameCount && !p.config.IsContentDerived(n.Path)
}

// findLinkSource returns the node of the file that stays and of which entry is a further name, or nil.
func (p *plan) findLinkSource(entry *tree.Entry) *node {
	if entry.Link == nil {
		return nil
	}
	return p.linkSources[entry.ComputeFileID()]
}

// createLink makes name in directory a hard link to the file of source.
func (p *plan) createLink(source *node, directory *os.File, name string) error {
	return useParent(p.config.Root, source.Path, func(sourceParent *os.File, sourceName string) error {
		err := fd.Retry(func() error {
			return unix.Linkat(getDescriptor(sourceParent), sourceName, getDescriptor(directory), name, 0)
		})
		return newPathError("link", source.Path, err)
	})
}
