// Package userstate gives a job a private, copy-on-write view of the directories in which programs keep their sockets,
// pid files, locks and state: the home directory and the temporary ones. A daemon of another tree at the job's path is
// then neither reachable through them, nor harmed by what the job's own daemons write there.
//
// When the job has ended, WriteBack applies its changes to the host, except for programs' state: the hidden entries of
// the home directory, directories of the kind State, and those in which the job has replaced a daemon's files (see
// isState). Sockets and FIFOs are not data, and are neither written back nor removed. It keeps three invariants:
//
//  1. It destroys no bytes of the host unless all that the job wrote is kept. The job may have moved, copied or
//     compressed any file into any other, so no file is judged alone. Each file first goes to a backup directory,
//     and only then is removed or overwritten. The backups are deleted last, and only if no file of the job was
//     discarded and no step failed. So they also outlast a runner that is killed at any point.
//  2. It neither overwrites nor removes what the host has changed since the job's start: an entry with a new ctime, or
//     any entry below a directory that is not the one the job saw. Nor does it restore what the host has removed.
//     The job's version goes beside it, with its companions, or else all of the job's changes go beside the topmost
//     directory (see findConflictingTrees). overlayfs forgets which directory the job saw when the kernel evicts its
//     dentry, so the backups also stay if one comes from below a directory with a new ctime.
//     Write-backs of one directory exclude each other (see lockDirectory), and one that cannot keeps its backups.
//  3. Each change that does not reach its path is named, itself or by an ancestor, in the Outcome or in the error.
//
// A file that the job moves out of a shared directory is gone from there before the write-back. For that case the
// daemon retains the changes that were not written back, within limits of time and space (package resources).
//
// Nothing is synced: after a power failure the files are as if the job had written them directly.
package userstate

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/linux/mounttable"
)

// Kind says which changes of a Directory are written back.
type Kind int

const (
	// Temporary has all of them written back.
	Temporary Kind = iota
	// Home has those outside its hidden entries written back.
	Home
	// State has none written back.
	State
)

var (
	temporaryDirectories = []string{"/tmp", "/var/tmp", "/dev/shm"}
	stateVariables       = []string{
		"XDG_RUNTIME_DIR", "XDG_CACHE_HOME", "XDG_STATE_HOME", "XDG_DATA_HOME", "XDG_CONFIG_HOME",
	}
)

// Directory is private to the job.
type Directory struct {
	Path string
	Kind Kind

	// id and initialAccess describe the host's directory before the job's start.
	id            fileID
	initialAccess access
}

// Plan has absolute paths without symlinks. Of the entries at or above a path, the deepest decides.
type Plan struct {
	Private []Directory
	// Shared paths stay the host's, although they may lie in a private directory. They are bytes, since JSON would
	// change a string that is not UTF-8.
	Shared [][]byte
}

// Options describe a job.
type Options struct {
	// Variables is the command's environment, and User its user.
	Variables map[string]string
	User      caller.Identity
	// ForkPath is where the job sees its fork.
	ForkPath string
	// ServicePaths are Tine's own sockets and directories. Those that exist are shared.
	ServicePaths []string
	// SharedPaths and PrivatePaths are the user's choices, which override the defaults.
	SharedPaths, PrivatePaths []string
}

// NewPlan fails if a path that the user has chosen does not exist.
func NewPlan(options Options) (plan Plan, err error) {
	chosenShared, sharedErr := resolveChosen("--share", options.SharedPaths)
	chosenPrivate, privateErr := resolveChosen("--private", options.PrivatePaths)
	if err := errors.Join(sharedErr, privateErr); err != nil {
		return Plan{}, err
	}
	if slices.Contains(chosenPrivate, "/") { // A mount on the root directory would have no effect.
		return Plan{}, errcode.InvalidArgument.Errorf("--private: expected a directory other than the root directory")
	}
	for _, path := range chosenPrivate {
		plan.addPrivate(Directory{Path: path, Kind: State})
	}
	workingDirectory := resolvePath("/proc/self/cwd")
	home := resolvePath(options.Variables["HOME"])
	visible, statePaths := listHome(home)
	// Programs use this directory without XDG_RUNTIME_DIR too.
	statePaths = append(statePaths, fmt.Sprint("/run/user/", cmp.Or(int(options.User.UID), os.Geteuid())))
	for _, directory := range listDefaults(options.Variables, home, workingDirectory, statePaths) {
		if !isWithinAny(directory.Path, append([]string{options.ForkPath}, chosenShared...)) &&
			isWritableDirectory(directory.Path, options.User) {
			plan.addPrivate(directory)
		}
	}
	defaults := slices.Concat(visible, listServiceSockets(options.Variables), options.ServicePaths)
	for _, path := range append(defaults, workingDirectory) {
		if path = resolvePath(path); path != "" && !isWithinAny(path, chosenPrivate) {
			plan.Shared = append(plan.Shared, []byte(path))
		}
	}
	for _, path := range chosenShared {
		plan.Shared = append(plan.Shared, []byte(path))
	}
	return plan, nil
}

