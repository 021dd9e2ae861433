package mount

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/host/mount/lifecycle"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/linux/caller"
)

const (
	// sweepInterval is about how long a mount outlives its owner process.
	sweepInterval = time.Second
	// The delay before a failed step is repeated doubles from the first to the last.
	firstRetryDelay  = 100 * time.Millisecond
	maxRecoveryDelay = 4 * time.Second
)

// pendingWarningDelay is for how long a step returns errPending before that is logged.
const pendingWarningDelay = 30 * time.Second

// errPending is the result of a step that waits for something expected.
var errPending = errors.New("the step is pending")

// reconciler carries one record from its creation to its deletion. Package lifecycle has the rules.
type reconciler struct {
	manager *Manager
	id      string
	// stepLock is held during each step, and by the first try of a fork or mount until the overlay is attached.
	stepLock chan struct{}
	// isRunning is true while the reconciler has a goroutine. stageSignal ends that one's delay.
	isRunning   atomic.Bool
	stageSignal chan struct{}
	ownerWatch  caller.ExitWatch

	mutex sync.Mutex
	state reconcilerState
}

type reconcilerState struct {
	stage record.Stage
	// record is nil if it is missing or unreadable, and lease in a recovered stage record.Removed.
	record *record.Mount
	lease  *lease.Lease
	// close is the step lifecycle.Close, and returns the error of the layer's deletion. It is nil if nothing is open.
	close func(ctx context.Context) (layerErr error)
	// These are the fields of lifecycle.Observed.
	hasLayer, isWorkspaceSettled bool
	// isVerified is true once lifecycle.Verify has found the layer saved.
	isVerified bool
	// isUnbuilt is true from the recovery of a request until the end of its step lifecycle.Build.
	isUnbuilt bool
	// isWorkspaceDeleted is the catalog's reply to lifecycle.DeleteWorkspace.
	isWorkspaceDeleted bool
}

func (s reconcilerState) getOwner() *caller.Process {
	if s.record == nil {
		return nil
	}
	return s.record.OwnerProcess
}

// addReconciler returns the reconciler of a record, with its stepLock held.
func (g *Manager) addReconciler(id string, state reconcilerState) *reconciler {
	r := &reconciler{
		manager: g, id: id, state: state, stepLock: make(chan struct{}, 1), stageSignal: make(chan struct{}, 1),
	}
	r.stepLock <- struct{}{}
	g.reconcilers.Store(id, r)
	return r
}

// findReconciler returns nil if mountID has no record.
func (g *Manager) findReconciler(mountID string) *reconciler {
	value, _ := g.reconcilers.Load(mountID)
	r, _ := value.(*reconciler)
	return r
}

func (r *reconciler) lock(ctx context.Context) error {
	select {
	case r.stepLock <- struct{}{}:
		return nil
	case <-ctx.Done():
		return errcode.Unavailable.Errorf("an earlier step of mount %s is still running: %w", r.id, ctx.Err())
	}
}

func (r *reconciler) unlock() { <-r.stepLock }

func (r *reconciler) getState() reconcilerState {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.state
}

func (r *reconciler) update(change func(state *reconcilerState)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change(&r.state)
}

// commitStage makes stage durable. After an error nothing has changed.
// It needs the recordMutex of the Mount if one is open, and otherwise stepLock.
func (r *reconciler) commitStage(stage record.Stage) error {
	if err := r.manager.Records.SetStage(r.id, stage); err != nil {
		return fmt.Errorf("update the record of mount %s: %w", r.id, err)
	}
	r.setStage(stage)
	return nil
}

// commitUnusedEnd is commitStage for a mount that no caller has had, which a failing disk must not keep.
func (r *reconciler) commitUnusedEnd(stage record.Stage) {
	if err := r.commitStage(stage); err != nil {
		r.manager.Logger.Warn("a restart may finish a mount that has failed", "error", err)
		r.setStage(stage)
	}
}

func (r *reconciler) setStage(stage record.Stage) {
	r.update(func(state *reconcilerState) { state.stage = stage })
	sendSignal(r.stageSignal)
}

func (r *reconciler) getNextStep(mayCallService bool) lifecycle.Step {
	g := r.manager
	if g.findReconciler(r.id) != r {
		return lifecycle.Wait
	}
	state := r.getState()
	observed := lifecycle.Observed{
		MayCallService: mayCallService, Claim: g.Leases.GetClaim(r.id),
		IsClosed: state.close == nil, HasLayer: state.hasLayer, IsWorkspaceSettled: state.isWorkspaceSettled,
	}
	if owner := state.getOwner(); owner != nil {
		observed.HasOwnerExited = r.ownerWatch.HasExited(*owner)
	}
	if state.lease != nil {
		leased := state.lease.GetState()
		observed.Lease = leased.Phase
		observed.IsInCatalog = leased.Base != nil
	}
	if m := g.mounts.findByID(r.id); m != nil {
		phase := m.getLifecycle().Phase
		observed.IsUnmounting = phase == lifecycle.Unmounting
		observed.IsKept = phase == lifecycle.Kept
	} else if u := g.findUnrecoveredByID(r.id); u != nil {
		observed.IsUnopened = u.mayRecover
		observed.IsKept = !u.mayRecover
	}
	return lifecycle.GetNextStep(state.stage, observed)
}

