package gitmount

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	// maxConnectionCount bounds the queries that one mount runs at once. Others wait in the socket's backlog.
	maxConnectionCount = 4
	socketBacklog      = 128
	acceptRetryDelay   = 100 * time.Millisecond
)

var (
	errSocketMissing = errors.New("the socket is not in .git")
	errSocketLinked  = errors.New("the socket has a hard link, through which git may ask about another worktree")
)

// ensureSocket creates the socket unless it is in place. That fails while the mount is read-only.
func (a *attachment) ensureSocket() {
	a.socketMutex.Lock()
	defer a.socketMutex.Unlock()
	if a.checkSocketLocked() == nil {
		return
	}
	if a.listener != nil {
		a.listener.Close()
	}
	if err := editGitDirectory(a.root, a.listen); err != nil {
		a.monitor.config.Logger.Debug("cannot create the socket of git's fsmonitor hook", "error", err)
	}
}

func (a *attachment) checkSocket() error {
	a.socketMutex.Lock()
	defer a.socketMutex.Unlock()
	return a.checkSocketLocked()
}

func (a *attachment) checkSocketLocked() error {
	git, err := openBeneath(a.root, gitDirectoryName, unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	defer closeFile(git)
	var stat unix.Stat_t
	switch err := unix.Fstatat(int(git.Fd()), socketFileName, &stat, unix.AT_SYMLINK_NOFOLLOW); {
	case err != nil || stat.Mode&unix.S_IFMT != unix.S_IFSOCK || getFileID(&stat) != a.socketID:
		return errSocketMissing
	case stat.Nlink != 1:
		return errSocketLinked
	default:
		return nil
	}
}

// removeSocket leaves a file of any other type alone.
func removeSocket(directory int) error {
	var stat unix.Stat_t
	if unix.Fstatat(directory, socketFileName, &stat, unix.AT_SYMLINK_NOFOLLOW) != nil || stat.Mode&unix.S_IFMT != unix.S_IFSOCK {
		return nil
	}
	return unix.Unlinkat(directory, socketFileName, 0)
}

// listen binds a socket that only the owner of .git can use.
func (a *attachment) listen(directory int, gitStat *unix.Stat_t) error {
	a.socketID = fileID{}
	if err := removeSocket(directory); err != nil {
		return err
	}
	descriptor, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	socket := os.NewFile(uintptr(descriptor), socketFileName)
	defer closeFile(socket)
	// bind gives the new file the mode of the socket.
	address := &unix.SockaddrUnix{Name: fmt.Sprintf("/proc/self/fd/%d/%s", directory, socketFileName)}
	if err := errors.Join(unix.Fchmod(descriptor, 0o600), unix.Bind(descriptor, address)); err != nil {
		return err
	}
	var stat unix.Stat_t
	err = errors.Join(
		unix.Fchownat(directory, socketFileName, int(gitStat.Uid), int(gitStat.Gid), unix.AT_SYMLINK_NOFOLLOW),
		unix.Fstatat(directory, socketFileName, &stat, unix.AT_SYMLINK_NOFOLLOW),
		unix.Listen(descriptor, socketBacklog),
	)
	if err != nil {
		return err
	}
	listener, err := net.FileListener(socket)
	if err == nil {
		a.listener, a.socketID = listener, getFileID(&stat)
		a.tasks.Go(func() { a.acceptConnections(listener) })
	}
	return err
}

// acceptConnections returns once listener is closed, which it does itself when the attachment ends.
func (a *attachment) acceptConnections(listener net.Listener) {
	defer listener.Close()
	defer context.AfterFunc(a.ctx, func() { listener.Close() })()
	var queries errgroup.Group
	queries.SetLimit(maxConnectionCount)
	for {
		connection, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			break
		} else if err != nil {
			time.Sleep(acceptRetryDelay)
			continue
		}
		queries.Go(func() error {
			if err := a.serveConnection(connection); err != nil {
				a.monitor.config.Logger.Debug("git's fsmonitor query failed", "error", err)
			}
			return nil
		})
	}
	_ = queries.Wait() // The goroutines report their own errors.
}
