package gitmount

import (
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
	if listPath := path.Dir(path.Clean(directory)); path.Base(listPath) == "worktrees" && listPath != worktreesPath {
		i.worktreeLists.Add(listPath, struct{}{})
	}
}

// FindWatchedPaths returns what Attach has to watch in a mount of a snapshot: configPath, or else worktreesPath, and
// the worktrees directories of nested repositories.
func (i *Interceptor) FindWatchedPaths(
	ctx context.Context, reader *snapshot.Reader, root tree.Entry,
) (watchedPaths []string, err error) {
	isImported, err := IsImported(ctx, reader, root)
	if err != nil {
		return nil, err
	}
	listPaths := i.worktreeLists.Keys()
	if isImported {
		watchedPaths = append(watchedPaths, configPath)
	} else {
		listPaths = append(listPaths, worktreesPath)
	}
	for _, listPath := range listPaths {
		entry, err := reader.ResolvePath(ctx, root, listPath)
		if err != nil {
			return nil, err
		}
		if entry != nil && entry.Type == tree.Directory {
			watchedPaths = append(watchedPaths, listPath)
		}
	}
	return watchedPaths, nil
}
