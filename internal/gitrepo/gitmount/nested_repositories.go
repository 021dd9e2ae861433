package gitmount

import (
	"cmp"
	"context"
	"path"

	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/tree"
)

// No summary says where a snapshot has a nested repository, and a fork cannot list its whole tree. But a fork's git can
// harm only worktrees on its own host, so each host remembers where its checkpoints have saved linked worktrees.

// maxWorktreeListCount bounds the remembered paths. Each costs every new mount a lookup.
const maxWorktreeListCount = 256

// rememberWorktreeList makes later mounts look for the parent of directory, in which a checkpoint saves a gitdir file.
func (i *Interceptor) rememberWorktreeList(directory string) {
	listPath := path.Dir(path.Clean(directory))
	if path.Base(listPath) != "worktrees" || listPath == worktreesPath {
		return
	}
	if _, isKnown := i.worktreeLists.Get(listPath); isKnown {
		return
	}
	i.worktreeLists.Add(listPath, struct{}{})
	if err := i.registry.saveLists(i.worktreeLists.Keys); err != nil {
		i.logger.Warn("cannot record the path of a nested repository", "path", listPath, "error", err)
	}
}

// FindWatchedPaths passes to visit each path that Attach has to watch in a mount, as soon as it is found: first
// configPath, or else worktreesPath, and then the worktrees directories of nested repositories. A failure for one path
// does not stop the others, and the result is the first error. Each path is read in base too, which leaves Attach
// nothing to fetch.
func (i *Interceptor) FindWatchedPaths(
	ctx context.Context, reader *snapshot.Reader, base, head tree.Entry, visit func(watchedPath string) error,
) error {
	findPath := func(watchedPath string) (isFound bool, err error) {
		if _, err := reader.ResolvePath(ctx, base, watchedPath); err != nil {
			return false, err
		}
		entry, err := reader.ResolvePath(ctx, head, watchedPath)
		if err != nil || entry == nil || (watchedPath != configPath && entry.Type != tree.Directory) {
			return false, err
		}
		return true, visit(watchedPath)
	}
	isImported, failure := findPath(configPath)
	if !isImported && failure == nil {
		_, failure = findPath(worktreesPath)
	}
	for _, listPath := range i.worktreeLists.Keys() {
		_, err := findPath(listPath)
		failure = cmp.Or(failure, err)
	}
	return failure
}
