package gitmount

import (
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// A repository names each linked worktree by an absolute path, in worktrees/ID/gitdir. In a fork that path leads to the
// parent's mount, where `git worktree repair` and `remove` would act. No content is right for every mount and
// container, so the file is rewritten for each `git worktree` command, before that reads it.

const (
	worktreesPath = gitDirectoryName + "/worktrees"
	// maxWorktreeCount bounds the linked worktrees that one command waits for.
	maxWorktreeCount = 10_000
)

// linkedWorktree is a worktree in the mount whose .git file has the relative path that a checkpoint saves.
type linkedWorktree struct {
	// repository and directory are relative to the mount's root.
	repository, directory string
	// recordedPath is the content of the repository's gitdir file.
	recordedPath string
}

// relocateWorktrees makes the repository name its linked worktrees by the paths at which a process sees them, if that
// runs `git worktree`. The process is opening descriptor, which is directly in .git.
func (a *attachment) relocateWorktrees(processID, descriptor int, arguments []string) error {
	if !isGit(arguments) || !slices.Contains(arguments, "worktree") {
		return nil
	}
	mountPath, err := findWorktree(processID, descriptor)
	var process unix.Stat_t
	if err := errors.Join(err, unix.Stat(fmt.Sprint("/proc/", processID), &process)); err != nil {
		return err
	}
	list, err := a.openWorktreeList(descriptor)
	if isAbsent(err) {
		return nil
	} else if err != nil {
		return err
	}
	defer closeFile(list)
	a.indexMutex.Lock()
	defer a.indexMutex.Unlock()
	names, _ := list.Readdirnames(maxWorktreeCount) // git cannot list the others either.
	for _, name := range names {
		linked, isFound := a.findLinkedWorktree(worktreesPath+"/"+name, mountPath)
		if !isFound {
			continue
		}
		gitFile := path.Join(linked.directory, gitDirectoryName)
		if expected := path.Join(mountPath, gitFile); linked.recordedPath != expected {
			err = errors.Join(err, a.replacePathFile(linked, linked.repository+"/gitdir", expected, process.Uid))
		}
		// git 2.39 moves the .git file as it is, and a relative path is wrong at another depth.
		if isMoved(linked.directory, arguments) {
			content := gitFilePrefix + path.Join(mountPath, linked.repository)
			err = errors.Join(err, a.replacePathFile(linked, gitFile, content, process.Uid))
		}
	}
	return err
}

// openWorktreeList opens worktreesPath. If that is watched, it duplicates the event's descriptor, because another open
// would wait for the Interceptor, which may be waiting for this event.
func (a *attachment) openWorktreeList(descriptor int) (*os.File, error) {
	if a.watchedPath != worktreesPath {
		return openBeneath(a.root, worktreesPath, unix.O_DIRECTORY)
	}
	duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("duplicate the descriptor of %s: %w", worktreesPath, err)
	}
	return os.NewFile(uintptr(duplicate), worktreesPath), nil
}

// isMoved reports whether the arguments of `git worktree` may move directory.
func isMoved(directory string, arguments []string) bool {
	index := slices.Index(arguments, "move")
	return index >= 0 && slices.ContainsFunc(arguments[index+1:], func(argument string) bool {
		return slices.Contains([]string{path.Base(directory), ".", ".."}, path.Base(argument))
	})
}

// findLinkedWorktree returns the worktree of repository. Its directory is an end of the recorded path, and its .git
// file leads back to repository. Of several, it takes the one that is recorded for mountPath, or else the longest.
func (a *attachment) findLinkedWorktree(repository, mountPath string) (found linkedWorktree, isFound bool) {
	recordedPath := strings.TrimRight(readShortFile(a.root, repository+"/gitdir"), "\r\n")
	original, hasSuffix := strings.CutSuffix(recordedPath, "/"+gitDirectoryName)
	if !hasSuffix || !path.IsAbs(original) {
		return found, false
	}
	for index := range len(original) {
		if original[index] != '/' {
			continue
		}
		directory := original[index+1:]
		content := strings.TrimRight(readShortFile(a.root, directory+"/"+gitDirectoryName), "\r\n")
		target, isGitFile := strings.CutPrefix(content, gitFilePrefix)
		if isGitFile && !path.IsAbs(target) && path.Join(directory, target) == repository &&
			(!isFound || path.Join(mountPath, directory) == original) {
			found = linkedWorktree{repository: repository, directory: directory, recordedPath: recordedPath}
			isFound = true
		}
	}
	return found, isFound
}

// replacePathFile atomically gives the file at filePath one line of content. It does nothing for a callerUID that
// could not write the file itself, because a process chooses the path at which it sees the mount.
func (a *attachment) replacePathFile(linked linkedWorktree, filePath, line string, callerUID uint32) error {
	parent, err := openBeneath(a.root, path.Dir(filePath), unix.O_PATH|unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	defer closeFile(parent)
	var old unix.Stat_t
	err = unix.Fstatat(int(parent.Fd()), path.Base(filePath), &old, unix.AT_SYMLINK_NOFOLLOW)
	if err != nil || callerUID != 0 && callerUID != old.Uid {
		return err
	}
	repository, err := openBeneath(a.root, linked.repository, unix.O_PATH|unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	defer closeFile(repository)
	removeDraft := func() { _ = unix.Unlinkat(int(repository.Fd()), draftName, 0) }
	removeDraft()
	defer removeDraft()
	draft, err := openBeneath(repository, draftName, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL)
	if err != nil {
		return err
	}
	_, err = draft.WriteString(line + "\n")
	if err := errors.Join(
		err, draft.Chown(int(old.Uid), int(old.Gid)), draft.Chmod(os.FileMode(old.Mode).Perm()), draft.Close(),
	); err != nil {
		return err
	}
	return unix.Renameat(int(repository.Fd()), draftName, int(parent.Fd()), path.Base(filePath))
}
