package layer

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/host/layer/immutable"
	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const (
	// maxAwaitedFileCount is the most files whose flags SetReadOnly waits for.
	maxAwaitedFileCount = 1000
	// SetReadOnly looks at a superblock whose switch waits for a sync, at intervals that double between these two.
	minSuperblockPollInterval = 100 * time.Microsecond
	maxSuperblockPollInterval = 5 * time.Millisecond
	maxSwitchAttemptCount     = 4
	// superblockTimeout is how long an Enforcer waits for the lock of an overlay's superblock, before it uses the
	// flags. A job's sync holds that lock until the data of all layers is written.
	superblockTimeout = 25 * time.Millisecond
	// markerTimeout is how long an Enforcer waits for setFlagMarker, before it flags the open files.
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
// It is idempotent, needs no working lower directory, and also covers an overlay that is detached but still in use.
//
// Without the BPF deadline, chmod, truncate and utimes can succeed after the call for as long as HasUnflaggedFiles.
func (l *Layer) SetReadOnly(ctx context.Context) error {
	return l.useMount(func() error { return l.setReadOnly(ctx) })
}

func (l *Layer) setReadOnly(ctx context.Context) error {
	if l.isReadOnly && l.task != nil && l.isSwitchComplete {
		return nil
	}
	l.setDeadlineReadOnly(true)
	l.endHold() // It would hold the switch's own opens.
	l.stopTask()
	wasReadOnly := l.isReadOnly
	l.isReadOnly = true
	l.isSwitchComplete = false
	// An Enforcer has not probed the kernel, as checkOverlayGone needs, and opens only layers that have an overlay.
	if !l.manager.isExternal && !l.getHeldMount().IsOpen() && l.checkOverlayGone() == nil {
		return nil
	}
	mount, release := l.findOverlay() // Without one, the flags stop the writers.
	defer release()
	if mount.IsOpen() && (mount.IsFailed() || l.setSuperblockReadOnly(mount)) {
		l.isSwitchComplete = true
		return nil
	}
	l.manager.metrics.flagSwitches.Inc()
	if err := l.setFlags(ctx, mount, wasReadOnly); errors.Is(err, errVolumeStopped) {
		return nil
	} else if err != nil {
		return fmt.Errorf("make layer %s read-only: %w", l.id, err)
	}
	l.isSwitchComplete = true
	return nil
}

// setSuperblockReadOnly does not wait for the sync with which the switch ends, because that writes other layers' data
// too.
func (l *Layer) setSuperblockReadOnly(mount *overlay.Mount) (isReadOnly bool) {
	wasRejecting := mount.RejectsWrites() // It may be a read-only bind mount of a writable superblock.
	kept := l.keepOverlay(mount)
	flags := l.getFlagTarget(mount)
	result := make(chan error)
	reported := make(chan bool, 1)
	defer func() { reported <- isReadOnly }()
	// pollCount is odd during RejectsWrites, which is a writer for an instant and can so make the switch fail.
	var pollCount atomic.Int64
	released := make(chan struct{})
	l.switchReleased = released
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
		close(released)
		select {
		case result <- err:
		case wasReported := <-reported:
			if wasReported && err != nil && ctx.Err() == nil {
				l.setFlagsAfterFailedSync(ctx, flags)
			}
		}
	})
	startedAt := time.Now()
	for interval := minSuperblockPollInterval; ; interval = min(2*interval, maxSuperblockPollInterval) {
		if isDone, err := waitForResult(result, interval); isDone {
			return err == nil
		}
		pollCount.Add(1)
		isRejecting := !wasRejecting && mount.RejectsWrites()
		pollCount.Add(1)
		if isRejecting {
			return true
		} else if l.manager.isExternal && time.Since(startedAt) > superblockTimeout {
			return false
		}
	}
}

// waitForResult blocks its thread for a timeout below a millisecond, to which an idle runtime rounds its timers up.
func waitForResult(result <-chan error, timeout time.Duration) (isDone bool, err error) {
	if timeout < time.Millisecond {
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(timeout))), nil) // A signal only shortens the wait.
		timeout = 0
	}
	select {
	case err := <-result:
		return true, err
	case <-time.After(timeout):
		return false, nil
	}
}

