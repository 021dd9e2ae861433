package capture

import (
	"context"
	"errors"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/format/metadata"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// maxExcludedPathBytes ends a page of long paths early.
const maxExcludedPathBytes = 16 << 20

// excludedLister compares the excluded parts of a layer with the head.
type excludedLister struct {
	ctx     context.Context
	capture *Capture
	reader  *snapshot.Reader
	head    tree.Entry
	page    snapshot.ChangePage
	// changes has the lowest paths so far, and at most two pages of them.
	changes   []snapshot.PathChange
	pathBytes int
	// nextPath is the lowest path that did not fit in the page, or empty.
	nextPath string
	// changeCount counts the changes of all pages.
	changeCount int
}

// ListExcludedChanges returns one page of the changes that no checkpoint saves, sorted by path. Like `git status`,
// it reports a directory that head lacks as one path, with a final "/". A file counts as modified once it was copied
// up. A page with no Limit has every change.
func (c *Capture) ListExcludedChanges(
	ctx context.Context, reader *snapshot.Reader, head tree.Entry, page snapshot.ChangePage,
) (changes []snapshot.PathChange, hasMore bool, err error) {
	lister := &excludedLister{ctx: ctx, capture: c, reader: reader, head: head, page: page}
	if c.hasExclusions {
		err = lister.visitDirectory(directoryVersion{node: c.root, lower: lowerRoot})
	}
	if err == nil {
		err = lister.visitExcludedLinks()
	}
	if err == nil && c.options.ListsAttributes {
		err = lister.visitAttributes()
	}
	lister.trimToPage()
	return lister.changes, lister.nextPath != "" && err == nil, err
}

// trimToPage sorts the changes, keeps the first of each path, and drops those that belong to later pages.
func (l *excludedLister) trimToPage() {
	slices.SortStableFunc(l.changes, func(a, b snapshot.PathChange) int { return strings.Compare(a.Path, b.Path) })
	l.changes = slices.CompactFunc(l.changes, func(a, b snapshot.PathChange) bool { return a.Path == b.Path })
	l.pathBytes = 0
	if l.page.Limit == 0 {
		return
	}
	for index, change := range l.changes {
		if index == l.page.Limit || l.pathBytes > maxExcludedPathBytes {
			l.nextPath = change.Path
			l.changes = l.changes[:index]
			return
		}
		l.pathBytes += len(change.Path)
	}
}

func (l *excludedLister) addChange(path string, isDirectory bool, kind snapshot.ChangeKind) error {
	l.changeCount++
	if isDirectory {
		path += "/"
	}
	if (l.page.After != nil && path <= *l.page.After) || (l.nextPath != "" && path >= l.nextPath) {
		return l.ctx.Err()
	}
	l.changes = append(l.changes, snapshot.PathChange{Path: path, Kind: kind})
	l.pathBytes += len(path)
	if l.page.Limit > 0 && (len(l.changes) > 2*l.page.Limit || l.pathBytes > 2*maxExcludedPathBytes) {
		l.trimToPage()
	}
	return l.ctx.Err()
}

// addReplacement records that path, where the head has saved or nothing, holds something else now.
func (l *excludedLister) addReplacement(path string, isDirectory bool, saved *tree.Entry) error {
	if saved == nil {
		return l.addChange(path, isDirectory, snapshot.Added)
	}
	return l.addChange(path, isDirectory, snapshot.Modified)
}

func (l *excludedLister) visitDirectory(directory directoryVersion) error {
	policy := *l.capture.policy
	policy.Reader = l.reader
	list := policy.listOmissions
	if directory.node.isResidue {
		list = policy.listResidueEntries
	}
	omissions, err := list(l.ctx, directory)
	if err == nil {
		err = l.visitOmissions(directory.path, omissions)
	}
	for _, child := range directory.node.children {
		switch {
		case err != nil:
			return err
		case child.kind == kindDirectory:
			err = l.visitDirectory(directory.getChild(child))
		case child.kind == kindExcluded:
			err = l.visitExcluded(directory, child)
		}
	}
	return err
}

func (l *excludedLister) visitOmissions(directoryPath string, omissions []snapshot.Change) error {
	for _, omission := range omissions {
		path := snapshot.JoinPath(directoryPath, omission.Name)
		var err error
		if omission.IsExcluded {
			var saved *tree.Entry
			saved, err = l.reader.ResolvePath(l.ctx, l.head, path)
			if err == nil {
				err = l.addReplacement(path, omission.Type == tree.Directory, saved)
			}
		} else if omission.List != nil {
			children, _ := omission.List() // The listing is in memory.
			err = l.visitOmissions(path, children)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *excludedLister) visitExcluded(parent directoryVersion, child *node) error {
	path := snapshot.JoinPath(parent.path, child.name)
	saved, err := l.reader.ResolvePath(l.ctx, l.head, path)
	if err != nil {
		return err
	}
	if child.getType() != tree.Directory || saved == nil {
		return l.addReplacement(path, child.getType() == tree.Directory, saved)
	}
	directory, err := fd.OpenBeneath(l.capture.tracker.config.Root, overlay.UpperDirectory+"/"+parent.path)
	if err != nil {
		return ignoreReplaced(err, parent.path)
	}
	defer fd.Close(directory)
	return l.compareEntry(directory, parent.lower, child.name, path, saved)
}

// compareEntry reads the upper directory, because the tracker holds nothing below an excluded directory.
func (l *excludedLister) compareEntry(
	parent int, parentLower lowerDirectory, name, path string, saved *tree.Entry,
) error {
	var stat unix.Stat_t
	if err := unix.Fstatat(parent, name, &stat, unix.AT_SYMLINK_NOFOLLOW); err != nil {
		return ignoreReplaced(err, path)
	}
	switch fileType := stat.Mode & unix.S_IFMT; {
	case !isStorable(fileType) && saved == nil:
		return nil
	case !isStorable(fileType):
		return l.addChange(path, saved.Type == tree.Directory, snapshot.Deleted)
	case fileType != unix.S_IFDIR || saved == nil || saved.Type != tree.Directory:
		return l.addReplacement(path, fileType == unix.S_IFDIR, saved)
	}
	directory, err := fd.OpenDirectory(parent, name)
	if err != nil {
		return ignoreReplaced(err, path)
	}
	defer fd.Close(directory)
	found, attributesErr := l.capture.policy.readDirectoryAttributes(directory, name)
	names, namesErr := fd.ReadNames(directory)
	if err := errors.Join(attributesErr, namesErr); err != nil {
		return ignoreReplaced(err, path)
	}
	found.link = l.capture.policy.Views.ResolveRedirect(found.link)
	lower := parentLower.resolveChild(&node{attributes: found})
	if !l.isLowerEqual(lower, saved) {
		return l.addReplacement(path, true, saved)
	}
	earlierCount := l.changeCount
	for _, childName := range names {
		savedChild, err := l.reader.Lookup(l.ctx, saved.Ref, childName)
		if err == nil {
			err = l.compareEntry(directory, lower, childName, snapshot.JoinPath(path, childName), savedChild)
		}
		if err != nil {
			return err
		}
	}
	// A change below the directory explains a new mtime.
	isTouched := l.changeCount == earlierCount && l.capture.policy.Views.GetStoredTime(found.modTime) != saved.ModTime
	if isTouched || found.mode&tree.ModeMask != saved.Mode || found.loss&metadata.ExtendedAttributes != 0 {
		return l.addChange(path, true, snapshot.Modified)
	}
	return nil
}

// isLowerEqual reports whether the upper entries are all that a directory differs by from saved.
// If the base cannot be read, the whole directory is reported.
func (l *excludedLister) isLowerEqual(lower lowerDirectory, saved *tree.Entry) bool {
	if !lower.exists {
		return false
	}
	entry, _ := l.reader.ResolvePath(l.ctx, l.capture.policy.Base, lower.path)
	return entry != nil && entry.Ref.Digest == saved.Ref.Digest
}
