package layer

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/host/layer/capture"
	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/linux/watch"
)

type (
	// Capture is a point-in-time image of a layer's changes.
	Capture = capture.Capture
	// CaptureOptions modify one capture.
	CaptureOptions = capture.Options
	// CapturePolicy decides which names captures leave out.
	CapturePolicy = capture.Policy
)

// Layer is the writable part of one mount. It is safe for concurrent use; in particular, the read-only switch
// does not wait for a capture or an upload. An idle, mounted layer holds two descriptors.
//
// The locks are taken in this order: the tracker's, lifetime, mountMutex, that of usage, recordMutex.
type Layer struct {
	manager *Manager
	id      string
	// The layer is the directory path of volume, which is open as root. imagePath is empty in the shared volume.
	volume          *image
	path, imagePath string
	root            int
	tracker         *capture.Tracker
	// subscription is nil without change notification.
	subscription *watch.Subscription
	usage        usage
	isRestricted atomic.Bool
	deadline     writeDeadline
	linkCheck    linkCheck
	// hasUnflaggedFiles is the result of HasUnflaggedFiles.
	hasUnflaggedFiles atomic.Bool
	// hasOwnOverlay is true once Mount has created an overlay. One that Open has adopted may be older than its entry in
	// the registry.
	hasOwnOverlay atomic.Bool
	// releaseHold ends the latest pause's hold of the overlay. It is idempotent.
	releaseHold atomic.Pointer[func()]

	// lifetime is read-locked by every use of volume and root, and locked to set isClosed.
	lifetime sync.RWMutex
	isClosed bool

	recordMutex sync.Mutex
	record      record

	// mountMutex guards the fields below, and serializes mounting, unmounting and the read-only switch.
	mountMutex sync.Mutex
	mount      *overlay.Mount
	// detached is the registry's mount of an overlay that is not at its path, as after TryDetach or `umount --lazy`.
	detached *overlay.Mount
	// mayHaveOverlay is false if no superblock can exist.
	mayHaveOverlay bool
	// mayHaveUnmarkedFlags is true from an Open that finds no mount until findUnmarkedFlags has run.
	mayHaveUnmarkedFlags bool
	// isReadOnly is true from the start of SetReadOnly to the end of SetWritable, and isSwitchComplete between them.
	isReadOnly, isSwitchComplete bool
	task                         *task
	// switchReleased is closed once the latest switch of the superblock has dropped its reference. It may be nil.
	switchReleased chan struct{}
}

func (l *Layer) isShared() bool { return l.volume == l.manager.shared }

func (l *Layer) newTrackerConfig() capture.Config {
	m := l.manager
	var err error
	l.subscription, err = m.group.Subscribe(l.volume.Root(), l.root)
	if err != nil {
		m.config.Logger.Warn("cannot watch the layer; each checkpoint scans all of it", "layer", l.id, "error", err)
	}
	return capture.Config{
		Root: l.root, Gate: &m.gate, Subscription: l.subscription, Clock: m.features.clock,
		SpoolDirectory: m.getSpoolDirectory(), ReserveSpace: m.allocator.reserveSpoolSpace,
		PrepareSearch: l.prepareSearch,
		SpoolMemory:   m.spoolMemory, MaxNameCount: m.config.InodeCount + extraNameCount,
		StartPause:   l.startPause,
		ObserveScan:  m.metrics.observeScan,
		ObservePause: func(duration time.Duration) { m.metrics.freezeSeconds.Observe(duration.Seconds()) },
	}
}

// ID returns the ID that was given to Create.
func (l *Layer) ID() string { return l.id }

// useVolume calls use unless the layer is closed. Calls must not be nested.
func (l *Layer) useVolume(use func() error) error {
	l.lifetime.RLock()
	defer l.lifetime.RUnlock()
	if l.isClosed {
		return errcode.NotFound.Errorf("layer %s is closed or destroyed", l.id)
	}
	return use()
}

// Capture returns the changes since the last committed capture; see capture.Tracker.Capture.
// It works whether or not the layer is mounted.
func (l *Layer) Capture(ctx context.Context, options CaptureOptions) (*Capture, error) {
	if failpoint.Enabled("verify-hints") {
		if err := l.tracker.VerifyHints(ctx); errors.Is(err, capture.ErrHintsWrong) {
			l.manager.config.Logger.Error("the hints have missed a change", "layer", l.id, "error", err)
			return nil, err
		}
	}
	return l.tracker.Capture(ctx, options)
}

