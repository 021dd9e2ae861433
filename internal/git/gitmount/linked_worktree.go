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

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

const (
	gitFilePrefix  = "gitdir: "
	maxGitFileSize = 2 * unix.PathMax
)

// IsolateLinkedWorktrees returns captured changes in which no file of git leads from a fork to this mount or to its
// worktrees. Each gitdir file is disabled, and each linked worktree of a repository of the mount names that repository
// by a relative path. The mount keeps git's absolute paths, which stay valid if the job moves the worktree.
func (m *Monitor) IsolateLinkedWorktrees(ctx context.Context, changes snapshot.Change) snapshot.Change {
	return editDirectories("", changes, func(directory string, children []snapshot.Change) ([]snapshot.Change, error) {
		if gitFile := findPathFile(children, gitDirectoryName); gitFile != nil {
			if err := m.rewriteGitFile(ctx, directory, gitFile); err != nil {
				return nil, err
			}
		}
		if !isLinkedRepository(directory) {
			return children, nil
		}
		if findChange(children, linkFileName) != nil {
			m.config.Interceptor.rememberWorktreeList(directory)
		}
		captured := findPathFile(children, linkFileName)
		if captured == nil {
			return children, m.keepLock(ctx, directory, children)
		}
		// The mount's workspace must not become the owner of a link that it has only restored.
		if isInherited, _ := m.isInherited(ctx, directory, captured.Size, captured.ModTime); isInherited {
			return children, nil
		}
		read := func(filePath string) (string, bool) { return m.readFile(ctx, filePath) }
		children, err := disableLink(read, directory, children, m.config.WorkspaceID)
		return children, cmp.Or(err, ctx.Err())
	})
}

// DisableWorktreeLinks returns the complete listing of a directory with each gitdir file disabled, for no owner.
func DisableWorktreeLinks(listing snapshot.Change) snapshot.Change {
	return editDirectories("", listing, func(directory string, children []snapshot.Change) ([]snapshot.Change, error) {
		if !isLinkedRepository(directory) || findPathFile(children, linkFileName) == nil {
			return children, nil
		}
		return disableLink(func(string) (string, bool) { return "", false }, directory, children, 0)
	})
}

// editDirectories returns change, which is at directory, with each listing in and below it passed through edit.
func editDirectories(
	directory string, change snapshot.Change, edit func(string, []snapshot.Change) ([]snapshot.Change, error),
) snapshot.Change {
	if change.List == nil {
		return change
	}
	return editListing(change, func(children []snapshot.Change) ([]snapshot.Change, error) {
		for index, child := range children {
			if child.Type == tree.Directory && !child.Deleted && !child.IsExcluded {
				children[index] = editDirectories(snapshot.JoinPath(directory, child.Name), child, edit)
			}
		}
		return edit(directory, children)
	})
}

// findPathFile returns nil unless children has new content for name that can be one path.
func findPathFile(children []snapshot.Change, name string) *snapshot.Change {
	file := findChange(children, name)
	if file == nil || file.Type != tree.File || file.IsExcluded || file.Open == nil || file.Size > maxGitFileSize {
		return nil
	}
	return file
}

// readCaptured returns the content of captured, which a build can still open afterwards.
func readCaptured(captured *snapshot.Change) (string, error) {
	file, err := captured.Open()
	if err != nil {
		return "", err
	}
	content, readErr := io.ReadAll(io.NewSectionReader(file, 0, captured.Size))
	captured.Open = snapshot.OpenBytes(content)
	return string(content), cmp.Or(file.Close(), readErr)
}

func replaceCaptured(captured *snapshot.Change, content string) {
	captured.Link = nil // The other names of the file need another content.
	captured.Size = int64(len(content))
	captured.Open = snapshot.OpenBytes([]byte(content))
}

// disableLink edits children, the changes of the directory repository, among which findPathFile finds the gitdir file.
// read gives the files that are not among them.
func disableLink(
	read fileReader, repository string, children []snapshot.Change, ownerID uint64,
) ([]snapshot.Change, error) {
	hasFile := func(name string) bool {
		if change := findChange(children, name); change != nil {
			return !change.Deleted
		}
		_, exists := read(repository + "/" + name)
		return exists
	}
	captured := findPathFile(children, linkFileName)
	content, err := readCaptured(captured)
	link, isLink := parseLink(content)
	if err != nil || !isLink || !hasFile("commondir") {
		return children, err
	}
	if !link.isDisabled {
		if _, isInside := link.findRelativeWorktree(repository); isInside {
			return children, nil
		}
		link = worktreeLink{gitFile: link.gitFile, isDisabled: true, ownerID: ownerID}
		if directory, _ := findAbsoluteWorktree(read, repository, link.gitFile, ""); directory != "" {
			link.ownerID = 0
			link.gitFile, err = filepath.Rel(repository, directory+"/"+gitDirectoryName)
		}
		replaceCaptured(captured, link.encode())
	}
	if hasFile(lockFileName) {
		return children, err
	}
	return setChange(children, newLock(captured.ModTime)), err
}

