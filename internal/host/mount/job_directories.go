package mount

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/internal/caller"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/fd"
	"github.com/nuvola-labs/tine/internal/host/mount/cover"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/localdir"
	"github.com/nuvola-labs/tine/internal/mounttable"
)

// maxHoldAttemptCount bounds how often a job path is created again because another call has just removed it.
const maxHoldAttemptCount = 8

// jobDirectories knows the directories on which jobs have mounted their forks, each in its own mount namespace.
// The removal of such a directory would detach those mounts, so it waits for the last of them.
// Its mutex is never held during I/O. The zero value is ready for use.
type jobDirectories struct {
	mutex sync.Mutex
	// heldPaths has the job paths that are held, by mount id.
	heldPaths map[string]*cover.Job
	// attaches has a channel for each call of beginAttachWithoutJobs that has not ended.
	attaches map[chan struct{}]bool
	// created maps each directory that the daemon made, and removes once it is unused, to the caller.Identity that
	// made it. A restart forgets them, which leaves empty directories.
	created sync.Map
}

func (j *jobDirectories) addHolder(saved *record.Mount) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.heldPaths == nil {
		j.heldPaths = map[string]*cover.Job{}
	}
	j.heldPaths[saved.ID] = &cover.Job{MountID: saved.ID, Path: saved.JobPath}
}

func (j *jobDirectories) removeHolder(saved *record.Mount) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	delete(j.heldPaths, saved.ID)
}

func (j *jobDirectories) listHolders() []*cover.Job {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return slices.Collect(maps.Values(j.heldPaths))
}

// beginAttachWithoutJobs does nothing if a job path is held. Otherwise waitForAttaches blocks until endAttach.
func (j *jobDirectories) beginAttachWithoutJobs() (endAttach func(), isBegun bool) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if len(j.heldPaths) > 0 {
		return nil, false
	}
	if j.attaches == nil {
		j.attaches = map[chan struct{}]bool{}
	}
	ended := make(chan struct{})
	j.attaches[ended] = true
	return func() {
		j.mutex.Lock()
		defer j.mutex.Unlock()
		delete(j.attaches, ended)
		close(ended)
	}, true
}

// waitForAttaches follows addHolder, so that the job finds those overlays at its start. It ends at hideTimeout.
func (j *jobDirectories) waitForAttaches() {
	j.mutex.Lock()
	attaches := maps.Clone(j.attaches)
	j.mutex.Unlock()
	timeout := time.After(hideTimeout)
	for ended := range attaches {
		select {
		case <-ended:
		case <-timeout:
			return
		}
	}
}

// isHeld reports whether a held job path is directory, or lies below it.
func (j *jobDirectories) isHeld(directory string) bool {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	for _, job := range j.heldPaths {
		if mounttable.IsWithin(job.Path, directory) {
			return true
		}
	}
	return false
}

// createDirectory makes path and its missing parents with the rights of creator.
func (j *jobDirectories) createDirectory(path string, creator caller.Identity) error {
	makeDirectory := func() error {
		return localdir.UseResolvedPath(path, creator,
			func(pinnedPath string) error { return os.Mkdir(pinnedPath, 0o755) })
	}
	err := makeDirectory()
	if errors.Is(err, fs.ErrNotExist) && filepath.Dir(path) != "/" {
		_ = j.createDirectory(filepath.Dir(path), creator) // Another call may have made it.
		err = makeDirectory()
	}
	if err == nil {
		j.created.Store(path, creator)
	}
	return err
}

// holdJobPath keeps saved.JobPath until releaseJobPath, and creates it if the mount's creator may.
// It fails only if the daemon lacks a resource.
func (g *Manager) holdJobPath(saved *record.Mount) error {
	directories := &g.mounts.jobDirectories
	directories.addHolder(saved)
	directories.waitForAttaches()
	creator := saved.Creator
	// A stand-in for the mount directory would hide the mounts that the job makes there.
	if parent, _ := filepath.EvalSymlinks(g.MountDirectory); parent == filepath.Dir(saved.JobPath) {
		creator = caller.Identity{}
	}
	err := fs.ErrNotExist
	for attempt := 0; attempt < maxHoldAttemptCount && errors.Is(err, fs.ErrNotExist); attempt++ {
		err = nil
		// A directory inside a mount would be a change of that workspace.
		if !g.mounts.isInsideMount(saved.JobPath) {
			err = directories.createDirectory(saved.JobPath, creator)
		}
		// After any other error the caller can provide the directory in its own namespace.
		if err == nil || errors.Is(err, fs.ErrExist) || errors.Is(err, fs.ErrNotExist) {
			err = g.anchorJobPath(saved)
		}
	}
	if fd.IsExhausted(err) {
		return errcode.Unavailable.Errorf("hold job path %q: %w", saved.JobPath, err)
	}
	return nil
}

// releaseJobPath undoes holdJobPath, if it was called for saved.
func (g *Manager) releaseJobPath(saved *record.Mount) error {
	if !saved.IsJobPathHeld {
		return nil
	}
	err := g.getAnchors().Remove(saved.ID)
	g.mounts.jobDirectories.removeHolder(saved)
	_ = g.removeUnusedDirectories(saved.JobPath) // One that has files by now stays.
	return err
}

// removeUnusedDirectories removes those of path and its parents that the daemon made, up to the first that a job or a
// mount uses. The release of that one continues.
func (g *Manager) removeUnusedDirectories(path string) (err error) {
	directories := &g.mounts.jobDirectories
	for ; path != "/" && !directories.isHeld(path) && !g.mounts.isReserved(path); path = filepath.Dir(path) {
		if creator, isCreated := directories.created.LoadAndDelete(path); isCreated {
			removeErr := localdir.RemoveDirectory(path, creator.(caller.Identity))
			if removeErr != nil && directories.isHeld(path) {
				directories.created.Store(path, creator) // A new job came in between.
				return err
			}
			err = errors.Join(err, removeErr)
		}
	}
	return err
}
