package mount

import (
	"context"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/readstat"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/git/gitmount"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/layer"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/host/mount/lastcopy"
	"github.com/nuvola-labs/tine/internal/host/mount/lifecycle"
	"github.com/nuvola-labs/tine/internal/host/mount/placeholder"
	"github.com/nuvola-labs/tine/internal/host/mount/restorer"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/host/restore/view"
	"github.com/nuvola-labs/tine/internal/snapshot/exclude"
)

// Mount ties a layer to its lease and its record. Package lifecycle has its states.
//
// The lock order is that of the fields: operationLock, layerUsers, accessMutex, baselineMutex, recordMutex, stateMutex.
// The grace deadline needs only accessMutex and stateMutex, and a status only those after operationLock, so neither
// waits for the network.
type Mount struct {
	manager    *Manager
	reconciler *reconciler
	// record is constant, except for the fields of the restorer, which operationLock guards, and Runner, whose change
	// needs stateMutex too.
	record    *record.Mount
	base      *tree.Entry
	excluded  *exclude.Policy
	views     *view.Set
	lowerPath string
	lease     checkpoint.Lease
	layer     Layer
	git       *gitmount.Monitor
	openedAt  time.Time
	// getRestorer may be called once the mount has its layer and its lease.
	getRestorer func() *restorer.Restorer
	// isOpening is true until the call that made the mount returns. That call runs the replays, to report their result.
	isOpening atomic.Bool
	// openDuration is the time.Duration of the call that made the mount, or 0 if another worker ran that.
	openDuration atomic.Int64
	// reads counts since openedAt.
	reads readstat.Meter
	// lifetime ends once the mount is removed or the worker stops, which cancels every call that uses it.
	lifetime context.Context // It scopes those calls.
	cancel   context.CancelFunc
	// isEnforcing is true while the enforcer has a goroutine for the mount.
	isEnforcing atomic.Bool
	copyRemover copyRemover
	// recopy is nil unless the mount is recovered, and has been built on an incomplete checkpoint.
	recopy *stagedRecopy
	// linkLoad gets the result of the goroutine of loadLinks, and is nil without one.
	linkLoad chan error
	// hasJobEnded is true once the runner has asked for the mount's removal.
	hasJobEnded atomic.Bool
	// databaseGap is the cause that reportDatabaseGap has recorded, or nil.
	databaseGap atomic.Pointer[string]
	// keptCause is what the scan of the unmounted layer has found, or nil before lifecycle.Kept.
	keptCause atomic.Pointer[string]

	// operationLock serializes checkpoint, restore, rescue, unmount and deletion.
	operationLock chan struct{}
	// lockHolder is the call that holds operationLock, if any. Other calls wait for as long as it makes progress.
	lockHolder atomic.Pointer[call.Call]
	// stopServices ends autosave and the control socket, and is nil while they are stopped.
	stopServices func()
	// isSocketServed is true while stopServices closes a control socket.
	isSocketServed bool
	// hasPath is true until the mount's path and control socket are given up.
	hasPath bool
	// hasCorruptSave is true if a checkpoint has failed with errcode.Corrupt since the last one that succeeded.
	hasCorruptSave bool
	// lastCopy needs operationLock, or in the phase lifecycle.Unmounted belongs to the reconciler.
	lastCopy lastcopy.Guard
	// beneath is the directory that the overlay covers, or nil if it has not been opened.
	beneath *os.File

	// layerUsers is read-locked by each status, whose capture must be closed before the layer is destroyed.
	layerUsers sync.RWMutex

	// accessMutex serializes every attach, detach and switch, together with the event that reports it.
	accessMutex sync.Mutex
	placeholder placeholder.Placeholder

	// baselineMutex keeps baseline in step with the layer for a concurrent status.
	baselineMutex sync.RWMutex
	// baseline is the checkpoint that the layer's last committed capture was published as.
	baseline *controlv1.Checkpoint

	// recordMutex serializes changes of the record's stage, together with their events, and of savedHead.
	recordMutex sync.Mutex
	savedHead   record.Head

	// stateMutex is never held during I/O.
	stateMutex sync.Mutex
	state      lifecycle.State
	// problem is why the last switch failed.
	problem string
}

