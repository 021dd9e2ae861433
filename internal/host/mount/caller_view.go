package mount

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/layer"
	"github.com/nuvola-labs/tine/internal/host/mount/placeholder"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/linux/mounttable"
	"github.com/nuvola-labs/tine/internal/snapshot/localdir"
)

// PathUse is what a call does with a path of its caller.
type PathUse int

const (
	// SelectMount finds the workspace that contains the path. A symlink in a workspace selects that workspace, so a job
	// cannot choose the mount on which another caller acts.
	SelectMount PathUse = iota
	// CreateMount puts a mount or a control socket at the path. The caller need not see the daemon's mounts.
	CreateMount
	// WriteTree writes into the empty directory at the path.
	WriteTree
	// ReadTree reads everything below the path.
	ReadTree
)

// callerView is the mount namespace and the root directory of a caller.
type callerView struct {
	manager  *Manager
	identity caller.Identity
	// rootLink leads to the caller's root directory, which has the path root in its mount namespace.
	rootLink, root string
	// mounts is nil if the view is the daemon's.
	mounts mounttable.Table
}

// Translation is what a path of a caller means.
type Translation struct {
	// DaemonPath leads to the same directory for the daemon. CallerPath is the caller's path without symlinks.
	DaemonPath, CallerPath string
	// IsSameView is true if the daemon would resolve the original path in the same way.
	IsSameView bool
}

// TranslatePath resolves path for peer. It fails if the daemon has no path to the same directory.
// A path that is not absolute stays as it is.
func (g *Manager) TranslatePath(peer caller.Peer, path string, use PathUse) (Translation, error) {
	if !filepath.IsAbs(path) {
		return Translation{DaemonPath: path, CallerPath: path}, nil
	}
	view, err := g.readCallerView(peer)
	var translation Translation
	if err == nil {
		translation, err = view.translatePath(path, use)
	}
	// This comes last, since only then is it certain that /proc has described peer.
	if !peer.IsVisible() {
		return Translation{}, errcode.FailedPrecondition.Errorf(
			"cannot resolve path %q, because the process that opened the connection has exited: "+
				"give a workspace name, or open a new connection", path)
	}
	return translation, err
}

func (g *Manager) getOwnView(identity caller.Identity) callerView {
	return callerView{manager: g, identity: identity, rootLink: "/", root: "/"}
}

// resolveSelector removes the symlinks from a selector that is a path of the daemon. If that fails, it selects nothing.
func (g *Manager) resolveSelector(identity caller.Identity, selector string) string {
	if !filepath.IsAbs(selector) || g.mounts.findByPath(selector) != nil {
		return selector
	}
	translation, err := g.getOwnView(identity).translatePath(selector, SelectMount)
	if err != nil {
		return selector
	}
	return translation.DaemonPath
}

func (g *Manager) readCallerView(peer caller.Peer) (view callerView, err error) {
	process := strconv.Itoa(peer.ProcessID)
	view = callerView{manager: g, identity: peer.Identity, rootLink: "/proc/" + process + "/root"}
	view.root, err = os.Readlink(view.rootLink)
	namespace, namespaceErr := os.Readlink("/proc/" + process + "/ns/mnt")
	ownNamespace, ownErr := os.Readlink("/proc/self/ns/mnt")
	err = errors.Join(err, namespaceErr, ownErr)
	if err == nil && (namespace != ownNamespace || view.root != "/") {
		view.mounts, err = mounttable.Read(process)
		view.mounts = append(mounttable.Table{}, view.mounts...) // That of a chroot may be empty.
	}
	if err != nil {
		return view, errcode.Unavailable.Errorf("inspect the mount namespace of process %s: %w", process, err)
	}
	return view, nil
}

func (v callerView) translatePath(path string, use PathUse) (Translation, error) {
	resolver := localdir.Resolver{Root: v.rootLink, Identity: v.identity}
	if use == SelectMount || (use == CreateMount && v.mounts == nil) {
		resolver.IsFinal = v.isInWorkspace
	}
	resolution, err := resolver.Resolve(path)
	if err != nil {
		return Translation{}, err
	}
	resolved := resolution.GetPath()
	translation := Translation{DaemonPath: resolved, CallerPath: resolved, IsSameView: v.mounts == nil}
	switch {
	case v.mounts == nil:
	case use == WriteTree && v.isReadOnly(resolution.Directory):
		err = errcode.PermissionDenied.Errorf(
			"%q is read-only in the caller's mount namespace: give a writable directory", resolution.Directory)
	case use == SelectMount && v.isInWorkspace(resolved):
		translation.DaemonPath = v.getSelector(resolved)
	default:
		translation.DaemonPath, err = v.findDaemonPath(resolution, use)
	}
	if use == CreateMount && err == nil {
		err = checkPathEncoding(translation.DaemonPath)
	}
	return translation, err
}

