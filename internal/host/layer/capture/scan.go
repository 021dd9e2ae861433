package capture

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/format/metadata"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/linux/watch"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/exclude"
)

const (
	redirectAttribute = "trusted.overlay.redirect"
	// helperCount bounds the extra goroutines of one scan.
	helperCount = 7
	// batchSize is the number of names that is worth a goroutine.
	batchSize = 256
)

// scanner reads a new version of the upper tree. It lists only directories that the index does not have.
type scanner struct {
	ctx        context.Context
	tracker    *Tracker
	hints      *watch.Hints
	candidates candidates
	helpers    chan struct{}
	// examinedCount is the number of names examined.
	examinedCount   atomic.Int64
	hasRecentChange atomic.Bool
}

// position is a name being examined, in the open directory parent.
type position struct {
	parent int
	name   string
	// path stops growing at maxReportedPathBytes.
	path  string
	depth int
	// scope, lower and isInGraft are those of parent. They are unset for the root.
	scope     *exclude.Scope
	lower     lowerDirectory
	isInGraft bool
	// isFull makes every directory below be listed.
	isFull bool
	// knowsOpens is true if the hints name every file below that was opened since the last scan, or if opens do not
	// matter.
	knowsOpens bool
}

func (p position) getChild(name string) position {
	p.name = name
	if len(p.path) < maxReportedPathBytes {
		p.path = snapshot.JoinPath(p.path, name)
	}
	p.depth++
	return p
}

// examineEntry returns the node at a position, which is previous itself if nothing changed, or nil if there is none.
func (s *scanner) examineEntry(at position, previous *node) (*node, error) {
	if count := s.examinedCount.Add(1); count > s.tracker.config.MaxNameCount {
		return nil, s.tracker.newNameCountError()
	} else if count%progressNameCount == 0 {
		s.tracker.progress.addStep()
	}
	var stat unix.Stat_t
	if err := unix.Fstatat(at.parent, at.name, &stat, unix.AT_SYMLINK_NOFOLLOW); err != nil {
		return nil, ignoreReplaced(err, at.path)
	}
	inode, err := watch.ReadInode(at.parent, at.name)
	if err != nil {
		return nil, ignoreReplaced(err, at.path)
	}
	version := newSignature(inode, &stat)
	fileType := stat.Mode & unix.S_IFMT
	found := attributes{name: at.name}
	switch class := at.scope.Classify(at.name, fileType == unix.S_IFDIR); {
	case !isStorable(fileType), class == exclude.Transient:
		found.kind = kindHidden
		if class != exclude.Excluded {
			found.loss = metadata.CheckType(&stat)
		}
	case class == exclude.Excluded:
		found.kind = kindExcluded
		found.signature = signature{inode: inode, mode: fileType}
	case fileType == unix.S_IFDIR:
		return s.examineDirectory(at, previous)
	case fileType == unix.S_IFLNK:
		found.kind = kindSymlink
		found.signature = version
		found.link, err = readSymlink(at.parent, at.name)
		found.size = int64(len(found.link))
		found.changeTime = 0
		found.loss = metadata.CheckAttributesAt(fd.GetPath(at.parent)+"/"+at.name, metadata.UpperDirectory)
		if exclude.IsRepositoryLock(at.name, found.link) {
			found = attributes{name: at.name, kind: kindHidden}
		}
	case at.knowsOpens && s.isUntouched(previous, version):
		return previous, nil
	default:
		err = s.examineFile(at, &found)
	}
	if err != nil {
		return nil, ignoreReplaced(err, at.path)
	}
	if found.kind == kindFile || found.kind == kindSymlink {
		found.loss |= s.tracker.policy.checkOwner(&stat)
	}
	if previous != nil && previous.attributes == found {
		return previous, nil
	}
	return &node{attributes: found}, nil
}

func (p *Policy) checkOwner(stat *unix.Stat_t) metadata.Loss {
	return metadata.CheckOwner(stat, p.Owner.UID, p.Owner.GID)
}

func isStorable(fileType uint32) bool {
	return fileType == unix.S_IFREG || fileType == unix.S_IFDIR || fileType == unix.S_IFLNK
}

