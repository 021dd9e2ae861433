package gate

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// HookOpens calls hook before each open of a regular file by another process, in the overlay whose root directory
// openRoot opens, until stop is called or a later hook replaces it. hook gets the path in the opener's mount namespace.
// g must not be used for RejectWrites, whose mark is the same.
func (g *Gate) HookOpens(openRoot func() (*os.File, error), hook func(openerPath string)) (stop func(), err error) {
	root, err := openRoot()
	if err != nil {
		return nil, err
	}
	defer root.Close() //nolint:errcheck // It is only read.
	device, _ := fd.GetIdentity(int(root.Fd()))
	group := g.acquireGroup()
	g.openHooks.Store(device, &hook)
	stop = func() {
		defer g.releaseGroup()
		g.openHooks.CompareAndDelete(device, &hook)
		if root, err := openRoot(); err == nil { // Otherwise the mark ends with the overlay.
			_ = g.updateFilesystemMark(group, int(root.Fd())) // A needless mark only delays opens.
			_ = root.Close()                                  // It is only read.
		}
	}
	if err := g.updateFilesystemMark(group, int(root.Fd())); err != nil {
		stop()
		return nil, err
	}
	return stop, nil
}

func (g *Gate) runOpenHook(device uint64, file int) {
	if hook, hasHook := g.openHooks.Load(device); hasHook {
		openerPath, _ := os.Readlink(fd.GetPath(file)) // It fails only for a path that no program can open.
		(*hook.(*func(string)))(openerPath)
	}
}

// updateFilesystemMark sets the mark for all opens of the overlay with the directory root if a hook or a DatabaseWatch
// needs that, and otherwise removes it.
func (g *Gate) updateFilesystemMark(group, root int) error {
	g.markMutex.Lock()
	defer g.markMutex.Unlock()
	device, _ := fd.GetIdentity(root)
	_, isNeeded := g.openHooks.Load(device)
	if watch, isWatched := g.databaseWatches.Load(device); isWatched {
		isNeeded = isNeeded || !watch.(*DatabaseWatch).isNarrowed.Load()
	}
	action := uint(unix.FAN_MARK_REMOVE)
	if isNeeded {
		action = unix.FAN_MARK_ADD
	}
	err := unix.FanotifyMark(group, action|unix.FAN_MARK_FILESYSTEM, unix.FAN_OPEN_PERM, root, "")
	if errors.Is(err, unix.ENOENT) { // The mark has been removed already.
		return nil
	}
	return os.NewSyscallError("fanotify_mark", err)
}