// reconcile runs the steps that a call waits for, and leaves the others, and those that fail, to the background.
func (r *reconciler) reconcile(ctx context.Context, c *call.Call, mayCallService bool) error {
	// The last step holds stepLock while it waits for a commit of the layers' journal.
	for r.getNextStep(mayCallService) != lifecycle.DeleteRecord {
		isDone, err := r.runNextStep(ctx, c, func() lifecycle.Step {
			if step := r.getNextStep(mayCallService); !step.IsBackground() {
				return step
			}
			return lifecycle.Wait
		})
		if err != nil {
			r.start(firstRetryDelay)
			return err
		} else if isDone {
			break
		}
	}
	r.start(0)
	return nil
}

func (r *reconciler) runNextStep(
	ctx context.Context, c *call.Call, getStep func() lifecycle.Step,
) (isDone bool, err error) {
	if err := r.lock(ctx); err != nil {
		return false, err
	}
	defer r.unlock()
	step := getStep()
	if step == lifecycle.Wait {
		return true, nil
	}
	return false, r.runStep(ctx, c, step)
}

func (r *reconciler) getBackgroundStep() lifecycle.Step {
	return r.getNextStep(r.manager.Leases.GetStatus().Err == nil)
}

// start runs the steps in a goroutine after delay, unless there is no step, or already a goroutine.
func (r *reconciler) start(delay time.Duration) {
	if r.isRunning.Load() || r.getBackgroundStep() == lifecycle.Wait || !r.isRunning.CompareAndSwap(false, true) {
		return
	}
	r.manager.background.Go(func() {
		r.run(r.manager.lifetime, delay)
		r.isRunning.Store(false)
		if r.manager.lifetime.Err() == nil {
			r.start(0) // A start since the last step has found isRunning set.
		}
	})
}

func (r *reconciler) run(ctx context.Context, delay time.Duration) {
	var lastWarning string
	startTime := time.Now()
	for ctx.Err() == nil {
		select {
		case <-time.After(delay):
		case <-r.stageSignal:
		case <-ctx.Done():
			return
		}
		isDone, err := r.runBackgroundStep(ctx)
		if isDone {
			return
		} else if err == nil {
			delay = 0
			continue
		}
		delay = min(max(2*delay, firstRetryDelay), maxRecoveryDelay)
		isExpected := errors.Is(err, errPending) && time.Since(startTime) < pendingWarningDelay
		if !isExpected && err.Error() != lastWarning && ctx.Err() == nil {
			lastWarning = err.Error()
			r.manager.Logger.Warn("a step of a mount has failed, and is repeated", "mount_id", r.id, "error", err)
		}
	}
}

// runBackgroundStep lets the first check of a layer run at once. A repeated one waits for a slot, which also covers the
// layer's deletion, because a store outage can leave thousands of layers that all repeat their checks.
func (r *reconciler) runBackgroundStep(ctx context.Context) (isDone bool, err error) {
	c := call.New(caller.Identity{})
	m := r.manager.mounts.findByID(r.id)
	if m == nil || r.getBackgroundStep() != lifecycle.Verify || m.lastCopy.IsPresumedSaved() {
		return r.runNextStep(ctx, c, r.getBackgroundStep)
	}
	select {
	case r.manager.repeatedChecks <- struct{}{}:
		defer func() { <-r.manager.repeatedChecks }()
	case <-r.stageSignal:
		return false, nil
	case <-ctx.Done():
		return true, nil
	}
	isDone, err = r.runNextStep(ctx, c, r.getBackgroundStep)
	if err == nil && r.getBackgroundStep() == lifecycle.Close {
		return r.runNextStep(ctx, c, r.getBackgroundStep)
	}
	return isDone, err
}

// ReportLeaseChange reports that the state of some leases may have changed.
func (g *Manager) ReportLeaseChange() {
	g.SignalEnforcer()
	sendSignal(g.sweepSignal)
}

// runSweeps starts each reconciler for which an observation has changed, such as the exit of an owner process.
func (g *Manager) runSweeps(ctx context.Context) {
	for ticks := time.Tick(sweepInterval); ctx.Err() == nil; {
		for _, value := range g.reconcilers.Range {
			value.(*reconciler).start(0)
		}
		select {
		case <-ticks:
		case <-g.sweepSignal:
		case <-ctx.Done():
		}
	}
}

func sendSignal(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
