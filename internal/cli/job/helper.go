package job

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/failpoint"
	"github.com/nuvola-labs/tine/internal/fd"
	"github.com/nuvola-labs/tine/internal/host/mount/placeholder"
	"github.com/nuvola-labs/tine/internal/layer"
	"github.com/nuvola-labs/tine/internal/mounttable"
)

const (
	inertMountFlags        = unix.MS_NOSUID | unix.MS_NODEV | unix.MS_NOEXEC
	maxPrepareAttemptCount = 8
)

var errParentExited = errors.New("tine run has exited")

// ExecIfHelper returns at once unless a Job has started this process. It then carries out its helperPlan and
// executes the command, or exits. Call it first in main.
func ExecIfHelper() {
	if len(os.Args) < 4 || os.Args[1] != helperMarker {
		return
	}
	runtime.LockOSThread() // Capabilities and the parent-death signal belong to the thread that calls exec.
	parentID := os.Getppid()
	var plan helperPlan
	err := json.Unmarshal([]byte(os.Args[2]), &plan)
	if err == nil {
		err = plan.prepareProcess(parentID)
	}
	if errors.Is(err, errParentExited) { // A parent that has only shut the socket down has its own reason.
		os.Exit(1)
	} else if err != nil {
		_, _ = unix.Write(plan.Socket, []byte(err.Error())) // Nobody else can be told.
		os.Exit(1)
	}
	if plan.IsDryRun {
		os.Exit(0)
	}
	path, err := exec.LookPath(os.Args[3])
	if err == nil {
		err = &fs.PathError{Op: "exec", Path: path, Err: syscall.Exec(path, os.Args[3:], os.Environ())}
	}
	os.Exit(reportStartError(os.Stderr, err))
}

// prepareProcess waits for the parent's byte on Socket, and sets the command's working directory and user.
func (p *helperPlan) prepareProcess(parentID int) error {
	syscall.CloseOnExec(p.Socket)
	if p.HasNamespace {
		namespace, err := unix.Open("/proc/self/ns/mnt", unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err == nil {
			err = sendDescriptors(p.Socket, namespace)
		}
		if err != nil {
			return fmt.Errorf("pass the mount namespace to tine run: %w", err)
		}
	}
	err := p.waitForParent()
	switch {
	case err != nil:
		return err
	case p.HasNamespace:
		err = p.showFork()
	default:
		err = os.Chdir(p.Directory)
	}
	if err != nil {
		return err
	}
	return p.dropPrivileges(parentID)
}

func (p *helperPlan) waitForParent() error {
	byteCount, err := unix.Read(p.Socket, make([]byte, 1)) // Go's signal handlers have SA_RESTART.
	if err != nil {
		return fmt.Errorf("wait for tine run: %w", err)
	} else if byteCount == 0 {
		return errParentExited
	}
	return nil
}

// showFork mounts the fork on Directory, enters it, and hides every other workspace.
func (p *helperPlan) showFork() (err error) {
	// The host's later mounts and unmounts still arrive, and the job's own do not leave.
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""); err != nil {
		return fmt.Errorf("stop the propagation of mounts: %w", err)
	}
	if p.Tree == 0 {
		p.Tree, err = unix.OpenTree(unix.AT_FDCWD, p.MountPath, unix.OPEN_TREE_CLONE)
		if err != nil {
			return fmt.Errorf("copy the mount at %q: %w", p.MountPath, err)
		}
	}
	syscall.CloseOnExec(p.Tree)
	if err := p.prepareDirectory(); err != nil {
		return err
	}
	const flags = unix.MOVE_MOUNT_F_EMPTY_PATH | unix.MOVE_MOUNT_T_SYMLINKS
	if err := unix.MoveMount(p.Tree, "", unix.AT_FDCWD, p.Directory, flags); err != nil {
		return fmt.Errorf("mount on the directory: %w", err)
	}
	if err := unix.Fchdir(p.Tree); err != nil {
		return os.NewSyscallError("fchdir", err)
	}
	// A namespace that the job creates gets the host's mounts through this one, and so with the daemon's covers.
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_SHARED, ""); err != nil {
		return fmt.Errorf("share the mounts within the job: %w", err)
	}
	if err := sendForkWatch(p.Socket, p.Tree); err != nil {
		return err
	}
	return p.waitForParent() // Without those descriptors, nothing would protect the job.
}

