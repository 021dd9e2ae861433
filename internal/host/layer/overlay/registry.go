package overlay

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const (
	// pinName is the file on which the registry's namespace is mounted.
	pinName = "namespace"
	// entrySeparator is between the owner and the source in the name of an entry. No source contains it.
	entrySeparator = "@"
)

// Registry keeps a second mount of each overlay, so that any process of the daemon reaches the superblock by its Name,
// whatever has happened to the mount that jobs use.
//
// The mounts are in a mount namespace that has no process and no other mount. So no job's namespace has a copy, no
// unmount propagates to them, no check for users sees them, and an operation costs the same at any number of overlays.
// A pin keeps the namespace while no process has it open. The kernel does not copy a pin to a new namespace either.
//
// A Registry is safe for concurrent use with different names. A nil Registry is empty.
type Registry struct {
	namespace int
	// root is a tmpfs with one mount point for each overlay.
	root int
}

// OpenRegistry returns the registry that is pinned in directory, or nil if there is none.
func OpenRegistry(directory string) (*Registry, error) {
	if directory == "" {
		return nil, nil
	}
	namespace, err := unix.Open(filepath.Join(directory, pinName), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("open the overlay registry in %s: %w", directory, err)
	}
	var stat unix.Statfs_t
	if err := unix.Fstatfs(namespace, &stat); err != nil || stat.Type != unix.NSFS_MAGIC {
		fd.Close(namespace) // The pin has been unmounted.
		return nil, os.NewSyscallError("fstatfs", err)
	}
	r := &Registry{namespace: namespace, root: -1}
	err = r.runInNamespace(func() (err error) {
		r.root, err = fd.OpenDirectory(unix.AT_FDCWD, "/")
		return err
	})
	if err != nil {
		r.Close()
		return nil, fmt.Errorf("open the overlay registry in %s: %w", directory, err)
	}
	return r, nil
}

// CreateRegistry returns an empty registry, which ends with Close unless it is pinned.
func CreateRegistry() (*Registry, error) {
	r := &Registry{namespace: -1, root: -1}
	if err := fd.RunOnDisposableThread(r.createNamespace); err != nil {
		r.Close()
		return nil, fmt.Errorf("create the mount namespace of the overlay registry: %w", err)
	}
	return r, nil
}

func (r *Registry) createNamespace() (err error) {
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return os.NewSyscallError("unshare", err)
	}
	r.namespace, err = unix.Open("/proc/thread-self/ns/mnt", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("open", err)
	}
	if err := unix.Setns(r.namespace, unix.CLONE_NEWNS); err != nil { // It leaves a chroot.
		return os.NewSyscallError("setns", err)
	}
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""); err != nil {
		return os.NewSyscallError("mount", err)
	}
	r.root, err = fd.CreateMount("tmpfs", unix.MOUNT_ATTR_NOEXEC, "source=tine-registry", "mode=700")
	if err != nil {
		return err
	}
	if err := unix.MoveMount(r.root, "", unix.AT_FDCWD, "/", unix.MOVE_MOUNT_F_EMPTY_PATH); err != nil {
		return os.NewSyscallError("move_mount", err)
	}
	if err := unix.Fchdir(r.root); err != nil {
		return os.NewSyscallError("fchdir", err)
	}
	if err := unix.PivotRoot(".", "."); errors.Is(err, unix.EINVAL) {
		return nil // The root is an initramfs. The copies of the host's mounts stay beneath the tmpfs, as slaves.
	} else if err != nil {
		return os.NewSyscallError("pivot_root", err)
	}
	return os.NewSyscallError("umount2", unix.Unmount(".", unix.MNT_DETACH))
}

// Pin makes r outlast this process, for OpenRegistry. It replaces directory.
func (r *Registry) Pin(directory string) error {
	if err := errors.Join(UnpinRegistry(directory), os.MkdirAll(directory, 0o700)); err != nil {
		return err
	}
	const flags = unix.MS_NOSUID | unix.MS_NODEV | unix.MS_NOEXEC
	if err := unix.Mount("tine-registry", directory, "tmpfs", flags, "mode=700"); err != nil {
		return fmt.Errorf("mount a tmpfs on %s: %w", directory, err)
	}
	// The kernel rejects the mount of a mount namespace where it would propagate.
	if err := unix.Mount("", directory, "", unix.MS_PRIVATE, ""); err != nil {
		return fmt.Errorf("make %s private: %w", directory, err)
	}
	path := filepath.Join(directory, pinName)
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		return err
	}
	if err := unix.Mount(fd.GetPath(r.namespace), path, "", unix.MS_BIND, ""); err != nil {
		return fmt.Errorf("mount the overlay registry on %s: %w", path, err)
	}
	return nil
}

