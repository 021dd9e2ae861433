// Package checkpoint is the pipeline that appends a checkpoint to a workspace. A Publisher calls a Builder, which
// gives each pack to an Uploader. Each decorator of these interfaces has its own file. The package knows nothing of
// mounts.
package checkpoint

import (
	"context"
	"sync/atomic"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/git/gitmount"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/host/requestlog"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// Lease is the part of a lease.Lease that a host uses.
type Lease interface {
	GetMountID() string
	GetState() lease.State
	AddPin(ctx context.Context, ref string) (*controlv1.Checkpoint, error)
	PinRestoreTarget(ctx context.Context, request *controlv1.PinRequest) (*controlv1.Checkpoint, error)
	TakeNeededPacks() *controlv1.NeededPacks
	Confirm(ctx context.Context, requestID string) (*controlv1.ConfirmLeaseResponse, error)
	RetainHead(ctx context.Context, request *controlv1.RetainHeadRequest) (*controlv1.RetainHeadResponse, error)
	BeginAttempt(ctx context.Context) (lease.Attempt, error)
	Publish(ctx context.Context, attempt lease.Attempt, request *controlv1.PublishRequest) (
		response *controlv1.PublishResponse, isPublished bool, err error)
	SetUnmountCall(unmount *controlv1.UnmountCall)
	ReleaseKeepingPins(ctx context.Context)
	Release(ctx context.Context)
}

// Source is where a publication's changes come from. Each has its own concurrency limits.
type Source int

// The values of Source.
const (
	SourceCapture Source = iota
	SourceImport
	sourceCount
)

// Publication is one attempt to append a checkpoint to a workspace.
type Publication struct {
	Call                          *call.Call
	Lease                         Lease
	Attempt                       lease.Attempt
	RequestID, Message, GitCommit string
	Changes                       snapshot.Change
	// Labels, if there are any, get a checkpoint even if it has the head's snapshot.
	Labels map[string]string
	// RepeatsHead replaces Changes. Nothing is built.
	RepeatsHead bool
	// CheckoutCommit, if set, is recorded unless HEAD is at another commit in the result.
	CheckoutCommit string
	// GetMountPath, if set, returns where the files were made. It is called after the build.
	GetMountPath func() string
	// ContentBytes is the size of the files in changes, or 0 if that is unknown.
	ContentBytes int64
	// Git is set if changes were captured from a mount.
	Git *gitmount.Monitor
	// Parent, if set, is what changes apply to in a workspace that has no head.
	Parent *controlv1.Checkpoint
	// Base is what changes may name as an origin. References are other checkpoints to share data with.
	Base       *controlv1.Checkpoint
	References []*controlv1.Checkpoint
	// ReusesNothing builds changes, which must then list every file, without the head, Base and References. The result
	// is published even if it equals the head.
	ReusesNothing bool
	// StoresAllChanges is that of snapshot.BuildConfig. The result is published even if it equals the head.
	StoresAllChanges bool
	// HasNoKnownLoss keeps StoresAllChanges from marking the result as a repair, which its digest would prefer.
	HasNoKnownLoss bool
	// CheckResult, if set, must accept the built snapshot before that is published, or found equal to the head.
	CheckResult func(ctx context.Context, result *snapshot.BuildResult) error
	// IsUncounted keeps the checkpoint from counting toward keep_last.
	IsUncounted bool
	// IsRestore says that the only reference is the target of a restore.
	IsRestore bool
	// RestoreTarget is that of the restore which the publication ends, if any, whether or not it is a reference.
	RestoreTarget *controlv1.Checkpoint
	// SyncLocalState, if set, runs beside the upload, and must succeed before the checkpoint is published.
	SyncLocalState func() error
	// MayStage lets the packs of a small publication wait on the servers. It needs the lease of a mount.
	MayStage bool
	// MayBeRejected lets an overloaded host reject the publication at once. Its caller can simply repeat it.
	MayBeRejected bool

	// These are those of snapshot.BuildConfig.
	isRarelyForked, allowsDeltas bool
	// chooseBundle is nil, or that of pack.WriterConfig.
	chooseBundle func() (pack.BundleID, bool)
	// writtenThroughBytes counts the uploads that were offered to the fleet's cache.
	writtenThroughBytes atomic.Int64
	uploads             uploadState
	staged              stagedPacks
}

// Outcome is the result of a publication.
type Outcome struct {
	Checkpoint    *controlv1.Checkpoint
	UploadedBytes uint64
	// IsReplayed is true if checkpoint is an earlier call's, and so need not hold the publication's changes.
	IsReplayed bool
	// NeedsRepair is true if nothing was published, and the store has lost data of the head that its writer may have.
	NeedsRepair bool
	// UnappliedFilters is set by an import from git; see gitrepo.Import.
	UnappliedFilters []string
}

// GetSource returns where the changes come from.
func (p *Publication) GetSource() Source {
	if p.Git != nil {
		return SourceCapture
	}
	return SourceImport
}

// isRepair reports whether the publication replaces data that the store has lost.
func (p *Publication) isRepair() bool {
	return p.ReusesNothing || (p.StoresAllChanges && !p.HasNoKnownLoss)
}

// getRequest returns nil unless the publication is the result of its call. It may only precede that, or finish another
// call.
func (p *Publication) getRequest() *requestlog.Request {
	if p.RequestID != p.Call.RequestID {
		return nil
	}
	return p.Call.Request
}
