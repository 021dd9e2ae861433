package mount

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"unicode/utf8"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/host/job/mountdir"
	"github.com/nuvola-labs/tine/internal/host/mount/placeholder"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/linux/mounttable"
	"github.com/nuvola-labs/tine/internal/snapshot/localdir"
)

// claimTarget opens the directory on which a new mount goes. It reserves the path before it creates the directory,
// so no other call removes that directory meanwhile.
func (g *Manager) claimTarget(o *opening, path string) error {
	if !filepath.IsAbs(path) {
		return errcode.InvalidArgument.Errorf("mount path %q is not absolute", path)
	}
	path = filepath.Clean(path)
	if err := g.mounts.reserve(path, g.MaxMountCount); err != nil {
		return err
	}
	target, isCreated, err := localdir.OpenEmptyDirectory(path, getPathCreator(o.record))
	if err != nil && g.removeOrphansAt(path, getPathCreator(o.record)) {
		target, isCreated, err = localdir.OpenEmptyDirectory(path, getPathCreator(o.record))
	}
	if err != nil {
		g.mounts.releasePath(path)
		return fmt.Errorf("mount path: %w", err)
	}
	o.target = target
	o.record.Path = path
	o.record.IsPathCreated = isCreated
	o.undo = append(o.undo, func() error { return g.releaseTarget(o.record) })

	resolved, err := os.Readlink(localdir.GetDescriptorPath(target))
	if err != nil || resolved == path {
		return err
	}
	if err := checkPathEncoding(resolved); err != nil {
		return err
	}
	if err := g.mounts.reserve(resolved, g.MaxMountCount+1); err != nil {
		return err
	}
	g.mounts.releasePath(path)
	o.record.Path = resolved
	return nil
}

// removeOrphansAt is removeOrphans for a path that creator can reach.
func (g *Manager) removeOrphansAt(path string, creator caller.Identity) (isRemoved bool) {
	resolved, err := localdir.ResolveParents(path, creator)
	return err == nil && g.removeOrphans(func(mountPoint string) bool { return mountPoint == resolved }) > 0
}

// checkPathEncoding rejects a path without symlinks that neither a response nor a record can hold.
func checkPathEncoding(resolved string) error {
	if !utf8.ValidString(resolved) {
		return errcode.InvalidArgument.Errorf("the path leads to %q, which is not UTF-8: choose another", resolved)
	}
	return nil
}

// claimGeneratedTarget prefers the workspace's name, which another mount of it may have.
func (g *Manager) claimGeneratedTarget(o *opening, name string) error {
	parent, err := filepath.EvalSymlinks(g.MountDirectory)
	if err != nil {
		return err
	}
	o.record.IsPathGenerated = true
	if len(o.record.CreatorJobIDs) > 0 && o.record.Runner == nil { // A runner gets its fork as a descriptor.
		parent = filepath.Join(parent, mountdir.NestedName)
	}
	path := filepath.Join(parent, strings.ReplaceAll(name, "/", "_"))
	if jobPath := g.findCoveringJobPath(o.record, parent); jobPath != "" && o.record.Runner == nil {
		return errcode.FailedPrecondition.Errorf(
			"the calling job has its fork at %q, which covers the mount directory %q: give a path", jobPath, parent)
	}
	// A directory that a job holds was not removed with its last mount, so the calling job can have a cover on it.
	isCovered := g.findCoveringJobPath(o.record, path) != "" ||
		(len(o.record.CreatorJobIDs) > 0 && g.mounts.jobPaths.IsHeld(path))
	// A control socket inside the mount leaves no choice of its path.
	if (!g.mounts.jobPaths.IsAbandoned(path) && !isCovered) || strings.HasPrefix(o.record.ControlSocket, path+"/") {
		if err := g.claimTarget(o, path); !errors.Is(err, errcode.AlreadyExists) || o.target != nil {
			return err
		}
	}
	return g.claimTarget(o, path+"-"+strings.ToLower(rand.Text()[:8]))
}

// findCoveringJobPath returns a job path at or above path where the creator of saved sees its job's fork, or "".
func (g *Manager) findCoveringJobPath(saved *record.Mount, path string) string {
	for _, id := range saved.CreatorJobIDs {
		if job := g.mounts.findByID(id); job != nil && mounttable.IsWithin(path, job.record.JobPath) {
			return job.record.JobPath
		}
	}
	return ""
}

// getPathCreator returns the user with whose rights a mount's directory is opened, created and removed.
func getPathCreator(saved *record.Mount) caller.Identity {
	if saved.IsPathGenerated {
		return caller.Identity{}
	}
	return saved.Creator
}

func (g *Manager) releaseTarget(saved *record.Mount) error {
	jobPaths := g.mounts.jobPaths
	var err error
	if saved.IsPathCreated || saved.IsPathGenerated {
		// The path is still reserved, so no new mount has opened the directory.
		err = jobPaths.RemoveMountPoint(saved.Path, getPathCreator(saved))
	}
	g.mounts.releasePath(saved.Path)
	return errors.Join(err, jobPaths.RemoveUnusedDirectories(saved.Path), jobPaths.Release(saved))
}

