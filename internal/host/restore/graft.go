package restore

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/restore/view"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/exclude"
)

const (
	// An entry weighs 1, and 1 more for each bytesPerWeight of content.
	bytesPerWeight = 64 << 10
	// minSwapWeight is the weight of copies from which a restore swaps live directories for grafts.
	minSwapWeight = 1024
	// maxMovedCount bounds the directories of the base that are tried as the origin of a renamed one.
	maxMovedCount = 64
)

var errNotSwappable = errors.New("the directory must stay")

func getWeight(entry *tree.Entry) uint64 {
	if isDirectory(entry) {
		return 1
	}
	return 1 + entry.Ref.Size/bytesPerWeight
}

// selectSwaps replaces whole directories where editing them would copy much of the base into the layer, as after
// `find -delete`. That gives everything in them a new inode, so it is done only for a directory in which the restore
// replaces every file, and which no process uses or watches.
func (p *plan) selectSwaps(ctx context.Context, device uint64) error {
	if p.config.Base == nil {
		return nil
	}
	savings := map[*node]uint64{}
	if total, err := p.sumSavings(ctx, p.root, p.config.Base, savings); err != nil || total < minSwapWeight {
		return err
	}
	users, err := findUsers(device)
	if err != nil {
		return err
	}
	return p.swapChildren(ctx, p.root, savings, users)
}

// sumSavings returns the weight of the files below parent that would be copied although base has them, and adds it to
// savings. Directories that the mount lacks are grafted anyway, and count as one entry.
func (p *plan) sumSavings(
	ctx context.Context, parent *node, base *tree.Entry, savings map[*node]uint64,
) (uint64, error) {
	for _, child := range parent.children {
		if child.New == nil || child.action == editFile && p.config.Replay == nil {
			continue
		}
		original, err := p.config.Reader.Lookup(ctx, base.Ref, child.New.Name)
		weight := uint64(0)
		switch {
		case original == nil:
		case child.action == editDirectory && isDirectory(original):
			weight, err = p.sumSavings(ctx, child, original, savings)
		case original.IsEquivalent(child.New) && original.Link == nil:
			weight = getWeight(original)
		}
		if err != nil {
			return 0, err
		}
		savings[parent] += weight
	}
	return savings[parent], nil
}

