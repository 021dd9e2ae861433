package restore

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/restore/view"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// A restored file may be an output that was stale in the target, because an input that the restore does not change is
// newer. Its live mtime would hide that. So the files that are newer in the target get live mtimes too, in order.
// No metadata tells an input from an output, so the search covers the whole mount: within these limits by a listing,
// and beyond them by a newerSearch. If that finds too many files, selectOrder decides whether the restore may go on.
// An advance, whose files are the newest, searches only the projects that it changes.
const (
	// maxSearchCount bounds the entries that are as in the base, and maxEditedCount those that differ from it.
	maxSearchCount = 5000
	maxEditedCount = 100_000
	// maxSiblingCount bounds the subdirectories of one directory that are searched for a build file.
	maxSiblingCount = 32
)

// buildFileNames mark the top of a project whose build tool compares mtimes.
var buildFileNames = []string{
	"CMakeLists.txt", "Cargo.toml", "GNUmakefile", "Makefile", "Rakefile", "SConstruct", "Snakefile", "build.ninja",
	"build.sh", "build.xml", "makefile", "meson.build", "pom.xml", "tsconfig.json",
}

var buildFileSuffixes = []string{".mk", ".make", ".ninja"}

var sourceSuffixes = []string{
	".c", ".cc", ".cpp", ".cxx", ".h", ".hh", ".hpp", ".go", ".rs", ".java", ".py", ".ts", ".md",
}

// intermediatePatterns match files that only a build writes. It is safe to leave their mtimes old: they are rebuilt.
var intermediatePatterns = []string{
	"*.o", "*.lo", "*.class", "*.gch", "*.pch", "*.rlib", "*.rmeta", "dep-lib-*", "dep-bin-*", "dep-test-*",
}

// role is a set of the ways in which restored files take part in a build.
type role uint8

const (
	// roleSource files may be generated too. Another file with the same mtime is taken as built from them.
	roleSource role = 1 << iota
	// roleAny files may be built from anything.
	roleAny
	// roleGit files are inputs at most.
	roleGit
)

func getRole(entryPath string) role {
	switch {
	case strings.Contains("/"+entryPath+"/", "/.git/"):
		return roleGit
	case slices.Contains(sourceSuffixes, path.Ext(entryPath)), slices.Contains(buildFileNames, path.Base(entryPath)):
		return roleSource
	default:
		return roleAny
	}
}

// searchOrder finds the unchanged files that must stay newer than a restored one, within p.maxCopyBytes.
func (p *plan) searchOrder(ctx context.Context, roles map[tree.Timestamp]role) (*orderSearch, selection, error) {
	search, err := p.searchUnchangedFiles(ctx)
	if err == nil && search.orderedFrom == latestTime {
		err = search.addNewerFiles(ctx, roles)
	}
	if err != nil {
		return nil, selection{}, err
	}
	search.addEditedDirectories()
	for entryPath, entry := range search.candidates {
		if p.isReferent(entryPath) {
			roles[entry.ModTime] |= getRole(entryPath)
			p.addPossibleOutput(entryPath, entry)
		}
	}
	selected, err := search.selectNewest(slices.SortedFunc(maps.Keys(roles), view.CompareTimes))
	selected.orderedFrom = slices.MaxFunc([]tree.Timestamp{search.orderedFrom, selected.skipped}, view.CompareTimes)
	return search, selected, err
}

// keepOrder adds a node for each unchanged file that must stay newer than a restored one, and adds its mtime to roles.
func (p *plan) keepOrder(ctx context.Context, roles map[tree.Timestamp]role) error {
	search, selected, err := p.selectOrder(ctx, roles)
	if err != nil {
		return err
	}
	projects := search.projects
	restoredTimes := slices.SortedFunc(maps.Keys(roles), view.CompareTimes)
	p.view.KeptPatterns = intermediatePatterns
	p.view.KeptBefore = selected.orderedFrom
	firstIndex, _ := slices.BinarySearchFunc(restoredTimes, selected.cutoff, view.CompareTimes)
	restoredTimes = restoredTimes[firstIndex:]
	var touched []*node
	var directoryTimes []tree.Timestamp
	var olderRoles role
	for _, candidate := range selected.nodes {
		for len(restoredTimes) > 0 && view.CompareTimes(restoredTimes[0], candidate.New.ModTime) < 0 {
			olderRoles |= roles[restoredTimes[0]]
			restoredTimes = restoredTimes[1:]
		}
		// An equal mtime counts too, so that an output which was written in the tick of its input stays fresh.
		isFreshOutput := roles[candidate.New.ModTime]&roleSource != 0 && getRole(candidate.Path) == roleAny &&
			!isDirectory(candidate.New) &&
			slices.ContainsFunc(projects, func(project *node) bool { return isAtOrBelow(candidate.Path, project.Path) })
		if olderRoles&^roleGit == 0 && !isFreshOutput && !p.isReferent(candidate.Path) {
			continue
		}
		if edited := search.editedDirectories[candidate.Path]; edited != nil {
			edited.isReordered = true
			directoryTimes = append(directoryTimes, edited.New.ModTime)
			continue
		}
		if err := p.readLiveFile(candidate); err != nil {
			return err
		}
		if candidate.live != nil {
			touched = append(touched, candidate)
		} else if candidate.isImmutableDirectory {
			selected.addSkippedDirectory(candidate)
		}
	}
	for _, current := range touched {
		roles[current.New.ModTime] |= getRole(current.Path)
	}
	for _, modTime := range directoryTimes {
		roles[modTime] |= roleAny
	}
	p.nodes = append(touched, p.nodes...)
	return search.addWarnings(ctx, selected)
}