// ignoreReplaced drops the error of a name that changed during the scan. Its event brings the next scan back to it.
func ignoreReplaced(err error, path string) error {
	if fd.IsReplaced(err) && !errors.Is(err, unix.EACCES) {
		return nil
	}
	return fmt.Errorf("examine %q in the layer: %w", path, err)
}

// noteTimestamp reports whether a later change can get timestamp again, which was read after tick.
func (s *scanner) noteTimestamp(timestamp, tick int64) (canRepeat bool) {
	canRepeat = s.tracker.config.Clock.canRepeat(timestamp, tick)
	if canRepeat {
		s.hasRecentChange.Store(true)
	}
	return canRepeat
}

func readSymlink(parent int, name string) (string, error) {
	var buffer [unix.PathMax]byte
	length, err := unix.Readlinkat(parent, name, buffer[:])
	if errors.Is(err, unix.EINVAL) {
		err = unix.ENOENT // It is no longer a symlink.
	}
	return string(buffer[:max(length, 0)]), err
}

func (s *scanner) examineDirectory(at position, previous *node) (*node, error) {
	if at.depth > maxDepth {
		return nil, newDepthError(at.path)
	}
	directory, err := fd.OpenDirectory(at.parent, at.name)
	if err != nil {
		return nil, ignoreReplaced(err, at.path)
	}
	defer fd.Close(directory)
	tick := s.tracker.config.Clock.getTick()
	found, err := s.tracker.policy.readDirectoryAttributes(directory, at.name)
	if err != nil {
		return nil, ignoreReplaced(err, at.path)
	}
	s.noteTimestamp(found.modTime.Time().UnixNano(), tick)
	at = s.enterDirectory(at, directory, &found)
	known := previous
	if !known.isDirectory() || known.inode != found.inode {
		moved, _ := s.tracker.index.findDirectory(found.inode)
		known = moved.node
	}
	_, isNew := s.hints.NewDirectories[found.inode]
	if isNew && known != nil {
		// The directory was created during the last scan, which read it. The events inside it have been dropped since.
		at.isFull = true
		at.knowsOpens = false
	}
	// A directory that has moved into another scope needs a new classification for each of its names.
	isListed := at.isFull || isNew || known == nil || !known.scope.Equal(at.scope)
	names, err := s.selectNames(at, found.inode, isListed)
	if err != nil {
		return nil, err
	}
	examined, err := s.examineNames(at, names, known)
	if err != nil {
		return nil, err
	}
	// An operation queues its event before it unlocks the directory. So none that was seen in part goes unreported.
	fd.WaitForDirectoryLock(directory)
	var children []*node
	if isListed {
		children = slices.DeleteFunc(examined, func(child *node) bool { return child == nil })
	} else {
		children = mergeChildren(known, names, examined)
	}
	found.isResidue, err = s.isResidue(at, found.signature, children)
	if err != nil {
		return nil, err
	}
	if previous != nil && previous.attributes == found && previous.scope.Equal(at.scope) &&
		slices.Equal(previous.children, children) {
		return previous, nil
	}
	return &node{
		attributes: found, children: children, childLoss: sumLosses(children), below: measureChildren(children),
		scope: at.scope,
	}, nil
}

// selectNames returns the sorted names to examine in the directory at.parent, which is inode: all if isListed.
func (s *scanner) selectNames(at position, inode watch.Inode, isListed bool) (names []string, err error) {
	if isListed {
		names, err = fd.ReadNamesUpTo(at.parent, int(s.tracker.config.MaxNameCount))
	} else {
		names = slices.Sorted(maps.Keys(s.candidates[inode]))
	}
	switch {
	case errors.Is(err, unix.E2BIG):
		return nil, s.tracker.newNameCountError()
	case err != nil:
		return nil, fmt.Errorf("list %q in the layer: %w", at.path, err)
	case at.path == indexName:
		return selectIndexEntries(names), nil
	default:
		return slices.DeleteFunc(names, func(name string) bool { return name == indexName }), nil
	}
}

