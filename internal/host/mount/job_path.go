package mount

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/caller"
	"github.com/nuvola-labs/tine/internal/catalog"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/host/mount/anchor"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/lazyregexp"
	"github.com/nuvola-labs/tine/internal/localdir"
)

// maxAnchorCount bounds the mounts that one job path costs. Each anchor holds two of its directories.
const maxAnchorCount = 32

var (
	// A checkpoint's path is the choice of whoever saved it. On a systemPath its files would replace the programs and
	// the configuration of another user's command, so such a path is never inherited, unless it is a sourcePath.
	systemPath = lazyregexp.New(`^/($|(bin|boot|dev|etc|lib|lib32|lib64|libx32|proc|sbin|sys|usr)(/|$))`)
	sourcePath = lazyregexp.New(`^/usr/(local/)?src(/|$)`)
)

// checkJobPath rejects a bad MountOptions.job_path, before a lease is taken.
func checkJobPath(options *tinev1.MountOptions) error {
	path := options.GetJobPath()
	if path == "" {
		return nil
	}
	if !filepath.IsAbs(path) || filepath.Clean(path) == "/" {
		return errcode.InvalidArgument.Errorf("job path %q: expected an absolute path other than the root directory",
			path)
	}
	return catalog.CheckMountPath(filepath.Clean(path))
}

// chooseJobPath sets the job path of a new mount that has its base and its path, and holds that directory if asked to.
func (g *Manager) chooseJobPath(saved *record.Mount, options *tinev1.MountOptions) error {
	path := ""
	if options.GetInheritJobPath() {
		path = resolveJobPath(saved, options,
			cmp.Or(saved.Base.GetMountPath(), g.findParentPath(saved.Base.GetForkedFrom())))
	}
	if path == "" || (systemPath.MatchString(path) && !sourcePath.MatchString(path)) {
		path = resolveJobPath(saved, options, options.GetJobPath())
	}
	if path == "" || path == saved.Path {
		return nil
	}
	saved.JobPath = path
	saved.IsJobPathHeld = options.GetHoldJobPath()
	if !saved.IsJobPathHeld {
		return nil
	}
	return g.holdJobPath(saved)
}

// resolveJobPath returns the path that the job will get as its working directory: on the host, one without symlinks.
func resolveJobPath(saved *record.Mount, options *tinev1.MountOptions, path string) string {
	if path == "" {
		return ""
	}
	if options.GetHoldJobPath() {
		// An error shows when the caller mounts on the path.
		if resolved, err := localdir.ResolvePath(path, saved.Creator); err == nil &&
			catalog.CheckMountPath(resolved) == nil {
			return resolved
		}
	}
	return filepath.Clean(path)
}

// findParentPath returns the job path of this host's writable mount of the workspace in parentRef, or "". A mount that
// has changed no file has recorded no path, but its tools have filled this host's caches for that path.
func (g *Manager) findParentPath(parentRef string) string {
	name, _, _ := strings.Cut(parentRef, "@")
	parents := g.mounts.filter(func(m *Mount) bool { return m.getName() == name && !m.record.IsReadOnly })
	if len(parents) == 0 {
		return ""
	}
	return parents[0].record.GetJobPath()
}

func (g *Manager) getAnchors() anchor.Directory {
	return anchor.Directory(filepath.Join(filepath.Dir(g.SealedPath), "anchors"))
}

// anchorJobPath makes other processes' rmdir and rename of saved.JobPath and its ancestors fail. It logs a failure,
// unless that is fs.ErrNotExist: `tine run` notices when its fork is detached.
func (g *Manager) anchorJobPath(saved *record.Mount) error {
	path := saved.JobPath
	if enclosing := g.mounts.findByPath(path); enclosing != nil {
		path = enclosing.record.Path // The job has a directory of its own in the place of that workspace.
	}
	_, err := localdir.FindDirectoryID(path, saved.Creator)
	for count := 0; err == nil && path != "/" && count < maxAnchorCount; count++ {
		err = localdir.UseResolvedPath(path, caller.Identity{},
			func(pinnedPath string) error { return g.getAnchors().Add(saved.ID, pinnedPath) })
		if err == nil {
			path = filepath.Dir(filepath.Dir(path)) // An anchor holds the parent too.
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		g.Logger.Warn("cannot protect a job path against removal", "path", path, "error", err)
	}
	return err
}

// removeAnchors removes the anchors of the mounts that isKept rejects.
func (g *Manager) removeAnchors(isKept func(mountID string) bool) {
	ids, err := g.getAnchors().List()
	for _, id := range slices.DeleteFunc(ids, isKept) {
		err = errors.Join(err, g.getAnchors().Remove(id))
	}
	if err != nil {
		g.Logger.Warn("the directory of a job that has ended stays busy", "error", err)
	}
}
