package job

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/layer"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/linux/mounttable"
	"github.com/nuvola-labs/tine/internal/snapshot/localdir"
)

// sharedDirectories hold the programs, sockets and state of many users.
var sharedDirectories = []string{"/home", "/opt", "/root", "/run", "/tmp", "/var/lib", "/var/tmp"}

// CheckInheritedDirectory fails if the fork would replace the command's programs or settings. It is for a Directory
// that the author of a checkpoint chose, who may be another user.
func (j Job) CheckInheritedDirectory() error {
	if j.Directory == j.MountPath {
		return nil
	}
	replaced := j.findReplacedPath()
	if replaced == "" || isWorkspace(j.Directory) {
		return nil
	}
	return errcode.FailedPrecondition.Errorf("the checkpoint was saved at %q, where its files would replace the "+
		"command's programs or settings in %q: give that path or another with --at", j.Directory, replaced)
}

// findReplacedPath returns "" if Directory covers nothing that the command's environment depends on.
func (j Job) findReplacedPath() string {
	variables := getVariables(j.newCommand(syscall.Getpgrp()).Env)
	home := resolvePath(variables["HOME"])
	for _, path := range slices.Concat([]string{home}, sharedDirectories) {
		if mounttable.IsWithin(resolvePath(path), j.Directory) && pathExists(path) {
			return path
		}
	}
	// A caller that works in the directory expects the fork there, with its virtualenv on PATH.
	if current, err := syscall.Getwd(); err == nil && mounttable.IsWithin(current, j.Directory) {
		return ""
	}
	// The daemon's mount directory holds only workspaces, wherever it is.
	isHidden := filepath.Dir(j.Directory) != filepath.Dir(j.MountPath) &&
		(strings.HasPrefix(j.Directory, strings.TrimSuffix(home, "/")+"/.") || overlapsHiddenLink(j.Directory, home))
	configuration := resolvePath(cmp.Or(variables["XDG_CONFIG_HOME"], home+"/.config"))
	if isHidden || (configuration != "/" && mounttable.IsWithin(j.Directory, configuration)) {
		return j.Directory
	}
	for _, entry := range filepath.SplitList(variables["PATH"]) {
		path := resolvePath(entry)
		isInHome := home != "/" && mounttable.IsWithin(path, home)
		if mounttable.IsWithin(path, j.Directory) && (isInHome || pathExists(path)) {
			return entry
		}
	}
	return findReplacedLibrary(j.Directory, home, variables)
}

// getVariables returns the last value of each name in environment.
func getVariables(environment []string) map[string]string {
	variables := map[string]string{}
	for _, entry := range environment {
		name, value, _ := strings.Cut(entry, "=")
		variables[name] = value
	}
	return variables
}

// overlapsHiddenLink reports whether path is at, below or above a directory to which a hidden symlink in home leads.
// A link to home or to an ancestor of it does not count, nor does one to a shared directory.
func overlapsHiddenLink(path, home string) bool {
	entries, _ := os.ReadDir(home) // A command cannot rely on a home that is missing.
	return home != "/" && slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		if !strings.HasPrefix(entry.Name(), ".") || entry.Type() != os.ModeSymlink {
			return false
		}
		target := resolvePath(filepath.Join(home, entry.Name()))
		if mounttable.IsWithin(home, target) || slices.Contains(sharedDirectories, target) ||
			!mounttable.IsWithin(path, target) && !mounttable.IsWithin(target, path) {
			return false
		}
		info, err := os.Stat(target)
		return err != nil || info.IsDir()
	})
}

// resolvePath returns "/" for a path that is empty, relative or unreachable.
func resolvePath(path string) string {
	resolved, err := localdir.ResolvePath(path, caller.Identity{})
	if err != nil {
		return "/"
	}
	return resolved
}

func pathExists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// isWorkspace reports whether path lies in a workspace, which the job would not see anyway.
func isWorkspace(path string) bool {
	table, _ := mounttable.Read("self") // An empty table has no workspace.
	visible := table.FindVisible(path)
	if visible == nil {
		return false
	}
	_, isLayer := layer.ParseSource(visible.FSType, visible.Source)
	return isLayer
}
