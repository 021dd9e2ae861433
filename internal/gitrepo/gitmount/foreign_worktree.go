package gitmount

import (
	"fmt"
	"os"
	"path"
	"strings"

	"golang.org/x/sys/unix"
)

// foreignDirectory, in worktrees/ID, never exists. A gitdir file that led to another repository's worktree names a path
// below it. That ends with the old path, so findLinkedWorktree still finds a copy that comes back.
const foreignDirectory = "tine-foreign"

// isForeignWorktree reports whether, for a process, gitFile is the .git file of a worktree of another repository than
// the mount's directory repository. It is false if no other workspace owns that worktree and no other repository
// has it, as after the mount has moved.
func (a *attachment) isForeignWorktree(processID int, repository, gitFile string) bool {
	root, err := os.OpenFile(fmt.Sprintf("/proc/%d/root", processID), unix.O_PATH, 0)
	if err != nil {
		return false
	}
	defer closeFile(root)
	worktree, err := openDirectoryInRoot(root, path.Dir(gitFile))
	if isAbsent(err) {
		return false
	} else if err == nil {
		closeFile(worktree)
	}
	if a.hasOtherOwner(repository) {
		return true
	}
	content, _ := readRegularFile(root, gitFile, unix.RESOLVE_IN_ROOT, maxGitFileSize) // git cannot read it either.
	target, isGitFile := parseGitFile(content)
	if !isGitFile {
		return false
	}
	if !path.IsAbs(target) {
		target = path.Dir(gitFile) + "/" + target
	}
	if a.isOtherRepository(root, target, repository) {
		return true
	}
	// A job of `tine run` sees its own mount at its parent's path, or does not see the parent at all.
	hostRoot, err := os.OpenFile("/", unix.O_PATH, 0)
	if err != nil {
		return false
	}
	defer closeFile(hostRoot)
	recorded, _ := readRegularFile(hostRoot, target+"/gitdir", unix.RESOLVE_IN_ROOT, maxGitFileSize)
	return resolveRecordedPath(target, recorded) == gitFile && a.isOtherRepository(hostRoot, target, repository)
}

// resolveRecordedPath returns the absolute path in content, which is that of repository's gitdir file.
func resolveRecordedPath(repository, content string) string {
	recordedPath := strings.TrimRight(content, "\r\n")
	if path.IsAbs(recordedPath) {
		return recordedPath
	}
	return path.Join(repository, recordedPath)
}

// isOtherRepository reports whether target, resolved in root, is a directory other than the directory repository of a
// mount that isInRelatedMount accepts.
func (a *attachment) isOtherRepository(root *os.File, target, repository string) bool {
	// An overlay's directory keeps its inode number only while it is in use.
	other, err := openDirectoryInRoot(root, target)
	if err != nil {
		return false
	}
	defer closeFile(other)
	var otherStatus unix.Stat_t
	ownStatus, err := statBeneath(a.root, repository)
	return err == nil && unix.Fstat(int(other.Fd()), &otherStatus) == nil &&
		getFileID(&ownStatus) != getFileID(&otherStatus) &&
		!a.isInRelatedMount(repository, getFileID(&otherStatus))
}

func openDirectoryInRoot(root *os.File, directory string) (*os.File, error) {
	how := unix.OpenHow{Flags: unix.O_PATH | unix.O_DIRECTORY | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT}
	descriptor, err := unix.Openat2(int(root.Fd()), directory, &how)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(descriptor), directory), nil
}

// parseGitFile returns the path of the repository that the content of a .git file names.
func parseGitFile(content string) (target string, isGitFile bool) {
	return strings.CutPrefix(strings.TrimRight(content, "\r\n"), gitFilePrefix)
}
