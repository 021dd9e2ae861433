package restore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/restore/gitlock"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/exclude"
)

// The files of a repository depend on each other, so the rule for other files, that a job may write whatever the
// restore does not replace, would break it: git deletes loose objects whose pack the restore removes, or stores a ref
// to an object that it removes. A commit therefore changes a repository only if
//
//  1. it holds a gitlock.Lock, so that no git runs or starts until the commit is final or undone, and
//  2. the repository is then exactly as in From, so that the result is exactly as in To.

// repositories has the directories of the git repositories that a plan changes: each .git, bare repository, and
// directory of a submodule or a linked worktree. The paths are those before the renames.
type repositories struct {
	edited []string
	// removed are at or below a directory that the restore removes.
	removed []string
}

// findRepositories fills p.repositories, and reports whether a name at or below n changes.
func (p *plan) findRepositories(ctx context.Context, n *node) (isChanged bool, err error) {
	if n.action != editDirectory {
		if isDirectory(n.Old) {
			p.findRemovedRepositories(ctx, n)
		}
		return n.action != editFile, ctx.Err()
	}
	for _, child := range n.children {
		isChildChanged, err := p.findRepositories(ctx, child)
		if err != nil {
			return false, err
		}
		isChanged = isChanged || isChildChanged
	}
	if !isChanged || !isDirectory(n.Old) {
		return isChanged, nil
	}
	isFound, err := isRepositoryDirectory(ctx, p.config.Reader, n.Old)
	if isFound {
		p.repositories.edited = append(p.repositories.edited, n.Path)
	}
	return true, err
}

// findRemovedRepositories skips what it cannot read, because that must not prevent the removal of a directory.
func (p *plan) findRemovedRepositories(ctx context.Context, removed *node) {
	reader := p.config.Reader.WithRetryTimeout(0)
	empty := tree.Entry{Type: tree.Directory, Ref: tree.EmptyDirectory}
	_ = reader.Diff(ctx, empty, *removed.Old, func(d snapshot.Difference) error {
		if !isDirectory(d.New) {
			return nil
		}
		p.config.ReportProgress(1, 0)
		isFound, err := isRepositoryDirectory(ctx, reader, d.New)
		if isFound {
			p.repositories.removed = append(p.repositories.removed, path.Join(removed.Path, d.Path))
		}
		if err != nil {
			return fs.SkipDir
		}
		return nil
	})
}

// isRepositoryDirectory follows git's is_git_directory, whatever the directory's name and the format of its refs.
func isRepositoryDirectory(ctx context.Context, reader *snapshot.Reader, directory *tree.Entry) (bool, error) {
	if head, err := reader.Lookup(ctx, directory.Ref, "HEAD"); head == nil {
		return false, err
	}
	objects, objectsErr := reader.Lookup(ctx, directory.Ref, "objects")
	common, commonErr := reader.Lookup(ctx, directory.Ref, "commondir")
	return objects != nil || common != nil, errors.Join(objectsErr, commonErr)
}

// lockRepositories establishes both conditions, or returns errcode.Busy. The lock is nil if no repository changes.
func (p *plan) lockRepositories(ctx context.Context) (*gitlock.Lock, error) {
	paths := slices.Concat(p.repositories.edited, p.repositories.removed)
	if len(paths) == 0 {
		return nil, nil
	}
	lock, err := gitlock.Acquire(ctx, p.config.Root, paths)
	if errors.Is(err, errcode.Busy) {
		if lockPaths, _ := p.listLockFiles(paths); len(lockPaths) > 0 {
			err = fmt.Errorf("%w, and %q exists", err, lockPaths[0])
		}
		return nil, fmt.Errorf("%w: wait for that command, and try again", err)
	}
	if err == nil {
		err = p.waitForLockFiles(ctx, paths)
	}
	if err == nil {
		err = p.checkRepositoriesUnchanged(ctx, paths)
	}
	if err != nil {
		lock.Release()
		return nil, err
	}
	return lock, nil
}

func (p *plan) checkRepositoriesUnchanged(ctx context.Context, paths []string) error {
	changedPaths, err := p.config.ListChanges(ctx, paths)
	if errors.Is(err, snapshot.ErrChanged) {
		return newRepositoryChangedError(paths[0])
	} else if err != nil {
		return err
	}
	for _, changedPath := range changedPaths {
		// A lock file that came and went leaves only the mtime of its directory.
		isKept, err := p.isKeptDirectory(ctx, changedPath)
		if err != nil {
			return err
		} else if !isKept {
			return newRepositoryChangedError(changedPath)
		}
	}
	return nil
}

// isKeptDirectory reports whether both From and the mount have a directory at entryPath.
func (p *plan) isKeptDirectory(ctx context.Context, entryPath string) (bool, error) {
	saved, err := p.config.Reader.ResolvePath(ctx, p.config.From, entryPath)
	if !isDirectory(saved) {
		return false, err
	}
	status, err := readPathStatus(p.config.Root, entryPath)
	return getType(status) == tree.Directory, err
}

func newRepositoryChangedError(entryPath string) error {
	return errcode.Busy.Errorf("%q, of a git repository, has changed since the checkpoint that preceded the restore: "+
		"wait until git has ended, and try again", entryPath)
}

// waitForLockFiles waits for other programs that follow git's convention, such as users of libgit2. A lock file that is
// closed is stale, since no git runs. It stays.
func (p *plan) waitForLockFiles(ctx context.Context, paths []string) error {
	deadline := time.Now().Add(gitlock.Timeout)
	lockPaths, err := p.listLockFiles(paths)
	for len(lockPaths) > 0 && err == nil {
		var hasWriter bool
		switch hasWriter, err = p.config.Layer.HasWriter(lockPaths[0]); {
		case !hasWriter:
			lockPaths = lockPaths[1:]
		case time.Now().After(deadline):
			err = errcode.Busy.Errorf("git's lock %q is open: wait for its writer, and try again", lockPaths[0])
		default:
			err = gitlock.Sleep(ctx)
		}
	}
	return err
}

// listLockFiles returns the names in the layer that end in ".lock", in those directories at and below paths in which
// git takes locks.
func (p *plan) listLockFiles(paths []string) (lockPaths []string, err error) {
	for queue := slices.Clone(paths); len(queue) > 0; queue = queue[1:] {
		names, err := p.config.Layer.ListUpper(queue[0])
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			child := snapshot.JoinPath(queue[0], name)
			if strings.HasSuffix(name, ".lock") {
				lockPaths = append(lockPaths, child)
			} else if p.mayHaveLockFiles(child) && !slices.Contains(paths, child) {
				queue = append(queue, child)
			}
		}
	}
	return lockPaths, nil
}

// mayHaveLockFiles is false for the directories of loose objects, and for a user's files below .git.
func (p *plan) mayHaveLockFiles(directory string) bool {
	return path.Base(directory) == "worktrees" || p.config.Classify(directory+"/HEAD.lock", false) == exclude.Transient
}
