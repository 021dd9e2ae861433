package lease

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"math"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// Phase is what a host knows about a lease.
type Phase int

const (
	// Unconfirmed is an adopted lease before the first reconciliation.
	Unconfirmed Phase = iota
	// Held allows writes until the Keeper's deadline.
	Held
	// Pinned protects a checkpoint from collection, and never allowed writes.
	Pinned
	// Lost is final. The pins remain until Release.
	Lost
)

// State is a copy of what a host knows about a lease. Its messages are shared, and must not be modified.
type State struct {
	Phase Phase
	// Reason says why the lease is lost.
	Reason      string
	WorkspaceID uint64
	Name        string
	Epoch       uint64
	// Head is the last checkpoint that this lease started from or published. It is nil in a workspace that has none.
	Head *controlv1.Checkpoint
	// Base is the first Head.
	Base    *controlv1.Checkpoint
	Options *controlv1.WorkspaceOptions
	// Restores are those of the workspace before this lease began.
	Restores []*controlv1.Restore
	// HasFenced is true if taking the lease ended that of another mount.
	HasFenced bool
	// LastCapture is given to Adopt, and counts until the first reconciliation. It is zero if the disk records none.
	LastCapture CaptureID
}

// CheckHeld returns errcode.Fenced if the lease is lost, and errcode.FailedPrecondition if it is only a pin.
// A workspace with no checkpoint disappears with its lease, and no other writer has it: that is errcode.Unavailable.
func (s State) CheckHeld() error {
	switch s.Phase {
	case Lost:
		if s.WorkspaceID != 0 && s.Head == nil {
			return errcode.Unavailable.Errorf("workspace %q was not created: %s; retry", s.Name, s.Reason)
		}
		return errcode.Fenced.Errorf(
			"this host has lost workspace %q: %s; keep its local changes with `tine rescue`, "+
				"or remove them with `tine discard`",
			s.Name, s.Reason,
		)
	case Pinned:
		return errcode.FailedPrecondition.Errorf(
			"workspace %q is mounted read-only, with no lease: fork or mount it to save changes", s.Name,
		)
	default:
		return nil
	}
}

// Lease is the lease and the pins of one mount, import or export.
type Lease struct {
	keeper  *Keeper
	mountID string

	state State
	// isRecorded is true for a result of NewLease.
	isRecorded bool
	// attempt is the highest attempt that has begun.
	attempt uint64
	// sentDigest is that of the last Publish, which may have committed without a reply.
	sentDigest string
	hint       *controlv1.RewriteHint
	hasWaiter  bool
	unmount    *controlv1.UnmountCall
	hasFailed  bool
	// neededPacks is the next result of TakeNeededPacks.
	neededPacks *controlv1.NeededPacks
	// hasCopies is true if this process copies the staged packs of the base. Those of an earlier one may be lost.
	hasCopies bool
}

// UnknownAttempt is the syncedAttempt of a lease whose local state cannot be read. Such a lease must not publish.
const UnknownAttempt = math.MaxUint64

// Adopt resumes a lease of an earlier process. syncedAttempt is the highest attempt that its local state accounts for.
// If it replaces a lease with the same mountID, calls wait for a reconciliation that has the new claim.
func (k *Keeper) Adopt(mountID string, state State, syncedAttempt uint64) *Lease {
	l := &Lease{keeper: k, mountID: mountID, state: state, attempt: syncedAttempt}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.leases[mountID] != nil {
		k.requestReconciliationLocked()
	}
	k.leases[mountID] = l
	return l
}

// GetMountID returns the random name by which the catalog knows the lease.
func (l *Lease) GetMountID() string { return l.mountID }

// GetState returns the current State.
func (l *Lease) GetState() State {
	l.keeper.mutex.Lock()
	defer l.keeper.mutex.Unlock()
	return l.state
}

func (l *Lease) update(change func()) {
	l.keeper.mutex.Lock()
	defer l.keeper.mutex.Unlock()
	change()
}

func (l *Lease) markHeld(workspace *controlv1.Workspace) {
	l.state = State{
		Phase: Held, WorkspaceID: workspace.GetId(), Name: workspace.GetName(), Epoch: workspace.GetEpoch(),
		Head: workspace.GetHead(), Base: l.state.Base, Options: workspace.GetOptions(),
		Restores: workspace.GetRestores(), HasFenced: l.state.HasFenced,
	}
}

func (l *Lease) markLost(reason string) {
	if l.state.Phase != Lost {
		l.state.Phase = Lost
		l.state.Reason = cmp.Or(reason, "its lease ended")
		l.keeper.config.Logger.Warn("lease lost", "workspace", l.state.Name, "reason", l.state.Reason)
	}
}

// call runs a request that names the lease. If the service responds that it is lost, call records that.
func (l *Lease) call(
	ctx context.Context, send func(ctx context.Context, identity *controlv1.MountIdentity) error,
) error {
	return l.keeper.callInSession(ctx, func(ctx context.Context, session uint64) error {
		err := send(ctx, &controlv1.MountIdentity{HostId: l.keeper.config.HostID, Session: session, MountId: l.mountID})
		if !errors.Is(err, errcode.Fenced) {
			return err
		}
		if l.GetState().Phase != Lost {
			l.update(func() { l.markLost(err.Error()) })
			l.keeper.notifyChange()
		}
		return l.GetState().CheckHeld()
	})
}

// NewLease returns a lease for a new mountID that is durable on the host's disk. Fork, Acquire or Pin then takes it.
// If their outcome is unknown, the lease is claimed, and the next reconciliation gives it its state. The caller must
// release it.
func (k *Keeper) NewLease(mountID string) *Lease {
	return &Lease{keeper: k, mountID: mountID, isRecorded: true}
}

// open takes a lease that no disk names. If that fails, the lease is never claimed, so the next reconciliation releases
// whatever the request may have taken.
func (k *Keeper) open(take func(l *Lease) error) (*Lease, error) {
	l := &Lease{keeper: k, mountID: rand.Text()}
	if err := take(l); err != nil {
		return nil, err
	}
	return l, nil
}

// take runs the first request of the lease, which sets its state.
func (l *Lease) take(
	ctx context.Context, send func(ctx context.Context, identity *controlv1.MountIdentity) error,
) error {
	return l.call(ctx, func(ctx context.Context, identity *controlv1.MountIdentity) error {
		err := send(ctx, identity)
		isInDoubt := errcode.Classify(err) == errcode.OutcomeUnknown
		l.update(func() {
			if err == nil || (isInDoubt && l.isRecorded) {
				l.keeper.leases[l.mountID] = l
			} else if isInDoubt {
				l.keeper.endedMountIDs[l.mountID] = true
			}
		})
		return err
	})
}
