package restore

import (
	"context"
	"errors"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/exclude"
	"github.com/nuvola-labs/tine/internal/fd"
	"github.com/nuvola-labs/tine/internal/tree"
)

// git reads an index or packed refs under a lock file, and later renames that file over them. If a restore exchanged
// them in between, git would put the old ones back, or name a deleted object. So a commit holds the locks of each
// repository in which it moves one of lockedNames. A lock is a symlink to the name of the staging directory, by which
// a rollback knows it after a crash.

const (
	lockTimeout  = 2 * time.Second
	lockInterval = 20 * time.Millisecond
)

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

func (s *staging) listLockPaths(planned *journal) (lockPaths []string) {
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

// lockIndexes returns errcode.Busy if git holds a lock for longer than lockTimeout.
func (s *staging) lockIndexes(ctx context.Context, planned *journal) error {
	deadline := time.Now().Add(lockTimeout)
	for _, lockPath := range s.listLockPaths(planned) {
		for {
			isLocked, err := s.tryLock(lockPath)
			if err != nil {
				return err
			}
			if isLocked {
				break
			}
			if time.Now().After(deadline) {
				return errcode.Busy.Errorf(
					"%q exists while git runs: wait for that command, or delete the file if none holds it", lockPath)
			}
			select {
			case <-ctx.Done():
				return ctx.Err()
			case <-time.After(lockInterval):
			}
		}
	}
	return nil
}

// tryLock also succeeds if a killed git has left the lock. That file stays, and keeps other commands out as well.
func (s *staging) tryLock(lockPath string) (isLocked bool, err error) {
	err = useParent(s.config.Root, lockPath, func(parent *os.File, name string) error {
		err := fd.Retry(func() error { return unix.Symlinkat(s.name, getDescriptor(parent), name) })
		if !errors.Is(err, unix.EEXIST) {
			isLocked = err == nil
			return newPathError("create", lockPath, err)
		}
		before, err := readStatus(parent, name)
		if before == nil || getType(before) != tree.File {
			isLocked = before != nil
			return err
		}
		if isHeld, err := s.mayBeHeld(lockPath); isHeld || err != nil {
			return err
		}
		after, err := readStatus(parent, name)
		isLocked = after != nil && after.Ino == before.Ino && after.Ctim == before.Ctim
		return err
	})
	return isLocked, err
}

// mayBeHeld reports whether lockPath is open for writing, or any git uses the mount: `git commit` keeps its lock closed
// while its editor or a hook runs.
func (s *staging) mayBeHeld(lockPath string) (bool, error) {
	if hasWriter, err := s.config.Layer.HasWriter(lockPath); hasWriter || err != nil {
		return hasWriter, err
	}
	var gitUsers users
	device, _ := fd.GetIdentity(getDescriptor(s.directory))
	err := visitMountTables(device, func(prefix string, table mountTable, _ bool) {
		command, _ := os.ReadFile(prefix + "comm") // The process may have exited.
		if string(command) == "git\n" || strings.HasPrefix(string(command), "git-") {
			gitUsers.addProcess(prefix, table)
		}
	})
	return len(gitUsers.paths) > 0, err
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

// finishLocks is unlockIndexes for a commit, whose edits of the locks' directories it repeats.
func (s *staging) finishLocks(planned *journal) error {
	if err := s.unlockIndexes(planned); err != nil {
		return err
	}
	for _, current := range planned.Edits {
		if current.IsFile || !s.config.isRepository(string(current.Path)) {
			continue
		}
		if err := s.setAttributes(current, current.After, current.After); err != nil {
			return err
		}
	}
	return nil
}
