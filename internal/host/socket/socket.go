// Package socket creates Unix sockets at paths that an untrusted user may be able to modify.
package socket

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/snapshot/localdir"
)

// ErrInUse reports that another process listens at the path.
var ErrInUse = errcode.AlreadyExists.Errorf("a process is listening there: choose another path")

// Access says with whose rights a socket file is created, and who may connect to it.
type Access struct {
	Creator        caller.Identity
	UID, GID, Mode uint32
}

// Listen creates a socket at path, and replaces one that nobody listens on. Closing the listener leaves the file.
// path comes from localdir.ResolveParents: a job that can write to a parent would otherwise choose where root creates
// it.
func Listen(ctx context.Context, path string, access Access) (listener *net.UnixListener, err error) {
	// A socket inherits the mode of its descriptor, so it is never more accessible than intended.
	listenConfig := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		controlErr := raw.Control(func(descriptor uintptr) { err = unix.Fchmod(int(descriptor), access.Mode) })
		return errors.Join(controlErr, err)
	}}
	err = localdir.UseResolvedPath(path, access.Creator, func(pinnedPath string) (err error) {
		if err := removeStaleSocket(ctx, pinnedPath); err != nil {
			return err
		}
		opened, err := listenConfig.Listen(ctx, "unix", pinnedPath)
		if errors.Is(err, unix.EADDRINUSE) {
			return ErrInUse
		} else if err != nil {
			return err
		}
		listener = opened.(*net.UnixListener)
		listener.SetUnlinkOnClose(false)
		if err := setSocketAccess(pinnedPath, access); err != nil {
			return errors.Join(err, listener.Close())
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("create socket %q: %w", path, err)
	}
	return listener, nil
}

func removeStaleSocket(ctx context.Context, path string) error {
	info, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if info.Mode().Type() != fs.ModeSocket {
		return errcode.AlreadyExists.Errorf("a file that is not a socket is there: choose another path")
	}
	if connection, err := (&net.Dialer{}).DialContext(ctx, "unix", path); err == nil {
		return errors.Join(ErrInUse, connection.Close())
	} else if fd.IsExhausted(err) {
		return err
	}
	return os.Remove(path)
}

// setSocketAccess works on a descriptor, because a job may be able to replace the name.
func setSocketAccess(path string, access Access) error {
	file, err := os.OpenFile(path, unix.O_PATH|unix.O_NOFOLLOW, 0)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil || status.Mode&unix.S_IFMT != unix.S_IFSOCK ||
		status.Nlink != 1 {
		return errors.Join(errcode.AlreadyExists.Errorf("the socket was replaced while it was being created"), err)
	}
	pinnedPath := localdir.GetDescriptorPath(file)
	return errors.Join(os.Chown(pinnedPath, int(access.UID), int(access.GID)),
		os.Chmod(pinnedPath, fs.FileMode(access.Mode)))
}
