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

// No content of a gitdir file is right for every mount and container, so it is rewritten for each `git worktree`
// command, before that reads it.

const (
	worktreesPath = gitDirectoryName + "/worktrees"
	// maxWorktreeCount bounds the linked worktrees that one command waits for.
	maxWorktreeCount = 10_000
)

// errUnsafeCommand marks a failure after which the process could change another repository's worktree.
var errUnsafeCommand = errors.New("git may not open the repository, whose worktree paths could not be rewritten")

// worktreeCommand is a process that runs `git worktree`, and sees the mount at mountPath.
type worktreeCommand struct {
	processID int
	uid       uint32
	// arguments follow "worktree".
	arguments []string
	mountPath string
}

func (c worktreeCommand) hasAction(actions ...string) bool {
	return len(c.arguments) > 0 && slices.Contains(actions, c.arguments[0])
}

// mayName reports whether the command has action, and may select the worktree at directory for it.
func (c worktreeCommand) mayName(action, directory string) bool {
	return c.hasAction(action) && slices.ContainsFunc(c.arguments[1:], func(argument string) bool {
		return slices.Contains([]string{path.Base(directory), ".", ".."}, path.Base(argument))
	})
}

// relocateWorktrees makes the repository name its linked worktrees by the paths at which a process sees them, if that
// runs `git worktree`. The process is opening descriptor, which was at watchedPath when the mount was attached.
func (a *attachment) relocateWorktrees(watchedPath string, processID, descriptor int, arguments []string) error {
	subcommand, arguments := parseSubcommand(arguments)
	if subcommand != "worktree" {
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
	if err != nil && command.hasAction("move", "remove", "repair") {
		return fmt.Errorf("%w: %w", errUnsafeCommand, err)
	}
	return err
}

// relocateWorktree adapts the paths of the worktree of repository, which is a directory worktrees/ID, to command.
func (a *attachment) relocateWorktree(command worktreeCommand, repository string) error {
	content, _ := a.readFile(repository + "/" + linkFileName)
	link, isLink := parseLink(content)
	if !isLink {
		return nil
	}
	gitFile := link.gitFile
	if !path.IsAbs(gitFile) {
		gitFile = path.Join(command.mountPath, repository, gitFile)
	}
	directory, isRelative := link.findRelativeWorktree(repository)
	isOriginal := false
	if !isRelative {
		directory, isOriginal = findAbsoluteWorktree(a.readFile, repository, gitFile, command.mountPath)
	}
	planned := worktreeLink{gitFile: link.gitFile}
	needsLock := false
	var err error
	switch {
	case isOriginal, isRelative && !link.isDisabled:
	case directory != "":
		planned.gitFile, err = a.relocateGitFile(command, repository, directory)
	case !strings.HasPrefix(gitFile, strings.TrimSuffix(command.mountPath, "/")+"/"):
		planned, needsLock, err = a.planOutsideLink(command, repository, link, gitFile)
	}
	if err != nil {
		return err
	}
	return a.applyLink(command, repository, link, planned, needsLock)
}

// readFile is the mount's fileReader.
func (a *attachment) readFile(filePath string) (content string, exists bool) {
	return readShortFile(a.root, filePath)
}

// relocateGitFile returns the absolute path by which repository must name the .git file of the mount's directory.
func (a *attachment) relocateGitFile(command worktreeCommand, repository, directory string) (string, error) {
	gitFile := path.Join(directory, gitDirectoryName)
	content, _ := a.readFile(gitFile)
	target, isGitFile := parseGitFile(content)
	// A restore can disable the link beside the file that git created. Both must have one path of the mount.
	if mountPath, isOriginal := strings.CutSuffix(target, "/"+repository); isOriginal && path.IsAbs(target) {
		return path.Join("/", mountPath, gitFile), nil
	}
	var err error
	// git 2.39 moves the .git file as it is, and a relative path is wrong at another depth.
	if isGitFile && path.Join(directory, target) == repository && command.mayName("move", directory) {
		content = gitFilePrefix + path.Join(command.mountPath, repository) + "\n"
		err = a.editRepository(command, repository, func(opened *os.File, template *unix.Stat_t) error {
			return a.replaceFile(opened, gitFile, content, template)
		})
	}
	return path.Join(command.mountPath, gitFile), err
}

// applyLink replaces the link current of repository by planned. A disabled link is never without the lock it needs.
func (a *attachment) applyLink(
	command worktreeCommand, repository string, current, planned worktreeLink, needsLock bool,
) error {
	lockPath := repository + "/" + lockFileName
	lock, isLocked := a.readFile(lockPath)
	addsLock := needsLock && !isLocked
	removesLock := !needsLock && lock == lockContent
	if current == planned && !addsLock && !removesLock {
		return nil
	}
	return a.editRepository(command, repository, func(opened *os.File, template *unix.Stat_t) (err error) {
		if addsLock {
			lockStatus := *template
			lockStatus.Mode = lockMode
			err = a.replaceFile(opened, lockPath, lockContent, &lockStatus)
		}
		if err == nil && current != planned {
			err = a.replaceFile(opened, repository+"/"+linkFileName, planned.encode(), template)
		}
		if err == nil && removesLock {
			if err = unix.Unlinkat(int(opened.Fd()), lockFileName, 0); errors.Is(err, unix.ENOENT) {
				return nil // A concurrent command came first.
			}
		}
		return err
	})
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

// editRepository calls edit with the directory repository and the status of its gitdir file. It does nothing for a
// command that could not write that file itself, because a process chooses the path at which it sees the mount.
func (a *attachment) editRepository(
	command worktreeCommand, repository string, edit func(opened *os.File, link *unix.Stat_t) error,
) error {
	a.indexMutex.Lock()
	defer a.indexMutex.Unlock()
	link, err := statBeneath(a.root, repository+"/"+linkFileName)
	if err != nil || !mayEdit(command.uid, &link) {
		return err
	}
	return editDirectory(a.root, repository, func(opened *os.File) error { return edit(opened, &link) })
}

// replaceFile atomically gives filePath content, through a draft in repository. The file keeps its owner, mode and
// times, and a new one gets those of template. A file of another owner than template's stays as it is.
func (a *attachment) replaceFile(repository *os.File, filePath, content string, template *unix.Stat_t) error {
	parent, err := openBeneath(a.root, path.Dir(filePath), unix.O_PATH|unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	defer closeFile(parent)
	status, err := statBeneath(parent, path.Base(filePath))
	if err != nil {
		status = *template
	} else if status.Uid != template.Uid {
		return nil
	}
	removeDraft := func() { _ = unix.Unlinkat(int(repository.Fd()), draftName, 0) }
	removeDraft()
	defer removeDraft()
	draft, err := openBeneath(repository, draftName, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL)
	if err != nil {
		return err
	}
	_, err = draft.WriteString(content)
	times := []unix.Timespec{status.Atim, status.Mtim}
	if err := errors.Join(
		err, draft.Chown(int(status.Uid), int(status.Gid)), draft.Chmod(os.FileMode(status.Mode).Perm()),
		unix.UtimesNanoAt(unix.AT_FDCWD, getDescriptorPath(int(draft.Fd())), times, 0), draft.Close(),
	); err != nil {
		return err
	}
	return unix.Renameat(int(repository.Fd()), draftName, int(parent.Fd()), path.Base(filePath))
}
