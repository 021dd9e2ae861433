package catalog

import (
	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// maxReferenceCount is the number of references above which a workspace is narrowed, to keep its rows from growing.
// A narrowing leaves about half of them.
const maxReferenceCount = 2 * limits.MaxExemptCount

// maxNarrowedDependentCount is the number of dependents up to which a released checkpoint is worth narrowing.
// More of them share the cost of keeping it whole, and tracing each would cost more than the garbage.
const maxNarrowedDependentCount = 8

const maxDependencyRowCount = 10_000

// Inventory is what the collector needs to know of one workspace in one view.
//
// A checkpoint is held if it is retained, pinned, referenced by another workspace, or a candidate for a roll-back.
// An object of the workspace is live if Roots or Inbound reach it through the workspace's own nodes.
// What is not live in one view never is again.
type Inventory struct {
	Workspace *catalogv1.Workspace
	// Roots are the encoded roots of the held checkpoints, oldest first. The last is the head unless that is deleted.
	Roots [][]byte
	// Inbound are the frontiers of other workspaces in this one, and Outbound those of this one in others, by owner.
	Inbound, Outbound []*catalogv1.Frontier
	Packs             map[pack.ID]*catalogv1.Pack
	// DeadSequences are the checkpoints that are not held.
	DeadSequences []uint64
	// DependentsToNarrow hold a checkpoint of this workspace that nothing else holds.
	DependentsToNarrow []uint64
	// NeedsNarrowing is set if the workspace's references should be replaced by frontiers.
	NeedsNarrowing bool
	// WriterCount is the number of workspaces in Inbound that are not deleted.
	WriterCount int
}

// IsUnreachable reports whether all of the workspace is garbage, which needs no trace.
func (i *Inventory) IsUnreachable() bool {
	return i.Workspace.GetIsDeleted() && len(i.Roots) == 0 && len(i.Inbound) == 0
}

// ListTasks returns up to limit queued workspaces, from the id firstID on.
func (r *Reader) ListTasks(firstID uint64, limit int) ([]*catalogv1.Task, error) {
	var tasks []*catalogv1.Task
	for _, value := range r.scanRange(1, newKey(taskTable, firstID), newKey(taskTable).getPrefixEnd()) {
		task := &catalogv1.Task{}
		r.decode(value, task)
		tasks = append(tasks, task)
		if len(tasks) == limit {
			break
		}
	}
	return tasks, r.err
}

// GetInventory reads the rows of one workspace. Its cost does not depend on the number of forks of a checkpoint.
func (r *Reader) GetInventory(id uint64) (*Inventory, error) {
	inventory := &Inventory{Workspace: r.getWorkspace(id), Packs: map[pack.ID]*catalogv1.Pack{}}
	pinned := r.findPinnedSequences(id)
	hasDependents := false
	for range r.scan(newKey(dependentTable, id)) {
		hasDependents = true
		break
	}
	for suffix, value := range r.scan(newKey(checkpointTable, id)) {
		sequence := suffix.getNumber(0)
		isHeld := r.isRetained(inventory.Workspace, sequence) || pinned[sequence] ||
			(isRollBackCandidate(inventory.Workspace, sequence) && !failpoint.Enabled("collect-last-complete"))
		if !isHeld && hasDependents {
			dependents := r.listDependents(id, sequence)
			isHeld = len(dependents) > 0
			if len(dependents) <= maxNarrowedDependentCount {
				inventory.DependentsToNarrow = append(inventory.DependentsToNarrow, dependents...)
			}
		}
		if !isHeld {
			inventory.DeadSequences = append(inventory.DeadSequences, sequence)
			continue
		}
		checkpoint := &controlv1.Checkpoint{}
		r.decode(value, checkpoint)
		inventory.Roots = append(inventory.Roots, checkpoint.GetRoot())
	}
	for suffix, value := range r.scan(newKey(packTable, id)) {
		row := &catalogv1.Pack{}
		r.decode(value, row)
		inventory.Packs[decodePackSuffix(id, suffix)] = row
	}
	for suffix, value := range r.scan(newKey(frontierTable, id)) {
		if !r.getWorkspace(suffix.getNumber(0)).GetIsDeleted() {
			inventory.WriterCount++
		}
		frontier := &catalogv1.Frontier{}
		r.decode(value, frontier)
		inventory.Inbound = append(inventory.Inbound, frontier)
	}
	if !inventory.IsUnreachable() {
		r.addDependencies(inventory, id)
	}
	return inventory, r.err
}

func (r *Reader) addDependencies(inventory *Inventory, id uint64) {
	for suffix := range r.scan(newKey(frontierByDependents, id)) {
		inventory.Outbound = append(
			inventory.Outbound, getRow[catalogv1.Frontier](r, newKey(frontierTable, suffix.getNumber(0), id)),
		)
	}
	referenceCount := 0
	for suffix := range r.scan(newKey(referenceTable, id)) {
		referenceCount++
		sourceID := suffix.getNumber(0)
		sequence := suffix.getNumber(1)
		// References among deleted workspaces can form a cycle, which frontiers cannot: objects form no cycle.
		if inventory.Workspace.GetIsDeleted() || referenceCount > maxReferenceCount ||
			(!r.isRetained(r.getWorkspace(sourceID), sequence) &&
				len(r.listDependents(sourceID, sequence)) <= maxNarrowedDependentCount) {
			inventory.NeedsNarrowing = true
			return
		}
	}
}

// listDependents returns the workspaces that reference a checkpoint, but at most one more than are worth narrowing.
func (r *Reader) listDependents(id, sequence uint64) (dependents []uint64) {
	for suffix := range r.scan(newKey(dependentTable, id, sequence)) {
		dependents = append(dependents, suffix.getNumber(0))
		if len(dependents) > maxNarrowedDependentCount {
			break
		}
	}
	return dependents
}

// IsAbandoned reports whether a workspace, and every one that depends on it directly or not, is deleted and has no pin.
// It is false if deciding that takes more than maxDependencyRowCount rows.
func (r *Reader) IsAbandoned(id uint64) (bool, error) {
	isQueued := map[uint64]bool{id: true}
	rowCount := 0
	for queue := []uint64{id}; len(queue) > 0; queue = queue[1:] {
		if !r.getWorkspace(queue[0]).GetIsDeleted() || len(r.findPinnedSequences(queue[0])) > 0 {
			return false, r.err
		}
		for _, table := range []byte{dependentTable, frontierTable, stagedDependentTable} {
			for suffix := range r.scan(newKey(table, queue[0])) {
				rowCount++
				if rowCount > maxDependencyRowCount {
					return false, r.err
				}
				if dependentID := suffix[len(suffix)-numberLength:].getNumber(0); !isQueued[dependentID] {
					isQueued[dependentID] = true
					queue = append(queue, dependentID)
				}
			}
		}
	}
	return r.err == nil, r.err
}

// IsAttemptClosed reports whether the attempt that names a pack can no longer publish.
// The Reader's view is at viewIndex, and says nothing of a workspace or an epoch that is newer.
func (r *Reader) IsAttemptClosed(id pack.ID, viewIndex uint64) (bool, error) {
	var isClosed bool
	switch workspace := r.getWorkspace(id.Workspace); {
	case id.Workspace > viewIndex:
	case workspace == nil || workspace.GetIsDeleted():
		isClosed = true
	case id.Epoch != workspace.GetEpoch():
		isClosed = id.Epoch < max(workspace.GetEpoch(), r.cluster.GetFenceIndex())
	default:
		// Once a lease has ended or lapsed, the next one has a new epoch.
		lease := workspace.GetLease()
		isClosed = r.getHolder(workspace) == nil ||
			id.Attempt <= r.getMount(lease.GetHostId(), lease.GetMountId()).GetClosedAttempt()
	}
	return isClosed && r.err == nil, r.err
}

// IsOrphan reports whether a pack is not registered in the view at viewIndex, and never can be.
func (r *Reader) IsOrphan(id pack.ID, viewIndex uint64) (bool, error) {
	if r.hasRow(newPackKey(id)) {
		return false, r.err
	}
	return r.IsAttemptClosed(id, viewIndex)
}

// GetTask returns the task of a workspace, or nil if it is not queued.
func (r *Reader) GetTask(id uint64) (*catalogv1.Task, error) {
	task := getRow[catalogv1.Task](r, newKey(taskTable, id))
	return task, r.err
}

// DescribePack reports whether the workspace that owns a pack is deleted, and whether the pack is known to be mostly
// dead.
func (r *Reader) DescribePack(id pack.ID) (isOwnerDeleted, isSparse bool, err error) {
	isOwnerDeleted = r.getWorkspace(id.Workspace).GetIsDeleted()
	isSparse = getRow[catalogv1.Pack](r, newPackKey(id)).GetIsSparse()
	return isOwnerDeleted, isSparse, r.err
}