func (v callerView) isReadOnly(directory string) bool {
	visible := v.mounts.LookUpVisible(v.rootLink, directory)
	return visible != nil && slices.Contains(strings.Split(visible.Options, ","), "ro")
}

func (v callerView) isInWorkspace(path string) bool {
	if v.mounts == nil {
		return v.manager.mounts.findByPath(path) != nil
	}
	id, _ := v.findWorkspace(path)
	return id != ""
}

// findWorkspace returns the id of the mount whose overlay or placeholder the caller sees at path, or "".
// daemonPath is empty unless that mount still has its path.
func (v callerView) findWorkspace(path string) (id, daemonPath string) {
	visible := v.mounts.LookUpVisible(v.rootLink, path)
	if visible == nil {
		return "", ""
	}
	id, isLayer := layer.ParseSource(visible.FSType, visible.Source)
	if !isLayer && visible.FSType != placeholder.FilesystemType {
		return "", ""
	}
	m := v.manager.mounts.findByID(id)
	if m == nil || v.manager.mounts.findByPath(m.record.Path) != m {
		return id, ""
	}
	return id, filepath.Join(m.record.Path, mounttable.GetLocation(visible, path).Path)
}

// getSelector returns the id of a mount that has lost its path, since another mount may have that path now.
func (v callerView) getSelector(path string) string {
	id, daemonPath := v.findWorkspace(path)
	if daemonPath == "" {
		return id
	}
	return daemonPath
}

// findDaemonPath tries each path at which the daemon may have the directory of resolution, and compares the inodes.
func (v callerView) findDaemonPath(resolution localdir.Resolution, use PathUse) (string, error) {
	ownMounts, err := mounttable.Read("self")
	if err != nil {
		return "", err
	}
	_, workspacePath := v.findWorkspace(resolution.Directory)
	candidates := []string{workspacePath, resolution.Directory, filepath.Join(v.root, resolution.Directory)}
	if visible := v.mounts.LookUpVisible(v.rootLink, resolution.Directory); visible != nil {
		candidates = append(candidates, ownMounts.ListPaths(mounttable.GetLocation(visible, resolution.Directory))...)
	}
	for _, candidate := range candidates {
		if !strings.HasPrefix(candidate, "/") || !v.isSameDirectory(resolution, candidate, use) {
			continue
		}
		path := filepath.Join(candidate, resolution.Rest)
		if use == ReadTree && !maps.Equal(v.mounts.ListSubmounts(resolution.GetPath()), ownMounts.ListSubmounts(path)) {
			return "", errcode.FailedPrecondition.Errorf(
				"the caller has other mounts below %q than the daemon, which would read other files: "+
					"give a directory without them", resolution.GetPath())
		}
		return path, nil
	}
	return "", errcode.NotFound.Errorf(
		"in the caller's mount namespace, %q is in a removed or hidden workspace, or in a filesystem that the daemon "+
			"does not have: give a path that both share, or a workspace name", resolution.GetPath())
}

func (v callerView) isSameDirectory(resolution localdir.Resolution, daemonPath string, use PathUse) bool {
	id, err := localdir.FindDirectoryID(daemonPath, v.identity)
	if err == nil && id == resolution.ID {
		return true
	}
	// A caller to which mount events do not propagate sees the directory beneath a mount of the daemon.
	visible := v.mounts.LookUpVisible(v.rootLink, resolution.Directory)
	isMountPoint := visible != nil && visible.Mountpoint == resolution.Directory
	if (use != SelectMount && use != CreateMount) || isMountPoint || !v.manager.mounts.isReserved(daemonPath) ||
		filepath.Base(daemonPath) != filepath.Base(resolution.Directory) {
		return false
	}
	id, err = localdir.FindDirectoryID(filepath.Dir(daemonPath), v.identity)
	return err == nil && id == resolution.ParentID
}
