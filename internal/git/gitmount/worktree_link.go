package gitmount

import (
	"fmt"
	"path"
	"strconv"
	"strings"

	"github.com/nuvola-labs/tine/internal/base/lazyregexp"
)

// A repository names each linked worktree in worktrees/ID/gitdir, by a path at which `git worktree repair` writes and
// `git worktree remove` deletes. In a fork that path would lead to the parent's files. So these invariants hold:
//
//  1. A snapshot's gitdir file is relative and stays inside the snapshot, or it is disabled: it names a path that
//     cannot exist, in which the real path and its owner are encoded.
//  2. A disabled gitdir file has a lock file beside it, the job's or lockContent, so `git worktree prune` keeps the
//     worktree's HEAD and index.
//  3. Before `git worktree` reads the file, the daemon enables it if the worktree is in the mount, or if the mount's
//     workspace owns it. The owner is the workspace whose mount had the real path at the checkpoint.
//  4. Enabling keeps every mtime, and a checkpoint undoes it, so it is no unsaved change.
//
// A command that the daemon does not see therefore finds a locked worktree that is absent, and deletes nothing.
// Snapshots of releases before 0.4.0 lack the first two.

const (
	linkFileName = "gitdir"
	lockFileName = "locked"
	lockMode     = 0o644
	lockContent  = "Tine disabled this worktree's path. To use it: git worktree repair PATH; git worktree unlock PATH\n"
)

// disabledPattern has a count in place of "..", which a script could resolve without looking at the filesystem.
var disabledPattern = lazyregexp.New(`(?s)^/dev/null/tine/(\d{1,20})/(?:root|up(\d{1,4}))/(.*)$`)

// worktreeLink is the content of a gitdir file.
type worktreeLink struct {
	// gitFile is the path of the worktree's .git file, absolute or from the directory worktrees/ID.
	gitFile    string
	isDisabled bool
	// ownerID is the workspace that may enable a path outside the mount, or 0 for none.
	ownerID uint64
}

// parseLink returns false unless content names a .git file.
func parseLink(content string) (link worktreeLink, isLink bool) {
	link.gitFile = strings.TrimRight(content, "\r\n")
	if match := disabledPattern.FindStringSubmatch(link.gitFile); match != nil {
		link = worktreeLink{gitFile: "/" + match[3], isDisabled: true}
		link.ownerID, _ = strconv.ParseUint(match[1], 10, 64) // No workspace has the result of an overflow.
		if upCount, err := strconv.Atoi(match[2]); err == nil {
			link.gitFile = strings.Repeat("../", upCount) + match[3]
		}
	}
	return link, strings.HasSuffix(link.gitFile, "/"+gitDirectoryName)
}

// encode is the inverse of parseLink.
func (l worktreeLink) encode() string {
	if !l.isDisabled {
		return l.gitFile + "\n"
	}
	start, rest := "root", path.Clean(l.gitFile)
	if !path.IsAbs(rest) {
		upCount := 0
		for ; strings.HasPrefix(rest, "../"); upCount++ {
			rest = rest[len("../"):]
		}
		start, rest = fmt.Sprint("up", upCount), "/"+rest
	}
	return fmt.Sprintf("/dev/null/tine/%d/%s%s\n", l.ownerID, start, rest)
}

// findRelativeWorktree returns the worktree's directory in the mount, if a relative path from repository stays there.
func (l worktreeLink) findRelativeWorktree(repository string) (directory string, isFound bool) {
	gitFile := path.Join(repository, l.gitFile)
	return path.Dir(gitFile), !path.IsAbs(l.gitFile) && !strings.HasPrefix(gitFile, "../")
}

// isLinkedRepository reports whether directory has the form of the directory worktrees/ID.
func isLinkedRepository(directory string) bool { return path.Base(path.Dir(directory)) == "worktrees" }

// parseGitFile returns the path of the repository that the content of a .git file names.
func parseGitFile(content string) (target string, isGitFile bool) {
	return strings.CutPrefix(strings.TrimRight(content, "\r\n"), gitFilePrefix)
}

// fileReader returns the start of the regular file at filePath in a mount or a snapshot.
type fileReader func(filePath string) (content string, exists bool)

// findAbsoluteWorktree returns the directory that is an end of the absolute path gitFile, and whose .git file leads
// back to repository, or "". That file has the relative path that a checkpoint saves, or, with isOriginal, the path at
// which git created it. Of several directories, it takes the one that gitFile names at mountPath, or else the longest.
func findAbsoluteWorktree(read fileReader, repository, gitFile, mountPath string) (found string, isOriginal bool) {
	original := path.Dir(gitFile)
	for index := range len(original) {
		if original[index] != '/' {
			continue
		}
		directory := original[index+1:]
		content, _ := read(directory + "/" + gitDirectoryName)
		target, _ := parseGitFile(content)
		if target == original[:index+1]+repository {
			return directory, true
		}
		leadsBack := !path.IsAbs(target) && path.Join(directory, target) == repository
		if leadsBack && (found == "" || path.Join(mountPath, directory) == original) {
			found = directory
		}
	}
	return found, false
}
