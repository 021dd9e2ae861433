package mount

import (
	"context"
	"os"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/gitrepo/gitmount"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/layer"
	"github.com/nuvola-labs/tine/internal/lease"
	"github.com/nuvola-labs/tine/internal/readstat"
	"github.com/nuvola-labs/tine/internal/restore/view"
	"github.com/nuvola-labs/tine/internal/tree"
)

// Layer is the part of a layer.Layer that a mount uses.
type Layer interface {
	gitmount.ChangeLog

	Mount(ctx context.Context, lower layer.Lower, target *os.File, readOnly bool) error
	IsMounted() bool
	GetOverlayDevice() uint64
	TryDetach(ctx context.Context) error
	SelectMount(path string, keepsOverlay bool) error
	CheckCopiesUnused(path string) error
	VisitUnusedCopies(path string, visit func(process string, root int) error) error
	Detach() error
	IsOverlayAlive() (bool, error)
	HasFailedOverlay() bool
	OpenRoot() (*os.File, error)
	OpenAttachedRoot() (*os.File, error)

	SetDeadline(sinceBoot time.Duration)
	SetReadOnly(ctx context.Context) error
	SetWritable(ctx context.Context) error
	IsReadOnly() (bool, error)
	EstimateReadOnlyDuration() time.Duration

	SetPolicy(policy layer.CapturePolicy)
	Capture(ctx context.Context, options layer.CaptureOptions) (*layer.Capture, error)
	Reset()
	FindBaseFiles(ctx context.Context, basePaths []string) ([]string, error)
	HasWriter(path string) (bool, error)
	HasJobFlag(path string) (bool, error)
	HasUpperEntry(path string) (bool, error)
	ListUpper(path string) ([]string, error)
	ProtectUpperEntries(path string, merged *os.File) (release func() error, err error)
	ClearUpperProtection(path string, merged *os.File) error
	SealAfterUnlink(path string, unlink func() error) error
	SetResidueMarker(path string) error
	HasResidueMarker(path string) (bool, error)
	Sync(attempt uint64) error
	SyncCapture(captured *layer.Capture, attempt uint64) error
	SyncedAttempt() uint64
	SetLastCapture(parentSequence, nonce uint64) error
	GetLastCapture() (parentSequence, nonce uint64)

	CheckVolume() error
	IsLimitedByQuota() bool
	WithExtraSpace(extraBytes, extraInodes int64, run func() error) error
	GetFreeSpace() (byteCount, inodeCount int64, err error)
	UsedBytes() (int64, error)
	CountCopyUps(ctx context.Context) (layer.CopyUps, error)
	Close()
	Destroy() error
}

// Layers is the part of a layer.Manager that mounts use.
type Layers interface {
	Create(ctx context.Context, id string, options layer.CreateOptions) (Layer, error)
	Open(ctx context.Context, id string) (Layer, error)
	List() ([]string, error)
	DetachOverlay(id, path string, beforeDetach func()) error
	DeleteImage(id string) error
	CommitDeletions() error

	// These are the methods of a layer.CreationLog.
	Begin(id string) (layer.CreationIntent, error)
	Finish(id string, intent layer.CreationIntent) error
	IsUnused(id string, intent layer.CreationIntent) bool
	Cancel(id string) error
	Prune(isStored func(id string) bool)
}

type managedLayers struct {
	*layer.Manager
	*layer.CreationLog
}

// NewLayers adapts manager to Layers.
func NewLayers(manager *layer.Manager) Layers {
	return managedLayers{manager, manager.OpenCreationLog()}
}

func (l managedLayers) Create(ctx context.Context, id string, options layer.CreateOptions) (Layer, error) {
	return l.Manager.Create(ctx, id, options)
}

func (l managedLayers) Open(ctx context.Context, id string) (Layer, error) {
	return l.Manager.Open(ctx, id)
}

// Leases is the part of a lease.Keeper that mounts use.
type Leases interface {
	Fork(ctx context.Context, request *controlv1.ForkRequest) (held checkpoint.Lease, isReplayed bool, err error)
	Acquire(ctx context.Context, request *controlv1.AcquireRequest) (checkpoint.Lease, error)
	Pin(ctx context.Context, ref string) (checkpoint.Lease, error)
	Adopt(mountID string, state lease.State, syncedAttempt uint64) checkpoint.Lease
	GetStatus() lease.Status
}

type keptLeases struct{ *lease.Keeper }

// NewLeases adapts keeper to Leases.
func NewLeases(keeper *lease.Keeper) Leases { return keptLeases{keeper} }

func (k keptLeases) Fork(ctx context.Context, request *controlv1.ForkRequest) (checkpoint.Lease, bool, error) {
	return k.Keeper.Fork(ctx, request)
}

func (k keptLeases) Acquire(ctx context.Context, request *controlv1.AcquireRequest) (checkpoint.Lease, error) {
	return k.Keeper.Acquire(ctx, request)
}

func (k keptLeases) Pin(ctx context.Context, ref string) (checkpoint.Lease, error) {
	return k.Keeper.Pin(ctx, ref)
}

func (k keptLeases) Adopt(mountID string, state lease.State, syncedAttempt uint64) checkpoint.Lease {
	return k.Keeper.Adopt(mountID, state, syncedAttempt)
}

// Records is the part of a record.Store that mounts use.
type Records interface {
	ListMounts() (map[string]record.Stage, error)
	LoadMount(id string) (*record.Mount, record.Head, error)
	CreateMount(mount *record.Mount) (flush func() error, err error)
	SaveMount(mount *record.Mount) error
	SaveHead(id string, head record.Head) error
	SetStage(id string, stage record.Stage) error
	DeleteMount(id string) error
	GetViews() view.Store
	GetWorktreeDirectory() string
	SaveDeletion(deletion record.Deletion) error
	ListDeletions() []record.Deletion
	DropDeletion(mountID string) error
	SaveTombstone(mountID string) error
	ListTombstones() (mountIDs []string)
	DropTombstone(mountID string) error
}

// Lower is the part of a lowerfs.Filesystem that mounts use.
type Lower interface {
	Attach(root tree.Entry, uid, gid uint32) (path string, err error)
	Detach(path string) error
	AddMeter(meter *readstat.Meter, tag uint32, root tree.Entry, uid, gid uint32) (remove func())
	GetEmptyPath() string
	LoadLinks(ctx context.Context, path string, nodeIDs []uint64) error
}
