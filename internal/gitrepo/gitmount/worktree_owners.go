package gitmount

import (
	"os"
	"path"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/tree"
)

// A fork's files cannot show whose worktree a gitdir file names: the parent may be unmounted, or have the same path in
// another mount namespace. So a worktree belongs to the workspace that wrote its gitdir file, as `git worktree add`,
// `move` and `repair PATH` do. A checkpoint records that before any fork can have the file.

// recordWorktreeOwner makes the mount's workspace an owner of the worktree of repository, whose gitdir file is
// captured, unless that file is a copy of another workspace's.
func (m *Monitor) recordWorktreeOwner(repository string, captured *snapshot.Change) {
	if path.Base(path.Dir(repository)) != "worktrees" || captured.Type != tree.File || m.config.WorkspaceID == 0 {
		return
	}
	registry := &m.config.Interceptor.registry
	name := formatOwnerFileName(path.Base(repository), captured.Size, captured.ModTime)
	hasOwner, isOwner := registry.getOwnership(name, m.config.WorkspaceID)
	if isOwner {
		return
	}
	// Concurrent jobs can write equal files in one tick of the clock, so a file can have several owners.
	isRestored, isWritten := m.inspectTimes(repository+"/gitdir", captured.ModTime)
	if isRestored || hasOwner && !isWritten {
		return
	}
	if err := registry.addOwner(name, m.config.WorkspaceID); err != nil {
		m.config.Logger.Warn("cannot record the owner of a linked worktree", "path", repository, "error", err)
	}
}

// inspectTimes tells what gave filePath the mtime that was captured as storedTime. isWritten is true if its ctime is
// the same: a copy-up and `cp -p` leave a later one.
func (m *Monitor) inspectTimes(filePath string, storedTime tree.Timestamp) (isRestored, isWritten bool) {
	root, err := m.config.OpenRoot()
	if err != nil {
		return false, false
	}
	defer closeFile(root)
	status, err := statBeneath(root, filePath)
	if err != nil {
		return false, false
	}
	if liveTime := getLiveTime(&status); liveTime != storedTime {
		return m.config.GetStoredTime(liveTime) == storedTime, false
	}
	return false, status.Ctim == status.Mtim
}

// ShareWorktrees makes the workspace rescuedID, which replaces the mount's, an owner of that one's linked worktrees.
func (m *Monitor) ShareWorktrees(rescuedID uint64) {
	if err := m.config.Interceptor.registry.copyOwnership(m.config.WorkspaceID, rescuedID); err != nil {
		m.config.Logger.Warn("cannot record the owner of a linked worktree", "error", err)
	}
}

// getOwnership reports whether any workspace, and whether workspaceID, owns the mount's gitdir file of repository.
func (a *attachment) getOwnership(repository string, workspaceID uint64) (hasOwner, isOwner bool) {
	status, err := statBeneath(a.root, repository+"/gitdir")
	if err != nil {
		return false, false
	}
	config := &a.monitor.config
	name := formatOwnerFileName(path.Base(repository), status.Size, config.GetStoredTime(getLiveTime(&status)))
	return config.Interceptor.registry.getOwnership(name, workspaceID)
}

// hasOtherOwner reports whether only other workspaces than the mount's have written the gitdir file of repository.
func (a *attachment) hasOtherOwner(repository string) bool {
	hasOwner, isOwner := a.getOwnership(repository, a.monitor.config.WorkspaceID)
	return hasOwner && !isOwner
}

// isInRelatedMount reports whether directory is repository in a mount of the same workspace. If that workspace owns
// the worktree, a read-only mount counts too, and so does a mount of another owner, such as the source of a rescue.
func (a *attachment) isInRelatedMount(repository string, directory fileID) (isFound bool) {
	ownID := a.monitor.config.WorkspaceID
	_, isOwner := a.getOwnership(repository, ownID)
	for other := range a.monitor.config.Interceptor.claimAttachments() {
		otherID := other.monitor.config.WorkspaceID
		isRelated := otherID == ownID && ownID != 0 || isOwner && otherID == 0
		if isOwner && !isRelated {
			_, isRelated = a.getOwnership(repository, otherID)
		}
		if isRelated {
			status, err := statBeneath(other.root, repository)
			isFound = isFound || err == nil && getFileID(&status) == directory
		}
		other.tasks.Done()
	}
	return isFound
}

// claimAttachments returns the attachments of all mounts, with one task added to each.
func (i *Interceptor) claimAttachments() map[*attachment]bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	claimed := map[*attachment]bool{}
	for _, target := range i.attachments {
		if !claimed[target.owner] {
			claimed[target.owner] = true
			target.owner.tasks.Add(1)
		}
	}
	return claimed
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

func getLiveTime(status *unix.Stat_t) tree.Timestamp {
	return tree.NewTimestamp(time.Unix(status.Mtim.Unix()))
}