// enterDirectory returns the position from which the names of the directory at a position are examined.
func (s *scanner) enterDirectory(at position, directory int, found *attributes) position {
	policy := s.tracker.policy
	at.parent = directory
	if at.path == indexName {
		// The kernel's temporary files change the mtime, and no directory of the base shows through.
		found.modTime = tree.Timestamp{}
		found.isOpaque = true
		found.name = indexName
		at.scope = (*exclude.Policy)(nil).GetScope("")
		return at
	}
	if at.depth == 0 {
		at.scope = policy.Rules.GetScope("")
		at.lower = lowerRoot
		return at
	}
	if redirect := found.link; strings.HasPrefix(redirect, "/") {
		found.link = policy.Views.ResolveRedirect(redirect)
		at.isInGraft = found.link != redirect
	}
	at.scope = at.scope.Enter(at.name)
	at.lower = at.lower.resolveChild(&node{attributes: *found})
	at.isInGraft = at.isInGraft && at.lower.exists // Otherwise it would depend on where an ancestor has been moved.
	found.isInGraft = at.isInGraft
	found.isReclassified = found.link != "" && policy.isReclassified(at.lower, at.scope)
	return at
}

func (p *Policy) readDirectoryAttributes(directory int, name string) (attributes, error) {
	var stat unix.Stat_t
	version, statErr := readSignature(directory, &stat)
	opaque, opaqueErr := readAttribute(directory, "trusted.overlay.opaque")
	redirect, redirectErr := readAttribute(directory, redirectAttribute)
	found := attributes{
		signature: version,
		name:      name,
		kind:      kindDirectory,
		isOpaque:  opaque == "y",
		link:      redirect,
	}
	found.size = 0
	found.changeTime = 0
	found.loss = p.checkOwner(&stat) | metadata.CheckAttributes(directory, metadata.UpperDirectory)
	return found, errors.Join(statErr, opaqueErr, redirectErr)
}

func readAttribute(directory int, name string) (string, error) {
	var buffer [unix.PathMax]byte
	length, err := unix.Fgetxattr(directory, name, buffer[:])
	if errors.Is(err, unix.ENODATA) {
		err = nil
	}
	return string(buffer[:max(length, 0)]), err
}

// examineNames returns the node or nil for each name in the directory at.parent, whose last version is known.
func (s *scanner) examineNames(at position, names []string, known *node) ([]*node, error) {
	examined := make([]*node, len(names))
	var nextIndex atomic.Int64
	var firstErr atomic.Pointer[error]
	examineRemainder := func() {
		for {
			index := int(nextIndex.Add(1)) - 1
			if index >= len(names) || firstErr.Load() != nil {
				return
			}
			name := names[index]
			_, previous := known.findChild(name)
			child, err := s.examineEntry(at.getChild(name), previous)
			examined[index] = child
			if err == nil {
				err = s.ctx.Err()
			}
			if err != nil {
				firstErr.CompareAndSwap(nil, &err)
			}
		}
	}
	var helpers sync.WaitGroup
	for range min(len(names)-1, helperCount) {
		if s.examinedCount.Load()+int64(len(names)) < batchSize {
			break
		}
		select {
		case s.helpers <- struct{}{}:
			helpers.Go(func() {
				examineRemainder()
				<-s.helpers
			})
		default:
		}
	}
	examineRemainder()
	helpers.Wait()
	if err := firstErr.Load(); err != nil {
		return nil, *err
	}
	return examined, nil
}

// mergeChildren returns the children of known, with each of the sorted names replaced by its examined node.
func mergeChildren(known *node, names []string, examined []*node) []*node {
	if len(names) == 0 {
		return known.children
	}
	merged := make([]*node, 0, len(known.children)+len(names))
	copiedCount := 0
	for nameIndex, name := range names {
		childIndex, previous := known.findChild(name)
		merged = append(merged, known.children[copiedCount:childIndex]...)
		copiedCount = childIndex
		if previous != nil {
			copiedCount++
		}
		if examined[nameIndex] != nil {
			merged = append(merged, examined[nameIndex])
		}
	}
	return append(merged, known.children[copiedCount:]...)
}
