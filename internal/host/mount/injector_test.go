package mount

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/layer"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

var errInjected = errors.New("injected failure")

// injector records the steps of an operation, and fails one of them. A step is "NAME#N", the Nth call of NAME.
type injector struct {
	mutex   sync.Mutex
	counts  map[string]int
	steps   []string
	failing string
	// cause, if set, is wrapped in the injected error.
	cause error
	// hooks maps a step to a function that runs before it.
	hooks sync.Map
	// hasLostData makes every layer report a failed write of the disk.
	hasLostData atomic.Bool
	// shouldFailExtraSpace makes the next WithExtraSpace fail, which clears it. A restore then changes no file.
	shouldFailExtraSpace atomic.Bool
	// extraSpaceSkipCount is the number of calls that succeed before that one.
	extraSpaceSkipCount atomic.Int64
	// hasCrashed makes every step fail, so the worker has no more effect.
	hasCrashed atomic.Bool
	// independentCaptureCount counts the captures that make their caller read a whole layer.
	independentCaptureCount atomic.Int64
}

// start begins a recording in which the step failing, if any, fails.
func (i *injector) start(failing string) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.counts = map[string]int{}
	i.steps = nil
	i.failing = failing
}

func (i *injector) stop() (steps []string) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.counts = nil
	return i.steps
}

func (i *injector) setHook(step string, hook func()) { i.hooks.Store(step, hook) }

func (i *injector) reach(name string) error {
	step, isFailing := i.addStep(name)
	if hook, exists := i.hooks.Load(step); exists {
		hook.(func())()
	}
	if isFailing || i.hasCrashed.Load() {
		return errors.Join(errInjected, i.cause)
	}
	return nil
}

func (i *injector) addStep(name string) (step string, isFailing bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.counts == nil {
		return "", false
	}
	i.counts[name]++
	step = fmt.Sprintf("%s#%d", name, i.counts[name])
	i.steps = append(i.steps, step)
	return step, step == i.failing
}

func (i *injector) run(name string, step func() error) error {
	if err := i.reach(name); err != nil {
		return err
	}
	return step()
}

func runStep[Result any](i *injector, name string, step func() (Result, error)) (result Result, err error) {
	if err := i.reach(name); err != nil {
		return result, err
	}
	return step()
}

// runCommit has two steps: a request that is lost, and a reply that is lost after the commit.
func runCommit[Request, Response any](
	ctx context.Context, i *injector, name string, send func(context.Context, Request) (*Response, error),
	request Request,
) (*Response, error) {
	if err := i.reach(name); err != nil {
		return nil, errcode.Unavailable.Errorf("%w", err)
	}
	response, err := send(ctx, request)
	if err := i.reach(name + "Reply"); err != nil {
		return nil, errcode.OutcomeUnknown.Errorf("%w", err)
	}
	return response, err
}

type faultyService struct {
	lease.Service
	*injector
}

func (s faultyService) Reconcile(
	ctx context.Context, r *controlv1.ReconcileRequest,
) (*controlv1.ReconcileResponse, error) {
	if s.hasCrashed.Load() {
		return nil, errInjected
	}
	return s.Service.Reconcile(ctx, r)
}

func (s faultyService) Fork(ctx context.Context, r *controlv1.ForkRequest) (*controlv1.ForkResponse, error) {
	return runCommit(ctx, s.injector, "Fork", s.Service.Fork, r)
}

func (s faultyService) Acquire(ctx context.Context, r *controlv1.AcquireRequest) (*controlv1.AcquireResponse, error) {
	return runCommit(ctx, s.injector, "Acquire", s.Service.Acquire, r)
}

func (s faultyService) Pin(ctx context.Context, r *controlv1.PinRequest) (*controlv1.PinResponse, error) {
	return runCommit(ctx, s.injector, "Pin", s.Service.Pin, r)
}

func (s faultyService) Publish(ctx context.Context, r *controlv1.PublishRequest) (*controlv1.PublishResponse, error) {
	return runCommit(ctx, s.injector, "Publish", s.Service.Publish, r)
}

func (s faultyService) Release(ctx context.Context, r *controlv1.ReleaseRequest) (*controlv1.ReleaseResponse, error) {
	return runCommit(ctx, s.injector, "Release", s.Service.Release, r)
}

func (s faultyService) RetainHead(
	ctx context.Context, r *controlv1.RetainHeadRequest,
) (*controlv1.RetainHeadResponse, error) {
	return runCommit(ctx, s.injector, "RetainHead", s.Service.RetainHead, r)
}

func (s faultyService) ConfirmLease(
	ctx context.Context, r *controlv1.ConfirmLeaseRequest,
) (*controlv1.ConfirmLeaseResponse, error) {
	return runStep(s.injector, "ConfirmLease", func() (*controlv1.ConfirmLeaseResponse, error) {
		return s.Service.ConfirmLease(ctx, r)
	})
}

type faultyUploader struct {
	packs *snapshottest.Packs
	// cluster gets each pack too, since an unmount reads them from its store.
	cluster *servertest.Cluster
	*injector
}

