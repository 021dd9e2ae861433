package restore

import (
	"path"
	"slices"
	"strings"

	"github.com/nuvola-labs/tine/internal/format/tree"
)

// refNames are the entries of a git repository that hold refs, on which version stamps depend.
var refNames = []string{"HEAD", "logs", "packed-refs", "refs", "reftable"}

// listGitNames returns the components of entryPath that follow the first ".git".
func listGitNames(entryPath string) []string {
	names := strings.Split(entryPath, "/")
	return names[slices.Index(names, ".git")+1:]
}

// isRefPath reports whether entryPath, which has roleGit, is at or below one of refNames.
func isRefPath(entryPath string) bool {
	names := listGitNames(entryPath)
	return slices.ContainsFunc(refNames, func(name string) bool { return slices.Contains(names, name) })
}

// isRefName reports whether entryPath, which has roleGit, is a ref below "refs", or its log. Unlike isRefPath, it is
// false for the files of a linked worktree or a submodule that is named "refs" or "logs".
func isRefName(entryPath string) bool {
	names := listGitNames(entryPath)
	if len(names) > 2 && (names[0] == "modules" || names[0] == "worktrees") {
		// A submodule's name may have several components, so only git's own namespaces tell.
		return strings.Contains(entryPath, "/refs/heads/") || strings.Contains(entryPath, "/refs/tags/") ||
			strings.Contains(entryPath, "/refs/remotes/")
	}
	return slices.Contains(names, "refs")
}

// mayHaveRefs reports whether entry, which has roleGit, holds refs or may be above those of a repository, a submodule
// or a linked worktree.
func mayHaveRefs(entryPath string, entry *tree.Entry) bool {
	if isRefPath(entryPath) {
		return entry.Type != tree.Symlink
	}
	names := listGitNames(entryPath)
	return isDirectory(entry) &&
		(len(names) == 0 || (names[0] == "modules" || names[0] == "worktrees") && path.Base(entryPath) != "objects")
}

// isSearched reports whether the search for newer entries covers entry.
func (p *plan) isSearched(entryPath string, entry *tree.Entry) bool {
	return getRole(entryPath) != roleGit || p.config.TimeMode != AdvanceTimes && mayHaveRefs(entryPath, entry)
}

// mayBeInput reports whether an unchanged entry, which isSearched, must stay newer than the restored ones.
// Build tools follow a symlink, and its creation sets the mtime of its directory.
func (p *plan) mayBeInput(entryPath string, entry *tree.Entry) bool {
	if getRole(entryPath) == roleGit && !isRefPath(entryPath) {
		return false
	}
	return entry.Type == tree.File || isDirectory(entry) && p.config.TimeMode != AdvanceTimes
}

// addEditedDirectories adds the directories that the restore changes only below their own mtime.
func (s *orderSearch) addEditedDirectories() {
	p := s.plan
	for _, current := range p.nodes {
		if current.action != editDirectory || current.New == nil || current.hasNewTime() {
			continue
		}
		isAsSaved := p.config.Views.GetStoredTime(current.live.ModTime) == current.New.ModTime
		if isAsSaved && p.mayBeInput(current.Path, current.New) {
			s.candidates[current.Path] = current.New
			s.editedDirectories[current.Path] = current
		}
	}
}
