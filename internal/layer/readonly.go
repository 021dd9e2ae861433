package layer

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/failpoint"
	"github.com/nuvola-labs/tine/internal/fd"
	"github.com/nuvola-labs/tine/internal/layer/immutable"
	"github.com/nuvola-labs/tine/internal/layer/overlay"
	"github.com/nuvola-labs/tine/internal/processors"
)

const (
	// The costs in EstimateReadOnlyDuration, with slack over those on an overloaded machine.
	switchBaseCost          = 20 * time.Millisecond
	switchCostPerInode      = 30 * time.Microsecond
	writebackBytesPerSecond = 25 << 20
	// maxAwaitedFileCount is the most files whose flags SetReadOnly waits for.
	maxAwaitedFileCount = 1000
	// superblockPollInterval is how often SetReadOnly looks at a superblock whose switch waits for a sync.
	superblockPollInterval = 5 * time.Millisecond
	maxSwitchAttemptCount  = 3
	// superblockTimeout is how long a Sealer waits for the lock of an overlay's superblock, before it uses the flags.
	// A job's sync holds that lock until the data of all layers is written.
	superblockTimeout = 25 * time.Millisecond
	// markerTimeout is how long a Sealer waits for setFlagMarker, before it flags the open files.
	markerTimeout = 25 * time.Millisecond
	// openFilesTimeout is how long the other files of a large layer wait for the open ones, which a write can block.
	openFilesTimeout = 500 * time.Millisecond
)

var errVolumeStopped = errors.New("ext4 has stopped, and rejects every change")

// task is the background part of a read-only switch, or a restriction. A layer has at most one, which must not take
// mountMutex.
type task struct {
	cancel context.CancelFunc
	done   chan struct{}
}

// startTask needs mountMutex. It does not wait for the previous task, which ends as a part of the new one.
func (l *Layer) startTask(run func(context.Context)) {
	previous := l.task
	if previous != nil {
		previous.cancel()
	}
	ctx, cancel := context.WithCancel(context.Background())
	started := &task{cancel, make(chan struct{})}
	l.task = started
	go func() {
		defer close(started.done)
		run(ctx)
		if previous != nil {
			<-previous.done
		}
	}()
}

// stopTask needs mountMutex, or a closed layer.
func (l *Layer) stopTask() {
	if l.task != nil {
		l.task.cancel()
		<-l.task.done
		l.task = nil
	}
}

// SetReadOnly stops all writes, also those through open descriptors and in other mount namespaces. They fail with
// EROFS or EPERM, and a store through a mapping gets SIGBUS, unless the file is only shared memory.
// It is idempotent, needs no working lower directory, and also seals an overlay that is detached but still in use.
//
// With a file open for writing in a large layer, chmod, truncate and utimes can succeed for a while after the call.
func (l *Layer) SetReadOnly(ctx context.Context) error {
	return l.useMount(func() error { return l.setReadOnly(ctx) })
}

func (l *Layer) setReadOnly(ctx context.Context) error {
	if l.isSealed && l.task != nil && l.isSealComplete {
		return nil
	}
	l.setDeadlineSealed(true)
	l.endHold() // It would hold the switch's own opens.
	l.stopTask()
	l.isSealed = true
	l.isSealComplete = false
	// A Sealer has not probed the kernel, as checkOverlayGone needs, and opens only layers that have an overlay.
	if !l.manager.isSealing && !l.mount.IsOpen() && !l.detached.IsOpen() && l.checkOverlayGone() == nil {
		return nil
	}
	mount, release := l.findOverlay() // Without one, the flags stop the writers.
	defer release()
	if mount.IsOpen() && (mount.IsFailed() || l.sealSuperblock(mount)) {
		l.isSealComplete = true
		return nil
	}
	l.manager.metrics.flagSwitches.Inc()
	if err := l.setFlags(ctx, mount); errors.Is(err, errVolumeStopped) {
		return nil
	} else if err != nil {
		return fmt.Errorf("make layer %s read-only: %w", l.id, err)
	}
	l.isSealComplete = true
	return nil
}

