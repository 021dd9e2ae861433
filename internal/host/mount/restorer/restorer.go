// Package restorer runs the restores, advances and replays of one mount as durable operations. Package restore changes
// the files; this package orders that with the mount's record, its lease and its checkpoints.
//
// An operation has these steps, and the record holds its intent from the third to the last.
//
//  1. Pin the target, and save the mount. Make sure that the saved copy of each replaced file is intact.
//  2. Note that checkpoint in the record, and exempt it from keep_last.
//  3. Store the intent in the record.
//  4. Undo whatever an earlier try has left, and apply the difference. Mark the intent as applied.
//  5. Delete the old files, and publish the mount under the operation's request id.
//  6. Drop the intent. It stays as Record.EndedRestore, which tells a job's write in a leftover from an old file.
//
// While an intent exists, nothing but its own checkpoint is published: PrepareSave precedes every other save. So a head
// that differs from the intent's From proves that step 5 is done, and Finish can repeat steps 4 to 6 after any crash.
//
// A Restorer has no lock. Each method but AddPendingWarning and DescribeUnpublished needs the mount's operation lock.
package restorer

import (
	"cmp"
	"context"
	"log/slog"
	"os"
	"sync/atomic"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/git/gitmount"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/importer"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/host/restore"
	"github.com/nuvola-labs/tine/internal/host/restore/view"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/exclude"
)

// Mount is what a Restorer needs of its mount.
type Mount interface {
	// Save publishes the mount's contents, whether or not it has an intent.
	Save(ctx context.Context, c *call.Call, options SaveOptions) (checkpoint.Outcome, error)
	// CheckPacks reads objects back from the store. It returns errcode.UnsavedChanges for a loss.
	CheckPacks(ctx context.Context, c *call.Call, check PackCheck) (isComplete bool, err error)
	// ListUnsaved compares the head with the changes that editCapture returns for the mount's.
	ListUnsaved(
		ctx context.Context, c *call.Call, editCapture func(snapshot.Change) snapshot.Change,
	) ([]snapshot.PathChange, error)
	// ListExcluded returns the excluded paths at which the mount differs from head.
	ListExcluded(ctx context.Context, head tree.Entry, includesDeleted bool) ([]string, error)
	// GetAccess reports whether the lease allows writes, or why not. EnforceAccess applies that to the overlay.
	GetAccess() (isWritable bool, reason string)
	EnforceAccess() error
	// ReportDataLoss fails once if the mount has lost writes of which no caller has been told.
	ReportDataLoss(c *call.Call) error
	// AttachGit and WatchDatabases resume those services on the restored files.
	AttachGit()
	WatchDatabases(restored *controlv1.Checkpoint)
	// ResumeLater calls Finish in the background for as long as the record has an intent.
	ResumeLater()
}

// SaveOptions describes a checkpoint.
type SaveOptions struct {
	RequestID, Message string
	// Reference is a pinned checkpoint that the mount's contents probably resemble.
	Reference *controlv1.Checkpoint
	// StoresTouchedFiles stores each file again whose ctime has changed, even if its content has not.
	StoresTouchedFiles bool
}

// PackCheck selects the objects of Head that the layer has and Target lacks, and that the call has not stored itself.
type PackCheck struct {
	Head, Target *controlv1.Checkpoint
	// Selects can leave out each of them. Any goroutine may call it.
	Selects func(snapshot.Object) bool
	// IsAdvisory keeps a loss from making the mount's next checkpoint a repair.
	IsAdvisory bool
}

// Layer is the writable part of the mount.
type Layer interface {
	restore.Layer
	OpenRoot() (*os.File, error)
	HasUpperEntry(path string) (bool, error)
	IsMounted() bool
	IsLimitedByQuota() bool
	GetRestrictionCount() int64
	// SetRestoring keeps the files that a restore has staged or replaced from making the mount read-only.
	SetRestoring(isRestoring bool)
}

