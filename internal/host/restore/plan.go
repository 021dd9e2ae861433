package restore

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/restore/gitlock"
	"github.com/nuvola-labs/tine/internal/host/restore/view"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/exclude"
	"github.com/nuvola-labs/tine/internal/snapshot/localdir"
)

// maxMovedPathLength is below the 256 bytes that overlayfs allows for the redirect of a moved directory by default,
// with room for the prefix of a graft.
const maxMovedPathLength = 180

type action uint8

const (
	// replaceEntry moves the live entry, if any, out of the mount, and the new one, if any, into it.
	replaceEntry action = iota
	// editDirectory keeps a live directory, so that processes inside it stay there, and changes its children.
	// If the target lacks the directory, it is removed after the commit, or stays as a residue.
	editDirectory
	// editFile changes the mode and mtime of a file whose content is right, or the mtime of an unchanged directory.
	editFile
	// renameAway marks a directory that one of the plan's renames moves to another node's path.
	renameAway
)

// node is one path of a plan.
type node struct {
	snapshot.Difference
	action   action
	children []*node
	// isReordered marks an edited directory that gets a live mtime although its stored one does not change.
	isReordered bool
	// isImmutableDirectory marks an unchanged directory with a flag that forbids a live mtime.
	isImmutableDirectory bool
	// live is nil if the mount has nothing at the path.
	live *liveEntry
	// freed is what replacing the live entry frees in the layer.
	freed space
	// createdCount is a lower bound of the inodes that staging the new entry takes.
	createdCount int64
}

// liveEntry is what a plan keeps of a name's status.
type liveEntry struct {
	attributes
	owner     caller.Identity
	fileType  tree.Type
	inode     uint64
	size      int64
	nameCount uint64
}

func newLiveEntry(status *unix.Stat_t) *liveEntry {
	if status == nil {
		return nil
	}
	return &liveEntry{
		attributes: getAttributes(status), owner: caller.Identity{UID: status.Uid, GID: status.Gid},
		fileType: getType(status), inode: status.Ino, size: status.Size,
		nameCount: uint64(status.Nlink), //nolint:unconvert // It has 32 bits on arm64.
	}
}

// listNodes returns n and the nodes below it, children first.
func (n *node) listNodes(nodes []*node) []*node {
	for _, child := range n.children {
		nodes = child.listNodes(nodes)
	}
	return append(nodes, n)
}

// plan is the first phase of a restore. Building it changes nothing.
type plan struct {
	config *Config
	stager localdir.Stager
	root   *node
	// nodes has the tree below root, children first, after the files that are edited only to keep the order of mtimes.
	nodes        []*node
	renames      renames
	repositories repositories
	// repositoryLock is held from the start of the commit, unless it is nil.
	repositoryLock *gitlock.Lock
	view           *view.View
	// shortView is view with a window within timeWindow. It is nil unless selectWindow has to choose between them.
	shortView *view.View
	// linkSources has, by its ID in the target, each file that stays and gets further names.
	linkSources map[tree.FileID]*node
	// possibleOutputs are the files with a new mtime that may be a build's output, and oldestOutput is the oldest.
	possibleOutputs []snapshot.Difference
	oldestOutput    *snapshot.Difference
	// maxCopyBytes bounds the copy-ups of unchanged files that get a new mtime.
	maxCopyBytes int64
	// laterEntries has, by path, the entries that were written after the restore that the plan replays.
	laterEntries map[string]*tree.Entry
	// referents has the paths that the restored symlinks lead to. escapingSymlink is one that leads to no saved path.
	referents       map[string]bool
	escapingSymlink string
	// immutablePath is an unchanged file that needs a live mtime, and has a flag that forbids it.
	immutablePath string
	warnings      []string
	// listMountPoints reads the mount table on first use.
	listMountPoints func() ([]string, error)
	// listExcluded returns the sorted result of Config.ListExcluded, which it calls on first use.
	listExcluded func() ([]string, error)

	// mutex guards the fields below, and view.Grafts, during the concurrent walks.
	mutex        sync.Mutex
	skippedPaths []string
	// graftIndexes has, by path in the target, the index in view.Grafts.
	graftIndexes map[string]int
	// staged is the space of the restored entries that no graft provides, and of the files that a replay edits.
	staged space
	// replayedCopies is the part of staged that those edits take.
	replayedCopies space
	// stagedLinkCount is how many of those entries are hard links, whose names may share an inode.
	stagedLinkCount int64
}

