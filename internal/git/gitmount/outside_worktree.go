package gitmount

import (
	"os"
	"path"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// planOutsideLink returns what the gitdir file of repository must hold for command, and whether it needs the lock.
// The file now holds link, which names gitFile, an absolute path outside the mount.
func (a *attachment) planOutsideLink(
	command worktreeCommand, repository string, link worktreeLink, gitFile string,
) (planned worktreeLink, needsLock bool, err error) {
	root, err := openProcessRoot(command.processID)
	if err != nil {
		return link, false, err
	}
	defer closeFile(root)
	worktree, err := openDirectoryInRoot(root, path.Dir(gitFile))
	if err == nil {
		closeFile(worktree)
	}
	exists := !isAbsent(err)
	isOwned := link.ownerID != 0 && link.ownerID == a.monitor.config.WorkspaceID
	if !link.isDisabled {
		isInherited, err := a.isInherited(repository)
		if err != nil {
			return link, false, err
		}
		isOwned = !exists || !isInherited
	}
	if isOwned && !a.hasOtherRepository(root, repository, gitFile) {
		return worktreeLink{gitFile: link.gitFile}, false, nil
	}
	link.isDisabled = true
	// As in a copy of a clone, `prune` keeps the worktree while it exists. `remove` then deletes only the record.
	return link, exists && !command.mayName("remove", path.Dir(gitFile)), nil
}

// isInherited is Monitor.isInherited for the mount's file.
func (a *attachment) isInherited(repository string) (bool, error) {
	status, err := statBeneath(a.root, repository+"/"+linkFileName)
	if err != nil {
		return false, err
	}
	liveTime := tree.NewTimestamp(time.Unix(status.Mtim.Unix()))
	return a.monitor.isInherited(a.ctx, repository, status.Size, a.monitor.config.GetStoredTime(liveTime))
}

// hasOtherRepository reports whether gitFile, resolved in root, leads to another writable directory than the mount's
// repository, as after `git worktree repair PATH` in a fork. A fenced or read-only mount has no use for the worktree.
func (a *attachment) hasOtherRepository(root *os.File, repository, gitFile string) bool {
	content, _ := readRegularFile(root, gitFile, unix.RESOLVE_IN_ROOT, maxGitFileSize) // git cannot read it either.
	target, isGitFile := parseGitFile(content)
	if !isGitFile {
		return false
	}
	if !path.IsAbs(target) {
		target = path.Dir(gitFile) + "/" + target
	}
	// An overlay's directory keeps its inode number only while it is in use.
	other, err := openDirectoryInRoot(root, target)
	if err != nil {
		return false
	}
	defer closeFile(other)
	var filesystem unix.Statfs_t
	if unix.Fstatfs(int(other.Fd()), &filesystem) == nil && filesystem.Flags&unix.ST_RDONLY != 0 {
		return false
	}
	var otherStatus unix.Stat_t
	ownStatus, err := statBeneath(a.root, repository)
	return err == nil && unix.Fstat(int(other.Fd()), &otherStatus) == nil &&
		getFileID(&ownStatus) != getFileID(&otherStatus)
}

func openDirectoryInRoot(root *os.File, directory string) (*os.File, error) {
	how := unix.OpenHow{Flags: unix.O_PATH | unix.O_DIRECTORY | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT}
	descriptor, err := fd.OpenConfined(int(root.Fd()), directory, &how)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(descriptor), directory), nil
}

func statBeneath(root *os.File, filePath string) (status unix.Stat_t, err error) {
	file, err := openBeneath(root, filePath, unix.O_PATH)
	if err != nil {
		return status, err
	}
	defer closeFile(file)
	err = unix.Fstat(int(file.Fd()), &status)
	return status, err
}