// sealSuperblock does not wait for the sync with which the switch ends, because that writes other layers' data too.
func (l *Layer) sealSuperblock(mount *overlay.Mount) (isSealed bool) {
	wasRejecting := mount.RejectsWrites() // It may be a read-only bind mount of a writable superblock.
	kept := l.keepOverlay(mount)
	flags := l.getFlagTarget(mount)
	result := make(chan error)
	reported := make(chan bool, 1)
	defer func() { reported <- isSealed }()
	// pollCount is odd during RejectsWrites, which is a writer for an instant and can so make the switch fail.
	var pollCount atomic.Int64
	l.startTask(func(ctx context.Context) {
		var err error
		for range maxSwitchAttemptCount {
			startCount := pollCount.Load()
			err = kept.SetReadOnly(true)
			if !errors.Is(err, unix.EBUSY) || startCount%2 == 0 && pollCount.Load() == startCount {
				break
			}
			for pollCount.Load()%2 == 1 {
				time.Sleep(time.Millisecond)
			}
		}
		kept.Close()
		select {
		case result <- err:
		case wasSealed := <-reported:
			if wasSealed && err != nil && ctx.Err() == nil {
				l.setFlagsAfterFailedSync(ctx, flags)
			}
		}
	})
	for startedAt := time.Now(); ; {
		select {
		case err := <-result:
			return err == nil
		case <-time.After(superblockPollInterval):
			pollCount.Add(1)
			isRejecting := !wasRejecting && mount.RejectsWrites()
			pollCount.Add(1)
			if isRejecting {
				return true
			} else if l.manager.isSealing && time.Since(startedAt) > superblockTimeout {
				return false
			}
		}
	}
}

// setFlagsAfterFailedSync runs in a task. The kernel accepts writes again if the sync of a superblock's switch fails.
func (l *Layer) setFlagsAfterFailedSync(ctx context.Context, flags immutable.Layer) {
	openErr, err := l.startFlaggingOpenFiles(flags)
	if err == nil {
		_, err = flags.SetDirectories(ctx)
		err = errors.Join(err, setEntryFlags(ctx, flags, nil), <-openErr)
	}
	if err != nil && !errors.Is(err, errVolumeStopped) && ctx.Err() == nil {
		l.manager.config.Logger.Error("cannot keep a layer read-only after a failed sync", "layer", l.id, "error", err)
	}
}

// setFlags waits for what costs little per file: opens for writing are rejected, and the open files and the directories
// are flagged. The other files follow in the background, unless they are few or no open can be rejected.
func (l *Layer) setFlags(ctx context.Context, mount *overlay.Mount) error {
	defer l.volume.freezer.Suspend()()
	flags := l.getFlagTarget(mount)
	admitWrites := func() {}
	var isRejecting bool
	var creations creationFilter
	var kept *overlay.Mount
	if mount.IsOpen() {
		kept = l.keepOverlay(mount)
		var stop func()
		stop, isRejecting = l.manager.gate.RejectWrites(kept.GetDescriptor(), creations.getErrno)
		admitWrites = func() {
			stop()
			kept.Close()
		}
	}
	openErr, err := l.startFlaggingOpenFiles(flags)
	if err != nil {
		admitWrites()
		return err
	}
	fileCount, err := flags.SetDirectories(ctx)
	hasAdmitted := creations.startRejecting()
	if err != nil || fileCount <= maxAwaitedFileCount || flags.Subscription == nil || flags.Device == 0 ||
		!isRejecting {
		defer l.startTask(func(context.Context) { admitWrites() })
		return errors.Join(err, setEntryFlags(ctx, flags, kept), <-openErr)
	}
	openFilesDone := make(chan struct{})
	defer close(openFilesDone)
	l.startTask(func(ctx context.Context) {
		defer admitWrites()
		defer func() { <-openFilesDone }()
		select {
		case <-openFilesDone:
		case <-time.After(openFilesTimeout):
		}
		// Setting a file's flag waits for its writeback, which is far cheaper for all files at once.
		if err := errors.Join(l.volume.Sync(), setEntryFlags(ctx, flags, kept)); err != nil && ctx.Err() == nil {
			l.manager.config.Logger.Error("cannot flag every file of a read-only layer", "layer", l.id, "error", err)
			if l.manager.isSealing { // A Sealer waits for this task, and no other Manager can start meanwhile.
				l.manager.sealErr.Store(&err)
				return
			}
			<-ctx.Done() // The gate goes on rejecting opens.
		}
	})
	err = <-openErr
	if hasAdmitted {
		err = errors.Join(err, flags.SetOpenFiles())
	}
	return err
}