// openTarget returns what the overlay is attached on. It needs accessMutex.
func (m *Mount) openTarget() (*os.File, error) {
	if m.placeholder != 0 {
		root, err := m.placeholder.Open(m.record.Path)
		if !errors.Is(err, placeholder.ErrNotAtPath) {
			return root, err
		}
		if err := m.placeholder.Remove(m.record.Path); err != nil && !errors.Is(err, placeholder.ErrNotAtPath) {
			return nil, err
		}
		m.placeholder = 0
	}
	return reopenEmptyTarget(m.record)
}

// attachNewMount mounts the first overlay on target. If the kernel cannot put a placeholder beneath it later, the
// placeholder comes first, so that the directory never shows while the overlay is replaced.
func (m *Mount) attachNewMount(ctx context.Context, target *os.File, beforeAttach func() error) (err error) {
	_ = m.keepDirectoryBeneath(int(target.Fd()), ".") // The first checkpoint tries again.
	if !placeholder.CanInstallBeneath() {
		m.placeholder, err = placeholder.Install(m.record.ID, target)
		if err != nil {
			return err
		}
		target, err = m.placeholder.Open(m.record.Path)
		if err != nil {
			return err
		}
		defer func() { _ = target.Close() }() // It was opened with O_PATH.
	}
	endAttach := func() {}
	defer func() { endAttach() }()
	return m.attach(ctx, target, m.mayWrite(), func() (err error) {
		if beforeAttach != nil {
			if err := beforeAttach(); err != nil {
				return err
			}
		}
		endAttach, err = m.hideFromJobs(target)
		return err
	})
}

// coverPath puts a placeholder on the path of a detached mount. It needs accessMutex.
func (m *Mount) coverPath() {
	if m.placeholder == 0 {
		m.placeholder = m.manager.installPlaceholder(m.record)
	}
}

// installPlaceholder returns 0 if it fails.
func (g *Manager) installPlaceholder(saved *record.Mount) placeholder.Placeholder {
	var installed placeholder.Placeholder
	target, err := reopenEmptyTarget(saved)
	if err == nil {
		installed, err = placeholder.Install(saved.ID, target)
		_ = target.Close() // It was opened with O_PATH.
	}
	if err != nil {
		g.Logger.Warn("the path of a detached mount accepts writes", "path", saved.Path, "error", err)
	}
	return installed
}

// installPlaceholderBeneath returns 0 if it fails. The directory then shows for a moment after the overlay has left.
func installPlaceholderBeneath(saved *record.Mount, overlayDevice uint64) (installed placeholder.Placeholder) {
	if root, err := placeholder.OpenPath(saved.Path); err == nil {
		installed, _ = placeholder.InstallBeneath(saved.ID, root, overlayDevice)
		_ = root.Close() // It was opened with O_PATH.
	}
	return installed
}

// replaceWithPlaceholder detaches a sealed overlay, whoever uses it, and returns the placeholder that is then at its
// path. existing is the one that is already beneath the overlay, if any.
func (g *Manager) replaceWithPlaceholder(
	saved *record.Mount, sealed Layer, existing placeholder.Placeholder,
) (placeholder.Placeholder, error) {
	if !sealed.IsMounted() {
		return existing, nil
	}
	if existing == 0 && !isDisplaced(saved, sealed) {
		existing = installPlaceholderBeneath(saved, sealed.GetOverlayDevice())
	}
	err := sealed.Detach()
	if err == nil && existing == 0 {
		existing = g.installPlaceholder(saved)
	}
	return existing, err
}

// releasePath gives up the path and the control socket of a mount whose overlay is detached. It needs operationLock.
func (m *Mount) releasePath() {
	if !m.hasPath {
		return
	}
	m.hasPath = false
	_ = m.beneath.Close() // It may be nil, and was opened read-only.
	m.recordReleasedPath()
	m.manager.forgetRollback(m.record.ID)
	m.accessMutex.Lock()
	err := m.placeholder.Remove(m.record.Path)
	m.placeholder = 0
	m.accessMutex.Unlock()
	if err != nil && !errors.Is(err, placeholder.ErrNotAtPath) {
		m.manager.background.Go(func() { m.manager.retryPlaceholderRemoval(m.record) })
	}
	if m.manager.checkSocketUnclaimed(m.record) == nil {
		err = errors.Join(err, removeControlSocket(m.record))
	}
	if !m.hasJobEnded.Load() {
		m.manager.mounts.jobPaths.MarkAbandoned(m.record)
	}
	if err := errors.Join(err, m.manager.releaseTarget(m.record)); err != nil {
		m.manager.Logger.Warn("a removed mount left something behind", "path", m.record.Path, "error", err)
	}
}

// retryPlaceholderRemoval frees the path of a removed mount once the cause of a failure has passed, such as a shortage
// of descriptors. It selects by the mount's id, because the kernel reuses that of a placeholder.
func (g *Manager) retryPlaceholderRemoval(saved *record.Mount) {
	for tick.Sleep(g.lifetime, enforceRetryDelay) {
		placeholders, err := placeholder.List()
		if err == nil {
			err = placeholders[saved.ID].Choose(saved.Path).Remove(saved.Path)
		}
		if err == nil || errors.Is(err, placeholder.ErrNotAtPath) {
			return
		}
	}
}
