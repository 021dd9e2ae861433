package capture

import (
	"context"
	"slices"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/linux/watch"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// linkEditor adds hard links to the changes of a capture: the Link of each changed name, and the names that the upper
// directory does not show as changed although their content or their Link is new.
type linkEditor struct {
	capture *Capture
	// committed is the plan from which the head was built.
	committed *linkPlan
	// changedFiles has the capture's files that are in the plan.
	changedFiles map[watch.Inode]changedFile
	// staleNames must be listed, and so must staleDirectories, which are above them.
	staleNames       map[*plannedName]bool
	staleDirectories map[*plannedDirectory]bool
}

// addLinks completes c.Change. It needs the tracker's lock, but no longer a pause of the writers.
func (c *Capture) addLinks(ctx context.Context) error {
	c.links = c.previous.getLinks()
	if c.Change == nil {
		return nil
	}
	if c.options.SkipsCorruptDirectories {
		if err := c.tracker.links.addIndexedFiles(ctx, c.tracker.index, c.policy); err != nil {
			return err
		}
	}
	reader := c.policy.Reader
	if reader != nil && c.options.NeverFreeze {
		reader = reader.WithRetryTimeout(0)
	}
	if err := c.tracker.links.update(ctx, c.tracker.index, c.policy, reader); err != nil {
		if !c.options.NeverFreeze || errcode.Classify(err) != errcode.Unavailable {
			return err
		}
		// The caller can do without a listing, as when a directory of the head is unreachable.
		c.Change.List = func() ([]snapshot.Change, error) { return nil, err }
		return nil
	}
	committed := c.links
	c.links = c.tracker.links.coverCommitted(c.tracker.index, committed)
	if c.links.isEmpty() && !c.policy.Base.HasLinks() {
		return nil
	}
	editor := &linkEditor{
		capture: c, committed: committed, changedFiles: map[watch.Inode]changedFile{},
		staleNames: map[*plannedName]bool{}, staleDirectories: map[*plannedDirectory]bool{},
	}
	editor.comparePlans(committed.root, c.links.root)
	isMarked := map[watch.Inode]bool{}
	for _, inode := range c.changedInodes {
		if names := c.links.names[inode]; len(names) > 0 && !isMarked[inode] {
			isMarked[inode] = true
			for _, name := range names {
				editor.markStale(name)
			}
		}
	}
	for _, file := range c.files {
		if _, isPlanned := c.links.names[file.node.inode]; isPlanned {
			editor.changedFiles[file.node.inode] = file
		}
	}
	editor.editDirectory(ctx, c.Change, directoryVersion{node: c.root, lower: lowerRoot}, c.links.root, false)
	return nil
}

func (e *linkEditor) markStale(name *plannedName) {
	e.staleNames[name] = true
	for directory := name.parent; directory != nil && !e.staleDirectories[directory]; directory = directory.parent {
		e.staleDirectories[directory] = true
	}
}

// comparePlans marks the names that the head, which was built from the plan before, has with another Link or content.
func (e *linkEditor) comparePlans(before, after *plannedDirectory) {
	if before == after {
		return
	}
	if before == nil {
		before = &plannedDirectory{}
	}
	for name, current := range after.files {
		saved := before.files[name]
		if saved == nil || saved.inode != current.inode || saved.base != current.base ||
			!saved.link.Equal(current.link) {
			e.markStale(current)
		}
	}
	for name, directory := range after.directories {
		e.comparePlans(before.directories[name], directory)
	}
}

// editDirectory replaces change.List. isReplaced means that a directory above does not start from the head's entries at
// its own path, so that no entry below is known to be right.
func (e *linkEditor) editDirectory(
	ctx context.Context, change *snapshot.Change, at directoryVersion, planned *plannedDirectory, isReplaced bool,
) {
	isReplaced = isReplaced || change.Origin.Kind != snapshot.FromParent
	list := change.List
	change.List = func() (changes []snapshot.Change, err error) {
		if list != nil {
			changes, err = list()
			if err != nil {
				return nil, err
			}
		}
		changes = slices.DeleteFunc(changes, func(child snapshot.Change) bool { return child.Name == indexName })
		if isReplaced || e.staleDirectories[planned] {
			changes, err = e.appendUnlisted(ctx, changes, at, planned, isReplaced)
			if err != nil {
				return nil, err
			}
		}
		for index := range changes {
			child := &changes[index]
			if name := planned.files[child.Name]; name != nil {
				child.Link = name.link
			} else if directory := planned.directories[child.Name]; directory != nil && child.Type == tree.Directory {
				e.editDirectory(ctx, child, at.enter(child.Name), directory, isReplaced)
			}
		}
		return changes, nil
	}
}

// enter returns the subdirectory called name, whose node is nil if it is only in the base.
func (d directoryVersion) enter(name string) directoryVersion {
	if _, child := d.node.findChild(name); child != nil {
		return d.getChild(child)
	}
	return directoryVersion{path: snapshot.JoinPath(d.path, name), lower: d.lower.join(name)}
}

// appendUnlisted adds the stale names of planned, or all if isReplaced, that changes does not have.
func (e *linkEditor) appendUnlisted(
	ctx context.Context, changes []snapshot.Change, at directoryVersion, planned *plannedDirectory, isReplaced bool,
) ([]snapshot.Change, error) {
	isListed := make(map[string]bool, len(changes))
	for index := range changes {
		isListed[changes[index].Name] = true
	}
	for name, file := range planned.files {
		if !isListed[name] && (isReplaced || e.staleNames[file]) {
			change := e.newFileChange(at, name, file)
			change.Name = name
			changes = append(changes, change)
		}
	}
	for name, directory := range planned.directories {
		if !isListed[name] && (isReplaced || e.staleDirectories[directory]) {
			change, err := e.newDirectoryChange(ctx, at.enter(name))
			if err != nil {
				return nil, err
			}
			change.Name = name
			changes = append(changes, change)
		}
	}
	return changes, nil
}

func (e *linkEditor) newFileChange(at directoryVersion, name string, planned *plannedName) snapshot.Change {
	if base := planned.base.Entry; planned.inode == 0 {
		return snapshot.Change{
			Type: base.Type, Mode: base.Mode, ModTime: base.ModTime,
			Origin: snapshot.Origin{Kind: snapshot.FromBase, Path: planned.base.Path}, HasOriginContent: true,
		}
	}
	file, isChanged := e.changedFiles[planned.inode]
	switch {
	case isChanged:
	case planned.indexEntry != "":
		_, directory := e.capture.root.findChild(indexName)
		_, file.node = directory.findChild(planned.indexEntry)
		file.path = snapshot.JoinPath(indexName, planned.indexEntry)
	default:
		_, file.node = at.node.findChild(name)
		file.path = planned.path
	}
	// The capture has no copy of an unchanged file, and the job may change it from now on.
	if saved := e.committed.names[planned.inode]; !isChanged && file.node.kind == kindFile && len(saved) > 0 {
		origin := snapshot.Origin{Kind: snapshot.FromHead, Path: saved[0].path}
		return e.capture.policy.newStoredFileChange(file.node, origin)
	}
	return e.capture.policy.newLeafChange(file, e.capture.openFile)
}

func (e *linkEditor) newDirectoryChange(ctx context.Context, directory directoryVersion) (snapshot.Change, error) {
	if directory.node != nil {
		return e.capture.policy.newChange(directory.node, tree.Directory), nil
	}
	policy := e.capture.policy
	entry, err := policy.Reader.ResolvePath(ctx, policy.Base, directory.lower.path)
	if err != nil {
		return snapshot.Change{}, err
	}
	if entry == nil {
		return snapshot.Change{}, errcode.Internal.Errorf("the base has a hard link below %q, but no such directory",
			directory.lower.path)
	}
	return snapshot.Change{Type: tree.Directory, Mode: entry.Mode, ModTime: entry.ModTime}, nil
}
