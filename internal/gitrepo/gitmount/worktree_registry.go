package gitmount

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/internal/fd"
	"github.com/nuvola-labs/tine/internal/tree"
)

const (
	// maxOwnerFileCount bounds the owner files. The oldest are deleted at every pruneInterval writes.
	maxOwnerFileCount = 16_384
	pruneInterval     = 1024
	ownerFileSuffix   = ".owners"
	// listsFileName holds the paths of Interceptor.worktreeLists, oldest first and separated by NUL.
	listsFileName = "lists"
)

// worktreeRegistry stores what a host's checkpoints have shown about linked worktrees. For each version of a
// worktrees/ID/gitdir file it has an owner file with the ids of the workspaces that wrote it. An unreadable file counts
// as absent, and a registry with no directory stays empty. It is safe for concurrent use.
type worktreeRegistry struct {
	directory string

	// mutex serializes the writes, and guards writeCount.
	mutex      sync.Mutex
	writeCount int
}

// formatOwnerFileName identifies the version of the gitdir file of worktreeID that has size and storedTime, its mtime
// in a checkpoint. Forks, restores and moves of the repository keep all three.
func formatOwnerFileName(worktreeID string, size int64, storedTime tree.Timestamp) string {
	identity := fmt.Appendf(nil, "%s/%d/%d", worktreeID, size, storedTime.Time().UnixNano())
	return fmt.Sprintf("%x%s", sha256.Sum256(identity), ownerFileSuffix)
}

func (r *worktreeRegistry) readFile(name string) string {
	if r.directory == "" {
		return ""
	}
	content, _ := os.ReadFile(filepath.Join(r.directory, name))
	return string(content)
}

// writeFile needs mutex.
func (r *worktreeRegistry) writeFile(name, content string) error {
	if r.directory == "" {
		return nil
	}
	err := os.Mkdir(r.directory, 0o700)
	if err == nil {
		err = fd.SyncDirectory(filepath.Dir(r.directory))
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if r.writeCount%pruneInterval == 0 {
		r.pruneOwnerFiles(maxOwnerFileCount)
	}
	r.writeCount++
	return fd.WriteDurably(filepath.Join(r.directory, name), []byte(content))
}

// getOwnership reports whether the owner file called name exists, and whether it lists workspaceID.
func (r *worktreeRegistry) getOwnership(name string, workspaceID uint64) (hasOwner, isOwner bool) {
	owners := strings.Fields(r.readFile(name))
	return len(owners) > 0, slices.Contains(owners, strconv.FormatUint(workspaceID, 10))
}

func (r *worktreeRegistry) addOwner(name string, workspaceID uint64) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, isOwner := r.getOwnership(name, workspaceID); isOwner {
		return nil
	}
	return r.writeFile(name, fmt.Sprintf("%s%d\n", r.readFile(name), workspaceID))
}

// copyOwnership makes the workspace toID an owner of each worktree of the workspace fromID.
func (r *worktreeRegistry) copyOwnership(fromID, toID uint64) (err error) {
	for _, name := range r.listOwnerFiles() {
		if _, isOwner := r.getOwnership(name, fromID); isOwner {
			err = errors.Join(err, r.addOwner(name, toID))
		}
	}
	return err
}

func (r *worktreeRegistry) listOwnerFiles() (names []string) {
	entries, _ := os.ReadDir(r.directory)
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), ownerFileSuffix) {
			names = append(names, entry.Name())
		}
	}
	return names
}

// pruneOwnerFiles deletes all but the newest keptCount owner files.
func (r *worktreeRegistry) pruneOwnerFiles(keptCount int) {
	names := r.listOwnerFiles()
	if len(names) <= keptCount {
		return
	}
	modTimes := make(map[string]time.Time, len(names))
	for _, name := range names {
		if info, err := os.Stat(filepath.Join(r.directory, name)); err == nil {
			modTimes[name] = info.ModTime()
		}
	}
	slices.SortFunc(names, func(a, b string) int { return modTimes[b].Compare(modTimes[a]) })
	for _, name := range names[keptCount:] {
		_ = os.Remove(filepath.Join(r.directory, name)) // A later call tries again.
	}
}

func (r *worktreeRegistry) readLists() []string {
	return strings.FieldsFunc(r.readFile(listsFileName), func(character rune) bool { return character == 0 })
}

// saveLists calls getPaths under mutex, so that the last write has the latest paths.
func (r *worktreeRegistry) saveLists(getPaths func() []string) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.writeFile(listsFileName, strings.Join(getPaths(), "\x00"))
}