// Reset makes the next capture a full scan, relative to the base. Call it when the head is no longer known to be
// the last committed capture.
func (l *Layer) Reset() { l.tracker.Reset() }

// SetPolicy sets which names captures leave out. Call it after Create or Open, before the first capture.
func (l *Layer) SetPolicy(policy CapturePolicy) { l.tracker.SetPolicy(policy) }

// ChangedSince serves git's fsmonitor hook; see capture.Tracker.ChangedSince.
func (l *Layer) ChangedSince(
	ctx context.Context, token string,
) (paths []string, nextToken string, isKnown bool, err error) {
	return l.tracker.ChangedSince(ctx, token)
}

// ListPaths serves the hook when ChangedSince has no result; see capture.Tracker.ListPaths.
func (l *Layer) ListPaths(ctx context.Context) (paths, mergedDirectories []string, nextToken string, err error) {
	return l.tracker.ListPaths(ctx)
}

// FindBaseFiles returns the present paths of files of the base; see capture.Tracker.FindBaseFiles.
func (l *Layer) FindBaseFiles(ctx context.Context, basePaths []string) ([]string, error) {
	return l.tracker.FindBaseFiles(ctx, basePaths)
}

// Sync makes every completed write durable, together with attempt. It waits for other layers' data too.
// Once the disk has failed a write, Sync fails until the volume is mounted again, or for good if data was lost.
func (l *Layer) Sync(attempt uint64) error { return l.SyncCapture(nil, attempt) }

// SyncCapture is Sync for only the writes that captured holds. It usually writes no other file's data.
// Every committed capture must have been synced.
func (l *Layer) SyncCapture(captured *Capture, attempt uint64) error {
	return l.useVolume(func() error {
		// Before Linux 6.15 the journal goes on after a failed write, and would commit the attempt.
		if err := l.explainFailure(nil); err != nil {
			return err
		}
		if captured != nil {
			if err := captured.RecordMoves(); err != nil {
				return l.explainFailure(fmt.Errorf("record the renames in layer %s: %w", l.id, err))
			}
		}
		// The deliberate bug skips the writeback too, or the next commit of any layer would hide it.
		isSkipped := failpoint.Enabled("skip-layer-sync")
		flush := l.volume.Sync
		// The new attempt starts a transaction after the writeback, whose commit flushes the data too.
		if !isSkipped && captured != nil && attempt > l.SyncedAttempt() && captured.WriteBack() {
			flush = l.volume.Commit
		}
		if err := l.updateRecord(func(stored *record) { stored.Attempt = max(stored.Attempt, attempt) }); err != nil {
			return l.explainFailure(err)
		}
		if isSkipped {
			return nil
		}
		if err := errors.Join(flush(), l.volume.Check()); err != nil {
			return l.explainFailure(fmt.Errorf("sync layer %s: %w", l.id, err))
		}
		return nil
	})
}

// SyncedAttempt returns the highest attempt that was given to Sync and that survived, or 0.
func (l *Layer) SyncedAttempt() uint64 { return l.getRecord().Attempt }

// markClosed waits for all calls, and reports whether it is the first to close the layer.
func (l *Layer) markClosed() bool {
	l.tracker.Close()
	l.lifetime.Lock()
	defer l.lifetime.Unlock()
	wasClosed := l.isClosed
	l.isClosed = true
	if !l.isShared() {
		l.volume.retire()
	}
	return !wasClosed
}

// Close releases the layer's descriptors. Its data stays, and so does its mount.
func (l *Layer) Close() {
	if l.markClosed() {
		if l.mayHaveOverlay {
			l.manager.leftMounted.Store(l.id, nil)
		} else {
			l.recordStop() // closeDescriptors unmounts the image.
		}
		l.closeDescriptors()
		l.manager.setLayer(l.id, nil)
	}
}

func (l *Layer) closeDescriptors() {
	l.stopTask()
	l.subscription.Close()
	l.releaseDeadline()
	l.mount.Close()
	l.detached.Close()
	fd.Close(l.root)
	if !l.isShared() {
		l.volume.close()
	}
}
