package gitmount

import (
	"errors"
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

// isolateLinkedWorktrees returns the captured directory at prefix, in which each linked worktree of a repository of the
// mount names that repository by a relative path. With git's absolute one, a fork would commit into this mount.
func (m *Monitor) isolateLinkedWorktrees(prefix string, directory snapshot.Change) snapshot.Change {
	if directory.List == nil {
		return directory
	}
	return editListing(directory, func(children []snapshot.Change) ([]snapshot.Change, error) {
		for index := range children {
			switch child := &children[index]; {
			case child.Deleted || child.IsExcluded:
			case child.Type == tree.Directory:
				*child = m.isolateLinkedWorktrees(prefix+child.Name+"/", *child)
			case child.Name == gitDirectoryName && child.Type == tree.File && child.Open != nil:
				if err := m.rewriteGitFile(prefix+child.Name, child); err != nil {
					m.config.Logger.Warn("cannot make a .git file relative", "directory", prefix, "error", err)
				}
			}
		}
		return children, nil
	})
}

// rewriteGitFile gives the mount's file and captured the same new content and the same mtime, so that the mount still
// equals its checkpoint.
func (m *Monitor) rewriteGitFile(filePath string, captured *snapshot.Change) error {
	root, err := m.config.OpenRoot()
	if err != nil {
		return err
	}
	defer closeFile(root)
	original := readPointerFile(root, filePath)
	repository := findLinkedRepository(root, filePath, original)
	if repository == "" {
		return nil
	}
	relativePath, err := filepath.Rel(path.Dir(filePath), repository)
	if err != nil {
		return err
	}
	file, err := openBeneath(root, filePath, unix.O_WRONLY)
	if err != nil {
		return err
	}
	// git ignores final newlines, so the file is valid after each step.
	content := gitFilePrefix + relativePath + "\n"
	_, err = file.WriteString(content + strings.Repeat("\n", max(len(original)-len(content), 0)))
	if err == nil {
		modTime := unix.Timespec{Sec: captured.ModTime.Seconds, Nsec: int64(captured.ModTime.Nanoseconds)}
		err = errors.Join(file.Truncate(int64(len(content))), unix.UtimesNanoAt(
			unix.AT_FDCWD, getDescriptorPath(int(file.Fd())), []unix.Timespec{{Nsec: unix.UTIME_OMIT}, modTime}, 0))
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	captured.Size = int64(len(content))
	captured.Open = snapshot.OpenBytes([]byte(content))
	return nil
}

// readPointerFile returns the content of a short regular file without its final newlines, or "".
func readPointerFile(root *os.File, filePath string) string {
	file, err := openBeneath(root, filePath, unix.O_RDONLY)
	if err != nil {
		return ""
	}
	defer closeFile(file)
	content, err := io.ReadAll(io.NewSectionReader(file, 0, maxGitFileSize))
	if err != nil {
		return ""
	}
	return strings.TrimRight(string(content), "\r\n")
}

// findLinkedRepository returns the mount's directory that the .git file at filePath names by an absolute path, or "".
// A container sees the mount at any path, so the proof is that the directory's "gitdir" names the file in the same way.
func findLinkedRepository(root *os.File, filePath, content string) string {
	target, isGitFile := strings.CutPrefix(content, gitFilePrefix)
	if !isGitFile || !path.IsAbs(target) {
		return ""
	}
	for index := range len(target) {
		if target[index] == '/' && readPointerFile(root, target[index+1:]+"/gitdir") == target[:index+1]+filePath {
			return target[index+1:]
		}
	}
	return ""
}