// newMount attaches the base. The caller sets the lease and the layer, or calls abandon.
func (g *Manager) newMount(r *reconciler, saved *record.Mount) (*Mount, error) {
	m := &Mount{
		manager: g, reconciler: r, record: saved, baseline: saved.Base.Checkpoint, openedAt: time.Now(),
		operationLock: make(chan struct{}, 1), hasPath: true,
	}
	var err error
	m.base, err = checkpoint.DecodeRoot(saved.Base.Checkpoint)
	if err != nil {
		return nil, err
	}
	m.excluded, err = exclude.Compile(saved.ExcludePatterns)
	if err != nil {
		return nil, err
	}
	m.views, err = g.Records.GetViews().OpenSet(saved.ID)
	if err != nil {
		return nil, err
	}
	m.lowerPath, err = g.Lower.Attach(*m.base, saved.Owner.UID, saved.Owner.GID)
	if err != nil {
		return nil, err
	}
	m.lifetime, m.cancel = context.WithCancel(g.lifetime)
	context.AfterFunc(m.lifetime, g.Lower.AddMeter(&m.reads, m.getReadTag(), *m.base, saved.Owner.UID, saved.Owner.GID))
	return m, nil
}

// abandon undoes newMount.
func (m *Mount) abandon() error {
	m.cancel()
	return m.manager.Lower.Detach(m.lowerPath)
}

func (m *Mount) createLayer(ctx context.Context) (Layer, error) {
	return m.manager.Layers.Create(ctx, m.record.ID, layer.CreateOptions{
		MaxBytes: m.record.MaxBytes, UID: m.record.Owner.UID, GID: m.record.Owner.GID,
		RootMode: m.base.Mode, RootModTime: m.base.ModTime.Time(),
	})
}

func (m *Mount) setLayer(opened Layer) {
	m.layer = opened
	opened.SetPolicy(m.getCapturePolicy())
	opened.SetRestoring(m.record.Restore != nil)
	m.git = m.newGitMonitor()
	m.lastCopy.Config = lastcopy.Config{
		Layer: opened, Base: m.record.Base.Checkpoint, BaseRoot: m.base, IsReadOnly: m.record.IsReadOnly,
		GetLeaseState: func() lease.State { return m.lease.GetState() }, Catalog: m.manager.Catalog.Control,
		Reader: m.manager.Reader, Checker: m.manager.LossChecker, ProbeStore: m.manager.ProbeStore,
	}
	m.getRestorer = sync.OnceValue(m.newRestorer)
}

func (m *Mount) getName() string { return m.record.Base.GetWorkspace() }

func (m *Mount) getLifecycle() lifecycle.State {
	m.stateMutex.Lock()
	defer m.stateMutex.Unlock()
	return m.state
}

// apply reports whether event was valid.
func (m *Mount) apply(event lifecycle.Event) (isValid bool) {
	m.stateMutex.Lock()
	defer m.stateMutex.Unlock()
	m.state, isValid = m.state.Apply(event)
	return isValid
}

// commitStage makes event durable as stage, and then applies it. After an error nothing has changed.
func (m *Mount) commitStage(stage record.Stage, event lifecycle.Event) error {
	m.recordMutex.Lock()
	defer m.recordMutex.Unlock()
	return m.commitStageLocked(stage, event)
}

// commitStageLocked is commitStage for a caller that holds recordMutex.
func (m *Mount) commitStageLocked(stage record.Stage, event lifecycle.Event) error {
	if _, isValid := m.getLifecycle().Apply(event); !isValid {
		return m.newRemovedError()
	}
	if err := m.reconciler.commitStage(stage); err != nil {
		return err
	}
	m.apply(event)
	if stage.IsEnded() {
		m.cancel() // Every operation and step then ends promptly.
	}
	return nil
}

func (m *Mount) getState() string { return m.getLifecycle().Describe(m.lease.GetState().Phase) }

func (m *Mount) newRemovedError() error {
	return errcode.NotFound.Errorf("workspace %q has been unmounted", m.getName())
}