// prepareDirectory hides the other workspaces, and makes Directory exist. It ends by hiding those that have arrived
// meanwhile, which the daemon may have missed, and starts again if one of those is above Directory. A workspace that
// arrives there later goes beneath the result.
func (p *helperPlan) prepareDirectory() error {
	isHidden := map[[2]string]bool{}
	var directoryErr error
	for attempt := range maxPrepareAttemptCount {
		mounts, err := p.listOtherWorkspaces()
		if err != nil {
			return err
		}
		mounts = slices.DeleteFunc(mounts, func(mount *mountinfo.Info) bool {
			// The host's unmount of an overlay removes the cover that has taken the place of its copy.
			return isHidden[[2]string{mount.Source, mount.Mountpoint}] && !isUncovered(mount)
		})
		if err := hideWorkspaces(mounts); err != nil {
			return err
		}
		isReady := attempt > 0 && directoryErr == nil
		for _, mount := range mounts {
			isHidden[[2]string{mount.Source, mount.Mountpoint}] = true
			isReady = isReady && !mounttable.IsWithin(filepath.Dir(p.Directory), mount.Mountpoint)
		}
		if isReady {
			return nil
		}
		failpoint.Pause("job-before-directory")
		directoryErr = ensureDirectory(p.Directory)
	}
	return fmt.Errorf("create the directory: %w",
		cmp.Or(directoryErr, errors.New("workspaces keep being mounted above it")))
}

// isUncovered reports whether the mount point of mount leads to its filesystem.
func isUncovered(mount *mountinfo.Info) bool {
	root, err := unix.Open(mount.Mountpoint, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer fd.Close(root)
	device, _ := fd.GetIdentity(root)
	return device == unix.Mkdev(uint32(mount.Major), uint32(mount.Minor))
}

// listOtherWorkspaces returns the overlays and placeholders of this namespace, except for the fork's own at MountPath.
func (p *helperPlan) listOtherWorkspaces() ([]*mountinfo.Info, error) {
	mounts, err := mountinfo.GetMounts(func(mount *mountinfo.Info) (skip, stop bool) {
		mountID, isWorkspace := layer.ParseSource(mount.FSType, mount.Source)
		isWorkspace = isWorkspace || mount.FSType == placeholder.FilesystemType
		isOwn := mount.Mountpoint == p.MountPath && (mountID == p.MountID || p.MountID == "")
		return !isWorkspace || isOwn, false
	})
	if err != nil {
		return nil, fmt.Errorf("list the mounts: %w", err)
	}
	return mounts, nil
}

// hideWorkspaces replaces each of mounts by an empty, read-only directory. So no path that the fork's files mention
// leads to an ancestor, and this namespace holds no other layer open.
func hideWorkspaces(mounts []*mountinfo.Info) error {
	for _, mount := range mounts {
		// A user namespace cannot unmount what it inherited. That goes when the host removes the directory.
		isUnmounted := unix.Unmount(mount.Mountpoint, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW) == nil
		err := mountCover(mount.Mountpoint)
		if isUnmounted && err == nil {
			// The host's unmount takes the mount that has replaced its copy, and fails while the job uses that one.
			err = mountCover(mount.Mountpoint)
		}
		// What the helper cannot reach, or what has been removed meanwhile, the command cannot reach either.
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) {
			return fmt.Errorf("hide the workspace at %q: %w", mount.Mountpoint, err)
		}
	}
	return nil
}

func mountCover(path string) error {
	return unix.Mount("tine-hidden", path, "tmpfs", inertMountFlags|unix.MS_RDONLY, "mode=555")
}

// ensureDirectory makes path exist in this namespace. The daemon has created it if the caller may do so, unless the
// caller has another filesystem there. If the caller cannot write to its deepest ancestor, a read-only stand-in for
// that ancestor loses nothing.
func ensureDirectory(path string) error {
	defer unix.Umask(unix.Umask(0))
	ancestor := path
	for {
		// Unlike stat, this accepts a placeholder that has just propagated here.
		descriptor, err := unix.Open(ancestor, unix.O_PATH|unix.O_CLOEXEC, 0)
		if err == nil {
			defer fd.Close(descriptor)
			if ancestor == path || createBelow(descriptor, strings.TrimPrefix(path, ancestor)) {
				return nil
			}
			break
		} else if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) {
			return err
		}
		ancestor = filepath.Dir(ancestor)
	}
	standIn, err := replaceDirectory(ancestor)
	if err != nil {
		return fmt.Errorf("replace %q: %w", ancestor, err)
	}
	if ancestor == "/" { // A mount on the root directory has no effect on a process's own root.
		if err := errors.Join(unix.Fchdir(standIn), unix.Chroot(".")); err != nil {
			return err
		}
	}
	err = os.MkdirAll(path, 0o755)
	readOnly := &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY}
	return errors.Join(err, unix.MountSetattr(standIn, "", unix.AT_EMPTY_PATH, readOnly))
}

