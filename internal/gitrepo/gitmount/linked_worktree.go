package gitmount

import (
	"cmp"
	"context"
	"io"
	"os"
	"path"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/tree"
)

const (
	gitFilePrefix  = "gitdir: "
	maxGitFileSize = 2 * unix.PathMax
)

// IsolateLinkedWorktrees returns captured changes in which each linked worktree of a repository of the mount names that
// repository by a relative path. With git's absolute one, a fork would commit into this mount.
// The mount keeps the absolute path, which stays valid if the job moves the worktree.
func (m *Monitor) IsolateLinkedWorktrees(ctx context.Context, changes snapshot.Change) snapshot.Change {
	return m.isolateDirectory(ctx, "", changes)
}

func (m *Monitor) isolateDirectory(ctx context.Context, prefix string, directory snapshot.Change) snapshot.Change {
	if directory.List == nil {
		return directory
	}
	return editListing(directory, func(children []snapshot.Change) ([]snapshot.Change, error) {
		for index := range children {
			switch child := &children[index]; {
			case child.Deleted || child.IsExcluded:
			case child.Type == tree.Directory:
				*child = m.isolateDirectory(ctx, prefix+child.Name+"/", *child)
			case child.Name == gitDirectoryName && child.Type == tree.File && child.Open != nil &&
				child.Size <= maxGitFileSize:
				if err := m.rewriteGitFile(ctx, prefix, child); err != nil {
					return nil, err
				}
			case child.Name == "gitdir":
				m.config.Interceptor.rememberWorktreeList(prefix)
				m.recordWorktreeOwner(path.Clean(prefix), child)
			}
		}
		return children, nil
	})
}

// rewriteGitFile edits captured, the .git file of the directory at prefix.
func (m *Monitor) rewriteGitFile(ctx context.Context, prefix string, captured *snapshot.Change) error {
	file, err := captured.Open()
	if err != nil {
		return err
	}
	content, readErr := io.ReadAll(io.NewSectionReader(file, 0, captured.Size))
	if err := cmp.Or(file.Close(), readErr); err != nil {
		return err
	}
	captured.Open = snapshot.OpenBytes(content)
	target, isGitFile := parseGitFile(string(content))
	if !isGitFile || !path.IsAbs(target) {
		return nil
	}
	repository := m.findLinkedRepository(ctx, target)
	if repository == "" {
		return ctx.Err()
	}
	relativePath, err := filepath.Rel("./"+prefix, repository)
	content = []byte(gitFilePrefix + relativePath + "\n")
	captured.Link = nil // The other names of the file need another content.
	captured.Size = int64(len(content))
	captured.Open = snapshot.OpenBytes(content)
	return err
}

// findLinkedRepository returns the mount's directory that the absolute path target names, or "". A container sees the
// mount at any path, so the proof is that the directory's "gitdir" names a file below the same mount path.
// That need not be the worktree's file, because mv does not update it.
func (m *Monitor) findLinkedRepository(ctx context.Context, target string) string {
	// A rescue can save a layer that is not mounted.
	root, rootErr := m.config.OpenRoot()
	if rootErr == nil {
		defer closeFile(root)
	}
	target = path.Clean(target)
	for index := range len(target) {
		repository := target[index+1:]
		if target[index] != '/' || path.Base(path.Dir(repository)) != "worktrees" {
			continue
		}
		var worktreeFile string
		if rootErr == nil {
			worktreeFile = readShortFile(root, repository+"/gitdir")
		} else {
			worktreeFile = m.readHeadFile(ctx, repository+"/gitdir")
		}
		if strings.HasPrefix(worktreeFile, target[:index+1]) {
			return repository
		}
	}
	return ""
}

// readShortFile returns the start of the regular file at filePath, or "".
func readShortFile(root *os.File, filePath string) string {
	file, err := openBeneath(root, filePath, unix.O_RDONLY)
	if err != nil {
		return ""
	}
	defer closeFile(file)
	content, _ := io.ReadAll(io.NewSectionReader(file, 0, maxGitFileSize)) // A part of it proves as much.
	return string(content)
}

// readHeadFile is readShortFile for the head, which a rescue must be able to do without.
func (m *Monitor) readHeadFile(ctx context.Context, filePath string) string {
	head, err := m.config.GetHead()
	if err != nil || head == nil {
		return ""
	}
	entry, err := m.config.Reader.ResolvePath(ctx, *head, filePath)
	if err != nil || entry == nil || entry.Type != tree.File || entry.Ref.Size > maxGitFileSize {
		return ""
	}
	content, _ := io.ReadAll(OpenStoredFile(ctx, m.config.Reader, entry.Ref)) // A part of it proves as much.
	return string(content)
}