func newPlan(ctx context.Context, config Config) (*plan, error) {
	status, err := readStatus(config.Root, ".")
	if err != nil {
		return nil, err
	}
	p := &plan{
		config: &config, stager: localdir.NewStager(config.Reader, config.ReportProgress),
		root: &node{Difference: snapshot.Difference{Old: &config.From, New: &config.To}, live: newLiveEntry(status)},
		view: &view.View{ID: config.Views.NewID()}, graftIndexes: map[string]int{},
		linkSources: map[tree.FileID]*node{}, laterEntries: map[string]*tree.Entry{},
		listMountPoints: sync.OnceValues(func() ([]string, error) { return listMountPoints(status.Dev) }),
	}
	if config.Replay != nil {
		p.root.Old = &config.Replay.Abandoned
	}
	p.listExcluded = sync.OnceValues(func() ([]string, error) {
		paths, err := config.ListExcluded(ctx, false)
		slices.Sort(paths)
		return paths, err
	})
	if err := p.planChildren(ctx, config.Root, p.root); err != nil {
		return nil, err
	}
	if !p.hasDifference() && !p.mayResetTimes() {
		return p, nil
	}
	// In an append-only root the staging directory could be created, but not removed.
	if err := (verifier{config: &config}).checkFlags(location{config.Root, ".", ""}, "."); err != nil {
		return nil, err
	}
	if config.Replay != nil {
		p.keepLinksWhole()
	} else {
		p.keepRelinkedFiles()
		if _, err := p.findRepositories(ctx, p.root); err != nil {
			return nil, err
		}
	}
	if err := p.selectSwaps(ctx, status.Dev); err != nil {
		return nil, err
	}
	// The files of a renamed directory keep their mtimes.
	if config.TimeMode == StoredTimes {
		if err := p.selectRenames(ctx); err != nil {
			return nil, err
		}
	}
	p.nodes = slices.DeleteFunc(p.root.listNodes(nil), func(current *node) bool { return current.action == renameAway })
	if err := p.selectGrafts(ctx); err != nil {
		return nil, err
	}
	checkSpace := p.checkInodeCount
	if config.Replay != nil {
		checkSpace = func() error { return p.checkReplaySpace(space{}) }
		if err := p.addReplayedCopies(); err != nil {
			return nil, err
		}
	}
	if err := p.assignTimes(ctx); err != nil {
		return nil, err
	}
	if err := checkSpace(); err != nil {
		return nil, err
	}
	return p, p.checkTimes(ctx)
}

func (p *plan) hasDifference() bool {
	return len(p.root.children) > 0 || hasNewAttributes(p.root.Difference)
}

func (p *plan) mayResetTimes() bool {
	return p.config.TimeMode == StoredTimes && !p.config.Views.IsEmpty()
}

// isEmpty does not count the node of the root.
func (p *plan) isEmpty() bool { return !p.hasDifference() && len(p.nodes) <= 1 }

func hasNewAttributes(d snapshot.Difference) bool {
	return !isDirectory(d.Old) || d.New == nil || d.Old.Mode != d.New.Mode || d.Old.ModTime != d.New.ModTime
}

// omitUnsaved returns entry, or nil if the restore leaves path alone.
func (p *plan) omitUnsaved(path string, entry *tree.Entry) *tree.Entry {
	if entry == nil {
		return nil
	}
	switch p.config.Classify(path, isDirectory(entry)) {
	case exclude.Saved:
		return entry
	case exclude.Excluded:
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.skippedPaths = append(p.skippedPaths, path)
	case exclude.Transient:
	}
	return nil
}

func (p *plan) planChildren(ctx context.Context, directory *os.File, parent *node) error {
	parent.action = editDirectory
	err := p.stager.ForEachChild(ctx, parent.Difference, func(ctx context.Context, d snapshot.Difference) error {
		p.config.ReportProgress(1, 0)
		child, err := p.planEntry(ctx, location{directory, cmp.Or(d.Old, d.New).Name, p.renames.getOldPath(d.Path)}, d)
		if child != nil {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			parent.children = append(parent.children, child)
		}
		return err
	})
	slices.SortFunc(parent.children, func(a, b *node) int { return strings.Compare(a.Path, b.Path) })
	return err
}

