package catalog

import (
	"fmt"
	"slices"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/errcode"
)

const maxRolledBackRefCount = 100

// isRollBackCandidate reports whether the loss of a staged pack could make a checkpoint the newest intact one.
func isRollBackCandidate(workspace *catalogv1.Workspace, sequence uint64) bool {
	return isIncomplete(workspace, sequence+1) && !workspace.GetIsDeleted()
}

// inheritStagedPacks is the part of a fence that voids every receipt, and gives the packs new key numbers.
func (t *transaction) inheritStagedPacks() {
	if t.getStagingRegistry() != nil {
		t.put(newKey(stagingRegistryTable), &catalogv1.StagingRegistry{Index: t.index})
	}
	if t.cluster.GetStagedPackCount() > 0 || !t.isBeforeVersion3() {
		t.cluster.FlushBases = append(t.cluster.FlushBases, t.index)
	}
}

func (t *transaction) recordLost(command *catalogv1.RecordLost) error {
	// A server may have fetched the pack from one that lost its disk before it was asked.
	if index := t.getStagingRegistry().GetIndex(); index != command.GetRegistryIndex() {
		return errcode.FailedPrecondition.Errorf("a server registered at index %d, during the search", index)
	}
	for _, encodedID := range command.GetPacks() {
		id := DecodePackID(encodedID)
		row := getRow[catalogv1.Pack](t.Reader, newPackKey(id))
		if row.GetStagedIndex() == 0 || row.GetStagedIndex() > t.cluster.GetFenceIndex() {
			continue
		}
		workspace := t.getWorkspace(id.Workspace)
		workspace.HasLostPack = true
		t.putWorkspace(workspace)
		t.putValue(newKey(rollBackTable, id.Workspace), nil)
		if t.isBeforeVersion3() {
			t.deletePack(workspace, newPackKey(id), row)
		} else {
			t.markLost(workspace, id, row)
		}
	}
	return nil
}

// FindRollBack returns the id of a workspace that has lost a pack, or 0, and its candidates, newest first.
func (r *Reader) FindRollBack() (workspaceID uint64, candidates []*controlv1.Checkpoint, err error) {
	for suffix := range r.scan(newKey(rollBackTable)) {
		workspaceID = suffix.getNumber(0)
		break
	}
	workspace := r.getWorkspace(workspaceID)
	for suffix := range r.scan(newKey(checkpointTable, workspaceID)) {
		if sequence := suffix.getNumber(0); isRollBackCandidate(workspace, sequence) {
			candidates = append(candidates, r.getCheckpoint(workspace, sequence))
		}
	}
	slices.Reverse(candidates)
	return workspaceID, candidates, r.err
}

// rollBack returns the checkpoint that it appended, or nil. The workspace has no writer: the fence voided its lease,
// and an incomplete head gets no new one.
func (t *transaction) rollBack(command *catalogv1.RollBack) (*controlv1.Checkpoint, error) {
	workspace := t.getWorkspace(command.GetWorkspaceId())
	if !workspace.GetHasLostPack() {
		t.deleteRow(newKey(rollBackTable, command.GetWorkspaceId()))
		return nil, nil
	}
	var origin *controlv1.Checkpoint
	if command.IntactSequence != nil && isRollBackCandidate(workspace, command.GetIntactSequence()) {
		origin = t.getCheckpoint(workspace, command.GetIntactSequence())
	}
	isUnaudited := origin != nil && t.getIntegrity(getCheckpointID(origin)) != intact
	if isUnaudited || len(t.listStagedIndexes(workspace, 1)) > 0 {
		return nil, errcode.FailedPrecondition.Errorf("workspace %q has a staged pack, or checkpoint %d is not intact",
			workspace.GetName(), command.GetIntactSequence())
	}
	t.deleteRow(newKey(rollBackTable, workspace.GetId()))
	workspace.HasLostPack = false
	t.advanceCompleteSequence(workspace)
	var appended *controlv1.Checkpoint
	if origin != nil && origin.GetSequence() != workspace.GetHeadSequence() {
		appended = t.appendCopy(workspace, origin)
	}
	t.putWorkspace(workspace)
	return appended, nil
}

// appendCopy makes a copy of origin the head of workspace, which the caller stores.
func (t *transaction) appendCopy(workspace *catalogv1.Workspace, origin *controlv1.Checkpoint) *controlv1.Checkpoint {
	checkpoint := &controlv1.Checkpoint{
		Digest: origin.GetDigest(), Root: origin.GetRoot(), GitCommit: origin.GetGitCommit(),
		MountPath: origin.GetMountPath(), CheckoutCommit: origin.GetCheckoutCommit(),
		Message: fmt.Sprintf("rolled back to %s: a recovery of the catalog lost the later checkpoints, up to %d",
			FormatRef(origin), workspace.GetHeadSequence()),
	}
	t.advanceEpoch(workspace)
	t.advanceHead(workspace)
	t.markUpdated(workspace)
	t.putHead(workspace, checkpoint)
	t.trimHistory(workspace)
	registry := t.getStagingRegistry()
	registry.RolledBackRefs = append(registry.RolledBackRefs, FormatRef(checkpoint))
	registry.RolledBackRefs = registry.RolledBackRefs[max(len(registry.RolledBackRefs)-maxRolledBackRefCount, 0):]
	t.put(newKey(stagingRegistryTable), registry)
	return checkpoint
}
