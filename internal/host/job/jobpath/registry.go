// Package jobpath chooses the path at which a job sees its fork, and keeps that directory while the job runs.
//
// Each job mounts its fork on the directory in a mount namespace of its own. The removal of the directory on the host
// would detach that mount. So the daemon's own removal waits for the last job, and an anchor fails that of others.
// A path in the daemon's mount directory needs neither, because each job has its own directory there (package
// mountdir).
package jobpath

import (
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/job/mountdir"
	"github.com/nuvola-labs/tine/internal/host/mount/cover"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/linux/mounttable"
	"github.com/nuvola-labs/tine/internal/snapshot/localdir"
)

const (
	// HideTimeout keeps a job's own stalled mounts from blocking the mounts of others.
	HideTimeout = 5 * time.Second
	// maxHoldAttemptCount bounds how often a job path is created again because another call has just removed it.
	maxHoldAttemptCount = 8
)

// Config holds what a Registry uses.
type Config struct {
	// MountDirectory holds the mounts at generated paths. RuntimeDirectory lasts as long as any process of a job can.
	MountDirectory, RuntimeDirectory string
	// FindMountPath returns the path at or above path of a mount, which may still be being made, or "".
	FindMountPath func(path string) string
	Logger        *slog.Logger
}

// Registry knows the job paths of a host's running jobs. It is safe for concurrent use.
type Registry struct {
	config Config
	// mutex is never held during I/O.
	mutex sync.Mutex
	// jobs has the jobs that hold a path, by mount id.
	jobs map[string]*cover.Job
	// anchors has an entry for each held path, and for one whose anchors are being removed.
	anchors map[string]*anchorSet
	// attaches has a channel for each call of BeginAttachWithoutJobs that has not ended.
	attaches map[chan struct{}]bool
	// created maps each directory that the daemon made, and removes once it is unused, to the caller.Identity that
	// made it. A restart forgets them, which leaves empty directories.
	created sync.Map
}

// NewRegistry returns a Registry with no jobs.
func NewRegistry(config Config) *Registry {
	return &Registry{
		config: config, jobs: map[string]*cover.Job{}, anchors: map[string]*anchorSet{},
		attaches: map[chan struct{}]bool{},
	}
}

// Add lists the job of saved, if that holds its path. It is for a recovered mount, and does nothing for a listed one.
func (r *Registry) Add(saved *record.Mount) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.addJob(saved)
}

// addJob needs the mutex.
func (r *Registry) addJob(saved *record.Mount) {
	if !saved.IsJobPathHeld || r.jobs[saved.ID] != nil {
		return
	}
	r.jobs[saved.ID] = &cover.Job{MountID: saved.ID, Path: saved.JobPath}
	if r.anchors[saved.JobPath] == nil {
		r.anchors[saved.JobPath] = &anchorSet{}
	}
	r.anchors[saved.JobPath].holderCount++
}

// ListJobs returns the jobs that hold a path.
func (r *Registry) ListJobs() []*cover.Job {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(maps.Values(r.jobs))
}

// BeginAttachWithoutJobs does nothing if a job path is held. Otherwise no job starts until endAttach.
func (r *Registry) BeginAttachWithoutJobs() (endAttach func(), isBegun bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.jobs) > 0 {
		return nil, false
	}
	ended := make(chan struct{})
	r.attaches[ended] = true
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.attaches, ended)
		close(ended)
	}, true
}

// waitForAttaches follows Add, so that the job finds those overlays at its start. It ends at HideTimeout.
func (r *Registry) waitForAttaches() {
	r.mutex.Lock()
	attaches := maps.Clone(r.attaches)
	r.mutex.Unlock()
	timeout := time.After(HideTimeout)
	for ended := range attaches {
		select {
		case <-ended:
		case <-timeout:
			return
		}
	}
}

// IsMasked reports whether mountdir.Mask hides the host's directory at path from every job.
func (r *Registry) IsMasked(path string) bool {
	nested := r.getNestedDirectory()
	return nested != "" && strings.HasPrefix(path, filepath.Dir(nested)+"/") && !mounttable.IsWithin(path, nested)
}

// getNestedDirectory returns "" if the mount directory is missing.
func (r *Registry) getNestedDirectory() string {
	directory, err := filepath.EvalSymlinks(r.config.MountDirectory)
	if err != nil {
		return ""
	}
	return filepath.Join(directory, mountdir.NestedName)
}