// createBelow creates relativePath in the directory ancestor, unless that would change a workspace.
func createBelow(ancestor int, relativePath string) (isCreated bool) {
	kernelMountID, err := fd.GetMountID(ancestor)
	if _, isWorkspace := findWorkspace(uint64(kernelMountID)); err != nil || isWorkspace {
		return false
	}
	// An empty directory can be the mount point of a workspace that this namespace does not show, and must stay empty.
	// A sticky one is for temporary files.
	var status unix.Stat_t
	names, _ := fd.ReadNamesAt(ancestor, ".")
	if len(names) == 0 && (unix.Fstat(ancestor, &status) != nil || status.Mode&unix.S_ISVTX == 0) {
		return false
	}
	root, err := os.OpenRoot(fd.GetPath(ancestor))
	if err != nil {
		return false
	}
	defer root.Close() //nolint:errcheck // It was opened read-only.
	return root.MkdirAll(strings.TrimPrefix(relativePath, "/"), 0o755) == nil
}

// replaceDirectory mounts a tmpfs on path that shows each of path's entries, and returns its descriptor.
func replaceDirectory(path string) (standIn int, err error) {
	entries, err := os.ReadDir(path)
	if errors.Is(err, fs.ErrPermission) && pathExists(path+"/.") {
		return 0, fmt.Errorf("the caller may search it but not list it, so the command would lose its entries: %w", err)
	} else if err != nil && !errors.Is(err, fs.ErrPermission) {
		return 0, err
	}
	original, err := unix.Open(path, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	standIn, err = fd.CreateMount("tmpfs", 0, "mode=755")
	if err != nil {
		return 0, err
	}
	const flags = unix.MOVE_MOUNT_F_EMPTY_PATH | unix.MOVE_MOUNT_T_EMPTY_PATH
	if err := unix.MoveMount(standIn, "", original, "", flags); err != nil {
		return 0, err
	}
	for _, entry := range entries {
		err := showEntry(original, standIn, entry)
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) {
			return 0, fmt.Errorf("show %q: %w", entry.Name(), err)
		}
	}
	return standIn, nil
}

// showEntry makes an entry of the directory source appear in the directory target.
func showEntry(source, target int, entry fs.DirEntry) error {
	name := entry.Name()
	if entry.Type() == fs.ModeSymlink {
		text := make([]byte, unix.PathMax)
		length, err := unix.Readlinkat(source, name, text)
		if err != nil {
			return err
		}
		return unix.Symlinkat(string(text[:length]), target, name)
	}
	tree, err := unix.OpenTree(source, name, unix.OPEN_TREE_CLONE|unix.AT_RECURSIVE|unix.AT_NO_AUTOMOUNT)
	if err != nil {
		return err
	}
	defer fd.Close(tree)
	if entry.IsDir() {
		err = unix.Mkdirat(target, name, 0)
	} else {
		err = unix.Mknodat(target, name, unix.S_IFREG, 0)
	}
	if err != nil {
		return err
	}
	return unix.MoveMount(tree, "", target, name, unix.MOVE_MOUNT_F_EMPTY_PATH)
}

// dropPrivileges leaves the rights that the command would have without the helper.
func (p *helperPlan) dropPrivileges(parentID int) error {
	if owner := p.Credential; owner != nil {
		err := errors.Join(syscall.Setgroups(nil), syscall.Setgid(int(owner.Gid)), syscall.Setuid(int(owner.Uid)))
		if err != nil {
			return fmt.Errorf("become user %d:%d: %w", owner.Uid, owner.Gid, err)
		}
	}
	if p.HasNamespace && os.Geteuid() != 0 {
		var none [2]unix.CapUserData
		if err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &none[0]); err != nil {
			return fmt.Errorf("drop the capabilities: %w", err)
		}
	}
	// A change of credentials clears the parent-death signal.
	if err := unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0); err != nil {
		return err
	}
	if os.Getppid() != parentID {
		return errParentExited
	}
	return nil
}