// newLock takes the mtime of the gitdir file, so that a restore which replaces that also writes the lock.
func newLock(modTime tree.Timestamp) snapshot.Change {
	lock := snapshot.Change{Name: lockFileName, Type: tree.File, Mode: lockMode, ModTime: modTime}
	replaceCaptured(&lock, lockContent)
	return lock
}

// keepLock undoes a deletion of the lock in children, the changes of repository, if the head has a disabled link there.
func (m *Monitor) keepLock(ctx context.Context, repository string, children []snapshot.Change) error {
	lock := findChange(children, lockFileName)
	if lock == nil || !lock.Deleted {
		return nil
	}
	content, entry, _ := m.readHeadFile(ctx, repository+"/"+linkFileName) // A rescue must do without the head.
	if link, _ := parseLink(content); link.isDisabled {
		*lock = newLock(entry.ModTime)
	}
	return ctx.Err()
}

// isInherited reports whether the gitdir file of repository, which has size and storedTime, is an enabled one of the
// head. A release before 0.4.0 has saved that, and its owner is unknown.
func (m *Monitor) isInherited(
	ctx context.Context, repository string, size int64, storedTime tree.Timestamp,
) (bool, error) {
	content, entry, err := m.readHeadFile(ctx, repository+"/"+linkFileName)
	if link, isLink := parseLink(content); err != nil || !isLink || link.isDisabled {
		return false, err
	}
	return int64(len(content)) == size && entry.ModTime == storedTime, nil
}

// rewriteGitFile edits captured, the .git file of directory.
func (m *Monitor) rewriteGitFile(ctx context.Context, directory string, captured *snapshot.Change) error {
	content, err := readCaptured(captured)
	target, isGitFile := parseGitFile(content)
	if err != nil || !isGitFile || !path.IsAbs(target) {
		return err
	}
	repository := m.findLinkedRepository(ctx, target)
	if repository == "" {
		repository = m.findSeparateRepository(ctx, target)
	}
	if repository == "" {
		return ctx.Err()
	}
	relativePath, err := filepath.Rel("./"+directory, repository)
	replaceCaptured(captured, gitFilePrefix+relativePath+"\n")
	return err
}

// findLinkedRepository returns the mount's directory that the absolute path target names, or "". A container sees the
// mount at any path, so the proof is that the directory's gitdir file names a file in the mount, or below the same
// mount path. That need not be the worktree's file, because mv does not update it.
func (m *Monitor) findLinkedRepository(ctx context.Context, target string) string {
	target = path.Clean(target)
	for index := range len(target) {
		repository := target[index+1:]
		if target[index] != '/' || !isLinkedRepository(repository) {
			continue
		}
		content, _ := m.readFile(ctx, repository+"/"+linkFileName)
		link, _ := parseLink(content)
		_, isInside := link.findRelativeWorktree(repository)
		if link.isDisabled && isInside || strings.HasPrefix(link.gitFile, target[:index+1]) {
			return repository
		}
	}
	return ""
}

// findSeparateRepository is findLinkedRepository for the result of `git clone --separate-git-dir`. That has no file
// which names its worktree, so target must be below a known path of the mount.
func (m *Monitor) findSeparateRepository(ctx context.Context, target string) string {
	for _, mountPath := range m.config.MountPaths {
		repository, isInside := strings.CutPrefix(path.Clean(target), mountPath+"/")
		if !isInside || mountPath == "" || isLinkedRepository(repository) {
			continue
		}
		if _, exists := m.readFile(ctx, repository+"/HEAD"); exists {
			return repository
		}
	}
	return ""
}

// readFile is the fileReader of a checkpoint. A rescue can save a layer that is not mounted, and then gets the head's
// files, without the locks that checkpoints have added.
func (m *Monitor) readFile(ctx context.Context, filePath string) (content string, exists bool) {
	root, err := m.config.OpenRoot()
	if err != nil {
		content, entry, _ := m.readHeadFile(ctx, filePath)
		return content, entry != nil && content != lockContent
	}
	defer closeFile(root)
	return readShortFile(root, filePath)
}

// readShortFile is the fileReader of the mount at root.
func readShortFile(root *os.File, filePath string) (content string, exists bool) {
	file, err := openBeneath(root, filePath, unix.O_RDONLY)
	if err != nil {
		return "", false
	}
	defer closeFile(file)
	data, _ := io.ReadAll(io.NewSectionReader(file, 0, maxGitFileSize)) // A part of it proves as much.
	return string(data), true
}

// readHeadFile returns no entry unless the head has a short regular file at filePath.
func (m *Monitor) readHeadFile(ctx context.Context, filePath string) (content string, entry *tree.Entry, err error) {
	head, err := m.config.GetHead()
	if err != nil || head == nil {
		return "", nil, err
	}
	entry, err = m.config.Reader.ResolvePath(ctx, *head, filePath)
	if err != nil || entry == nil || entry.Type != tree.File || entry.Ref.Size > maxGitFileSize {
		return "", nil, err
	}
	data, err := io.ReadAll(OpenStoredFile(ctx, m.config.Reader, entry.Ref))
	return string(data), entry, err
}
