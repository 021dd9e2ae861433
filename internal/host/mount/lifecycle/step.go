package lifecycle

import (
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/host/record"
)

// Observed is what a reconciler knows of a mount besides its stage.
type Observed struct {
	// MayCallService is false if a step must not wait for the control service.
	MayCallService bool
	Claim          lease.Claim
	Lease          lease.Phase
	// IsInCatalog is true once the catalog has given the mount's base.
	IsInCatalog bool
	// HasOwnerExited is false for a mount with no owner process.
	HasOwnerExited bool

	// IsUnmounting is true while a call decides between the stages Mounted and Unmounted.
	IsUnmounting bool
	// IsUnopened is true if the record or the layer could not be opened, and a later try may succeed.
	IsUnopened bool
	// IsKept is true if only a user can decide about the layer.
	IsKept bool
	// IsClosed is true if the worker holds no path, overlay or open layer for the mount.
	IsClosed bool
	// HasLayer is true for a closed mount whose layer could not be deleted.
	HasLayer bool
	// IsWorkspaceSettled is true once the catalog has decided on the workspace's deletion, or none can follow.
	IsWorkspaceSettled bool
}

// Step is what a reconciler does next. Each one can be repeated, after a failure or a crash.
type Step string

// The values of Step.
const (
	// Wait leaves the mount as it is, until a call or an observation changes that.
	Wait Step = "wait"
	// Build gives a requested mount its base, path, layer and overlay, and commits Opening.
	Build Step = "build"
	// Abandon commits Abandoned.
	Abandon Step = "abandon"
	// Reopen tries the recovery of the mount again.
	Reopen Step = "reopen"
	// Discard commits Deleting, once the control service has responded.
	Discard Step = "discard"
	// Verify scans an unmounted layer, and commits Removed or keeps the layer.
	Verify Step = "verify"
	// Close detaches the overlay, frees the path, and tries to delete the layer.
	Close Step = "close"
	// Release ends the claim, and with it the lease and the pins.
	Release Step = "release"
	// ReportEnd is Release for a mount that keeps its right to delete the workspace.
	ReportEnd Step = "report-end"
	// DeleteWorkspace is ReportEnd, and uses that right.
	DeleteWorkspace Step = "delete-workspace"
	// DeleteLayer repeats what Close has failed at.
	DeleteLayer Step = "delete-layer"
	// DeleteRecord is the last step.
	DeleteRecord Step = "delete-record"
)

// IsBackground reports whether no call waits for s.
func (s Step) IsBackground() bool {
	return s == Build || s == Reopen || s == DeleteLayer || s == DeleteRecord
}

// GetNextStep returns the next step of a mount in stage.
func GetNextStep(stage record.Stage, observed Observed) Step {
	switch {
	case stage.IsEnded():
		return getCleanupStep(stage, observed)
	case stage == record.Requested:
		return getRequestStep(observed)
	case stage.HasPath() && isDiscardDue(observed):
		return Discard
	case observed.IsKept:
		return Wait
	case observed.IsUnopened:
		return Reopen
	case stage == record.Unmounted:
		return Verify
	default:
		return Wait
	}
}

func isDiscardDue(observed Observed) bool {
	return observed.HasOwnerExited && observed.MayCallService && !observed.IsUnmounting
}

func getRequestStep(observed Observed) Step {
	switch {
	case observed.HasOwnerExited:
		return Abandon
	case observed.IsKept, !observed.MayCallService, observed.Lease == lease.Unconfirmed:
		return Wait
	case observed.IsInCatalog:
		return Build
	default:
		return Abandon
	}
}

func getCleanupStep(stage record.Stage, observed Observed) Step {
	if !observed.IsClosed {
		return Close
	}
	step, isFinished := getCatalogStep(stage, observed)
	switch {
	case step != Wait:
		return step
	case observed.HasLayer:
		return DeleteLayer
	case isFinished:
		return DeleteRecord
	default:
		return Wait
	}
}

// getCatalogStep reports isFinished once the catalog needs nothing more of an ended mount.
func getCatalogStep(stage record.Stage, observed Observed) (step Step, isFinished bool) {
	needsNoReport := stage == record.Removed || observed.IsWorkspaceSettled
	switch {
	case needsNoReport && observed.Claim == lease.Claimed:
		return Release, false
	case needsNoReport:
		return Wait, observed.Claim == lease.Released
	case !observed.MayCallService:
		return Wait, false
	case stage == record.Deleting || observed.HasOwnerExited:
		return DeleteWorkspace, false
	case observed.Claim == lease.Claimed:
		return ReportEnd, false
	default:
		return Wait, false
	}
}
