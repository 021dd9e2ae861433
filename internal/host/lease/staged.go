package lease

import (
	"slices"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/format/pack"
)

// MayBeStaged reports whether a lease or pin may refer to the pack id while only the servers have it.
func (k *Keeper) MayBeStaged(id pack.ID) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, l := range k.leases {
		if l.mayHaveStaged(id) || (!l.hasCopies && l.mayHaveInherited(id)) {
			return true
		}
	}
	return false
}

// mayHaveStaged reports whether id may be a staged pack that l itself has published. The lease's own epoch is no bound:
// a lapsed lease resumes with a new one, and keeps its staged head.
func (l *Lease) mayHaveStaged(id pack.ID) bool {
	state := &l.state
	isAfterBase := state.Base.GetWorkspaceId() != id.Workspace || id.Epoch >= state.Base.GetEpoch()
	return state.WorkspaceID == id.Workspace && state.Head.GetIncomplete() && state.Head != state.Base && isAfterBase
}

// mayHaveInherited reports whether id may be a staged pack of the base of l, or of the target of a restore.
func (l *Lease) mayHaveInherited(id pack.ID) bool {
	base := l.state.Base
	return (base.GetIncomplete() && base.GetWorkspaceId() == id.Workspace) ||
		slices.Contains(base.GetStagedSourceIds(), id.Workspace) ||
		slices.Contains(l.state.Head.GetStagedSourceIds(), id.Workspace)
}

// HasFencedLease reports whether a mount of this host has lost its lease, or may have. A pin counts too.
func (k *Keeper) HasFencedLease() bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, l := range k.leases {
		if l.state.Phase != Held {
			return true
		}
	}
	return false
}

// TakeNeededPacks returns what the host must copy for the last result of Fork, Acquire, Pin or PinRestoreTarget, or
// nil. The caller must not use that result until the packs are copied or stored.
func (l *Lease) TakeNeededPacks() (needed *controlv1.NeededPacks) {
	l.update(func() {
		needed = l.neededPacks
		l.neededPacks = nil
	})
	return needed
}
