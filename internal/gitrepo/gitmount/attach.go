package gitmount

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/tree"
)

// attachment is the state that keeps a mount busy.
type attachment struct {
	monitor *Monitor
	root    *os.File
	ctx     context.Context
	cancel  context.CancelFunc
	// tasks counts the goroutines that use root.
	tasks sync.WaitGroup
	// relocation lets one rewrite of the index run at a time.
	relocation sync.Mutex

	socketMutex sync.Mutex
	// listener is nil until git first runs.
	listener net.Listener
	socketID fileID
}

// IsImported reports whether a snapshot has a .git that a Monitor can serve.
func IsImported(ctx context.Context, reader *snapshot.Reader, root tree.Entry) (bool, error) {
	entry, err := reader.ResolvePath(ctx, root, gitDirectoryName+"/"+ConfigFileName)
	return entry != nil, err
}

// Attach starts to serve git in the mount whose root directory openRoot opens. It never overlaps with Detach, and does
// nothing if the Monitor is attached or the mount has no .git from an import. With a Relocator it writes nothing to
// the mount until git runs. git is right without it, so an error need not fail the mount.
func (m *Monitor) Attach(openRoot func() (*os.File, error)) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.attachment != nil {
		return nil
	}
	root, err := openRoot()
	if err != nil {
		return err
	}
	configFile, err := openBeneath(root, gitDirectoryName+"/"+ConfigFileName, unix.O_RDONLY)
	if err != nil {
		if closeFile(root); isAbsent(err) {
			return nil
		}
		return err
	}
	defer closeFile(configFile)
	m.attachment = &attachment{monitor: m, root: root}
	m.attachment.ctx, m.attachment.cancel = context.WithCancel(context.Background())
	if m.config.Relocator != nil {
		if err = m.config.Relocator.watch(configFile, m.attachment); err == nil {
			return nil
		}
	}
	m.attachment.ensureSocket()
	return err
}

// Detach closes everything that the Monitor has open in the mount, and removes the socket if the mount is writable.
func (m *Monitor) Detach() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	detached := m.attachment
	if m.attachment = nil; detached == nil {
		return
	}
	m.config.Relocator.forget(detached)
	detached.cancel()
	detached.tasks.Wait()
	if detached.listener != nil {
		_ = editGitDirectory(detached.root, func(directory int, _ *unix.Stat_t) error { return removeSocket(directory) })
	}
	closeFile(detached.root)
}

// BeginRestore detaches the Monitor from the mount at root, whose .git a restore may replace or remove.
// It deletes the mount's copy of the record, which nothing reads and which the restore must skip.
func (m *Monitor) BeginRestore(root *os.File) {
	m.Detach()
	// If this fails there is no such file, or the restore fails too.
	_ = editGitDirectory(root, func(directory int, _ *unix.Stat_t) error { return unix.Unlinkat(directory, recordFileName, 0) })
}

// editGitDirectory calls edit with a descriptor of .git, and then restores its mtime, which would be an unsaved change.
func editGitDirectory(root *os.File, edit func(directory int, stat *unix.Stat_t) error) error {
	git, err := openBeneath(root, gitDirectoryName, unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	defer closeFile(git)
	directory := int(git.Fd())
	var stat unix.Stat_t
	if err := unix.Fstat(directory, &stat); err != nil {
		return err
	}
	return errors.Join(edit(directory, &stat), unix.UtimesNanoAt(directory, ".", []unix.Timespec{{Nsec: unix.UTIME_OMIT}, stat.Mtim}, 0))
}
