package mount

import (
	"context"
	"os"
	"time"

	"github.com/nuvola-labs/tine/internal/base/readstat"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/git/gitmount"
	"github.com/nuvola-labs/tine/internal/host/layer"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/host/restore"
	"github.com/nuvola-labs/tine/internal/host/restore/view"
)

// Layer is the part of a layer.Layer that a mount uses.
type Layer interface {
	gitmount.ChangeLog
	restore.Layer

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
	UseRoot(use func(root int))

	SetDeadline(sinceBoot time.Duration)
	SetReadOnly(ctx context.Context) error
	SetWritable(ctx context.Context) error
	IsReadOnly() (bool, error)
	EstimateReadOnlyDuration() (total, walk time.Duration)
	HasUnflaggedFiles() bool

	SetPolicy(policy layer.CapturePolicy)
	Capture(ctx context.Context, options layer.CaptureOptions) (*layer.Capture, error)
	Reset()
	FindBaseFiles(ctx context.Context, basePaths []string) ([]string, error)
	HasUpperEntry(path string) (bool, error)
	ListChangedPaths(ctx context.Context, options layer.ChangedPathsOptions) (layer.ChangedPaths, error)
	SyncCapture(captured *layer.Capture, attempt uint64) error
	SyncedAttempt() uint64
	EndVolatility() error
	RecordStop()
	SetLastCapture(parentSequence, nonce uint64) error
	GetLastCapture() (parentSequence, nonce uint64)

	CheckVolume() error
	GetSuspectName() string
	ClearSuspectName() error
	IsLimitedByQuota() bool
	GetRestrictionCount() int64
	SetRestoring(isRestoring bool)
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
	DetachOverlay(id, path string, beforeDetach func(overlayDevice uint64)) error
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

// Records is the part of a record.Store that mounts use.
type Records interface {
	ListMounts() (map[string]record.Stage, error)
	LoadMount(id string) (*record.Mount, record.Head, error)
	CreateMount(mount *record.Mount) (request []byte, err error)
	OpenMount(mount *record.Mount) error
	FlushMount(id string) error
	RestoreRequest(id string, request []byte) error
	SaveMount(mount *record.Mount) error
	MarkMounted(id string) error
	SaveHead(id string, head record.Head) error
	SetStage(id string, stage record.Stage) error
	DeleteMount(id string) error
	GetViews() view.Store
	GetWorktreeDirectory() string
}

// Notes is the part of a requestlog.Log that has a copy of each request whose record is not flushed.
type Notes interface {
	PutNote(mountID string, request []byte) (flush func() error, err error)
	DeleteNote(mountID string) error
	ListNotes() (map[string][]byte, error)
}

// Lower is the part of a lowerfs.Filesystem that mounts use.
type Lower interface {
	Attach(root tree.Entry, uid, gid uint32) (path string, err error)
	Detach(path string) error
	AddMeter(meter *readstat.Meter, tag uint32, root tree.Entry, uid, gid uint32) (remove func())
	GetEmptyPath() string
	LoadLinks(ctx context.Context, path string, nodeIDs []uint64) error
}