// searchUnchangedFiles lists the whole mount. If that is too large, the result has only the files that differ from the
// base, and its orderedFrom is latestTime.
func (p *plan) searchUnchangedFiles(ctx context.Context) (search *orderSearch, err error) {
	search = newOrderSearch(p)
	search.projects, err = search.findProjects(ctx, p.root)
	if err != nil {
		return nil, err
	}
	if p.config.TimeMode == AdvanceTimes {
		return search, search.run(ctx, search.projects)
	}
	err = search.run(ctx, []*node{p.root})
	if !search.isComplete {
		search.orderedFrom = latestTime
		maps.DeleteFunc(search.candidates, func(found string, _ *tree.Entry) bool { return !search.editedPaths[found] })
	}
	return search, err
}

// readLiveFile sets candidate.live, unless the mount's file is no longer the target's, or its mtime cannot be set.
func (p *plan) readLiveFile(candidate *node) error {
	oldPath := p.renames.getOldPath(candidate.Path)
	return ignoreConflict(useParent(p.config.Root, oldPath, func(parent *os.File, name string) error {
		check := verifier{config: p.config}
		status, err := readStatus(parent, name)
		if status == nil || !check.hasMetadata(status, candidate.New) {
			return err
		}
		err = check.checkFlags(location{parent, name, oldPath}, candidate.Path)
		switch {
		case err == nil:
			candidate.live = newLiveEntry(status)
		case !errors.Is(err, errcode.FailedPrecondition):
		case isDirectory(candidate.New):
			candidate.isImmutableDirectory = true
		default:
			p.immutablePath = candidate.Path
		}
		return err
	}))
}

// orderSearch finds the files that a restore does not change.
type orderSearch struct {
	plan       *plan
	candidates map[string]*tree.Entry
	// editedPaths has the entries that differ from the base.
	editedPaths map[string]bool
	// editedDirectories has the candidates that have a node in the plan already.
	editedDirectories map[string]*node
	// isComplete is true if there is a project, and candidates has all of its files.
	isComplete bool
	// orderedFrom is the mtime from which on candidates has every newer file that the search should cover.
	orderedFrom tree.Timestamp
	// projects is the result of findProjects.
	projects []*node
	// excludedPaths has the entries of the target that the search left out because they are excluded.
	excludedPaths []string
	// copies has the candidates whose copies are known to fit.
	copies *copyCounter
}

func newOrderSearch(p *plan) *orderSearch {
	return &orderSearch{
		plan: p, candidates: map[string]*tree.Entry{}, editedPaths: map[string]bool{}, copies: newCopyCounter(),
		orderedFrom: earliestTime, editedDirectories: map[string]*node{},
	}
}

func (s *orderSearch) run(ctx context.Context, projects []*node) error {
	if len(projects) == 0 {
		return nil
	}
	// Files that differ from the base are the likeliest inputs, and the cheapest to find in a large project.
	for _, project := range projects {
		if err := s.addEditedFiles(ctx, project); err != nil {
			return err
		}
	}
	var queue []*node
	for _, project := range projects {
		queue = project.listNodes(queue)
	}
	queue = slices.DeleteFunc(queue, func(current *node) bool { return current.action != editDirectory })
	return s.addNearestFiles(ctx, queue)
}