// IsHeld reports whether a job has its fork on the host's directory, or below it.
func (r *Registry) IsHeld(directory string) bool {
	if r.IsMasked(directory) {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for path, anchors := range r.anchors {
		if anchors.holderCount > 0 && mounttable.IsWithin(path, directory) {
			return true
		}
	}
	return false
}

// createDirectory makes path and its missing parents with the rights of creator.
func (r *Registry) createDirectory(path string, creator caller.Identity) error {
	makeDirectory := func() error {
		return localdir.UseResolvedPath(path, creator,
			func(pinnedPath string) error { return os.Mkdir(pinnedPath, 0o755) })
	}
	err := makeDirectory()
	if errors.Is(err, fs.ErrNotExist) && filepath.Dir(path) != "/" {
		_ = r.createDirectory(filepath.Dir(path), creator) // Another call may have made it.
		err = makeDirectory()
	}
	if err == nil {
		r.created.Store(path, creator)
	}
	return err
}

// holdPath keeps saved.JobPath until Release, and creates it if the mount's creator may.
// It fails only if the daemon lacks a resource.
func (r *Registry) holdPath(saved *record.Mount) error {
	r.Add(saved)
	r.waitForAttaches()
	if r.IsMasked(saved.JobPath) {
		return nil
	}
	creator := saved.Creator
	// A stand-in for that directory would hide the mounts that the job makes there.
	if filepath.Dir(saved.JobPath) == r.getNestedDirectory() {
		creator = caller.Identity{}
	}
	err := fs.ErrNotExist
	for attempt := 0; attempt < maxHoldAttemptCount && errors.Is(err, fs.ErrNotExist); attempt++ {
		err = nil
		// A directory inside a mount would be a change of that workspace.
		if r.config.FindMountPath(filepath.Dir(saved.JobPath)) == "" {
			err = r.createDirectory(saved.JobPath, creator)
		}
		// After any other error the caller can provide the directory in its own namespace.
		if err == nil || errors.Is(err, fs.ErrExist) || errors.Is(err, fs.ErrNotExist) {
			err = r.anchorPath(saved)
		}
	}
	if fd.IsExhausted(err) {
		return errcode.Unavailable.Errorf("hold job path %q: %w", saved.JobPath, err)
	}
	return nil
}

// Release ends the hold of saved on its job path, if it has one.
func (r *Registry) Release(saved *record.Mount) error {
	if !saved.IsJobPathHeld {
		return nil
	}
	r.mutex.Lock()
	r.addJob(saved) // The anchors of an unrecovered mount go too.
	delete(r.jobs, saved.ID)
	anchors := r.anchors[saved.JobPath]
	anchors.holderCount--
	r.mutex.Unlock()
	err := r.removeUnusedAnchors(saved, anchors)
	_ = r.RemoveUnusedDirectories(saved.JobPath) // One that has files by now stays.
	return err
}

// RemoveMountPoint removes the directory at the reserved path of a mount, or leaves that to the last job that holds it.
func (r *Registry) RemoveMountPoint(path string, creator caller.Identity) error {
	if !r.IsHeld(path) {
		if err := localdir.RemoveDirectory(path, creator); err == nil || !r.IsHeld(path) {
			return err
		}
	}
	r.created.Store(path, creator)
	return nil
}

// hasCreated reports whether the daemon has made path or one of its parents. It does no I/O.
func (r *Registry) hasCreated(path string) bool {
	for ; path != "/"; path = filepath.Dir(path) {
		if _, isCreated := r.created.Load(path); isCreated {
			return true
		}
	}
	return false
}

// RemoveUnusedDirectories removes those of path and its parents that the daemon made, up to the first that a job or a
// mount uses. The release of that one continues.
func (r *Registry) RemoveUnusedDirectories(path string) (err error) {
	for ; r.hasCreated(path) && !r.IsHeld(path) && r.config.FindMountPath(path) != path; path = filepath.Dir(path) {
		if creator, isCreated := r.created.LoadAndDelete(path); isCreated {
			removeErr := localdir.RemoveDirectory(path, creator.(caller.Identity))
			if removeErr != nil && r.IsHeld(path) {
				r.created.Store(path, creator) // A new job came in between.
				return err
			}
			err = errors.Join(err, removeErr)
		}
	}
	return err
}