// startFlaggingOpenFiles returns once the record or the marker says that flags may exist.
//
// A sync locks the marker's block until the disk has written it, which can follow the data of all layers. So a Sealer
// flags the open files after markerTimeout: a flag that has to wait holds the inode's lock, which stops its writers.
// A blocked update holds a journal handle, so no later flag is committed before it.
func (l *Layer) startFlaggingOpenFiles(flags immutable.Layer) (result <-chan error, err error) {
	openErr := make(chan error, 1)
	setOpenFiles := func() { openErr <- flags.SetOpenFiles() }
	var isStarted bool
	if l.manager.isSealing {
		early := time.AfterFunc(markerTimeout, setOpenFiles)
		failpoint.Pause("seal-before-flag-marker")
		err = setFlagMarker(l.root, true)
		isStarted = !early.Stop()
	} else {
		err = l.updateRecord(func(stored *record) { stored.HasFlags = true })
	}
	if err == nil {
		failpoint.Reach("layer-set-flags")
		if !isStarted {
			go setOpenFiles()
		}
		return openErr, nil
	}
	if isStarted {
		<-openErr
	}
	if errors.Is(err, unix.EROFS) || errors.Is(err, unix.EIO) {
		return nil, errVolumeStopped
	}
	return nil, err
}

// keepOverlay returns a reference for a task. Nothing unmounts during Sealer.Seal, which has little time.
func (l *Layer) keepOverlay(mount *overlay.Mount) *overlay.Mount {
	if l.manager.isSealing {
		return mount.Duplicate()
	}
	return mount.Keep()
}

func (l *Layer) getFlagTarget(mount *overlay.Mount) immutable.Layer {
	target := immutable.Layer{Root: l.root, Subscription: l.subscription, ChangeFlags: l.changeFlags}
	if mount.IsOpen() {
		target.Device = uint64(mount.GetSuperblock())
	}
	return target
}

// SetWritable reverses SetReadOnly, or a read-only Mount. Descriptors that were open for writing work again.
func (l *Layer) SetWritable(ctx context.Context) error {
	return l.useMount(func() error { return l.setWritable(ctx) })
}

func (l *Layer) setWritable(ctx context.Context) error {
	if err := l.checkMounted(); err != nil {
		return err
	}
	l.setDeadlineSealed(false) // Clearing the flags writes through the overlay.
	if !l.isSealed {
		return nil
	}
	l.stopTask()
	l.isSealComplete = false
	isReadOnly, err := l.mount.IsReadOnly()
	if err == nil && isReadOnly {
		err = l.mount.SetReadOnly(false)
	}
	if err == nil {
		err = l.clearFlags(ctx)
	}
	if err != nil {
		return fmt.Errorf("make layer %s writable: %w", l.id, err)
	}
	l.isSealed = false
	return nil
}

// IsReadOnly is false only if the layer is mounted and entirely writable. It is right after Open too.
// A crash can leave a switch half done: call SetReadOnly or SetWritable to finish it either way.
func (l *Layer) IsReadOnly() (isReadOnly bool, err error) {
	err = l.useMount(func() error {
		isReadOnly = !l.mount.IsOpen() || l.isSealed
		return nil
	})
	return isReadOnly, err
}

// EstimateReadOnlyDuration returns a generous estimate of how long SetReadOnly would take now. A layer of the shared
// volume is charged for all of it, but no more than its share if the layers outnumber the processors.
func (l *Layer) EstimateReadOnlyDuration() time.Duration {
	var cost time.Duration
	_ = l.useVolume(func() error { // A closed layer has only the base cost.
		cost = time.Duration(l.volume.GetSpace().InodeCount)*switchCostPerInode +
			time.Duration(float64(l.volume.GetDirtyBytes())/writebackBytesPerSecond*float64(time.Second))
		return nil
	})
	if l.isShared() {
		cost /= time.Duration(max(l.manager.getLayerCount()/processors.GetParallelism(), 1))
	}
	return switchBaseCost + cost
}

func (l *Layer) clearFlags(ctx context.Context) error {
	if !l.getRecord().HasFlags && !hasFlagMarker(l.root) {
		return nil
	}
	overlayRoot := -1
	if l.mount.IsOpen() {
		// This fails on a dead lower filesystem or a mount that somebody else detached, where no job can go on.
		if root, mount, err := l.mount.OpenRoot(); err == nil {
			defer fd.Close(mount)
			defer fd.Close(root)
			overlayRoot = root
		}
	}
	if err := l.getFlagTarget(l.mount).Clear(ctx, overlayRoot); err != nil {
		return err
	}
	if isComplete, err := l.clearSymlinkFlags(ctx); !isComplete {
		return err
	}
	return errors.Join(l.updateRecord(func(stored *record) { stored.HasFlags = false }), setFlagMarker(l.root, false))
}