// UnpinRegistry removes directory. The mounts of its registry end once no process has that open.
func UnpinRegistry(directory string) error {
	if err := RemoveMountPoint(directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Close leaves a pinned registry as it is.
func (r *Registry) Close() {
	if r != nil {
		fd.Close(r.root)
		fd.Close(r.namespace)
	}
}

// runInNamespace is for the system calls that accept only a mount of the caller's namespace.
func (r *Registry) runInNamespace(run func() error) error {
	return fd.RunInLinkedMountNamespace(fd.GetPath(r.namespace), run)
}

func (n Name) getEntryName() string { return n.Owner + entrySeparator + n.Source }

// Add registers the overlay of detached, which must be in no namespace, as name. It closes detached, and returns a new
// mount of the overlay that is in no namespace.
func (r *Registry) Add(name Name, detached *Mount) (*Mount, error) {
	defer detached.Close()
	entryName := name.getEntryName()
	if err := unix.Mkdirat(r.root, entryName, 0o700); err != nil {
		return nil, fmt.Errorf("register overlay %s: mkdirat: %w", name.Source, err)
	}
	clone := &Mount{name: name, root: -1}
	err := r.runInNamespace(func() (err error) {
		if err := unix.MoveMount(detached.root, "", r.root, entryName, unix.MOVE_MOUNT_F_EMPTY_PATH); err != nil {
			return os.NewSyscallError("move_mount", err)
		}
		// The clone of an attached mount is its peer, and would receive the mounts that a job makes below that.
		private := &unix.MountAttr{Propagation: unix.MS_PRIVATE}
		if err := unix.MountSetattr(detached.root, "", unix.AT_EMPTY_PATH, private); err != nil {
			return os.NewSyscallError("mount_setattr", err)
		}
		clone.root, err = detached.cloneMount()
		return err
	})
	if err != nil {
		r.Remove(name)
		return nil, fmt.Errorf("register overlay %s: %w", name.Source, err)
	}
	return clone, nil
}

// Adopt registers the overlay of attached, a mount of this namespace, as name.
func (r *Registry) Adopt(name Name, attached *Mount) error {
	root, err := attached.cloneMount()
	if err != nil {
		return fmt.Errorf("register overlay %s: %w", name.Source, err)
	}
	clone, err := r.Add(name, &Mount{name: name, root: root})
	clone.Close()
	return err
}

// Find returns the registry's own mount of the overlay called name, or nil. It takes no lock of all namespaces.
func (r *Registry) Find(name Name) *Mount {
	if r == nil {
		return nil
	}
	root, err := openMountPoint(r.root, name.getEntryName())
	if err != nil {
		return nil
	}
	mountPointDevice, _ := fd.GetIdentity(r.root)
	if device, _ := fd.GetIdentity(root); device == mountPointDevice { // A crash has interrupted Add.
		fd.Close(root)
		return nil
	}
	return &Mount{name: name, root: root}
}

// Clone returns a new mount, which is in no namespace, of a result of Find.
func (r *Registry) Clone(registered *Mount) (*Mount, error) {
	clone := &Mount{name: registered.name, root: -1}
	return clone, r.runInNamespace(func() (err error) {
		clone.root, err = registered.cloneMount()
		return err
	})
}

// Remove drops the mount of the overlay called name, if r has one. If that is the last reference to the superblock,
// Remove waits for a sync of the upper filesystem.
func (r *Registry) Remove(name Name) {
	if r != nil {
		// The removal of a directory detaches what another namespace has mounted on it. It fails only with ENOENT.
		_ = unix.Unlinkat(r.root, name.getEntryName(), unix.AT_REMOVEDIR)
	}
}

// List returns the names of the registered overlays.
func (r *Registry) List() (names []Name, err error) {
	if r == nil {
		return nil, nil
	}
	entryNames, err := fd.ReadNamesAt(r.root, ".")
	for _, entryName := range entryNames {
		index := strings.LastIndex(entryName, entrySeparator)
		names = append(names, Name{Owner: entryName[:max(index, 0)], Source: entryName[index+1:]})
	}
	return names, err
}