// planEntry returns nil if there is nothing to do.
func (p *plan) planEntry(ctx context.Context, at location, d snapshot.Difference) (*node, error) {
	d.Old = p.omitUnsaved(d.Path, d.Old)
	d.New = p.omitUnsaved(d.Path, d.New)
	if d.Old == nil && d.New == nil {
		return nil, nil
	}
	status, err := readStatus(at.directory, at.name)
	if err != nil || status == nil && d.New == nil {
		return nil, newPathError("stat", d.Path, err)
	}
	planned := &node{Difference: d, live: newLiveEntry(status)}
	check := verifier{config: p.config, visit: planned.freed.addEntry}
	switch {
	case p.config.Replay != nil:
		return p.planReplayedEntry(ctx, at, planned)
	case getType(status) == tree.Directory:
		return planned, p.planDirectory(ctx, at, planned)
	case isContentEqual(d) && status != nil && status.Nlink == 1 && check.hasMetadata(status, d.Old):
		planned.action = editFile
		return planned, nil
	}
	if err := check.check(ctx, at, d); err != nil {
		return nil, err
	}
	return planned, p.checkMountPoints(at.actualPath)
}

func isContentEqual(d snapshot.Difference) bool {
	return d.Old != nil && d.New != nil && d.Old.Type == tree.File && d.Old.HasSameContent(d.New) &&
		d.Old.Link == nil && d.New.Link == nil
}

// planDirectory plans a path at which the mount has a directory.
func (p *plan) planDirectory(ctx context.Context, at location, planned *node) error {
	if !isDirectory(planned.New) {
		err := p.checkExcluded(ctx, at.actualPath, planned.Old)
		if err == nil {
			err = verifier{config: p.config, visit: planned.freed.addEntry}.check(ctx, at, planned.Difference)
		}
		canMove := !errors.As(err, &excludedError{}) && len(planned.Path) <= maxMovedPathLength
		if canMove || planned.New != nil {
			return cmp.Or(err, p.checkMountPoints(at.actualPath))
		}
	}
	directory, err := openBeneath(at.directory, at.name)
	if err != nil {
		return newPathError("open", planned.Path, err)
	}
	defer closeFile(directory)
	return p.planChildren(ctx, directory, planned)
}

// checkExcluded returns an excludedError if deleting directory would delete an excluded file.
// saved is what From has there.
func (p *plan) checkExcluded(ctx context.Context, directory string, saved *tree.Entry) error {
	paths, err := p.listExcluded()
	index, _ := slices.BinarySearch(paths, directory+"/")
	if index < len(paths) && isAtOrBelow(paths[index], directory) {
		return newExcludedError(paths[index])
	}
	if err != nil || !p.config.HasExcludePatterns || !isDirectory(saved) {
		return err
	}
	// An excluded file that is as in From is not listed, and need not be in the layer.
	empty := tree.Entry{Type: tree.Directory, Ref: tree.EmptyDirectory}
	return p.config.Reader.Diff(ctx, empty, *saved, func(d snapshot.Difference) error {
		p.config.ReportProgress(1, 0)
		entryPath := directory + "/" + d.Path
		if d.Path == "" || p.config.Classify(entryPath, isDirectory(d.New)) != exclude.Excluded {
			return nil
		}
		status, err := readPathStatus(p.config.Root, entryPath)
		if status != nil {
			return newExcludedError(entryPath)
		}
		return cmp.Or(err, fs.SkipDir)
	})
}

// readPathStatus returns nil if the mount has nothing at path.
func readPathStatus(root *os.File, path string) (status *unix.Stat_t, err error) {
	err = useParent(root, path, func(parent *os.File, name string) (err error) {
		status, err = readStatus(parent, name)
		return err
	})
	return status, ignoreConflict(err)
}

// checkMountPoints rejects the removal of a mount point, or of a directory with one.
func (p *plan) checkMountPoints(directory string) error {
	mountPoints, err := p.listMountPoints()
	for _, path := range mountPoints {
		if isAtOrBelow(path, directory) {
			return newMountPointError(path)
		}
	}
	return err
}

func isAtOrBelow(path, directory string) bool {
	return directory == "" || path == directory || strings.HasPrefix(path, directory+"/")
}
