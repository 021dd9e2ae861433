package gitmount

import (
	"cmp"
	"context"
	"os"
	"path"
	"strings"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// No summary says where a snapshot has a nested repository, and a fork cannot list its whole tree. So each host
// remembers where its checkpoints have saved linked worktrees. On other hosts their links stay disabled.

const (
	// maxWorktreeListCount bounds the remembered paths. Each costs every new mount a lookup.
	maxWorktreeListCount = 256
	// listsFileName holds them, oldest first and separated by NUL.
	listsFileName = "lists"
)

func (i *Interceptor) loadWorktreeLists() {
	content, _ := os.ReadFile(i.listsPath) // An unreadable file counts as empty.
	for listPath := range strings.FieldsFuncSeq(string(content), func(character rune) bool { return character == 0 }) {
		i.worktreeLists.Add(listPath, struct{}{})
	}
}

func (i *Interceptor) saveWorktreeLists() error {
	if i.listsPath == "" {
		return nil
	}
	i.listsMutex.Lock()
	defer i.listsMutex.Unlock()
	if err := os.MkdirAll(path.Dir(i.listsPath), 0o700); err != nil {
		return err
	}
	return fd.WriteDurably(i.listsPath, []byte(strings.Join(i.worktreeLists.Keys(), "\x00")))
}

// rememberWorktreeList makes later mounts look for the parent of directory, in which a checkpoint saves a gitdir file.
func (i *Interceptor) rememberWorktreeList(directory string) {
	listPath := path.Dir(directory)
	if listPath == worktreesPath {
		return
	}
	if _, isKnown := i.worktreeLists.Get(listPath); isKnown {
		return
	}
	i.worktreeLists.Add(listPath, struct{}{})
	if err := i.saveWorktreeLists(); err != nil {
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
