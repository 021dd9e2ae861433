// Package model is the sequential specification of one workspace: a head that moves forward one checkpoint at a time,
// and only for the mount that took the lease last.
package model

// Action is an atomic step of the control service.
type Action string

// The actions. A lease may expire at any time, so Acquire and Delete need no condition on the holder.
const (
	// Create makes the workspace with the head Sequence.
	Create Action = "create"
	// Acquire gives the lease to Mount, and sees the head Sequence.
	Acquire Action = "acquire"
	// Publish moves the head to Sequence, for the holder Mount.
	Publish Action = "publish"
	// Confirm sees the head Sequence and the holder Mount.
	Confirm Action = "confirm"
	// Release ends the lease if Mount has it.
	Release Action = "release"
	Delete  Action = "delete"
	// Undo deletes a workspace that has no holder and only its first checkpoint.
	Undo Action = "undo"
	// Read sees the head Sequence.
	Read Action = "read"
	// ReadAbsent sees no workspace.
	ReadAbsent Action = "read-absent"
)

// Step is the input of a porcupine.Operation.
type Step struct {
	Action   Action
	Mount    string
	Sequence uint64
	// IsOptional marks a step whose outcome is unknown: it counts as both applied and lost.
	// An optional Publish has no Sequence.
	IsOptional bool
	// OperationID names the step's source in the history.
	OperationID string
}

type phase int

const (
	notCreated phase = iota
	existing
	// deleted is final, because the suite never uses a name again.
	deleted
)

type state struct {
	phase  phase
	head   uint64
	holder string
}

// apply returns the state after step, and whether the step is possible.
func (s state) apply(step Step) (state, bool) {
	exists := s.phase == existing
	switch step.Action {
	case Create:
		return state{phase: existing, head: step.Sequence}, s.phase == notCreated
	case Acquire:
		return state{phase: existing, head: s.head, holder: step.Mount}, exists && s.head == step.Sequence
	case Publish:
		isAllowed := exists && s.holder == step.Mount && (step.IsOptional || step.Sequence == s.head+1)
		return state{phase: existing, head: s.head + 1, holder: s.holder}, isAllowed
	case Confirm:
		return s, exists && s.holder == step.Mount && s.head == step.Sequence
	case Release:
		if s.holder == step.Mount {
			s.holder = ""
		}
		return s, true
	case Delete:
		return state{phase: deleted}, exists
	case Undo:
		return state{phase: deleted}, exists && s.holder == "" && s.head == 0
	case Read:
		return s, exists && s.head == step.Sequence
	case ReadAbsent:
		return s, !exists
	default:
		return s, false
	}
}