// withLifetime returns a context that also ends when the mount is removed.
func (m *Mount) withLifetime(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(m.lifetime, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

// runShared runs an operation that only reads the layer, beside any other.
func (m *Mount) runShared(ctx context.Context, operation func(ctx context.Context) error) (err error) {
	ctx, cancel := m.withLifetime(ctx)
	defer cancel()
	m.layerUsers.RLock()
	defer m.layerUsers.RUnlock()
	if m.getLifecycle().IsListed() {
		err = operation(ctx)
	}
	if !m.getLifecycle().IsListed() {
		return m.newRemovedError()
	}
	return err
}

func (m *Mount) unlock() { <-m.operationLock }

// runLocked runs operation with operationLock held, unless the mount is gone by then. A discard cancels it.
func (m *Mount) runLocked(ctx context.Context, c *call.Call, operation func(ctx context.Context) error) error {
	ctx, cancel := m.withLifetime(ctx)
	defer cancel()
	waitCtx, cancelWait := c.WithSharedProgress(ctx, func() uint64 {
		if holder := m.lockHolder.Load(); holder != nil && holder != c {
			return uint64(holder.ItemCount.Load() + holder.ByteCount.Load())
		}
		return 0
	})
	defer cancelWait()
	var err error
	endWait := c.Steps.Start("lock")
	select {
	case m.operationLock <- struct{}{}:
		defer m.unlock()
		endWait()
		cancelWait()
		m.lockHolder.Store(c)
		defer m.lockHolder.Store(nil)
		if !m.getLifecycle().IsListed() {
			return m.newRemovedError()
		}
		err = operation(ctx)
	case <-waitCtx.Done():
		endWait()
		err = errcode.Unavailable.Errorf(
			"another operation on workspace %q is still running; retry when it has ended", m.getName())
	}
	if errcode.Classify(err) == errcode.Unavailable && !m.getLifecycle().IsListed() {
		return m.newRemovedError()
	}
	return err
}

// layerCommitDelay is well past ext4's commit interval of 5 s, after which a new layer is durable without a flush.
const layerCommitDelay = time.Minute

// saveHead records the lease's state for a restart during an outage, and whether the layer is durable by now.
func (m *Mount) saveHead() {
	state := m.lease.GetState()
	m.saveHeadWith(time.Since(m.openedAt) > layerCommitDelay || !checkpoint.IsSame(state.Head, state.Base))
}

func (m *Mount) saveHeadWith(isLayerDurable bool) {
	m.recordMutex.Lock()
	defer m.recordMutex.Unlock()
	state := m.lease.GetState()
	saved := m.savedHead
	head := record.Head{
		Checkpoint: record.Checkpoint{Checkpoint: state.Head}, LostReason: state.Reason, Epoch: state.Epoch,
		IsLayerDurable: isLayerDurable || saved.IsLayerDurable,
	}
	isCurrent := checkpoint.IsSame(state.Head, saved.Checkpoint.Checkpoint) && head.LostReason == saved.LostReason &&
		head.IsLayerDurable == saved.IsLayerDurable && head.Epoch == max(saved.Epoch, m.record.Epoch)
	if isCurrent || m.getLifecycle().Phase == lifecycle.Removed {
		return
	}
	m.savedHead = head
	if err := m.manager.Records.SaveHead(m.record.ID, head); err != nil {
		m.manager.Logger.Warn("after a restart, status may list saved changes as unsaved",
			"workspace", m.getName(), "error", err)
	}
}

// Info describes a mount.
type Info struct {
	// ID is empty for a fork that was not mounted.
	ID string
	// Name is the workspace's, or the mount's id if the mount is unrecovered and its record is unreadable.
	Name string
	Path string
	// JobPath is where the job sees Path.
	JobPath string
	State   string
	// IsSuspended is true for a read_only mount that only waits for its lease's confirmation, or for a switch.
	IsSuspended bool
	Head        *controlv1.Checkpoint
	// Epoch is the lease's, which may be later than that of Head.
	Epoch   uint64
	Options *controlv1.WorkspaceOptions
	// Origin is nil if the mount has no readable record.
	Origin *Origin
}

// Origin says when a mount was made, and for whom.
type Origin struct {
	// CreatedAt is zero if it is unknown, and OwnerProcessID if the mount has no owner process.
	CreatedAt      time.Time
	OwnerUID       uint32
	OwnerProcessID uint32
	// These are the mount's options, as in record.Mount.
	MaxBytes       int64
	Autosave       time.Duration
	JobPath        string
	NoStaging      bool
	CopyUpPatterns []string
}

func newOrigin(saved *record.Mount) *Origin {
	if saved == nil {
		return nil
	}
	origin := &Origin{
		CreatedAt: saved.CreatedAt, OwnerUID: saved.Owner.UID,
		MaxBytes: saved.MaxBytes, Autosave: saved.Autosave, JobPath: saved.JobPath, NoStaging: saved.NoStaging,
		CopyUpPatterns: saved.CopyUpPatterns,
	}
	if saved.OwnerProcess != nil {
		origin.OwnerProcessID = uint32(saved.OwnerProcess.ID)
	}
	return origin
}

func (m *Mount) describe() Info {
	state := m.lease.GetState()
	info := Info{Name: m.getName(), State: m.getState(), Head: state.Head, Epoch: state.Epoch, Options: state.Options}
	if m.layer.HasUnflaggedFiles() { // The other states promise that no change succeeds.
		info.State = stateWritable
	}
	info.IsSuspended = info.State == stateReadOnly && !m.record.IsReadOnly && m.layer.CheckVolume() == nil &&
		m.getProblem() == ""
	info.ID = m.record.ID
	info.Origin = newOrigin(m.record)
	if m.getLifecycle().Phase != lifecycle.Kept {
		info.Path = m.record.Path
		info.JobPath = m.record.GetJobPath()
	}
	return info
}
