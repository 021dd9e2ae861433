package exclude

import (
	"strings"

	"github.com/nuvola-labs/tine/internal/base/lazyregexp"
)

const gitDirectoryName = ".git"

// gitContext says which files of a directory belong to git. Users keep files below .git too, such as a linked
// worktree with a Cargo.lock, so a name that ends in ".lock" is not enough.
type gitContext uint8

const (
	// outsideGit is any directory in which git takes no lock.
	outsideGit gitContext = iota
	// inRepository is .git, or the directory of a linked worktree's state.
	inRepository
	// inWorktreeList is the directory "worktrees" of a repository.
	inWorktreeList
	// inSubmodules is at or below the directory "modules" of a repository. A submodule's name may contain slashes,
	// so any directory there can be a repository.
	inSubmodules
	// inSubmoduleObjects is such a directory that is named "objects".
	inSubmoduleObjects
	// inDatabase is at or below a directory in which only git names files. No ref's name ends in ".lock".
	inDatabase
	// inObjects, inLogs and inInfo are those directories of a repository. Git locks only known names there.
	inObjects
	inLogs
	inInfo
)

// repositoryLockName matches the locks directly in a repository's directory.
var repositoryLockName = lazyregexp.New(`^(packed-refs\.new|gc\.pid|(` +
	`(tine-|next-)?index([-.].*)?|config(\.worktree)?|packed-refs|shallow|gc\.(pid|log)|` +
	`[A-Z_]*HEAD|AUTO_MERGE|SQUASH_MSG|(MERGE|NOTES_MERGE|BISECT)_[A-Z_]+` +
	`)\.lock)$`)

// otherLockName matches the locks directly in the directories "objects", "logs" and "info".
var otherLockName = lazyregexp.New(`^([A-Z_]*HEAD|maintenance|schedule|sparse-checkout|refs|grafts)\.lock$`)

func (c gitContext) enter(name string) gitContext {
	switch {
	case name == gitDirectoryName, c == inWorktreeList:
		return inRepository
	case c == outsideGit, c == inDatabase:
		return c
	case (c == inObjects || c == inSubmoduleObjects) && (name == "pack" || name == "info"),
		c == inLogs && name == "refs":
		return inDatabase
	case c == inObjects, c == inLogs, c == inInfo:
		return outsideGit
	}
	switch name {
	case "refs", "reftable", "sequencer", "rebase-merge", "rebase-apply":
		return inDatabase
	}
	if c == inSubmodules || c == inSubmoduleObjects {
		if name == "objects" {
			return inSubmoduleObjects
		}
		return inSubmodules
	}
	switch name {
	case "objects":
		return inObjects
	case "logs":
		return inLogs
	case "info":
		return inInfo
	case "modules":
		return inSubmodules
	case "worktrees":
		return inWorktreeList
	default:
		return outsideGit
	}
}

// isLock reports whether a file would make git wait for a process that does not exist in a fork. Each is a draft that
// git renames into place, so without it the repository is as it would be had that process been interrupted.
func (c gitContext) isLock(name string) bool {
	switch c {
	case inDatabase:
		return strings.HasSuffix(name, ".lock")
	case inSubmodules, inSubmoduleObjects:
		return repositoryLockName.MatchString(name) || otherLockName.MatchString(name)
	case inRepository:
		return repositoryLockName.MatchString(name)
	case inObjects, inLogs, inInfo:
		return otherLockName.MatchString(name)
	default:
		return false
	}
}
