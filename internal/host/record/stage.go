package record

import "slices"

// Stage is how far a mount has come. It is the suffix of the record's file, so that one rename commits a step, on a
// full disk too. Package lifecycle explains the order.
type Stage string

const (
	// Requested is the stage of a mount that may have a lease, and has no layer. Its file is that of Opening, with no
	// base.
	Requested Stage = "requested"
	// Opening is the stage of a mount that no call has returned, unless a power loss has undone the next stage.
	Opening Stage = ".new"
	// Mounted is the stage of a mount that a call may have returned.
	Mounted Stage = ".json"
	// Unmounted keeps the layer until nothing can write to it, and a last scan finds nothing unsaved.
	Unmounted Stage = ".done"

	// Removed keeps the workspace.
	Removed Stage = ".gone"
	// Abandoned ends a request whose lease is in doubt, or whose caller has gone. The workspace stays for a
	// repetition, or until the owner process, if there is one, has exited.
	Abandoned Stage = ".abandoned"
	// Discarded keeps the workspace until the owner process has exited.
	Discarded Stage = ".discarded"
	// Deleting deletes the workspace at once.
	Deleting Stage = ".deleting"
)

// stages has the suffixes in order. If a mount has several files, the latest stage counts.
var stages = []Stage{Opening, Mounted, Unmounted, Removed, Abandoned, Discarded, Deleting}

func (s Stage) getIndex() int { return slices.Index(stages, s) }

// HasPath reports whether the overlay of a mount in stage s belongs at its path.
func (s Stage) HasPath() bool { return s == Opening || s == Mounted }

// IsEnded reports whether s is Removed or a later stage. That is the only permission to delete a layer.
func (s Stage) IsEnded() bool { return s.getIndex() >= Removed.getIndex() }
