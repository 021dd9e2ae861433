package job

import (
	"net"
	"os"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/layer"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/linux/mounttable"
)

// isMountVisible reports whether this process sees what the daemon has at MountPath. A new mount does not appear in
// another mount namespace, such as that of an enclosing job, unless mount events propagate to it.
func (j Job) isMountVisible() bool {
	var filesystem unix.Statfs_t
	var status unix.Statx_t
	if unix.Statfs(j.MountPath, &filesystem) == nil && filesystem.Type == unix.OVERLAYFS_SUPER_MAGIC &&
		unix.Statx(unix.AT_FDCWD, j.MountPath, 0, unix.STATX_MNT_ID, &status) == nil &&
		status.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0 {
		// The fork of an enclosing job can be at the same path.
		if mountID, _ := findWorkspace(status.Mnt_id); mountID == j.MountID || j.MountID == "" {
			return true
		}
	}
	processID, err := findListener(j.HostSocket)
	if err != nil {
		return false
	}
	daemons, daemonErr := os.Stat("/proc/" + strconv.Itoa(processID) + "/ns/mnt")
	own, ownErr := os.Stat("/proc/self/ns/mnt")
	return daemonErr == nil && ownErr == nil && os.SameFile(daemons, own)
}

// findWorkspace returns the mount id of the workspace that has kernelMountID in this namespace.
func findWorkspace(kernelMountID uint64) (mountID string, isWorkspace bool) {
	table, _ := mounttable.Read("self") // Without it, no job can have a namespace.
	if mount := table.FindByID(int(kernelMountID)); mount != nil {
		return layer.ParseSource(mount.FSType, mount.Source)
	}
	return "", false
}

func (j Job) newNamespaceError(cause error) error {
	remedy := "choose another path with --at, or give --no-namespace if the files do not depend on their path"
	if j.Isolation != nil {
		remedy += ", or --no-isolation if the command uses no daemon"
	}
	if !canMount() {
		remedy = "a caller without CAP_SYS_ADMIN needs unprivileged user namespaces for that; " + remedy
	}
	return errcode.FailedPrecondition.Errorf("cannot show the fork at %q in private namespaces (%w): %s",
		j.Directory, cause, remedy)
}

// requestNamespaces adds a user namespace, with the caller's own IDs, only if the caller cannot mount without one.
func requestNamespaces(attributes *syscall.SysProcAttr, isIsolated bool) {
	attributes.Cloneflags = unix.CLONE_NEWNS
	if isIsolated {
		attributes.Cloneflags |= unix.CLONE_NEWNET | unix.CLONE_NEWPID | unix.CLONE_NEWIPC
	}
	if canMount() {
		return
	}
	attributes.Cloneflags |= unix.CLONE_NEWUSER
	attributes.UidMappings = []syscall.SysProcIDMap{{ContainerID: os.Geteuid(), HostID: os.Geteuid(), Size: 1}}
	attributes.GidMappings = []syscall.SysProcIDMap{{ContainerID: os.Getegid(), HostID: os.Getegid(), Size: 1}}
	attributes.AmbientCaps = []uintptr{
		unix.CAP_SYS_ADMIN, unix.CAP_SYS_CHROOT, unix.CAP_NET_ADMIN, unix.CAP_NET_BIND_SERVICE,
	}
}

func canMount() bool {
	var sets [2]unix.CapUserData
	err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0])
	return err == nil && sets[0].Effective&(1<<unix.CAP_SYS_ADMIN) != 0
}

// findListener returns the id of the process that listens on socket.
func findListener(socket string) (processID int, err error) {
	connection, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: socket})
	if err != nil {
		return 0, err
	}
	defer connection.Close() //nolint:errcheck // Nothing was sent.
	return caller.GetProcessID(connection)
}
