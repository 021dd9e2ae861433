package layer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/host/layer/volume"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const (
	// busyTimeout outlasts users that are about to go: an exiting process, or a child between fork and exec.
	busyTimeout       = 250 * time.Millisecond
	busyRetryInterval = 2 * time.Millisecond
)

// getSource returns the overlay's source in mountinfo.
func getSource(id string) string { return "tine:" + id }

// ParseSource returns the id of the layer that a line of mountinfo shows, if it shows one.
func ParseSource(filesystemType, source string) (id string, isLayer bool) {
	id, hasPrefix := strings.CutPrefix(source, getSource(""))
	return id, hasPrefix && filesystemType == "overlay"
}

func (l *Layer) getSource() string { return getSource(l.id) }

// getOverlayName tells the overlay of a layer from that of its copy in another directory on this machine.
func (m *Manager) getOverlayName(id string) overlay.Name {
	return overlay.Name{Source: getSource(id), Owner: m.shared.GetIdentity()}
}

func (l *Layer) getOverlayName() overlay.Name { return l.manager.getOverlayName(l.id) }

// useMount is useVolume under mountMutex.
func (l *Layer) useMount(use func() error) error {
	return l.useVolume(func() error {
		l.mountMutex.Lock()
		defer l.mountMutex.Unlock()
		return use()
	})
}

// IsMounted reports whether the layer has a mount in this namespace: its own, or one that Open adopted.
func (l *Layer) IsMounted() bool {
	return l.useMount(l.checkMounted) == nil
}

// GetOverlayDevice returns the device number of the layer's mount, or 0 unless IsMounted.
func (l *Layer) GetOverlayDevice() (device uint64) {
	_ = l.useMount(func() error { // A closed layer has no mount.
		if l.mount.IsOpen() {
			device = uint64(l.mount.GetSuperblock())
		}
		return nil
	})
	return device
}

// getHeldMount returns the mount at the layer's path, or else that of the registry, or one that is not open.
// It needs mountMutex, or a closed layer.
func (l *Layer) getHeldMount() *overlay.Mount {
	if l.mount.IsOpen() {
		return l.mount
	}
	return l.detached
}

func (l *Layer) checkMounted() error {
	if !l.mount.IsOpen() {
		return errcode.FailedPrecondition.Errorf("layer %s is not mounted", l.id)
	}
	return nil
}

// Lower is the directory below a layer.
type Lower struct {
	overlay.Lower
	// LoadLinks is needed if HasLinks is true. It must make the lower filesystem know the given node ids,
	// which are those of the hard links that the layer has changed.
	LoadLinks func(ctx context.Context, nodeIDs []uint64) error
	// BeforeAttach, if set, runs once a new overlay exists and before any process can reach it. Its error fails Mount.
	// It must not call the layer's methods.
	BeforeAttach func() error
}

