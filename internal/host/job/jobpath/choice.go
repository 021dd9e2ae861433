package jobpath

import (
	"path/filepath"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/lazyregexp"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
	"github.com/nuvola-labs/tine/internal/snapshot/localdir"
)

var (
	// A checkpoint's path is the choice of whoever saved it. On a systemPath its files would replace the programs and
	// the configuration of another user's command, so such a path is never inherited, unless it is a sourcePath.
	systemPath = lazyregexp.New(`^/($|(bin|boot|dev|etc|lib|lib32|lib64|libx32|proc|sbin|sys|usr)(/|$))`)
	sourcePath = lazyregexp.New(`^/usr/(local/)?src(/|$)`)
)

// CheckOptions rejects a bad MountOptions.job_path, before a lease is taken.
func CheckOptions(options *tinev1.MountOptions) error {
	path := options.GetJobPath()
	if path == "" {
		return nil
	}
	if !filepath.IsAbs(path) || filepath.Clean(path) == "/" {
		return errcode.InvalidArgument.Errorf("job path %q: expected an absolute path other than the root directory",
			path)
	}
	return limits.CheckMountPath(filepath.Clean(path))
}

// Choose sets the job path of a new mount that has its base and its path, and holds that directory if asked to.
// findParentPath returns the job path of this host's mount of the workspace in a ref, or "".
func (r *Registry) Choose(
	saved *record.Mount, options *tinev1.MountOptions, findParentPath func(ref string) string,
) error {
	path := ""
	if options.GetInheritJobPath() {
		path = saved.Base.GetMountPath()
		parentRef := saved.Base.GetForkedFrom()
		if saved.IsByDigest() {
			parentRef = saved.Base.GetAuthor().GetWorkspace()
			if author := saved.Base.GetAuthor(); author != nil {
				path = author.GetMountPath()
			}
		}
		if path == "" {
			path = findParentPath(parentRef)
		}
		path = resolveJobPath(saved, options, path)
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
	return r.holdPath(saved)
}

// resolveJobPath returns the path that the job will get as its working directory: on the host, one without symlinks.
func resolveJobPath(saved *record.Mount, options *tinev1.MountOptions, path string) string {
	if path == "" {
		return ""
	}
	if options.GetHoldJobPath() {
		// An error shows when the caller mounts on the path.
		if resolved, err := localdir.ResolvePath(path, saved.Creator); err == nil &&
			limits.CheckMountPath(resolved) == nil {
			return resolved
		}
	}
	return filepath.Clean(path)
}