// findProjects returns the topmost edited directories that have a build file. The root also counts if a
// subdirectory has one and it has changes outside any project, as with src/Makefile and outputs in out/.
func (s *orderSearch) findProjects(ctx context.Context, parent *node) ([]*node, error) {
	if parent.action != editDirectory || parent.New == nil || getRole(parent.Path) == roleGit {
		return nil, nil
	}
	if isProject, err := s.plan.hasBuildFile(ctx, parent.New.Ref); isProject || err != nil {
		return []*node{parent}, err
	}
	var projects []*node
	hasOtherChange := false
	for _, child := range parent.children {
		found, err := s.findProjects(ctx, child)
		if err != nil {
			return nil, err
		}
		projects = append(projects, found...)
		hasOtherChange = hasOtherChange || len(found) == 0 && child.New != nil && getRole(child.Path) == roleAny
	}
	if hasOtherChange && parent.Path == "" {
		if isProject, err := s.plan.hasProjectBelow(ctx, parent.New.Ref); isProject || err != nil {
			return []*node{parent}, err
		}
	}
	return projects, nil
}

// hasProjectBelow reports whether one of the first subdirectories of directory has a build file.
func (p *plan) hasProjectBelow(ctx context.Context, directory tree.Ref) (bool, error) {
	if directory.Size > maxSearchCount {
		return false, nil
	}
	subdirectoryCount := 0
	for entry, err := range p.config.Reader.ListEntries(ctx, directory) {
		if err != nil || subdirectoryCount == maxSiblingCount {
			return false, err
		}
		if !isDirectory(entry) {
			continue
		}
		subdirectoryCount++
		if isProject, err := p.hasBuildFile(ctx, entry.Ref); isProject || err != nil {
			return true, err
		}
	}
	return false, nil
}

func (p *plan) hasBuildFile(ctx context.Context, directory tree.Ref) (bool, error) {
	reader := p.config.Reader
	if isFound, err := p.hasAnyName(ctx, directory, buildFileNames); isFound || err != nil {
		return true, err
	}
	if directory.Size > maxSearchCount {
		return false, nil
	}
	for entry, err := range reader.ListEntries(ctx, directory) {
		if err != nil || slices.Contains(buildFileSuffixes, path.Ext(entry.Name)) {
			return true, err
		}
	}
	return false, nil
}

func (p *plan) hasAnyName(ctx context.Context, directory tree.Ref, names []string) (bool, error) {
	for _, name := range names {
		if entry, err := p.config.Reader.Lookup(ctx, directory, name); entry != nil || err != nil {
			return true, err
		}
	}
	return false, nil
}

func (s *orderSearch) isIgnored(entryPath string, entry *tree.Entry) bool {
	return entry == nil || !s.plan.isSearched(entryPath, entry) || s.plan.isOmitted(entryPath, entry)
}

func (s *orderSearch) addEditedFiles(ctx context.Context, project *node) error {
	config := s.plan.config
	if config.Base == nil {
		return nil
	}
	original, err := config.Reader.ResolvePath(ctx, *config.Base, project.Path)
	if err != nil {
		return err
	}
	visitedCount := 0
	var visit func(parent *node, d snapshot.Difference) error
	visit = func(parent *node, d snapshot.Difference) error {
		return config.Reader.DiffChildren(ctx, d, func(child snapshot.Difference) error {
			visitedCount++
			s.editedPaths[child.Path] = true
			planned := parent.findChild(child.Path)
			switch {
			case visitedCount > maxEditedCount:
				return fs.SkipAll
			case s.isIgnored(child.Path, child.New), planned != nil && planned.action != editDirectory:
				return nil
			case planned == nil && s.plan.mayBeInput(child.Path, child.New):
				s.candidates[child.Path] = child.New
			}
			if isDirectory(child.New) {
				return visit(cmp.Or(planned, &node{}), child)
			}
			return nil
		})
	}
	return ignoreSkipAll(visit(project, snapshot.Difference{Path: project.Path, Old: original, New: project.New}))
}

// addNearestFiles lists the directories in queue, and then their subdirectories, breadth first.
func (s *orderSearch) addNearestFiles(ctx context.Context, queue []*node) error {
	visitedCount := 0
	for ; len(queue) > 0; queue = queue[1:] {
		parent := queue[0]
		if s.isIgnored(parent.Path, parent.New) {
			continue
		}
		for entry, err := range s.plan.config.Reader.ListEntries(ctx, parent.New.Ref) {
			if err != nil || visitedCount == maxSearchCount {
				return err
			}
			entryPath := snapshot.JoinPath(parent.Path, entry.Name)
			if !s.editedPaths[entryPath] {
				visitedCount++
			}
			switch {
			case parent.findChild(entryPath) != nil, !s.plan.isSearched(entryPath, entry):
				continue
			case s.plan.isOmitted(entryPath, entry):
				s.excludedPaths = append(s.excludedPaths, entryPath)
				continue
			case s.plan.mayBeInput(entryPath, entry):
				s.candidates[entryPath] = entry
			}
			if isDirectory(entry) {
				queue = append(queue, &node{Difference: snapshot.Difference{Path: entryPath, New: entry}})
			}
		}
	}
	s.isComplete = true
	return nil
}