// Mount mounts the layer over lower, which must have the same content at every mount, on the
// directory target. It returns errcode.Busy while the superblock of an earlier overlay exists.
func (l *Layer) Mount(ctx context.Context, lower Lower, target *os.File, readOnly bool) error {
	return l.useMount(func() error {
		if l.mount.IsOpen() {
			return errcode.AlreadyExists.Errorf("layer %s is already mounted", l.id)
		}
		if l.detached.IsOpen() {
			return l.reattach(ctx, target, readOnly)
		}
		l.stopTask()
		if err := retryWhileBusy(ctx, l.checkOverlayGone); err != nil {
			return err
		}
		if err := l.volume.Allocate(); err != nil {
			return errcode.Classify(err).Errorf("mount layer %s: %w", l.id, err)
		}
		if err := errors.Join(l.findUnmarkedFlags(ctx), l.clearFlags(ctx), l.endVolatility()); err != nil {
			return err
		}
		linkCount, err := l.prepareLinks(ctx, lower)
		if err != nil {
			return fmt.Errorf("mount layer %s: %w", l.id, err)
		}
		if lower.IsVolatile { // Only the registry keeps the image mounted, and the overlay's marker comes before that.
			l.recordStop()
		}
		// The kernel creates files in the work directory. If it cannot, it silently disables writes and the index.
		err = l.volume.LendSpace(linkCount*overlay.HeldBytesPerEntry, l.holdNeighbourOpens, func() (err error) {
			l.mount.Close() // An earlier call may have made a degraded overlay.
			l.mayHaveOverlay = true
			l.isReadOnly = readOnly
			l.isSwitchComplete = false
			l.mount, err = l.getUpper().Create(l.getSource(), lower.Lower, readOnly)
			if err != nil {
				return err
			} else if !overlay.HasWorkDirectories(l.root, lower.Lower) || !readOnly && l.mount.RejectsWrites() {
				return errcode.NoSpace.Errorf("the layers' filesystem has no room for the overlay's work directory")
			}
			return nil
		})
		if err == nil && lower.BeforeAttach != nil {
			err = lower.BeforeAttach()
		}
		if err == nil {
			l.hasOwnOverlay.Store(true)
			l.mount, err = l.manager.registry.Add(l.getOverlayName(), l.mount)
		}
		if err == nil {
			err = l.volume.recordWrites()
		}
		if err == nil {
			l.setDeadlineReadOnly(readOnly)
			err = l.mount.Attach(target)
		}
		if err != nil {
			l.unregisterOverlay()
			l.mount.Close()
			return fmt.Errorf("mount layer %s: %w", l.id, err)
		}
		return nil
	})
}

// reattach undoes TryDetach. The caller holds mountMutex.
func (l *Layer) reattach(ctx context.Context, target *os.File, readOnly bool) error {
	mount, err := l.manager.registry.Clone(l.detached)
	if err == nil {
		err = l.volume.recordWrites() // A crash may have come between the overlay's registration and that step.
	}
	if err == nil {
		err = mount.Attach(target)
	}
	if err != nil {
		mount.Close()
		return fmt.Errorf("mount layer %s: %w", l.id, err)
	}
	l.mount = mount
	l.detached.Close()
	if readOnly {
		return l.setReadOnly(ctx)
	}
	return l.setWritable(ctx)
}

// TryDetach removes the mount from its path, or returns errcode.Busy and changes nothing if a process uses it there.
// Copies in other mount namespaces keep the overlay, so call SetReadOnly next. Mount attaches the same overlay again.
func (l *Layer) TryDetach(ctx context.Context) error {
	return l.useMount(func() error {
		return retryWhileBusy(ctx, l.tryDetach)
	})
}

// tryDetach needs mountMutex, or a closed layer.
func (l *Layer) tryDetach() error {
	if !l.mount.IsOpen() {
		return nil
	}
	err := l.mount.TryDetach()
	if !l.mount.IsOpen() {
		l.detached = l.manager.registry.Find(l.getOverlayName())
	}
	return err
}

// CheckCopiesUnused returns errcode.Busy if a container uses the overlay that is or was at path. It ignores the copies
// that unrelated mount namespaces have. Before TryDetach it also ignores those that may go with the mount.
func (l *Layer) CheckCopiesUnused(path string) error {
	name := l.getOverlayName()
	registered := overlay.Registered{Name: name, Mount: l.manager.registry.Find(name), IsOldest: l.hasOwnOverlay.Load()}
	defer registered.Mount.Close()
	if l.IsMounted() {
		return registered.CheckCopiesBeforeDetach(path)
	}
	return registered.CheckCopiesUnused(path)
}

// VisitUnusedCopies calls visit with the root of each copy that CheckCopiesUnused ignores, and a process in its
// namespace.
func (l *Layer) VisitUnusedCopies(path string, visit func(process string, root int) error) error {
	return overlay.VisitUnusedCopies(l.getOverlayName(), path, visit)
}

// IsOverlayAlive releases the superblock that TryDetach kept, and reports whether another user still has it.
// The release waits for a sync of the layer's filesystem.
func (l *Layer) IsOverlayAlive() (isAlive bool, err error) {
	err = l.useMount(func() error {
		isAlive = l.mount.IsOpen()
		if isAlive {
			return nil
		}
		if l.switchReleased != nil {
			<-l.switchReleased
		}
		l.unregisterOverlay()
		return l.checkOverlayGone()
	})
	if errors.Is(err, errcode.Busy) {
		return true, nil
	}
	return isAlive, err
}

