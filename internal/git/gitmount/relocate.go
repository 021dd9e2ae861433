package gitmount

import (
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// untrackedCacheCommands read the untracked cache, or write the index and would drop it. Others, such as log and
// rev-parse, are not worth a copy of the index.
var untrackedCacheCommands = []string{
	"add", "am", "apply", "checkout", "cherry-pick", "commit", "describe", "diff", "merge", "mv", "pull", "read-tree",
	"rebase", "reset", "restore", "revert", "rm", "sparse-checkout", "stash", "status", "switch", "update-index",
}

// needsUntrackedCache reports whether a command line may be one of untrackedCacheCommands.
func needsUntrackedCache(arguments []string) bool {
	return isGit(arguments) && slices.ContainsFunc(arguments, func(argument string) bool {
		return slices.Contains(untrackedCacheCommands, argument)
	})
}

// findWorktree returns the mount's path as the process that is opening configDescriptor sees it.
func findWorktree(processID, configDescriptor int) (string, error) {
	configPath, err := readOpenedPath(processID, configDescriptor)
	return path.Dir(path.Dir(configPath)), err
}

// readOpenedPath returns the path of an event's descriptor as the process that is opening it sees it.
func readOpenedPath(processID, descriptor int) (string, error) {
	openedPath, err := os.Readlink(getDescriptorPath(descriptor))
	if root, _ := os.Readlink(fmt.Sprintf("/proc/%d/root", processID)); root != "/" {
		openedPath = strings.TrimPrefix(openedPath, root)
	}
	return openedPath, err
}

// relocateIndex replaces .git/index unless its untracked cache was recorded for worktree, the path at which a process
// sees the mount. git would discard the cache before it runs any hook, and list every directory.
func (a *attachment) relocateIndex(worktree string) error {
	guard := func(run func() error) error { return a.readers.runIfOnlyView(worktree, run) }
	return a.editIndex(guard, func(index *openIndex) (func(*os.File) error, error) {
		if hasLocation, err := index.HasLocation(worktree); err != nil || hasLocation {
			return nil, err
		}
		write := func(draft *os.File) error { return index.WriteRelocated(a.ctx, draft, worktree) }
		return write, guard(func() error { return nil }) // An early rejection saves the copy.
	})
}

// editIndex replaces .git/index, with the same mtime, if plan returns a function that writes its replacement.
func (a *attachment) editIndex(
	guard lockGuard, plan func(index *openIndex) (write func(*os.File) error, err error),
) error {
	a.indexMutex.Lock()
	defer a.indexMutex.Unlock()
	index, err := openMountIndex(a.root)
	if err != nil {
		return err
	}
	defer closeFile(index.content)
	write, err := plan(index)
	if err != nil || write == nil {
		return err
	}
	git, err := openBeneath(a.root, gitDirectoryName, unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	defer closeFile(git)
	return replaceIndex(git, index, time.Unix(index.stat.Mtim.Unix()), guard, write)
}
