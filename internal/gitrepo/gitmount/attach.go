package gitmount

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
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

// attachment is the state that keeps a mount busy.
type attachment struct {
	monitor  *Monitor
	root     *os.File
	listener net.Listener
	socketID fileID
	ctx      context.Context
	cancel   context.CancelFunc
	// tasks counts the goroutines that use root.
	tasks sync.WaitGroup
	// relocation lets one rewrite of the index run at a time.
	relocation sync.Mutex
}

// Attach starts to serve git in the mount whose root directory is open as root, which the caller still owns.
// It does nothing if the mount has no .git from an import, or if the socket is already being served.
// It fails on a read-only mount. git is right without it, so an error need not fail the mount.
func (m *Monitor) Attach(root *os.File) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.attachment != nil && m.attachment.isSocketInPlace() {
		return nil
	}
	m.detachLocked()
	configFile, err := openBeneath(root, gitDirectoryName+"/"+ConfigFileName, unix.O_RDONLY)
	if isAbsent(err) {
		return nil
	} else if err != nil {
		return err
	}
	defer closeFile(configFile)
	added := &attachment{monitor: m}
	if added.root, err = openBeneath(root, ".", unix.O_DIRECTORY); err != nil {
		return err
	}
	if err := added.listen(); err != nil {
		closeFile(added.root)
		return fmt.Errorf("create %s/%s: %w", gitDirectoryName, socketFileName, err)
	}
	added.ctx, added.cancel = context.WithCancel(context.Background())
	added.tasks.Go(added.acceptConnections)
	m.attachment = added
	return m.config.Relocator.watch(configFile, added)
}

// Detach closes everything that Attach opened in the mount. The socket's name stays; checkpoints leave sockets out.
func (m *Monitor) Detach() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.detachLocked()
}

func (m *Monitor) detachLocked() {
	if m.attachment == nil {
		return
	}
	m.config.Relocator.forget(m.attachment)
	m.attachment.cancel()
	m.attachment.listener.Close()
	m.attachment.tasks.Wait()
	closeFile(m.attachment.root)
	m.attachment = nil
}

// listen binds the socket for the owner of .git. It restores that directory's mtime, which would be an unsaved change.
func (a *attachment) listen() error {
	git, err := openBeneath(a.root, gitDirectoryName, unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	defer closeFile(git)
	directory := int(git.Fd())
	var gitStat, socketStat unix.Stat_t
	if err := unix.Fstat(directory, &gitStat); err != nil {
		return err
	}
	if unix.Fstatat(directory, socketFileName, &socketStat, unix.AT_SYMLINK_NOFOLLOW) == nil && socketStat.Mode&unix.S_IFMT == unix.S_IFSOCK {
		if err := unix.Unlinkat(directory, socketFileName, 0); err != nil {
			return err
		}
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
	err = errors.Join(
		unix.UtimesNanoAt(directory, ".", []unix.Timespec{{Nsec: unix.UTIME_OMIT}, gitStat.Mtim}, 0),
		unix.Fchownat(directory, socketFileName, int(gitStat.Uid), int(gitStat.Gid), unix.AT_SYMLINK_NOFOLLOW),
		unix.Fstatat(directory, socketFileName, &socketStat, unix.AT_SYMLINK_NOFOLLOW),
		unix.Listen(descriptor, socketBacklog),
	)
	if err == nil {
		a.socketID = getFileID(&socketStat)
		a.listener, err = net.FileListener(socket)
	}
	return err
}

// isSocketInPlace is false once .git was moved or hard-linked elsewhere. A caller may then have another worktree.
func (a *attachment) isSocketInPlace() bool {
	git, err := openBeneath(a.root, gitDirectoryName, unix.O_DIRECTORY)
	if err != nil {
		return false
	}
	defer closeFile(git)
	var stat unix.Stat_t
	return unix.Fstatat(int(git.Fd()), socketFileName, &stat, unix.AT_SYMLINK_NOFOLLOW) == nil && getFileID(&stat) == a.socketID && stat.Nlink == 1
}

func (a *attachment) acceptConnections() {
	var queries errgroup.Group
	queries.SetLimit(maxConnectionCount)
	for a.ctx.Err() == nil {
		connection, err := a.listener.Accept()
		if err != nil {
			select {
			case <-a.ctx.Done():
			case <-time.After(acceptRetryDelay):
			}
			continue
		}
		queries.Go(func() error {
			if err := a.serveConnection(connection); err != nil {
				a.monitor.config.Logger.Debug("git's fsmonitor query failed", "error", err)
			}
			return nil
		})
	}
	_ = queries.Wait()
}