// setFlagsAfterFailedSync runs in a task. The kernel accepts writes again if the sync of a superblock's switch fails.
func (l *Layer) setFlagsAfterFailedSync(ctx context.Context, flags immutable.Layer) {
	openErr, err := l.startFlaggingOpenFiles(flags)
	if err == nil {
		_, err = flags.SetDirectories(ctx)
		err = errors.Join(err, l.setEntryFlags(ctx, flags, nil), <-openErr)
	}
	if err != nil && !errors.Is(err, errVolumeStopped) && ctx.Err() == nil {
		l.manager.config.Logger.Error("cannot keep a layer read-only after a failed sync", "layer", l.id, "error", err)
	}
}

// setFlags waits for what costs little per file: opens for writing are rejected, and the open files and the directories
// are flagged. The other files follow in the background, unless they are few or no open can be rejected.
func (l *Layer) setFlags(ctx context.Context, mount *overlay.Mount, wasReadOnly bool) error {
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
		return errors.Join(err, l.setEntryFlags(ctx, flags, kept), <-openErr)
	}
	openFilesDone := make(chan struct{})
	defer close(openFilesDone)
	l.hasUnflaggedFiles.Store(!wasReadOnly && !l.hasKernelDeadline())
	l.startTask(func(ctx context.Context) {
		defer admitWrites()
		defer func() { <-openFilesDone }()
		select {
		case <-openFilesDone:
		case <-time.After(openFilesTimeout):
		}
		failpoint.Pause("flag-large-layer")
		// Setting a file's flag waits for its writeback, which is far cheaper for all files at once.
		err := errors.Join(l.volume.Sync(), l.setEntryFlags(ctx, flags, kept))
		l.hasUnflaggedFiles.Store(false)
		if err != nil && ctx.Err() == nil {
			l.manager.config.Logger.Error("cannot flag every file of a read-only layer", "layer", l.id, "error", err)
			if l.manager.isExternal { // An Enforcer waits for this task, and no other Manager can start meanwhile.
				l.manager.switchErr.Store(&err)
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
// A sync locks the marker's block until the disk has written it, which can follow the data of all layers. So an
// Enforcer flags the open files after markerTimeout: a flag that has to wait holds the inode's lock, which stops its
// writers. A blocked update holds a journal handle, so no later flag is committed before it.
func (l *Layer) startFlaggingOpenFiles(flags immutable.Layer) (result <-chan error, err error) {
	openErr := make(chan error, 1)
	setOpenFiles := func() { openErr <- flags.SetOpenFiles() }
	var isStarted bool
	if l.manager.isExternal {
		early := time.AfterFunc(markerTimeout, setOpenFiles)
		failpoint.Pause("enforcer-before-flag-marker")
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

// keepOverlay returns a reference for a task. Nothing unmounts during Enforcer.SetAllReadOnly, which has little time,
// and no reference keeps the registry's mount from its removal.
func (l *Layer) keepOverlay(mount *overlay.Mount) *overlay.Mount {
	if l.manager.isExternal || mount == l.detached {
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
	if l.isReadOnly {
		if err := l.volume.recordWrites(); err != nil {
			return fmt.Errorf("make layer %s writable: %w", l.id, err)
		}
	}
	l.setDeadlineReadOnly(false) // Clearing the flags writes through the overlay.
	if !l.isReadOnly {
		return nil
	}
	l.stopTask()
	l.isSwitchComplete = false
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
	l.isReadOnly = false
	return nil
}

// IsReadOnly is false only if the layer is mounted and entirely writable. It is right after Open too.
// A crash can leave a switch half done: call SetReadOnly or SetWritable to finish it either way.
func (l *Layer) IsReadOnly() (isReadOnly bool, err error) {
	err = l.useMount(func() error {
		isReadOnly = !l.mount.IsOpen() || l.isReadOnly
		return nil
	})
	return isReadOnly, err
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
