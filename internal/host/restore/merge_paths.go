package restore

import (
	"context"
	"fmt"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/restore/view"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// A restore of chosen paths is an ordinary restore to a merged snapshot: the saved mount, with the source's entries at
// those paths. Its changed files have new stored mtimes, in the source's order. With their old ones, a fork of the
// result would take the outputs of the abandoned versions as fresh.

// rootRepositoryName is never merged. A selection of the whole tree is its worktree.
const rootRepositoryName = ".git"

// PathMerge describes the target of a restore of chosen paths.
type PathMerge struct {
	Reader *snapshot.Reader
	// Saved is the head of the build of the changes, and Source its base.
	Saved, Source tree.Entry
	Selection     snapshot.Selection
	// IsOmitted reports whether checkpoints leave a path out.
	IsOmitted      func(path string, isDirectory bool) bool
	ReportProgress func(fileCount, byteCount int64)
}

// MergedPaths is the difference that a PathMerge makes.
type MergedPaths struct {
	// ChangedPaths is empty if there is none. A path that ends in a slash is a directory that is created or removed.
	ChangedPaths []string
	// Warnings are sentences for the user.
	Warnings []string
	root     *mergedEntry
	// sourceTimes has the mtimes of the restored files in the source, in order.
	sourceTimes []tree.Timestamp
	now         time.Time
	// needsNewSecond is set if a cache that is keyed on whole seconds could mistake a restored file for the saved one.
	// The saved mtime does not tell, because the cache may have seen the live mtime of an earlier restore.
	needsNewSecond bool
}

// mergedEntry is a path that changes, or a directory above one. New is nil if the path is removed.
type mergedEntry struct {
	snapshot.Difference
	children []*mergedEntry
}

// Run returns the difference, or an error that names the first path which cannot be restored.
func (m PathMerge) Run(ctx context.Context) (*MergedPaths, error) {
	root := &mergedEntry{Difference: snapshot.Difference{Old: &m.Saved, New: &m.Saved}}
	result := &MergedPaths{root: root, now: time.Now()}
	paths := m.Selection.ListPaths()
	if len(paths) == 0 {
		root.New = &m.Source
		if err := m.mergeChildren(ctx, result, root); err != nil {
			return nil, err
		}
	}
	for _, selected := range paths {
		if err := m.mergeSelected(ctx, result, selected); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(result.sourceTimes, view.CompareTimes)
	result.sourceTimes = slices.Compact(result.sourceTimes)
	if result.needsNewSecond {
		// The stored mtimes are the nanoseconds before now.
		result.now = result.now.Truncate(time.Second).Add(time.Second + time.Duration(len(result.sourceTimes)))
		waitForCoarseClock(result.now)
	}
	return result, nil
}

func (m PathMerge) mergeSelected(ctx context.Context, result *MergedPaths, selected string) error {
	ancestors, err := m.compareAncestors(ctx, selected)
	if err != nil {
		return err
	}
	d, err := m.Reader.ComparePath(ctx, m.Saved, m.Source, selected)
	switch {
	case err != nil:
		return err
	case m.IsOmitted(selected, d.New == nil || isDirectory(d.New)) && d.Old == nil, m.isExcluded(d):
		return errcode.InvalidArgument.Errorf(
			"path %.300q is excluded from checkpoints, so a restore cannot change it", selected)
	case d.Old == nil && d.New == nil:
		return errcode.NotFound.Errorf("neither the mount nor the checkpoint has a path %.300q: give a file or a "+
			"directory, relative to the mount's root, with no pattern and no symlink above it", selected)
	}
	merged, err := m.mergeEntry(ctx, result, d)
	if merged == nil || err != nil {
		return err
	}
	parent := result.root
	for _, ancestor := range ancestors {
		if parent, err = result.ensureDirectory(parent, ancestor); err != nil {
			return err
		}
	}
	parent.children = append(parent.children, merged)
	return nil
}

// isExcluded reports whether either version of a path is excluded.
func (m PathMerge) isExcluded(d snapshot.Difference) bool {
	return slices.ContainsFunc([]*tree.Entry{d.Old, d.New}, func(entry *tree.Entry) bool {
		return entry != nil && m.IsOmitted(d.Path, isDirectory(entry))
	})
}

// compareAncestors returns the paths above selected, without the root. It fails if one is a git repository.
func (m PathMerge) compareAncestors(ctx context.Context, selected string) ([]snapshot.Difference, error) {
	if selected == rootRepositoryName {
		return nil, errcode.InvalidArgument.Errorf(
			"path %q is the mount's git repository, which only a restore without paths changes", selected)
	}
	var ancestors []snapshot.Difference
	parentPath := ""
	for name := range strings.SplitSeq(selected, "/") {
		d, err := m.Reader.ComparePath(ctx, m.Saved, m.Source, parentPath)
		if err == nil {
			err = m.checkNoRepository(ctx, d, selected)
		}
		if err != nil {
			return nil, err
		}
		ancestors = append(ancestors, d)
		parentPath = snapshot.JoinPath(parentPath, name)
	}
	return ancestors[1:], nil
}

func (m PathMerge) checkNoRepository(ctx context.Context, ancestor snapshot.Difference, selected string) error {
	for _, entry := range []*tree.Entry{ancestor.Old, ancestor.New} {
		if !isDirectory(entry) {
			continue
		}
		isRepository, err := isRepositoryDirectory(ctx, m.Reader, entry)
		if err != nil {
			return err
		}
		if isRepository || ancestor.Path == rootRepositoryName {
			return errcode.InvalidArgument.Errorf("path %.300q is inside the git repository %.300q, which a restore "+
				"changes only as a whole", selected, path.Clean(ancestor.Path))
		}
	}
	return nil
}

// mergeEntry returns nil if d differs at most in mtimes, hard links and excluded paths.
func (m PathMerge) mergeEntry(ctx context.Context, result *MergedPaths, d snapshot.Difference) (*mergedEntry, error) {
	m.ReportProgress(1, 0)
	if d.Path == rootRepositoryName || m.isExcluded(d) {
		return nil, nil
	}
	if missing, err := m.findMissingRepository(ctx, d); err != nil {
		return nil, err
	} else if missing != "" {
		if len(result.Warnings) == 0 {
			result.Warnings = append(result.Warnings, fmt.Sprintf("%.300q was not restored, because it names the git "+
				"repository %.300q, which the mount lacks: its directory has only the files", d.Path, missing))
		}
		return nil, nil
	}
	merged := &mergedEntry{Difference: d}
	if isDirectory(d.Old) != isDirectory(d.New) {
		result.ChangedPaths = append(result.ChangedPaths, d.Path, d.Path+"/")
	}
	hasSameMode := d.Old != nil && d.New != nil && d.Old.Type == d.New.Type && d.Old.Mode == d.New.Mode
	if isDirectory(d.New) {
		err := m.mergeChildren(ctx, result, merged)
		if hasSameMode && len(merged.children) == 0 {
			return nil, err
		}
		return merged, err
	}
	if hasSameMode && d.Old.HasSameContent(d.New) {
		return nil, nil
	}
	result.ChangedPaths = append(result.ChangedPaths, d.Path)
	if d.New != nil {
		result.sourceTimes = append(result.sourceTimes, d.New.ModTime)
		result.needsNewSecond = result.needsNewSecond || mayShareCacheKey(d)
	}
	return merged, nil
}

// findMissingRepository returns a path if d adds the .git file of a submodule or a linked worktree, and only the source
// has the directory that it names. git would then fail in the enclosing worktree too.
func (m PathMerge) findMissingRepository(ctx context.Context, d snapshot.Difference) (string, error) {
	if d.New == nil || d.New.Name != rootRepositoryName || d.New.Type != tree.File || d.New.Ref.Size > unix.PathMax {
		return "", nil
	}
	var content []byte
	err := m.Reader.ReadChunks(ctx, d.New.Ref, func(data []byte, _ bool) error {
		content = append(content, data...)
		return nil
	})
	target, isGitFile := strings.CutPrefix(strings.TrimRight(string(content), "\r\n"), "gitdir: ")
	repository := path.Join(path.Dir(d.Path), target)
	if err != nil || !isGitFile || path.IsAbs(target) || !filepath.IsLocal(repository) {
		return "", err
	}
	selected := m.Selection.ListPaths()
	isChosen := len(selected) == 0 || Selection(selected).Contains(repository)
	if isChosen && !isAtOrBelow(repository, rootRepositoryName) {
		return "", nil
	}
	versions, err := m.Reader.ComparePath(ctx, m.Saved, m.Source, repository)
	if err != nil || versions.Old != nil || versions.New == nil {
		return "", err
	}
	return repository, nil
}

func mayShareCacheKey(d snapshot.Difference) bool {
	return d.Old != nil && d.Old.Ref.Size == d.New.Ref.Size && view.MatchName(secondKeyedPatterns, d.New.Name)
}

func (m PathMerge) mergeChildren(ctx context.Context, result *MergedPaths, parent *mergedEntry) error {
	if strings.Count(parent.Path, "/") >= tree.MaxDepth {
		return errcode.Corrupt.Errorf("directory %.200q is nested more than %d deep", parent.Path, tree.MaxDepth)
	}
	return m.Reader.DiffChildren(ctx, parent.Difference, func(d snapshot.Difference) error {
		child, err := m.mergeEntry(ctx, result, d)
		if child != nil {
			parent.children = append(parent.children, child)
		}
		return err
	})
}

// ensureDirectory returns the child of parent for d. That keeps its saved mode, or is created with the source's.
func (r *MergedPaths) ensureDirectory(parent *mergedEntry, d snapshot.Difference) (*mergedEntry, error) {
	// Selected paths come in the order of a walk.
	if count := len(parent.children); count > 0 && parent.children[count-1].Path == d.Path {
		return parent.children[count-1], nil
	}
	switch {
	case d.Old == nil:
		r.ChangedPaths = append(r.ChangedPaths, d.Path+"/")
	case isDirectory(d.Old):
		d.New = d.Old
	default:
		return nil, errcode.FailedPrecondition.Errorf(
			"%.300q is no directory in the mount, and a chosen path lies below it: choose it too", d.Path)
	}
	created := &mergedEntry{Difference: d}
	parent.children = append(parent.children, created)
	return created, nil
}

// IsEmpty reports whether the selected paths are as in the source already.
func (r *MergedPaths) IsEmpty() bool {
	return len(r.root.children) == 0 && r.root.Old.Mode == r.root.New.Mode
}

// GetChanges returns the input of the build.
func (r *MergedPaths) GetChanges() snapshot.Change { return r.convertEntry(r.root) }

func (r *MergedPaths) convertEntry(merged *mergedEntry) snapshot.Change {
	name := merged.Path[strings.LastIndexByte(merged.Path, '/')+1:]
	entry := merged.New
	if entry == nil {
		return snapshot.Change{Name: name, Deleted: true}
	}
	change := snapshot.Change{Name: name, Type: entry.Type, Mode: entry.Mode, ModTime: tree.NewTimestamp(r.now)}
	if !isDirectory(entry) {
		rank, _ := slices.BinarySearchFunc(r.sourceTimes, entry.ModTime, view.CompareTimes)
		change.ModTime = tree.NewTimestamp(r.now.Add(time.Duration(rank - len(r.sourceTimes))))
		if keepsStoredTime(merged.Path, entry) {
			change.ModTime = entry.ModTime
		}
		change.Size = int64(entry.Ref.Size)
		change.Link = entry.Link
		change.HasOriginContent = true
		change.Origin = snapshot.Origin{Kind: snapshot.FromBase, Path: merged.Path}
		return change
	}
	if isDirectory(merged.Old) && !slices.ContainsFunc(merged.children, (*mergedEntry).changesName) {
		change.ModTime = merged.Old.ModTime
	}
	change.List = func() (changes []snapshot.Change, _ error) {
		for _, child := range merged.children {
			changes = append(changes, r.convertEntry(child))
		}
		return changes, nil
	}
	return change
}

// changesName reports whether the entry is replaced, which changes the mtime of its directory.
func (e *mergedEntry) changesName() bool { return !isDirectory(e.Old) || !isDirectory(e.New) }