func (u faultyUploader) Upload(ctx context.Context, _ *checkpoint.Publication, id pack.ID, data []byte) error {
	return u.run("Upload", func() error {
		return errors.Join(u.packs.GetWriterConfig().Upload(ctx, id, data),
			u.cluster.Store.Put(ctx, id.Key(u.cluster.ClusterID), data))
	})
}

type faultyLower struct {
	Lower
	*injector
}

func (l faultyLower) Attach(root tree.Entry, uid, gid uint32) (string, error) {
	return runStep(l.injector, "AttachLower", func() (string, error) { return l.Lower.Attach(root, uid, gid) })
}

type faultyRecords struct {
	Records
	*injector
}

func (r faultyRecords) CreateMount(saved *record.Mount) ([]byte, error) {
	return runStep(r.injector, "SaveMount", func() ([]byte, error) { return r.Records.CreateMount(saved) })
}

func (r faultyRecords) OpenMount(saved *record.Mount) error {
	return r.run("OpenMount", func() error { return r.Records.OpenMount(saved) })
}

func (r faultyRecords) FlushMount(id string) error {
	return r.run("FlushMount", func() error { return r.Records.FlushMount(id) })
}

type faultyNotes struct {
	Notes
	*injector
}

func (n faultyNotes) PutNote(mountID string, request []byte) (func() error, error) {
	flush, err := n.Notes.PutNote(mountID, request)
	return func() error { return n.run("FlushRequest", flush) }, err
}

func (r faultyRecords) SaveMount(saved *record.Mount) error {
	return r.run("SaveMount", func() error { return r.Records.SaveMount(saved) })
}

func (r faultyRecords) SetStage(id string, stage record.Stage) error {
	return r.run("SetStage", func() error { return r.Records.SetStage(id, stage) })
}

func (r faultyRecords) DeleteMount(id string) error {
	return r.run("DeleteMount", func() error { return r.Records.DeleteMount(id) })
}

type faultyLayers struct {
	Layers
	*injector
}

func (l faultyLayers) Create(ctx context.Context, id string, options layer.CreateOptions) (Layer, error) {
	created, err := runStep(l.injector, "CreateLayer",
		func() (Layer, error) { return l.Layers.Create(ctx, id, options) })
	return faultyLayer{created, l.injector}, err
}

func (l faultyLayers) Begin(id string) (layer.CreationIntent, error) {
	return runStep(l.injector, "BeginLayer", func() (layer.CreationIntent, error) { return l.Layers.Begin(id) })
}

func (l faultyLayers) Finish(id string, intent layer.CreationIntent) error {
	return l.run("FinishLayer", func() error { return l.Layers.Finish(id, intent) })
}

func (l faultyLayers) CommitDeletions() error {
	return l.run("CommitDeletions", l.Layers.CommitDeletions)
}

type faultyLayer struct {
	Layer
	*injector
}

func (l faultyLayer) Mount(ctx context.Context, lower layer.Lower, target *os.File, readOnly bool) error {
	return l.run("Mount", func() error { return l.Layer.Mount(ctx, lower, target, readOnly) })
}

func (l faultyLayer) CheckVolume() error {
	if l.hasLostData.Load() {
		return errcode.Corrupt.Errorf("the disk failed to store data")
	}
	return l.Layer.CheckVolume()
}

func (l faultyLayer) WithExtraSpace(extraBytes, extraInodes int64, run func() error) error {
	if l.extraSpaceSkipCount.Add(-1) < 0 && l.shouldFailExtraSpace.Swap(false) {
		return errors.Join(errInjected, l.cause)
	}
	return l.Layer.WithExtraSpace(extraBytes, extraInodes, run)
}

func (l faultyLayer) TryDetach(ctx context.Context) error {
	return l.run("TryDetach", func() error { return l.Layer.TryDetach(ctx) })
}

func (l faultyLayer) CheckCopiesUnused(path string) error {
	return l.run("CheckCopiesUnused", func() error { return l.Layer.CheckCopiesUnused(path) })
}

func (l faultyLayer) SetReadOnly(ctx context.Context) error {
	return l.run("SetReadOnly", func() error { return l.Layer.SetReadOnly(ctx) })
}

func (l faultyLayer) Sync(attempt uint64) error {
	return l.run("Sync", func() error { return l.Layer.Sync(attempt) })
}

func (l faultyLayer) SyncCapture(captured *layer.Capture, attempt uint64) error {
	return l.run("SyncCapture", func() error { return l.Layer.SyncCapture(captured, attempt) })
}

func (l faultyLayer) Destroy() error { return l.run("Destroy", l.Layer.Destroy) }

func (l faultyLayer) IsOverlayAlive() (bool, error) {
	return runStep(l.injector, "IsOverlayAlive", l.Layer.IsOverlayAlive)
}

func (l faultyLayer) OpenRoot() (*os.File, error) {
	return runStep(l.injector, "OpenRoot", l.Layer.OpenRoot)
}

func (l faultyLayer) Capture(ctx context.Context, options layer.CaptureOptions) (*layer.Capture, error) {
	if options.IsIndependent {
		l.independentCaptureCount.Add(1)
	}
	return runStep(l.injector, "Capture", func() (*layer.Capture, error) { return l.Layer.Capture(ctx, options) })
}
