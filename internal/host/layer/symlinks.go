package layer

import (
	"context"
	"errors"
	"time"

	"github.com/nuvola-labs/tine/internal/host/layer/immutable"
	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// These bound the delay between the evictions for a symlink that a process keeps open.
const (
	minEvictionDelay = 10 * time.Millisecond
	maxEvictionDelay = 4 * time.Second
)

// setEntryFlags flags the files and symlinks of a layer whose directories are flagged. mount may be nil.
//
// The BPF deadline makes the symlinks' flag needless. That flag also outlasts SetWritable for a symlink that is in use.
func (l *Layer) setEntryFlags(ctx context.Context, flags immutable.Layer, mount *overlay.Mount) error {
	if l.hasKernelDeadline() {
		return flags.SetFiles(ctx)
	}
	fileErr := make(chan error, 1)
	go func() { fileErr <- flags.SetFiles(ctx) }() // It waits for every running write.
	hasSymlinks, err := flags.SetSymlinks(ctx)
	if hasSymlinks && mount.IsOpen() {
		_ = mount.EvictInodes() // It fails for a mount that is a subdirectory's, or on a volume that has stopped.
	}
	return errors.Join(<-fileErr, err)
}

// clearSymlinkFlags needs mountMutex. isComplete is false while a process holds an immutable symlink, as with O_PATH.
// The eviction is then repeated in the background.
func (l *Layer) clearSymlinkFlags(ctx context.Context) (isComplete bool, err error) {
	hasSymlinks, err := l.getFlagTarget(l.mount).ClearSymlinks(ctx)
	if err != nil || !hasSymlinks || !l.mount.IsOpen() {
		return err == nil, err
	}
	kept := l.mount.Keep()
	defer kept.Close()
	if l.evictSymlinks(ctx, kept) {
		return true, nil
	}
	l.manager.background.Go(l.runSymlinkEvictions)
	return false, nil
}

// evictSymlinks reports whether mount has no immutable symlink left. mount is a result of Keep, which cannot be cloned
// again before Linux 6.15.
func (l *Layer) evictSymlinks(ctx context.Context, mount *overlay.Mount) bool {
	root, err := mount.OpenAttachedRoot()
	if err != nil {
		return false
	}
	defer fd.Close(root)
	return mount.EvictInodes() == nil && !l.getFlagTarget(mount).HasImmutableSymlink(ctx, root)
}

// runSymlinkEvictions returns once no immutable symlink is left, or the layer is read-only, unmounted or closed.
// It searches without mountMutex, because a lookup can wait for the store.
func (l *Layer) runSymlinkEvictions() {
	ctx := l.manager.lifetime
	for delay, isDone := minEvictionDelay, false; !isDone; delay = min(2*delay, maxEvictionDelay) {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return
		}
		var kept *overlay.Mount
		_ = l.useMount(func() error { // A closed layer has no overlay.
			if !l.isReadOnly && l.mount.IsOpen() {
				kept = l.mount.Keep()
			}
			return nil
		})
		isDone = !kept.IsOpen()
		if !isDone {
			_ = l.useVolume(func() error { // The next turn ends for a closed layer.
				isDone = l.evictSymlinks(ctx, kept)
				return nil
			})
			kept.Close()
		}
	}
}
