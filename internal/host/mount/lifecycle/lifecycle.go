package lifecycle

import (
	"slices"

	"github.com/nuvola-labs/tine/internal/host/lease"
)

// Phase is how far a mount's removal has come.
//
//	           BeginUnmount              CommitUnmount             FindChanges
//	Active ◀────────────────▶ Unmounting ─────────────▶ Unmounted ─────────────▶ Kept
//	   │       AbortUnmount        │                        │                     │
//	   └───────────────────────────┴──────── Remove ────────┴─────────────────────┴──▶ Removed
//
// Everything up to CommitUnmount or Remove can be undone. Each of these two is reported once it is durable.
type Phase int

const (
	// Active serves jobs, as far as the lease allows.
	Active Phase = iota
	// Unmounting detaches the overlay, seals it, and saves what was written meanwhile.
	Unmounting
	// Unmounted has no path and no lease. Its layer waits until no process in another mount namespace can write to it.
	Unmounted
	// Kept is an unmounted layer whose last scan found unsaved changes. It is listed as fenced, for a rescue.
	Kept
	// Removed is final. Its layer is being deleted.
	Removed
)

// State is a value. The zero State is an active mount whose overlay does not exist yet.
type State struct {
	Phase Phase
	// IsAttached is true if the overlay is at the mount's path. A detached one may live on in other mount namespaces.
	IsAttached bool
	// IsWritable is the result of the last switch that succeeded.
	IsWritable bool
	// IsUncertain is true if a switch failed or was interrupted, so that the kernel may differ from IsWritable.
	IsUncertain bool
	// IsShutDown is final: the daemon is stopping, and nothing will enforce the grace deadline any more.
	IsShutDown bool
}

// Inputs are the conditions that change without an event.
type Inputs struct {
	Now lease.Instant
	// Deadline is when writes must stop unless a renewal extends it.
	Deadline      lease.Instant
	Lease         lease.Phase
	IsLayerFailed bool
	// MayLackCopies is true until a recovered mount has a copy of each staged pack that it needs.
	MayLackCopies bool
}

// Event is something that has happened to a mount.
type Event string

// The events that change the Phase.
const (
	BeginUnmount  Event = "begin-unmount"
	AbortUnmount  Event = "abort-unmount"
	CommitUnmount Event = "commit-unmount"
	FindChanges   Event = "find-changes"
	Remove        Event = "remove"
)

// The events that report the kernel's state, and the daemon's stop. They are valid in every Phase.
const (
	Attached     Event = "attached"
	Detached     Event = "detached"
	MadeWritable Event = "made-writable"
	MadeReadOnly Event = "made-read-only"
	SwitchFailed Event = "switch-failed"
	ShutDown     Event = "shut-down"
)

var transitions = map[Event]struct {
	from []Phase
	to   Phase
}{
	BeginUnmount:  {[]Phase{Active}, Unmounting},
	AbortUnmount:  {[]Phase{Unmounting}, Active},
	CommitUnmount: {[]Phase{Unmounting}, Unmounted},
	FindChanges:   {[]Phase{Unmounted}, Kept},
	Remove:        {[]Phase{Active, Unmounting, Unmounted, Kept}, Removed},
}

// Apply returns the state after event. If event has lost a race with another, it returns s and false.
func (s State) Apply(event Event) (next State, isValid bool) {
	switch event {
	case Attached, Detached:
		s.IsAttached = event == Attached
	case MadeWritable, MadeReadOnly:
		s.IsWritable = event == MadeWritable
		s.IsUncertain = false
	case SwitchFailed:
		s.IsUncertain = true
	case ShutDown:
		s.IsShutDown = true
	default:
		transition := transitions[event]
		// An unmount's final scan proves nothing unless the overlay was sealed before it.
		if !slices.Contains(transition.from, s.Phase) || (event == CommitUnmount && (s.IsAttached || !s.isSealed())) {
			return s, false
		}
		s.Phase = transition.to
	}
	return s, true
}

func (s State) isSealed() bool { return !s.IsWritable && !s.IsUncertain }

// IsListed is false once a mount is gone, as far as its user is concerned.
func (s State) IsListed() bool { return s.Phase != Unmounted && s.Phase != Removed }

// IsServing reports whether the overlay belongs at the mount's path.
func (s State) IsServing() bool { return s.Phase == Active && !s.IsShutDown }

// MayWrite reports whether the overlay should accept writes.
func (s State) MayWrite(inputs Inputs) bool {
	switch {
	case s.IsShutDown || inputs.IsLayerFailed || inputs.Now >= inputs.Deadline:
		return false
	case s.Phase == Active && inputs.Lease == lease.Held && !inputs.MayLackCopies:
		return true
	default:
		// An unconfirmed lease, a mount that may lack copies, and an unmount that may yet find the mount busy, keep
		// write access but never gain it.
		hasLease := inputs.Lease == lease.Held || inputs.Lease == lease.Unconfirmed
		return hasLease && s.IsWritable && s.IsAttached && (s.Phase == Active || s.Phase == Unmounting)
	}
}

// Action is what must be done to an overlay.
type Action string

// The values of Action.
const (
	None           Action = "none"
	AttachWritable Action = "attach-writable"
	AttachReadOnly Action = "attach-read-only"
	MakeWritable   Action = "make-writable"
	MakeReadOnly   Action = "make-read-only"
)

// GetAction returns the next step toward the access that inputs allow.
func (s State) GetAction(inputs Inputs) Action {
	mayWrite := s.MayWrite(inputs)
	switch {
	case s.Phase == Removed:
		return None
	// Sealing comes before attaching, which can fail for as long as a container keeps an old overlay.
	case !s.isSealed() && (!mayWrite || !s.IsAttached):
		return MakeReadOnly
	case s.IsServing() && !s.IsAttached && mayWrite:
		return AttachWritable
	case s.IsServing() && !s.IsAttached:
		return AttachReadOnly
	case mayWrite && (!s.IsWritable || s.IsUncertain):
		return MakeWritable
	default:
		return None
	}
}

// The values of Mount.state in the API.
const (
	StateWritable = "writable"
	StateReadOnly = "read_only"
	StateFenced   = "fenced"
)

// Describe returns the state that users see.
func (s State) Describe(leasePhase lease.Phase) string {
	switch {
	case leasePhase == lease.Lost:
		return StateFenced
	case s.IsWritable && s.IsAttached:
		return StateWritable
	default:
		return StateReadOnly
	}
}
