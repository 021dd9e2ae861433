package restore

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

const (
	// A directory is renamed back only from minRenamedCount entries on. For a small one, new files cost little.
	minRenamedCount = 2048
	// maxRenamedChangeCount bounds the differences inside a renamed directory.
	maxRenamedChangeCount = minRenamedCount / 2
	// maxRenameTrialCount bounds the pairs of directories that are compared.
	maxRenameTrialCount = 64
)

// rename moves a directory that the target has under another path. It deletes nothing, so it needs no slot.
// Deleting a directory of the base would take a whiteout for each of its files.
type rename struct {
	From  []byte `json:"from"`
	To    []byte `json:"to"`
	Inode uint64 `json:"inode"`
}

// renames come first in a commit. The paths of all other steps are those after them.
type renames []rename

// getOldPath returns where path is before the renames.
func (r renames) getOldPath(path string) string {
	for _, current := range r {
		if isAtOrBelow(path, string(current.To)) {
			return string(current.From) + path[len(current.To):]
		}
	}
	return path
}

// selectRenames turns a node that adds a large directory into an edit of a removed directory that resembles it.
func (p *plan) selectRenames(ctx context.Context) error {
	var added, queue []*node
	for _, current := range p.root.listNodes(nil) {
		switch {
		case current.action != replaceEntry:
		case current.live == nil && isDirectory(current.New):
			added = append(added, current)
		case current.New == nil && isDirectory(current.Old):
			queue = append(queue, current)
		}
	}
	if len(queue) == 0 {
		return nil
	}
	added, err := p.selectRenamable(ctx, added)
	trialCount := 0
	for ; err == nil && len(queue) > 0 && len(added) > 0 && trialCount < maxRenameTrialCount; queue = queue[1:] {
		trialCount += len(added)
		var index int
		index, err = p.findRenamed(ctx, queue[0], added)
		if index >= 0 {
			err = p.addRename(ctx, queue[0], added[index])
			added = slices.Delete(added, index, index+1)
		} else if err == nil {
			queue, err = p.appendSubdirectories(ctx, queue, queue[0])
		}
	}
	return err
}

// isLarger reports whether two trees differ in more than maxCount entries. old may be nil.
func (p *plan) isLarger(ctx context.Context, old, current *tree.Entry, maxCount int) (bool, error) {
	before := tree.Entry{Type: tree.Directory, Ref: tree.EmptyDirectory}
	if old != nil {
		before = *old
	}
	count := 0
	err := p.config.Reader.Diff(ctx, before, *current, func(snapshot.Difference) error {
		count++
		if count > maxCount {
			return fs.SkipAll
		}
		return nil
	})
	return errors.Is(err, fs.SkipAll), ignoreSkipAll(err)
}

func (p *plan) selectRenamable(ctx context.Context, added []*node) (large []*node, err error) {
	for _, current := range added {
		isLarge, err := p.isLarger(ctx, nil, current.New, minRenamedCount)
		if err != nil {
			return nil, err
		}
		if isLarge {
			large = append(large, current)
		}
	}
	return large, nil
}

// findRenamed returns the index of the added directory that removed was renamed from, or -1.
func (p *plan) findRenamed(ctx context.Context, removed *node, added []*node) (int, error) {
	for index, current := range added {
		if isDifferent, err := p.isLarger(ctx, removed.Old, current.New, maxRenamedChangeCount); err != nil {
			return -1, err
		} else if !isDifferent {
			return index, nil
		}
	}
	return -1, nil
}

func (p *plan) appendSubdirectories(ctx context.Context, queue []*node, parent *node) ([]*node, error) {
	for entry, err := range p.config.Reader.ListEntries(ctx, parent.Old.Ref) {
		if err != nil || len(queue) > maxRenameTrialCount {
			return queue, err
		}
		if path := snapshot.JoinPath(parent.Path, entry.Name); isDirectory(entry) && len(path) <= maxMovedPathLength {
			queue = append(queue, &node{Difference: snapshot.Difference{Path: path, Old: entry}})
		}
	}
	return queue, nil
}

func (p *plan) addRename(ctx context.Context, removed, added *node) error {
	directory, err := openBeneath(p.config.Root, removed.Path)
	if err != nil {
		return newPathError("open", removed.Path, err)
	}
	defer closeFile(directory)
	status, err := readStatus(directory, ".")
	if status == nil {
		return errors.Join(newChangedError(removed.Path), err)
	}
	p.renames = append(p.renames, rename{From: []byte(removed.Path), To: []byte(added.Path), Inode: status.Ino})
	removed.action = renameAway
	added.Old = removed.Old
	added.live = newLiveEntry(status)
	return p.planChildren(ctx, directory, added)
}

// renameDirectory returns a conflict unless the directory at the path from has inode.
func (s *staging) renameDirectory(from, to string, inode uint64) error {
	return useParent(s.config.Root, from, func(fromParent *os.File, fromName string) error {
		status, err := readStatus(fromParent, fromName)
		if err != nil {
			return newPathError("stat", from, err)
		}
		if status == nil || status.Ino != inode {
			return newChangedError(from)
		}
		return useParent(s.config.Root, to, func(toParent *os.File, toName string) error {
			move := func() error {
				return renameAt(fromParent, fromName, toParent, toName, unix.RENAME_NOREPLACE)
			}
			err := keepModTime(fromParent, func() error { return keepModTime(toParent, move) })
			return newPathError("rename a directory to", to, err)
		})
	})
}
