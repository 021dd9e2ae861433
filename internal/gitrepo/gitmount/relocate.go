package gitmount

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	indexLockName = indexFileName + ".lock"
	// draftName ends like a lock's, so checkpoints leave it out.
	draftName          = "tine-index.lock"
	maxCommandLineSize = 4096
)

// untrackedCacheCommands read the untracked cache, or write the index and would drop it. Others, such as log and
// rev-parse, are not worth a copy of the index.
var untrackedCacheCommands = []string{
	"add", "am", "apply", "checkout", "cherry-pick", "commit", "describe", "diff", "merge", "mv", "pull", "rebase", "reset",
	"restore", "revert", "rm", "stash", "status", "switch", "update-index",
}

// inspectProcess assumes a git that needs the cache for a process in a PID namespace that the daemon cannot see, whose ID is 0.
func inspectProcess(processID int) (isGit, needsCache bool) {
	if processID == 0 {
		return true, true
	}
	file, err := os.Open(fmt.Sprintf("/proc/%d/cmdline", processID))
	if err != nil {
		return false, false
	}
	defer closeFile(file)
	commandLine, _ := io.ReadAll(io.LimitReader(file, maxCommandLineSize))
	arguments := strings.Split(string(commandLine), "\x00")
	isGit = path.Base(arguments[0]) == "git"
	return isGit, isGit && slices.ContainsFunc(arguments, func(argument string) bool { return slices.Contains(untrackedCacheCommands, argument) })
}

// findWorktree returns the mount's path as the process that is opening configDescriptor sees it.
func findWorktree(processID, configDescriptor int) (string, error) {
	configPath, err := os.Readlink(fmt.Sprintf("/proc/self/fd/%d", configDescriptor))
	if root, _ := os.Readlink(fmt.Sprintf("/proc/%d/root", processID)); root != "/" {
		configPath = strings.TrimPrefix(configPath, root)
	}
	return path.Dir(path.Dir(configPath)), err
}

// relocateIndex replaces .git/index, under git's own lock, unless its untracked cache suits that process already.
func (a *attachment) relocateIndex(processID, configDescriptor int) error {
	worktree, err := findWorktree(processID, configDescriptor)
	if err != nil {
		return err
	}
	a.relocation.Lock()
	defer a.relocation.Unlock()
	index, err := openMountIndex(a.root)
	if err != nil {
		return err
	}
	defer closeFile(index.content)
	if hasLocation, err := index.HasLocation(worktree); err != nil || hasLocation {
		return err
	}
	git, err := openBeneath(a.root, gitDirectoryName, unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	defer closeFile(git)
	directory := int(git.Fd())
	var stat unix.Stat_t
	if unix.Fstatat(directory, indexLockName, &stat, unix.AT_SYMLINK_NOFOLLOW) == nil {
		return errors.New("another git command holds the index lock")
	}
	// The lock is taken only once the copy is whole, so a daemon that dies while copying blocks nobody.
	removeDraft := func() { _ = unix.Unlinkat(directory, draftName, 0) }
	removeDraft()
	defer removeDraft()
	if err := a.writeDraft(git, index, worktree); err != nil {
		return err
	}
	if err := unix.Renameat2(directory, draftName, directory, indexLockName, unix.RENAME_NOREPLACE); err != nil {
		return fmt.Errorf("take the index lock: %w", err)
	}
	err = unix.Fstatat(directory, indexFileName, &stat, unix.AT_SYMLINK_NOFOLLOW)
	if err == nil && (getFileID(&stat) != getFileID(&index.stat) || stat.Ctim != index.stat.Ctim) {
		err = errors.New("the index changed during the copy")
	}
	if err == nil {
		err = unix.Renameat(directory, indexLockName, directory, indexFileName)
	}
	if err != nil {
		return errors.Join(err, unix.Unlinkat(directory, indexLockName, 0))
	}
	return nil
}

// writeDraft keeps the index's mtime, by which git tells which entries it must distrust.
func (a *attachment) writeDraft(git *os.File, index *openIndex, worktree string) error {
	draft, err := openBeneath(git, draftName, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL)
	if err != nil {
		return err
	}
	return errors.Join(
		index.WriteRelocated(a.ctx, draft, worktree),
		draft.Chown(int(index.stat.Uid), int(index.stat.Gid)),
		draft.Chmod(os.FileMode(index.stat.Mode).Perm()&0o666),
		unix.UtimesNanoAt(unix.AT_FDCWD, fmt.Sprintf("/proc/self/fd/%d", draft.Fd()), []unix.Timespec{index.stat.Atim, index.stat.Mtim}, 0),
		draft.Close(),
	)
}
