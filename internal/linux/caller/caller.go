// Package caller identifies the process at the other end of a Unix socket, and accesses files with its rights.
package caller

import (
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"slices"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Identity is a user and its groups. The zero value is root.
type Identity struct {
	UID    uint32   `json:"uid"`
	GID    uint32   `json:"gid"`
	Groups []uint32 `json:"groups,omitempty"`
}

// Identify returns the credentials that the peer of connection had when it connected.
func Identify(connection *net.UnixConn) (identity Identity, err error) {
	err = inspectPeer(connection, func(descriptor uintptr, credentials *unix.Ucred) (err error) {
		identity = Identity{UID: credentials.Uid, GID: credentials.Gid}
		identity.Groups, err = getPeerGroups(descriptor)
		return err
	})
	if err != nil {
		return Identity{}, err
	}
	return identity, nil
}

// GetProcessID returns the id of the peer of connection, or 0 if this process's PID namespace lacks it.
func GetProcessID(connection *net.UnixConn) (processID int, err error) {
	err = inspectPeer(connection, func(_ uintptr, credentials *unix.Ucred) error {
		processID = int(credentials.Pid)
		return nil
	})
	return processID, err
}

func inspectPeer(connection *net.UnixConn, inspect func(descriptor uintptr, credentials *unix.Ucred) error) error {
	raw, err := connection.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		var credentials *unix.Ucred
		credentials, err = unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED)
		if err == nil {
			err = inspect(descriptor, credentials)
		}
	})
	if err := errors.Join(controlErr, err); err != nil {
		return fmt.Errorf("read the credentials of the socket's peer: %w", err)
	}
	return nil
}

func getPeerGroups(descriptor uintptr) ([]uint32, error) {
	const groupSize = 4
	// After ERANGE the kernel has set length to the size that it needs.
	for length := uint32(32 * groupSize); ; {
		groups := make([]uint32, length/groupSize)
		_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, descriptor, unix.SOL_SOCKET, unix.SO_PEERGROUPS,
			uintptr(unsafe.Pointer(&groups[0])), uintptr(unsafe.Pointer(&length)), 0)
		if errno == 0 {
			return groups[:length/groupSize], nil
		}
		if errno != unix.ERANGE {
			return nil, errno
		}
	}
}

// IsRoot reports whether the identity needs no permission check.
func (i Identity) IsRoot() bool { return i.UID == 0 }

// IsMember reports whether the identity belongs to the group gid.
func (i Identity) IsMember(gid uint32) bool { return i.GID == gid || slices.Contains(i.Groups, gid) }

// GetCredential returns the credential under which a subprocess runs as the identity.
func (i Identity) GetCredential() *syscall.Credential {
	return &syscall.Credential{Uid: i.UID, Gid: i.GID, Groups: i.Groups}
}

// Do calls access with the identity's file permissions, and with no capability unless the identity is root.
// Goroutines that access starts have the rights of the process, which must be root.
func (i Identity) Do(access func() error) error {
	if i.IsRoot() {
		return access()
	}
	groups, err := unix.Getgroups()
	if err != nil {
		return err
	}
	var capabilities [2]unix.CapUserData
	if err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &capabilities[0]); err != nil {
		return os.NewSyscallError("capget", err)
	}
	runtime.LockOSThread()
	defer func() {
		// A thread whose credentials cannot be restored stays locked, so it ends with this goroutine.
		if setThreadCapabilities(capabilities) == nil &&
			setThreadCredentials(os.Geteuid(), os.Getegid(), groups) == nil {
			runtime.UnlockOSThread()
		}
	}()
	callerGroups := make([]int, len(i.Groups))
	for index, gid := range i.Groups {
		callerGroups[index] = int(gid)
	}
	// setfsuid leaves capabilities such as CAP_SYS_PTRACE and CAP_SYS_RESOURCE.
	dropped := capabilities
	dropped[0].Effective = 0
	dropped[1].Effective = 0
	err = errors.Join(setThreadCredentials(int(i.UID), int(i.GID), callerGroups), setThreadCapabilities(dropped))
	if err != nil {
		return fmt.Errorf("assume the rights of uid %d: %w", i.UID, err)
	}
	return access()
}

func setThreadCapabilities(sets [2]unix.CapUserData) error {
	return unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0])
}

// setThreadCredentials affects the calling thread alone: unlike those of package syscall, these functions of
// package unix do not repeat the system call on the other threads.
func setThreadCredentials(uid, gid int, groups []int) error {
	if err := errors.Join(unix.Setgroups(groups), unix.Setfsgid(gid), unix.Setfsuid(uid)); err != nil {
		return err
	}
	// setfsuid reports no failure. Given an invalid id, it returns the current one.
	if current, _ := unix.SetfsuidRetUid(-1); current != uid {
		return syscall.EPERM
	}
	return nil
}
