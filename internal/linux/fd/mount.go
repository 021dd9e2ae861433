package fd

import (
	"fmt"
	"strings"

	"golang.org/x/sys/unix"
)

// CreateMount mounts a filesystem outside every mount namespace, and returns the mount's descriptor.
// Each option is "key" or "key=value". The mount is nosuid and nodev, besides the MOUNT_ATTR flags in attributes.
func CreateMount(filesystem string, attributes int, options ...string) (int, error) {
	context, err := unix.Fsopen(filesystem, unix.FSOPEN_CLOEXEC)
	if err != nil {
		return -1, fmt.Errorf("fsopen %s: %w", filesystem, err)
	}
	defer Close(context)
	for _, option := range options {
		if err := setOption(context, option); err != nil {
			return -1, fmt.Errorf("set %s option %q: %w", filesystem, option, err)
		}
	}
	if err := unix.FsconfigCreate(context); err != nil {
		return -1, fmt.Errorf("create %s superblock: %w", filesystem, err)
	}
	mount, err := unix.Fsmount(context, unix.FSMOUNT_CLOEXEC, attributes|unix.MOUNT_ATTR_NOSUID|unix.MOUNT_ATTR_NODEV)
	if err != nil {
		return -1, fmt.Errorf("fsmount %s: %w", filesystem, err)
	}
	return mount, nil
}

func setOption(context int, option string) error {
	if key, value, hasValue := strings.Cut(option, "="); hasValue {
		return unix.FsconfigSetString(context, key, value)
	}
	return unix.FsconfigSetFlag(context, option)
}

// Reconfigure sets an option, such as "ro", on the superblock of the mount whose root is root.
func Reconfigure(root int, option string) error {
	context, err := unix.Fspick(root, "", unix.FSPICK_CLOEXEC|unix.FSPICK_EMPTY_PATH)
	if err == nil {
		defer Close(context)
		err = setOption(context, option)
	}
	if err == nil {
		err = unix.FsconfigReconfigure(context)
	}
	if err != nil {
		return fmt.Errorf("reconfigure a superblock with %q: %w", option, err)
	}
	return nil
}

// AttachMount attaches a detached mount on the directory target.
func AttachMount(mount, target int) error {
	err := unix.MoveMount(mount, "", target, "", unix.MOVE_MOUNT_F_EMPTY_PATH|unix.MOVE_MOUNT_T_EMPTY_PATH)
	if err != nil {
		return fmt.Errorf("move_mount: %w", err)
	}
	return nil
}

// CloneMount returns a detached copy of the mount at path in directory, or at directory itself for an empty path.
// flags may have AT_RECURSIVE. propagation is MS_PRIVATE or MS_SLAVE, so that no mount on the copy reaches the
// original.
func CloneMount(directory int, path string, flags uint, propagation uint64) (int, error) {
	flags |= unix.AT_EMPTY_PATH
	mount, err := unix.OpenTree(directory, path, flags|unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if err != nil {
		return -1, fmt.Errorf("open_tree: %w", err)
	}
	if err := unix.MountSetattr(mount, "", flags, &unix.MountAttr{Propagation: propagation}); err != nil {
		Close(mount)
		return -1, fmt.Errorf("mount_setattr: %w", err)
	}
	return mount, nil
}

// IsMountPoint reports whether path is the root of a mount. It follows no symlink in the last name, and asks no server.
func IsMountPoint(path string) bool {
	var status unix.Statx_t
	const flags = unix.AT_SYMLINK_NOFOLLOW | unix.AT_NO_AUTOMOUNT | unix.AT_STATX_DONT_SYNC
	return unix.Statx(unix.AT_FDCWD, path, flags, 0, &status) == nil &&
		status.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
}
