package job

import (
	"fmt"
	"net"
	"os"
	"strconv"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/caller"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/fd"
	"github.com/nuvola-labs/tine/internal/layer"
	"github.com/nuvola-labs/tine/internal/mounttable"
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
	requirement := ""
	if !canMount() {
		requirement = "a caller without CAP_SYS_ADMIN needs unprivileged user namespaces for that; "
	}
	return errcode.FailedPrecondition.Errorf("cannot show the fork at %q in a private mount namespace (%w): "+
		"%schoose another path with --at, or give --no-namespace if the files do not depend on their path",
		j.Directory, cause, requirement)
}

// requestNamespaces adds a user namespace, with the caller's own IDs, only if the caller cannot mount without one.
func requestNamespaces(attributes *syscall.SysProcAttr) {
	attributes.Cloneflags = unix.CLONE_NEWNS
	if canMount() {
		return
	}
	attributes.Cloneflags |= unix.CLONE_NEWUSER
	attributes.UidMappings = []syscall.SysProcIDMap{{ContainerID: os.Geteuid(), HostID: os.Geteuid(), Size: 1}}
	attributes.GidMappings = []syscall.SysProcIDMap{{ContainerID: os.Getegid(), HostID: os.Getegid(), Size: 1}}
	attributes.AmbientCaps = []uintptr{unix.CAP_SYS_ADMIN, unix.CAP_SYS_CHROOT}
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

// holdMount keeps the mount at MountPath busy if the daemon may not see this process, and so cannot tell that its job
// is running. If the mount cannot be opened, the start of the command fails too.
func (j Job) holdMount() (release func()) {
	if isListenerInOwnPIDNamespace(j.HostSocket) {
		return func() {}
	}
	var root int
	var err error
	if j.isMountVisible() {
		root, err = unix.OpenTree(unix.AT_FDCWD, j.MountPath, unix.OPEN_TREE_CLOEXEC)
	} else {
		root, err = openDaemonMount(j.HostSocket, j.MountPath, unix.OPEN_TREE_CLOEXEC)
	}
	if err != nil {
		return func() {}
	}
	return func() { fd.Close(root) }
}

// isListenerInOwnPIDNamespace is false if that is unknown. A process that this one sees is in its namespace or in a
// nested one, where it has one more id.
func isListenerInOwnPIDNamespace(socket string) bool {
	countIDs := func(processID int) int {
		process, _ := procfs.NewProc(processID)
		if process.PID == 0 {
			return 0
		}
		status, _ := process.NewStatus()
		return len(status.NSpids)
	}
	processID, err := findListener(socket)
	ownCount := countIDs(os.Getpid())
	return err == nil && ownCount > 0 && countIDs(processID) == ownCount
}

// openDaemonMount calls open_tree with flags for path, in the mount namespace of the daemon.
func openDaemonMount(socket, path string, flags uint) (tree int, err error) {
	processID, err := findListener(socket)
	if err != nil {
		return 0, err
	}
	err = fd.RunInMountNamespace(strconv.Itoa(processID), func() (err error) {
		tree, err = unix.OpenTree(unix.AT_FDCWD, path, flags)
		return err
	})
	if err != nil {
		return 0, fmt.Errorf("copy the mount from process %d: %w", processID, err)
	}
	return tree, nil
}
