package gitmount

import (
	"context"
	"errors"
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
	// slots bounds the opens that the mount's processes have pending, so that one job cannot use up the Interceptor's.
	slots chan struct{}
	// indexMutex lets one rewrite of the index, or of the paths of linked worktrees, run at a time.
	indexMutex sync.Mutex
	viewLock   viewLock
	// watchedPath is configPath, or worktreesPath if the repository is not from an import.
	watchedPath string
}

// IsImported reports whether a snapshot has a .git that a Monitor can serve.
func IsImported(ctx context.Context, reader *snapshot.Reader, root tree.Entry) (bool, error) {
	entry, err := reader.ResolvePath(ctx, root, configPath)
	return entry != nil, err
}

// IsServed reports whether Attach has something to do in a mount of a snapshot.
func IsServed(ctx context.Context, reader *snapshot.Reader, root tree.Entry) (bool, error) {
	if isImported, err := IsImported(ctx, reader, root); isImported || err != nil {
		return isImported, err
	}
	entry, err := reader.ResolvePath(ctx, root, worktreesPath)
	return entry != nil, err
}

// Attach starts to serve git in the mount whose root directory openRoot opens. It never overlaps with Detach, and does
// nothing if the Monitor is attached, or the mount has no .git from an import or with linked worktrees. Until git runs,
// it writes nothing to the mount but the removal of a dead worker's lock. Without it git works as in a copy of a clone,
// so an error need not fail the mount.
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
	watched, err := openBeneath(root, configPath, unix.O_RDONLY)
	if isAbsent(err) {
		watched, err = openBeneath(root, worktreesPath, unix.O_DIRECTORY)
	}
	if err != nil {
		closeFile(root)
		if isAbsent(err) {
			return nil
		}
		return err
	}
	defer closeFile(watched)
	m.removeStaleIndexLock(root)
	created := &attachment{
		monitor: m, root: root, slots: make(chan struct{}, maxMountPendingOpenCount), watchedPath: watched.Name(),
	}
	created.ctx, created.cancel = context.WithCancel(context.Background())
	if err := m.config.Interceptor.watch(watched, created); err != nil {
		created.cancel()
		closeFile(root)
		return err
	}
	m.attachment = created
	return nil
}

// watchAgain repeats the watch of Attach, unless a has been detached.
func (a *attachment) watchAgain() error {
	a.monitor.mutex.Lock()
	defer a.monitor.mutex.Unlock()
	if a.monitor.attachment != a {
		return nil
	}
	watched, err := openBeneath(a.root, a.watchedPath, unix.O_RDONLY)
	if err != nil {
		return err
	}
	defer closeFile(watched)
	return a.monitor.config.Interceptor.watch(watched, a)
}

// Detach closes everything that the Monitor has open in the mount.
func (m *Monitor) Detach() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	detached := m.attachment
	if detached == nil {
		return
	}
	m.attachment = nil
	m.config.Interceptor.forget(detached)
	detached.cancel()
	detached.tasks.Wait()
	closeFile(detached.root)
}

// handleOpen acts on a process that is opening a.watchedPath, and reports whether that was a query which now has
// its complete reply.
func (a *attachment) handleOpen(processID, configDescriptor int) (hasResponded bool, err error) {
	process, arguments := inspectProcess(processID)
	worktreeErr := a.relocateWorktrees(processID, configDescriptor, arguments)
	if a.watchedPath != configPath {
		return false, worktreeErr
	}
	if asked, isQuery := parseQuery(arguments); isQuery {
		err = a.serveQuery(process, asked)
		return err == nil, err
	}
	// Nothing may change in .git under a program that only copies it, such as tar. The ID 0 stands for a process in a
	// PID namespace that the daemon cannot see, which is more likely git.
	if processID == 0 || needsUntrackedCache(arguments) {
		a.monitor.removeStaleIndexLock(a.root)
		err = a.relocateIndex(processID, configDescriptor)
	}
	return false, errors.Join(worktreeErr, err, a.fillBlankStatData(processID, arguments))
}
