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
// the mount's directory repository. It is false if no repository has that worktree, as after the mount has moved.
func (a *attachment) isForeignWorktree(processID int, repository, gitFile string) bool {
	root, err := os.OpenFile(fmt.Sprintf("/proc/%d/root", processID), unix.O_PATH, 0)
	if err != nil {
		return false
	}
	defer closeFile(root)
	content, _ := readRegularFile(root, gitFile, unix.RESOLVE_IN_ROOT, maxGitFileSize) // git cannot read it either.
	target, isGitFile := parseGitFile(content)
	if !isGitFile {
		return false
	}
	if !path.IsAbs(target) {
		target = path.Dir(gitFile) + "/" + target
	}
	// An overlay's directory keeps its inode number only while it is in use.
	own, err := openBeneath(a.root, repository, unix.O_PATH)
	if err != nil {
		return false
	}
	defer closeFile(own)
	if isOtherDirectory(root, target, own) {
		return true
	}
	// A job of `tine run` sees its own mount at its parent's path, or does not see the parent at all.
	hostRoot, err := os.OpenFile("/", unix.O_PATH, 0)
	if err != nil {
		return false
	}
	defer closeFile(hostRoot)
	recorded, _ := readRegularFile(hostRoot, target+"/gitdir", unix.RESOLVE_IN_ROOT, maxGitFileSize)
	return strings.TrimRight(recorded, "\r\n") == gitFile && isOtherDirectory(hostRoot, target, own)
}

// isOtherDirectory reports whether target, resolved in root, is a directory other than own.
func isOtherDirectory(root *os.File, target string, own *os.File) bool {
	how := unix.OpenHow{Flags: unix.O_PATH | unix.O_DIRECTORY | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT}
	other, err := unix.Openat2(int(root.Fd()), target, &how)
	if err != nil {
		return false
	}
	defer unix.Close(other) //nolint:errcheck // Nothing was written through it.
	var ownStatus, otherStatus unix.Stat_t
	return unix.Fstat(int(own.Fd()), &ownStatus) == nil && unix.Fstat(other, &otherStatus) == nil &&
		getFileID(&ownStatus) != getFileID(&otherStatus)
}

// parseGitFile returns the path of the repository that the content of a .git file names.
func parseGitFile(content string) (target string, isGitFile bool) {
	return strings.CutPrefix(strings.TrimRight(content, "\r\n"), gitFilePrefix)
}