// Config holds what a Restorer uses.
type Config struct {
	Mount Mount
	// Lifetime ends when the mount is removed.
	Lifetime context.Context
	// Record is the mount's. After SaveRecord, a Restorer changes Restore, EndedRestore, UnusedRetention and
	// OwnNameTarget.
	Record     *record.Mount
	SaveRecord func(*record.Mount) error
	Lease      checkpoint.Lease
	Layer      Layer
	Git        *gitmount.Monitor
	Views      *view.Set
	Base       *tree.Entry
	Excluded   *exclude.Policy

	Catalog  *checkpoint.Catalog
	Importer *importer.Importer
	Reader   *snapshot.Reader
	Logger   *slog.Logger
}

// Restorer belongs to one mount.
type Restorer struct {
	Config
	// unusedRetention is a head that may be exempt from keep_last for an operation that overwrote nothing, or nil.
	unusedRetention *controlv1.Checkpoint
	// overwrittenHead is the From of the latest operation, if that has changed the files and has not succeeded.
	overwrittenHead atomic.Pointer[controlv1.Checkpoint]
	rootTimeRepair  restore.RootTimeRepair
	// lastFailure is the latest error of Finish that the present intent has outlasted, or nil.
	lastFailure atomic.Pointer[error]
}

// New returns a Restorer that continues from config.Record.
func New(config Config) *Restorer {
	r := &Restorer{Config: config}
	r.loadLatestIntent()
	return r
}

// loadLatestIntent sets the fields that follow from Record.Restore, EndedRestore and UnusedRetention.
func (r *Restorer) loadLatestIntent() {
	var overwrittenHead *controlv1.Checkpoint
	r.unusedRetention = nil
	isEnded := r.Record.Restore == nil
	switch intent := cmp.Or(r.Record.Restore, r.Record.EndedRestore); {
	case intent == nil || intent.HasReplays():
	case intent.IsApplied && (!isEnded || intent.HasFailed):
		overwrittenHead = intent.From.Checkpoint
	case !intent.IsApplied && isEnded:
		r.unusedRetention = intent.From.Checkpoint
	}
	if head := r.Record.UnusedRetention; head != nil {
		r.unusedRetention = head.Checkpoint
	}
	r.overwrittenHead.Store(overwrittenHead)
}

// DescribeUnpublished returns "", unless the mount has the files of an operation whose checkpoint is not its head.
func (r *Restorer) DescribeUnpublished() string {
	head := r.overwrittenHead.Load()
	if head == nil || !checkpoint.IsSame(head, r.Lease.GetState().Head) {
		return ""
	}
	return "a restore or an advance has replaced files of the mount, and may have no checkpoint; " +
		checkpoint.FormatRef(head) + " has the earlier contents"
}

// IsPending reports whether the mount has the intent of c's request id.
func (r *Restorer) IsPending(c *call.Call) bool {
	return r.Record.Restore != nil && r.Record.Restore.RequestID == c.RequestID
}

// AddPendingWarning tells c why an interrupted operation keeps the mount from being saved, if one does.
func (r *Restorer) AddPendingWarning(c *call.Call) {
	if failure := r.lastFailure.Load(); failure != nil {
		c.AddWarnings("checkpoints wait for an interrupted restore, which the daemon repeats; `tine rescue` saves " +
			"the mount as another workspace. The last try failed: " + (*failure).Error())
	}
}

// PrepareSave finishes an interrupted operation, and what an ended one has left. After an error no save may follow.
func (r *Restorer) PrepareSave(ctx context.Context, c *call.Call) error {
	if r.Record.Restore != nil {
		if _, err := r.Finish(ctx, c); err != nil && r.Record.Restore != nil {
			return err
		}
	}
	r.RemoveLeftovers(ctx, c)
	return r.releaseRetainedHead(ctx, c)
}

func (r *Restorer) getName() string { return r.Record.Base.GetWorkspace() }

func (r *Restorer) isWritable() bool {
	isWritable, _ := r.Mount.GetAccess()
	return isWritable
}