// ListPaths returns the paths of Private.
func (p Plan) ListPaths() (paths []string) {
	for _, directory := range p.Private {
		paths = append(paths, directory.Path)
	}
	return paths
}

// addPrivate keeps an earlier directory with the same path.
func (p *Plan) addPrivate(directory Directory) {
	if !slices.Contains(p.ListPaths(), directory.Path) {
		if status, err := getStatus(unix.AT_FDCWD, directory.Path); err == nil { // Otherwise it gets no overlay.
			directory.id, directory.initialAccess = getFileID(status), getAccess(status)
		}
		p.Private = append(p.Private, directory)
	}
}

// listDefaults returns the directories that are private unless the user shares them. Some paths may be empty.
func listDefaults(variables map[string]string, home, workingDirectory string, statePaths []string) []Directory {
	directories := []Directory{{Path: home, Kind: Home}}
	for _, path := range append([]string{variables["TMPDIR"]}, temporaryDirectories...) {
		directories = append(directories, Directory{Path: resolvePath(path), Kind: Temporary})
	}
	for _, name := range stateVariables {
		statePaths = append(statePaths, variables[name])
	}
	for _, path := range statePaths {
		path = resolvePath(path)
		isHidden := strings.HasPrefix(path, home+"/.")
		// A link to the home directory, or to where the user works, is a shortcut and not a program's state.
		if !isHidden && !mounttable.IsWithin(home, path) && !mounttable.IsWithin(workingDirectory, path) {
			directories = append(directories, Directory{Path: path, Kind: State})
		}
	}
	return directories
}

// listHome returns the directories in home that are not hidden, and the hidden symlinks.
func listHome(home string) (visible, hiddenLinks []string) {
	if home == "/" {
		return nil, nil
	}
	entries, _ := os.ReadDir(home) // A home directory may be missing.
	for _, entry := range entries {
		path := filepath.Join(home, entry.Name())
		if !strings.HasPrefix(entry.Name(), ".") {
			if entry.IsDir() {
				visible = append(visible, path)
			}
		} else if entry.Type() == os.ModeSymlink {
			hiddenLinks = append(hiddenLinks, path)
		}
	}
	return visible, hiddenLinks
}

// listServiceSockets returns the sockets of the session's services, none of which builds from a path.
func listServiceSockets(variables map[string]string) []string {
	bus, _, _ := strings.Cut(variables["DBUS_SESSION_BUS_ADDRESS"], ",")
	sockets := []string{
		variables["SSH_AUTH_SOCK"], strings.TrimPrefix(variables["DOCKER_HOST"], "unix://"),
		strings.TrimPrefix(bus, "unix:path="),
	}
	if display, isLocal := strings.CutPrefix(variables["DISPLAY"], ":"); isLocal {
		number, _, _ := strings.Cut(display, ".")
		sockets = append(sockets, "/tmp/.X11-unix/X"+number)
	}
	return sockets
}

func resolveChosen(option string, paths []string) (resolved []string, err error) {
	for _, path := range paths {
		target, err := filepath.EvalSymlinks(path)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", option, err)
		}
		resolved = append(resolved, target)
	}
	return resolved, nil
}

// resolvePath returns "" for a path that is relative, missing or unreachable.
func resolvePath(path string) string {
	if !filepath.IsAbs(path) {
		return ""
	}
	resolved, _ := filepath.EvalSymlinks(path)
	return resolved
}

func isWithinAny(path string, directories []string) bool {
	return slices.ContainsFunc(directories, func(directory string) bool { return mounttable.IsWithin(path, directory) })
}

// isWritableDirectory is false for the root directory, which is the home of a user that has none.
func isWritableDirectory(path string, user caller.Identity) bool {
	return cmp.Or(path, "/") != "/" && user.Do(func() error {
		return unix.Faccessat2(unix.AT_FDCWD, path+"/.", unix.W_OK, unix.AT_EACCESS)
	}) == nil
}
