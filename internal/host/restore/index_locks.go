package restore

import (
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/snapshot/exclude"
)

// A gitlock.Lock ends with the daemon, which can die at any time before the commit is recorded. Two kinds of lock file
// then keep git out until the rollback. Each is a dangling symlink to the name of the staging directory, by which the
// rollback knows it.
//
//   - git stops if it cannot read a repository's exclude.RepositoryLockName. It reads that after HEAD, so while the
//     gitlock.Lock exists a new command waits instead.
//   - A git in a linked worktree reads that file only to list all worktrees, as gc, prune and most repacks do. So git's
//     own locks are taken too, wherever the commit moves one of lockedNames.

var (
	lockNames   = []string{"index.lock", "HEAD.lock", "packed-refs.lock"}
	lockedNames = []string{"index", "HEAD", "packed-refs", "refs", "objects"}
)

// isRepository reports whether directory can hold the state of a repository, a linked worktree or a submodule.
// The second name tells those from the directories of refs, in which every name with that suffix is a lock.
func (c *Config) isRepository(directory string) bool {
	return c.Classify(directory+"/index.lock", false) == exclude.Transient &&
		c.Classify(directory+"/other.lock", false) != exclude.Transient
}

// listEditedRepositories returns the repositories whose directories stay while entries in them change.
// The paths are those after the renames.
func (p *plan) listEditedRepositories() (paths [][]byte) {
	isRepository := map[string]bool{}
	for _, oldPath := range slices.Concat(p.repositories.edited, p.repositories.removed) {
		isRepository[oldPath] = true
	}
	hasLockName := func(child *node) bool { return path.Base(child.Path) == exclude.RepositoryLockName }
	for _, current := range p.nodes {
		isEdited := current.action == editDirectory && isRepository[p.renames.getOldPath(current.Path)]
		if isEdited && !slices.ContainsFunc(current.children, hasLockName) {
			paths = append(paths, []byte(current.Path))
		}
	}
	return paths
}

func (s *staging) listLockPaths(planned *journal) (lockPaths []string) {
	for _, directory := range planned.Repositories {
		lockPaths = append(lockPaths, path.Join(string(directory), exclude.RepositoryLockName))
	}
	isVisited := map[string]bool{}
	for _, current := range planned.Moves {
		for moved := string(current.Path); strings.Contains(moved, "/"); moved = path.Dir(moved) {
			directory := path.Dir(moved)
			if isVisited[directory] || !slices.Contains(lockedNames, path.Base(moved)) {
				continue
			}
			isVisited[directory] = true
			if s.config.isRepository(directory) {
				for _, name := range lockNames {
					lockPaths = append(lockPaths, directory+"/"+name)
				}
			}
		}
	}
	return lockPaths
}

// lockIndexes needs the plan's gitlock.Lock, so a lock that exists is stale. It stays, and keeps git out as well.
// A linked worktree keeps its own file of the name exclude.RepositoryLockName.
func (s *staging) lockIndexes(planned *journal) error {
	for _, lockPath := range s.listLockPaths(planned) {
		err := useParent(s.config.Root, lockPath, func(parent *os.File, name string) error {
			err := fd.Retry(func() error { return unix.Symlinkat(s.name, getDescriptor(parent), name) })
			if errors.Is(err, unix.EEXIST) {
				return nil
			}
			return newPathError("create", lockPath, err)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// unlockIndexes deletes the locks that lockIndexes has created. It changes the mtimes of their directories.
func (s *staging) unlockIndexes(planned *journal) error {
	for _, lockPath := range s.listLockPaths(planned) {
		err := useParent(s.config.Root, lockPath, func(parent *os.File, name string) error {
			target := make([]byte, len(s.name)+1)
			length, err := unix.Readlinkat(getDescriptor(parent), name, target)
			if errors.Is(err, unix.EINVAL) || err == nil && string(target[:length]) != s.name {
				return nil
			} else if err == nil {
				err = unlinkAt(parent, name, 0)
			}
			return newPathError("delete", lockPath, err)
		})
		if err != nil && !isConflict(err) {
			return err
		}
	}
	return nil
}

// finishLocks is unlockIndexes for a recorded commit, whose edits of the locks' directories it repeats.
func (s *staging) finishLocks() error {
	planned, err := s.readJournal()
	if err != nil {
		return err
	}
	if err := s.unlockIndexes(planned); err != nil {
		return err
	}
	hasLock := map[string]bool{}
	for _, lockPath := range s.listLockPaths(planned) {
		hasLock[path.Dir(lockPath)] = true
	}
	for _, current := range planned.Edits {
		if !hasLock[path.Clean(string(current.Path))] {
			continue
		}
		if err := s.setAttributes(current, current.After, current.After); err != nil && !isConflict(err) {
			return err
		}
	}
	return nil
}

// finishLocks returns ErrLocked if a lock may remain.
func (c *Config) finishLocks() error {
	if err := forEachStaging(*c, (*staging).finishLocks); err != nil {
		return fmt.Errorf("%w: %w", ErrLocked, err)
	}
	return nil
}
