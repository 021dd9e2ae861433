package gitmount

import (
	"cmp"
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

// errUnsafeCommand marks a failure after which the process could change another repository's worktree.
var errUnsafeCommand = errors.New("git may not open the repository, whose worktree paths could not be rewritten")

// changesWorktrees reports whether the arguments of `git worktree` select a command that writes to existing worktrees.
func changesWorktrees(arguments []string) bool {
	following := arguments[slices.Index(arguments, "worktree")+1:]
	return len(following) > 0 && slices.Contains([]string{"move", "remove", "repair"}, following[0])
}

// worktreeCommand is a process that runs `git worktree`, and sees the mount at mountPath.
type worktreeCommand struct {
	processID int
	uid       uint32
	arguments []string
	mountPath string
}

// relocateWorktrees makes the repository name its linked worktrees by the paths at which a process sees them, if that
// runs `git worktree`. The process is opening descriptor, which was at watchedPath when the mount was attached.
func (a *attachment) relocateWorktrees(watchedPath string, processID, descriptor int, arguments []string) error {
	if !isGit(arguments) || !slices.Contains(arguments, "worktree") {
		return nil
	}
	openedPath, err := readOpenedPath(processID, descriptor)
	var process unix.Stat_t
	if err := errors.Join(err, unix.Stat(fmt.Sprint("/proc/", processID), &process)); err != nil {
		return err
	}
	mountPath, hasSuffix := strings.CutSuffix(openedPath, "/"+watchedPath)
	if !hasSuffix {
		return nil // The repository has moved, or the process sees only a part of the mount.
	}
	mountPath = cmp.Or(mountPath, "/")
	list, err := a.openWorktreeList(watchedPath, descriptor)
	if isAbsent(err) {
		return nil
	} else if err != nil {
		return err
	}
	defer closeFile(list)
	names, _ := list.Readdirnames(maxWorktreeCount) // git cannot list the others either.
	if err := a.viewLock.acquire(a.ctx, processID, mountPath, viewTimeout); err != nil {
		return err
	}
	command := worktreeCommand{processID: processID, uid: process.Uid, arguments: arguments, mountPath: mountPath}
	for _, name := range names {
		err = errors.Join(err, a.relocateWorktree(command, list.Name()+"/"+name))
	}
	if err != nil && changesWorktrees(arguments) {
		return fmt.Errorf("%w: %w", errUnsafeCommand, err)
	}
	return err
}

// relocateWorktree adapts the paths of the worktree of repository, which is a directory worktrees/ID, to command.
func (a *attachment) relocateWorktree(command worktreeCommand, repository string) error {
	recordPath := repository + "/gitdir"
	content := readShortFile(a.root, recordPath)
	recordedPath := resolveRecordedPath(path.Join(command.mountPath, repository), content)
	original, hasSuffix := strings.CutSuffix(recordedPath, "/"+gitDirectoryName)
	isInMount := strings.HasPrefix(recordedPath, strings.TrimSuffix(command.mountPath, "/")+"/")
	if !hasSuffix || isInMount && !path.IsAbs(content) {
		return nil
	}
	directory, isAbsolute := a.findLinkedWorktree(repository, original, command.mountPath)
	if directory == "" {
		if isAbsolute || isInMount || !a.isForeignWorktree(command.processID, repository, recordedPath) {
			return nil
		}
		absentPath := path.Join(command.mountPath, repository, foreignDirectory, path.Clean(recordedPath))
		return a.replacePathFile(repository, recordPath, absentPath, command.uid)
	}
	var err error
	gitFile := path.Join(directory, gitDirectoryName)
	if expected := path.Join(command.mountPath, gitFile); recordedPath != expected {
		err = a.replacePathFile(repository, recordPath, expected, command.uid)
	}
	// git 2.39 moves the .git file as it is, and a relative path is wrong at another depth.
	if isMoved(directory, command.arguments) {
		line := gitFilePrefix + path.Join(command.mountPath, repository)
		err = errors.Join(err, a.replacePathFile(repository, gitFile, line, command.uid))
	}
	return err
}

// openWorktreeList opens the worktrees directory. If that is watched, it duplicates the event's descriptor, because
// another open would wait for the Interceptor, which may be waiting for this event.
func (a *attachment) openWorktreeList(watchedPath string, descriptor int) (*os.File, error) {
	if watchedPath == configPath {
		return openBeneath(a.root, worktreesPath, unix.O_DIRECTORY)
	}
	duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("duplicate the descriptor of %s: %w", watchedPath, err)
	}
	return os.NewFile(uintptr(duplicate), watchedPath), nil
}

// isMoved reports whether the arguments of `git worktree` may move directory.
func isMoved(directory string, arguments []string) bool {
	index := slices.Index(arguments, "move")
	return index >= 0 && slices.ContainsFunc(arguments[index+1:], func(argument string) bool {
		return slices.Contains([]string{path.Base(directory), ".", ".."}, path.Base(argument))
	})
}

// findLinkedWorktree returns the mount's directory that is an end of the recorded path original, and whose .git file
// leads back to repository by the relative path that a checkpoint saves. Of several, it takes the one that is recorded
// for mountPath, or else the longest. isAbsolute is true if one leads back by the path at which git created it.
func (a *attachment) findLinkedWorktree(repository, original, mountPath string) (found string, isAbsolute bool) {
	for index := range len(original) {
		if original[index] != '/' {
			continue
		}
		directory := original[index+1:]
		target, isGitFile := parseGitFile(readShortFile(a.root, directory+"/"+gitDirectoryName))
		switch {
		case !isGitFile:
		case path.IsAbs(target):
			isAbsolute = isAbsolute || target == original[:index+1]+repository
		case path.Join(directory, target) == repository && (found == "" || path.Join(mountPath, directory) == original):
			found = directory
		}
	}
	return found, isAbsolute
}

// replacePathFile atomically gives the file at filePath one line of content. It does nothing for a callerUID that
// could not write the file itself, because a process chooses the path at which it sees the mount.
func (a *attachment) replacePathFile(repositoryPath, filePath, line string, callerUID uint32) error {
	a.indexMutex.Lock()
	defer a.indexMutex.Unlock()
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
	repository, err := openBeneath(a.root, repositoryPath, unix.O_PATH|unix.O_DIRECTORY)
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
