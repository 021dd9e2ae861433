package gitmount

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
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
	readers    configReaders
	settings   runningSettings
	// watchedPaths needs Monitor.mutex.
	watchedPaths []string
}

// IsImported reports whether a snapshot has a .git that a Monitor can serve.
func IsImported(ctx context.Context, reader *snapshot.Reader, root tree.Entry) (bool, error) {
	entry, err := reader.ResolvePath(ctx, root, configPath)
	return entry != nil, err
}

// Attach starts to serve git in the mount whose root directory openRoot opens. watchedPaths are from FindWatchedPaths.
// It never overlaps with Detach, and does nothing if the mount has none of those paths. If the Monitor is attached, it
// only adds the new paths. Until git runs, it writes nothing to the mount but the removal of a dead worker's lock.
// Without it git works as in a copy of a clone, so an error need not fail the mount.
func (m *Monitor) Attach(openRoot func() (*os.File, error), watchedPaths []string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.attachment != nil {
		return m.attachment.addWatches(watchedPaths)
	}
	root, err := openRoot()
	if err != nil {
		return err
	}
	created := &attachment{monitor: m, root: root, slots: make(chan struct{}, maxMountPendingOpenCount)}
	created.ctx, created.cancel = context.WithCancel(context.Background())
	m.removeStaleIndexLock(root)
	err = created.addWatches(watchedPaths)
	if len(created.watchedPaths) == 0 {
		created.close()
		return err
	}
	m.attachment = created
	return nil
}

// addWatches watches those of watchedPaths that exist and are new. It needs Monitor.mutex.
func (a *attachment) addWatches(watchedPaths []string) (err error) {
	for _, watchedPath := range watchedPaths {
		// The handler of configPath opens worktreesPath, so only one of the two may be watched.
		if slices.Contains(a.watchedPaths, watchedPath) ||
			(isTopLevelPath(watchedPath) && slices.ContainsFunc(a.watchedPaths, isTopLevelPath)) {
			continue
		}
		if watchErr := (watchedFile{a, watchedPath}).startWatch(); watchErr == nil {
			a.watchedPaths = append(a.watchedPaths, watchedPath)
		} else if !isAbsent(watchErr) {
			err = watchErr
		}
	}
	return err
}

func isTopLevelPath(watchedPath string) bool {
	return watchedPath == configPath || watchedPath == worktreesPath
}

// watchedFile is a mount's configPath, or the worktrees directory of one of its repositories.
type watchedFile struct {
	owner *attachment
	path  string
}

// startWatch needs Monitor.mutex.
func (w watchedFile) startWatch() error {
	flags := unix.O_DIRECTORY
	if w.path == configPath {
		flags = unix.O_RDONLY
	}
	file, err := openBeneath(w.owner.root, w.path, flags)
	if err != nil {
		return err
	}
	defer closeFile(file)
	return w.owner.monitor.config.Interceptor.watch(file, w)
}

// watchAgain repeats the watch of Attach, unless the mount has been detached.
func (w watchedFile) watchAgain() error {
	monitor := w.owner.monitor
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	if monitor.attachment != w.owner {
		return nil
	}
	return w.startWatch()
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
	detached.close()
}

func (a *attachment) close() {
	a.monitor.config.Interceptor.forget(a)
	a.cancel()
	a.tasks.Wait()
	closeFile(a.root)
}

// handleOpen acts on a process that is opening watchedPath, and reports whether that was a query which now has
// its complete reply.
func (a *attachment) handleOpen(watchedPath string, processID, configDescriptor int) (hasResponded bool, err error) {
	process, arguments := inspectProcess(processID)
	worktreeErr := a.relocateWorktrees(watchedPath, processID, configDescriptor, arguments)
	if watchedPath != configPath {
		return false, worktreeErr
	}
	if asked, isQuery := parseQuery(arguments); isQuery {
		err = a.serveQuery(process, asked)
		return err == nil, err
	}
	mountPath, err := findWorktree(processID, configDescriptor)
	if err == nil {
		a.readers.add(processID, mountPath)
	}
	// Nothing may change in .git under a program that only copies it, such as tar. The ID 0 stands for a process in a
	// PID namespace that the daemon cannot see, which is more likely git.
	usesCache := processID == 0 || needsUntrackedCache(arguments)
	if usesCache {
		a.monitor.removeStaleIndexLock(a.root)
	}
	// This needs the index as the restore has left it.
	refreshErr := a.runDeferredRefresh(process, arguments)
	if usesCache && err == nil {
		err = a.relocateIndex(mountPath)
	}
	if isGit(arguments) {
		config, configErr := a.readJobConfig(process)
		err = errors.Join(err, configErr, a.adaptDefaults(processID, config, configDescriptor))
		if usesCache && (configErr != nil || mayLackMonitor(config, arguments)) {
			err = errors.Join(err, a.invalidateStaleListings())
		}
	}
	return false, errors.Join(worktreeErr, refreshErr, err, a.fillBlankStatData(processID, arguments))
}
