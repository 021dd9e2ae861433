package layer

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/layer/capture"
	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/host/layer/writers/freeze"
	"github.com/nuvola-labs/tine/internal/host/layer/writers/gate"
	"github.com/nuvola-labs/tine/internal/host/layer/writers/handles"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// maxHoldDuration is the default of Config.holdTimeout.
const maxHoldDuration = 10 * time.Second

// HasWriter reports whether the file at path, relative to the mount's root, is open for writing or has a shared
// writable mapping. The same test on the overlay misses a mapping, which refers only to the layer's file.
func (l *Layer) HasWriter(path string) (hasWriter bool, err error) {
	err = l.useVolume(func() error {
		file, err := fd.OpenBeneath(l.root, overlay.UpperDirectory+"/"+path)
		if fd.IsReplaced(err) {
			return nil // Opening a file for writing copies it into the layer.
		} else if err != nil {
			return err
		}
		defer fd.Close(file)
		return l.manager.gate.ProbeWriters(file, func(probe func() (bool, error)) error {
			hasWriter, err = probe()
			return err
		})
	})
	return hasWriter && err == nil, err
}

// useOverlay calls use with any mount of the layer's overlay, in any namespace, if there is one.
func (l *Layer) useOverlay(use func(*overlay.Mount)) {
	_ = l.useMount(func() error { // A closed layer has no overlay to use.
		mount, release := l.findOverlay()
		defer release()
		if mount.IsOpen() {
			use(mount)
		}
		return nil
	})
}

// findOverlay returns any mount of the layer's overlay, or nil. The caller holds mountMutex.
// It searches the other mount namespaces only for an overlay that has left the registry, and so is read-only.
func (l *Layer) findOverlay() (mount *overlay.Mount, release func()) {
	if held := l.getHeldMount(); held.IsOpen() || !l.mayHaveOverlay {
		return held, func() {}
	}
	mount, _ = overlay.FindAnywhere(l.getOverlayName()) // A failure is like a mount in no process's namespace.
	return mount, mount.Close
}

// startPause is capture.Config.StartPause. During a pause it takes no lock, whose holder could be waiting to write.
func (l *Layer) startPause(ctx context.Context, pause capture.Pause) (resume func(), err error) {
	overlayRoot := -1
	target := freeze.Target{Root: l.root}
	l.useOverlay(func(mount *overlay.Mount) {
		overlayRoot, _ = unix.FcntlInt(uintptr(mount.GetDescriptor()), unix.F_DUPFD_CLOEXEC, 0) // A failure gives -1.
		if !l.isShared() {
			target.OverlayDevice = uint64(mount.GetSuperblock())
		}
	})
	defer fd.Close(overlayRoot)
	if !pause.IsFreezing {
		return l.holdWriters(ctx, overlayRoot, pause.LockedPaths), nil
	}
	thaw, err := l.startFreeze(ctx, target)
	if err != nil && ctx.Err() != nil {
		return nil, err
	} else if err != nil {
		return nil, errcode.Unavailable.Errorf("hold the writers of layer %s; retry, or stop the job's writes: %w",
			l.id, err)
	}
	release := l.holdWriters(ctx, overlayRoot, nil)
	return func() {
		release()
		thaw()
	}, nil
}

func (l *Layer) startFreeze(ctx context.Context, target freeze.Target) (thaw func(), err error) {
	// A hidden thread that sleeps inside a write would hold the freeze, and with it every writer.
	if l.subscription.HasHiddenWriter() {
		return nil, errors.New("a process outside the daemon's PID namespace has written to the layers' filesystem, " +
			"so that cannot be frozen")
	}
	return l.volume.freezer.Freeze(ctx, target)
}

// holdWriters holds the opens of the overlay at overlayRoot, which may be -1, and the changes of lockedPaths.
// That lasts until release or endHold is called, and at most for Config.holdTimeout.
func (l *Layer) holdWriters(ctx context.Context, overlayRoot int, lockedPaths []string) (release func()) {
	timeout := l.manager.config.holdTimeout
	var admit func()
	if overlayRoot >= 0 && len(lockedPaths) > 0 {
		upper, _ := fd.OpenDirectory(l.root, overlay.UpperDirectory) // HoldWriters fails with -1.
		defer fd.Close(upper)
		var err error
		admit, err = gate.HoldWriters(ctx, overlayRoot, upper, lockedPaths, timeout)
		if err != nil && ctx.Err() == nil {
			l.manager.config.Logger.Warn("cannot lock the busy files of a layer", "layer", l.id, "error", err)
		}
	}
	if admit == nil {
		admit = gate.HoldOpens(overlayRoot)
	}
	admitOnce := sync.OnceFunc(admit)
	l.releaseHold.Store(&admitOnce)
	timer := time.AfterFunc(timeout, admitOnce)
	return func() {
		timer.Stop()
		admitOnce()
	}
}

// endHold ends the present result of holdWriters, if there is one. The capture's scans then notice the writers.
func (l *Layer) endHold() {
	if release := l.releaseHold.Load(); release != nil {
		(*release)()
	}
}

// changeFlags is capture.Tracker.ChangeFlags, which holds a lock that the scans of all layers need.
func (l *Layer) changeFlags(file int, change func(hasWriter bool) error) error {
	return l.volume.freezer.RunThawed(func() error { return l.tracker.ChangeFlags(file, change) })
}

// prepareSearch is capture.Config.PrepareSearch. Its result reads only /proc, and takes no lock of the layer.
func (l *Layer) prepareSearch(paths []string) (search func() []capture.Access) {
	var superblock overlay.Superblock
	l.useOverlay(func(mount *overlay.Mount) { superblock = mount.GetSuperblock() })
	inodes := l.readOverlayInodes(paths)
	return func() []capture.Access {
		found, _ := handles.Find(uint64(superblock)) // A file with no handle has capture.UnknownAccess.
		byInode := map[uint64]capture.Access{}
		for _, handle := range found {
			access := capture.BufferedAccess
			if handle.Kind == handles.Mapping {
				access = capture.MappedAccess
			} else if handle.Flags&unix.O_DIRECT != 0 {
				access = capture.DirectAccess
			}
			byInode[handle.Inode] = max(byInode[handle.Inode], access)
		}
		accesses := make([]capture.Access, len(paths))
		for index, inode := range inodes {
			accesses[index] = byInode[inode]
		}
		return accesses
	}
}

// readOverlayInodes returns the inode number of each path. After an error that is 0, which no handle has.
func (l *Layer) readOverlayInodes(paths []string) []uint64 {
	inodes := make([]uint64, len(paths))
	root, err := l.OpenAttachedRoot()
	if err != nil {
		return inodes
	}
	defer root.Close() //nolint:errcheck // It is only read.
	for index, path := range paths {
		if file, err := fd.OpenPathBeneath(int(root.Fd()), path); err == nil {
			_, inodes[index] = fd.GetIdentity(file)
			fd.Close(file)
		}
	}
	return inodes
}
