package jobpath

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"

	"github.com/nuvola-labs/tine/internal/host/mount/anchor"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/snapshot/localdir"
)

// maxAnchorCount bounds the mounts that one job path costs. Each anchor holds two of its directories.
const maxAnchorCount = 32

// anchorSet has the anchors of one job path. All jobs at that path share them, because each is in every job's
// namespace.
type anchorSet struct {
	// holderCount needs Registry.mutex.
	holderCount int
	// mutex is held while anchors are added or removed, and precedes Registry.mutex.
	mutex sync.Mutex
	// entries are the directories that are anchored with their ancestors. A restart forgets them, which adds one copy.
	entries []directoryEntry
}

// directoryEntry identifies a directory, whatever is mounted on it.
type directoryEntry struct {
	parent localdir.DirectoryID
	path   string
}

func (r *Registry) getAnchors() anchor.Directory {
	return anchor.Directory(filepath.Join(r.config.RuntimeDirectory, "anchors"))
}

// getAnchorID names the anchors of a job path. Those that release 0.3.0 made are named by their mount ids.
func getAnchorID(jobPath string) string {
	digest := sha256.Sum256([]byte(jobPath))
	return hex.EncodeToString(digest[:16])
}

// anchorPath follows Add, and makes other processes' rmdir and rename of saved.JobPath and its ancestors fail. It logs
// a failure, unless that is fs.ErrNotExist: `tine run` notices when its fork is detached.
func (r *Registry) anchorPath(saved *record.Mount) error {
	// The job has a directory of its own in the place of an enclosing workspace.
	path := cmp.Or(r.config.FindMountPath(saved.JobPath), saved.JobPath)
	r.mutex.Lock()
	anchors := r.anchors[saved.JobPath]
	r.mutex.Unlock()
	_, err := localdir.FindDirectoryID(path, saved.Creator)
	if err == nil {
		err = r.addAnchors(anchors, getAnchorID(saved.JobPath), path)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		r.config.Logger.Warn("cannot protect a job path against removal", "path", path, "error", err)
	}
	return err
}

func (r *Registry) addAnchors(anchors *anchorSet, id, path string) error {
	parent, err := localdir.FindDirectoryID(filepath.Dir(path), caller.Identity{})
	entry := directoryEntry{parent: parent, path: path}
	anchors.mutex.Lock()
	defer anchors.mutex.Unlock()
	if err != nil || slices.Contains(anchors.entries, entry) {
		return err
	}
	for count := 0; path != "/" && count < maxAnchorCount; count++ {
		err := localdir.UseResolvedPath(path, caller.Identity{},
			func(pinnedPath string) error { return r.getAnchors().Add(id, pinnedPath) })
		if err != nil {
			return err
		}
		path = filepath.Dir(filepath.Dir(path)) // An anchor holds the parent too.
	}
	anchors.entries = append(anchors.entries, entry)
	return nil
}

// removeUnusedAnchors removes those of the released mount saved, unless another job has its path. A job that arrives
// meanwhile finds the same anchorSet, and waits for its mutex.
func (r *Registry) removeUnusedAnchors(saved *record.Mount, anchors *anchorSet) error {
	err := r.getAnchors().Remove(saved.ID)
	anchors.mutex.Lock()
	defer anchors.mutex.Unlock()
	r.mutex.Lock()
	isUnused := anchors.holderCount == 0 && r.anchors[saved.JobPath] == anchors
	r.mutex.Unlock()
	if !isUnused {
		return err
	}
	anchors.entries = nil
	err = errors.Join(err, r.getAnchors().Remove(getAnchorID(saved.JobPath)))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if anchors.holderCount == 0 {
		delete(r.anchors, saved.JobPath)
	}
	return err
}

// RemoveAnchors removes all anchors, except those of the listed jobs whose mount ids isKept accepts.
// No job may start meanwhile.
func (r *Registry) RemoveAnchors(isKept func(mountID string) bool) {
	isUsed := map[string]bool{}
	for _, job := range r.ListJobs() {
		if isKept(job.MountID) {
			isUsed[job.MountID] = true
			isUsed[getAnchorID(job.Path)] = true
		}
	}
	ids, err := r.getAnchors().List()
	for _, id := range ids {
		if !isUsed[id] {
			err = errors.Join(err, r.getAnchors().Remove(id))
		}
	}
	if err != nil {
		r.config.Logger.Warn("the directory of a job that has ended stays busy", "error", err)
	}
}
