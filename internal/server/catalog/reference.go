package catalog

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// addReference records that the workspace dependentID may use any object that the checkpoint source reaches.
func (t *transaction) addReference(dependentID uint64, source *controlv1.CheckpointID) {
	t.put(
		newKey(referenceTable, dependentID, source.GetWorkspaceId(), source.GetSequence()),
		&catalogv1.Reference{Index: t.index},
	)
	t.putValue(newKey(dependentTable, source.GetWorkspaceId(), source.GetSequence(), dependentID), nil)
}

// buildTask returns the task of workspace after releaseCount more of its holds have ended.
func (t *transaction) buildTask(workspace *catalogv1.Workspace, releaseCount uint64) *catalogv1.Task {
	task := &catalogv1.Task{WorkspaceId: workspace.GetId(), QueuedAt: t.command.GetTime()}
	t.load(newKey(taskTable, workspace.GetId()), task)
	task.Index = t.index
	task.ReleaseCount += releaseCount
	task.TraceCost = workspace.GetTraceCost()
	task.IsDeleted = workspace.GetIsDeleted()
	return task
}

func (t *transaction) putTask(task *catalogv1.Task) {
	t.put(newKey(taskTable, task.GetWorkspaceId()), task)
	t.queuedIDs = append(t.queuedIDs, task.GetWorkspaceId())
}

func (t *transaction) queueTask(workspace *catalogv1.Workspace, releaseCount uint64) {
	t.putTask(t.buildTask(workspace, releaseCount))
}

// releaseCheckpoint follows the end of a pin or reference, which may have been the checkpoint's last hold.
func (t *transaction) releaseCheckpoint(id *controlv1.CheckpointID) {
	workspace := t.getWorkspace(id.GetWorkspaceId())
	if workspace != nil && !t.isRetained(workspace, id.GetSequence()) {
		t.queueTask(workspace, 1)
	}
}

// heldSource is a row of referenceTable.
type heldSource struct {
	*controlv1.CheckpointID
	// index is that of the last command that used the checkpoint.
	index uint64
}

// replaceReferences makes frontiers represent everything that a workspace depended on at viewIndex.
// References that it has used since then stay, and so do those that listReplaceableSources leaves out.
func (t *transaction) replaceReferences(dependentID, viewIndex uint64, frontiers []*catalogv1.Frontier) {
	for _, source := range t.listReplaceableSources(dependentID) {
		if source.index <= viewIndex {
			t.deleteRow(newKey(referenceTable, dependentID, source.WorkspaceId, source.Sequence))
			t.deleteRow(newKey(dependentTable, source.WorkspaceId, source.Sequence, dependentID))
			t.releaseCheckpoint(source.CheckpointID)
		}
	}
	isOwner := make(map[uint64]bool, len(frontiers))
	for _, frontier := range frontiers {
		isOwner[frontier.GetOwnerId()] = true
		t.putFrontier(dependentID, frontier)
	}
	for suffix := range t.scan(newKey(frontierByDependents, dependentID)) {
		if ownerID := suffix.getNumber(0); !isOwner[ownerID] {
			t.deleteRow(newKey(frontierByDependents, dependentID, ownerID))
			t.deleteRow(newKey(frontierTable, ownerID, dependentID))
			t.releaseObjects(ownerID)
		}
	}
}

// listReplaceableSources returns the references of a workspace. Unless that is deleted, it leaves out those to its
// origin and to its last MaxExemptCount other sources, as far as those are retained. Such a reference keeps no garbage,
// and it is what stops a retention policy from releasing the checkpoint.
func (t *transaction) listReplaceableSources(dependentID uint64) (replaceable []heldSource) {
	dependent := t.getWorkspace(dependentID)
	var retained []heldSource
	for suffix, value := range t.scan(newKey(referenceTable, dependentID)) {
		reference := &catalogv1.Reference{}
		t.decode(value, reference)
		id := &controlv1.CheckpointID{WorkspaceId: suffix.getNumber(0), Sequence: suffix.getNumber(1)}
		if !t.has(retainedReferences) || dependent.GetIsDeleted() {
			replaceable = append(replaceable, heldSource{id, reference.GetIndex()})
			continue
		}
		owner := t.getWorkspace(id.WorkspaceId)
		ref := naming.Ref{Name: owner.GetName(), Sequence: &id.Sequence}
		if !t.isRetained(owner, id.Sequence) {
			replaceable = append(replaceable, heldSource{id, reference.GetIndex()})
		} else if dependent.GetForkedFrom() != ref.String() {
			retained = append(retained, heldSource{id, reference.GetIndex()})
		}
	}
	slices.SortStableFunc(retained, func(a, b heldSource) int { return cmp.Compare(a.index, b.index) })
	return append(replaceable, retained[:max(len(retained)-limits.MaxExemptCount, 0)]...)
}

// restoreOriginReference gives a fork the reference to its retained origin, which a narrowing by release 0.3.0 or
// earlier has removed.
func (t *transaction) restoreOriginReference(fork *catalogv1.Workspace) {
	ref, err := naming.ParseRef(fork.GetForkedFrom())
	if err != nil || ref.Sequence == nil || fork.GetIsDeleted() || fork.GetNarrowIndex() == 0 {
		return
	}
	// A workspace with a higher id has taken the name after the origin's deletion.
	owner := t.getWorkspaceByName(ref.Name)
	if owner.GetId() < fork.GetId() && t.isRetained(owner, *ref.Sequence) {
		t.addReference(fork.GetId(), &controlv1.CheckpointID{WorkspaceId: owner.GetId(), Sequence: *ref.Sequence})
	}
}

func (t *transaction) putFrontier(dependentID uint64, frontier *catalogv1.Frontier) {
	frontierKey := newKey(frontierTable, frontier.GetOwnerId(), dependentID)
	value, err := proto.MarshalOptions{Deterministic: true}.Marshal(frontier)
	t.fail(err)
	isEqual := false
	existed := t.visit(frontierKey, func(old []byte) { isEqual = bytes.Equal(old, value) })
	if isEqual {
		return
	}
	t.putValue(frontierKey, value)
	if existed {
		t.releaseObjects(frontier.GetOwnerId())
	} else {
		t.putValue(newKey(frontierByDependents, dependentID, frontier.GetOwnerId()), nil)
	}
}

// releaseObjects follows the change or removal of a frontier. A workspace that retains all checkpoints has no garbage.
func (t *transaction) releaseObjects(ownerID uint64) {
	if owner := t.getWorkspace(ownerID); owner.GetIsDeleted() || owner.GetIsTrimmed() {
		task := t.buildTask(owner, 1)
		task.HasFrontierChange = true
		t.putTask(task)
	}
}