// prepareLinks precedes the creation of an overlay, and returns the number of entries in its index.
func (l *Layer) prepareLinks(ctx context.Context, lower Lower) (entryCount int64, err error) {
	if !lower.HasLinks {
		return 0, nil
	}
	nodeIDs, err := overlay.ListIndex(l.root)
	if err == nil {
		err = lower.LoadLinks(ctx, nodeIDs)
	}
	if err == nil {
		err = l.repairLinkCounts()
	}
	return int64(len(nodeIDs)), err
}

func (m *Manager) getUpper(opened *volume.Volume, path string) overlay.Upper {
	upper := overlay.Upper{Volume: opened, Path: path, Owner: m.ownerLink}
	if m.features.needsStaging {
		upper.StagingDirectory = filepath.Join(m.config.Directory, stagingDirectory)
	}
	return upper
}

func (l *Layer) getUpper() overlay.Upper { return l.manager.getUpper(l.volume.Volume, l.path) }

// HasFailedOverlay reports whether Open has adopted a mount that a failure of the volume has made useless.
// Detach it, and mount the layer again.
func (l *Layer) HasFailedOverlay() (isFailed bool) {
	_ = l.useMount(func() error { // A closed layer has no mount.
		mount := l.getHeldMount()
		isFailed = mount.IsOpen() && mount.IsFailed()
		return nil
	})
	return isFailed
}

// Detach removes the mount from its path and from the registry, whoever uses it. Those users keep the overlay, so call
// SetReadOnly first.
func (l *Layer) Detach() error {
	return l.useMount(func() error {
		if l.mount.IsOpen() {
			l.releaseDeadline()
			if err := l.mount.Detach(); err != nil {
				return err
			}
		}
		l.unregisterOverlay()
		return nil
	})
}

// OpenRoot opens the overlay's root directory, with no submounts below it. It keeps the superblock until it is closed.
func (l *Layer) OpenRoot() (*os.File, error) {
	return l.openRootWith(func() (int, error) {
		root, mount, err := l.mount.OpenRoot()
		if err == nil {
			fd.Close(mount)
		}
		return root, err
	})
}

// OpenAttachedRoot is OpenRoot with the submounts, so the caller must resolve paths with RESOLVE_NO_XDEV.
// It does not wait for the RCU grace period that releasing a private mount takes.
func (l *Layer) OpenAttachedRoot() (*os.File, error) {
	return l.openRootWith(func() (int, error) { return l.mount.OpenAttachedRoot() })
}

func (l *Layer) openRootWith(open func() (int, error)) (root *os.File, err error) {
	err = l.useMount(func() error {
		if err := l.checkMounted(); err != nil {
			return err
		}
		descriptor, err := open()
		if err != nil {
			return fmt.Errorf("open the root of layer %s: %w", l.id, err)
		}
		root = os.NewFile(uintptr(descriptor), l.getSource())
		return nil
	})
	return root, err
}

func (l *Layer) checkOverlayGone() error {
	if !l.mayHaveOverlay {
		return nil
	}
	isAlive, err := l.getUpper().IsAlive()
	if err != nil {
		return err
	}
	l.mayHaveOverlay = isAlive
	if isAlive {
		return errcode.Busy.Errorf(
			"a process or container still uses the detached mount %s; stop it and retry", l.getSource(),
		)
	}
	return nil
}

func retryWhileBusy(ctx context.Context, try func() error) error {
	deadline := time.Now().Add(busyTimeout)
	for interval := busyRetryInterval; ; interval *= 2 {
		err := try()
		if errcode.Classify(err) != errcode.Busy || time.Now().After(deadline) {
			return err
		}
		select {
		case <-time.After(interval):
		case <-ctx.Done():
			return errors.Join(err, ctx.Err())
		}
	}
}