func (p *plan) swapChildren(ctx context.Context, parent *node, savings map[*node]uint64, users *users) error {
	for _, child := range parent.children {
		if savings[child] == 0 {
			continue
		}
		err := p.checkSwappable(ctx, child, savings[child], users)
		if errors.Is(err, errNotSwappable) || isConflict(err) {
			err = p.swapChildren(ctx, child, savings, users)
		} else if err == nil {
			child.action = replaceEntry
			child.children = nil
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkSwappable returns errNotSwappable or a conflict if the swap would change anything but the inodes of directories.
// No job has the mount of a replay yet, so that may also swap files that stay, up to the weight that it saves.
func (p *plan) checkSwappable(ctx context.Context, swapped *node, savedWeight uint64, users *users) error {
	if len(swapped.Path) > maxMovedPathLength || users.isUsed(swapped.Path) {
		return errNotSwappable
	}
	mustKeepInode := func(current *node) bool {
		if current.action == editFile {
			return p.config.Replay == nil || current.New.Link != nil
		}
		return current.action == editDirectory && users.watchedInodes[current.live.inode]
	}
	if slices.ContainsFunc(swapped.listNodes(nil), mustKeepInode) {
		return errNotSwappable
	}
	maxKeptWeight := uint64(0)
	if p.config.Replay != nil {
		maxKeptWeight = savedWeight
	}
	if err := p.checkExcluded(ctx, swapped.Path, swapped.Old); err != nil {
		return err
	}
	keptWeight := uint64(0)
	err := p.walkUnchanged(ctx, swapped, func(path string, entry *tree.Entry) error {
		keptWeight += getWeight(entry)
		if keptWeight > maxKeptWeight || entry.HasLinks() || p.isOmitted(path, entry) {
			return errNotSwappable
		}
		return nil
	})
	if err != nil {
		return err
	}
	check := verifier{config: p.config, visit: func(path string, status *unix.Stat_t) error {
		isForeign := status.Uid != p.config.Owner.UID || status.Gid != p.config.Owner.GID
		isSaved := getType(status) != 0 && p.config.Classify(path, getType(status) == tree.Directory) == exclude.Saved
		if isForeign || !isSaved {
			return errNotSwappable
		}
		if getType(status) == tree.Directory && hasExtendedAttributes(p.config.Root, path) {
			return errNotSwappable
		}
		return swapped.freed.addEntry(path, status)
	}}
	return useParent(p.config.Root, swapped.Path, func(parent *os.File, name string) error {
		return check.check(ctx, location{parent, name, swapped.Path}, swapped.Difference)
	})
}

// hasExtendedAttributes reports whether the directory at path may have an attribute that a job has set, such as an ACL.
// The daemon and the kernel set the others.
func hasExtendedAttributes(root *os.File, path string) bool {
	directory, err := openBeneath(root, path)
	if err != nil {
		return true
	}
	defer closeFile(directory)
	var names [4096]byte
	length, err := unix.Flistxattr(getDescriptor(directory), names[:])
	if err != nil {
		return true
	}
	return slices.ContainsFunc(strings.Split(string(names[:length]), "\x00"), func(name string) bool {
		return name != "" && name != "security.selinux" && !strings.HasPrefix(name, "trusted.tine.")
	})
}

func (p *plan) isOmitted(path string, entry *tree.Entry) bool {
	return p.config.Classify(path, isDirectory(entry)) != exclude.Saved
}

// walkUnchanged calls visit for each entry of the target below parent that has no node.
func (p *plan) walkUnchanged(
	ctx context.Context, parent *node, visit func(path string, entry *tree.Entry) error,
) error {
	_, directory := parent.GetChildren()
	for entry, err := range p.config.Reader.ListEntries(ctx, directory) {
		if err != nil {
			return err
		}
		path := snapshot.JoinPath(parent.Path, entry.Name)
		switch child := parent.findChild(path); {
		case child == nil:
			err = visit(path, entry)
			if err == nil && isDirectory(entry) {
				err = p.walkUnchanged(ctx, &node{Difference: snapshot.Difference{Path: path, New: entry}}, visit)
			}
		case child.action == editDirectory:
			err = p.walkUnchanged(ctx, child, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// selectGrafts finds an origin in the base for the directories that the restore creates.
func (p *plan) selectGrafts(ctx context.Context) error {
	if p.config.Base == nil {
		return nil
	}
	p.view.Base = p.config.Base.Ref.Digest
	selector := graftSelector{p, sync.OnceValues(func() ([]view.Graft, error) { return p.listMoved(ctx) })}
	for _, current := range p.nodes {
		if current.action == replaceEntry {
			if err := selector.visit(ctx, snapshot.Difference{Path: current.Path, New: current.New}); err != nil {
				return err
			}
		}
	}
	return nil
}

type graftSelector struct {
	plan      *plan
	listMoved func() ([]view.Graft, error)
}

// visit follows the same walk as stageEntry: d.Old is what the enclosing graft has at the path.
func (s graftSelector) visit(ctx context.Context, d snapshot.Difference) error {
	p := s.plan
	if !isDirectory(d.New) || p.isOmitted(d.Path, d.New) {
		return nil
	}
	p.config.ReportProgress(1, 0)
	if !isDirectory(d.Old) {
		graft, err := s.findOrigin(ctx, d.Path, d.New)
		if err != nil {
			return err
		}
		if graft != nil {
			d.Old = &graft.Entry
			p.mutex.Lock()
			p.graftIndexes[d.Path] = len(p.view.Grafts)
			p.view.Grafts = append(p.view.Grafts, *graft)
			p.mutex.Unlock()
		}
	}
	return p.stager.ForEachChild(ctx, d, s.visit)
}

// findOrigin returns a directory of the base that resembles target, or nil.
func (s graftSelector) findOrigin(ctx context.Context, path string, target *tree.Entry) (*view.Graft, error) {
	if target.Ref.Size == 0 {
		return nil, nil
	}
	config := s.plan.config
	original, err := config.Reader.ResolvePath(ctx, *config.Base, path)
	if err != nil {
		return nil, err
	}
	if isDirectory(original) {
		if isSimilar, err := s.isSimilar(ctx, original, target); isSimilar || err != nil {
			return &view.Graft{Path: path, Entry: *original}, err
		}
	}
	moved, err := s.listMoved()
	if err != nil {
		return nil, err
	}
	for _, candidate := range moved {
		if isSimilar, err := s.isSimilar(ctx, &candidate.Entry, target); isSimilar || err != nil {
			return &candidate, err
		}
	}
	return nil, nil
}

// isSimilar reports whether target keeps at least half of the entries of original. A subdirectory counts by its name.
func (s graftSelector) isSimilar(ctx context.Context, original, target *tree.Entry) (bool, error) {
	if original.Ref.Size == 0 || original.Ref.Size > 2*target.Ref.Size {
		return false, nil
	}
	lostCount := uint64(0)
	pair := snapshot.Difference{Old: original, New: target}
	err := s.plan.config.Reader.DiffChildren(ctx, pair, func(child snapshot.Difference) error {
		if child.Old != nil && (!isDirectory(child.Old) || !isDirectory(child.New)) {
			lostCount++
		}
		return nil
	})
	return 2*lostCount <= original.Ref.Size, err
}

// listMoved returns topmost directories of the base that the target lacks at their path.
func (p *plan) listMoved(ctx context.Context) ([]view.Graft, error) {
	var moved []view.Graft
	visitedCount := 0
	err := p.config.Reader.Diff(ctx, *p.config.Base, p.config.To, func(d snapshot.Difference) error {
		visitedCount++
		switch {
		case len(moved) == maxMovedCount || visitedCount > maxSearchCount:
			return fs.SkipAll
		case isDirectory(d.Old) && isDirectory(d.New):
			return nil
		case isDirectory(d.Old):
			moved = append(moved, view.Graft{Path: d.Path, Entry: *d.Old})
		}
		return fs.SkipDir
	})
	return moved, ignoreSkipAll(err)
}

func ignoreSkipAll(err error) error {
	if errors.Is(err, fs.SkipAll) {
		return nil
	}
	return err
}

// findChild returns the node of path, which is directly below n, or nil.
func (n *node) findChild(path string) *node {
	index, isFound := slices.BinarySearchFunc(n.children, path, func(child *node, path string) int {
		return strings.Compare(child.Path, path)
	})
	if !isFound {
		return nil
	}
	return n.children[index]
}
