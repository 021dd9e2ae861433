package catalog

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

const maxRolledBackRefCount = 100

// isRollBackCandidate reports whether the loss of a staged pack could make a checkpoint the newest intact one, of its
// own workspace or of a fork. Once it is false for a checkpoint before the head, it stays false.
func isRollBackCandidate(workspace *catalogv1.Workspace, sequence uint64) bool {
	return isIncomplete(workspace, sequence+1) && (!workspace.GetIsDeleted() || workspace.GetKeepsCandidates())
}

// inheritStagedPacks is the part of a fence that voids every receipt, and gives the packs new key numbers.
func (t *transaction) inheritStagedPacks() {
	if t.getStagingRegistry() != nil {
		t.put(newKey(stagingRegistryTable), &catalogv1.StagingRegistry{Index: t.index})
	}
	if t.cluster.GetStagedPackCount() > 0 || t.has(flushBaseForEachFence) {
		t.cluster.FlushBases = append(t.cluster.FlushBases, t.index)
	}
}

func (t *transaction) recordLost(command *catalogv1.RecordLost) error {
	// A server may have fetched the pack from one that lost its disk before it was asked.
	if index := t.getStagingRegistry().GetIndex(); index != command.GetRegistryIndex() {
		return errcode.FailedPrecondition.Errorf("a server registered at index %d, during the search", index)
	}
	for _, encodedID := range command.GetPacks() {
		id := contract.DecodePackID(encodedID)
		row := getRow[catalogv1.Pack](t.Reader, newPackKey(id))
		if row.GetStagedIndex() == 0 || row.GetStagedIndex() > t.cluster.GetFenceIndex() {
			continue
		}
		workspace := t.getWorkspace(id.Workspace)
		t.queueRollBack(workspace)
		lostSequence := t.getStagedPack(row).GetSequence()
		for _, dependentID := range t.listStagedDependents(workspace, lostSequence, math.MaxUint64) {
			t.queueRollBack(t.getWorkspace(dependentID))
		}
		if !t.has(lostPackRows) {
			t.deletePack(workspace, newPackKey(id), row)
		} else {
			t.markLost(workspace, id, row)
		}
	}
	return nil
}

func (t *transaction) queueRollBack(workspace *catalogv1.Workspace) {
	workspace.HasLostPack = true
	t.putWorkspace(workspace)
	t.putValue(newKey(rollBackTable, workspace.GetId()), nil)
}

// PendingRollBack describes the next roll-back of a workspace that has lost a pack.
type PendingRollBack struct {
	// WorkspaceID is QueuedID, or a fork of that workspace which must be rolled back first.
	QueuedID, WorkspaceID uint64
	// Candidates are in the order of preference: the workspace's own, newest first, and then those of each ancestor up
	// to the checkpoint that was forked.
	Candidates []*controlv1.Checkpoint
}

// FindRollBack returns the roll-back with the lowest QueuedID above afterID, or one whose ids are 0.
func (r *Reader) FindRollBack(afterID uint64) (pending PendingRollBack, err error) {
	for suffix := range r.scanRange(1, newKey(rollBackTable, afterID+1), newKey(rollBackTable).getPrefixEnd()) {
		pending.QueuedID = suffix.getNumber(0)
		pending.WorkspaceID = r.findLostDescendant(pending.QueuedID)
		break
	}
	workspace := r.getWorkspace(pending.WorkspaceID)
	if workspace.GetIsDeleted() {
		return pending, r.err
	}
	pending.Candidates = r.listCandidates(workspace, workspace.GetHeadSequence())
	for _, source := range workspace.GetStagedSources() {
		if source.GetFirstSequence() == 0 {
			ancestor := r.getWorkspace(source.GetWorkspaceId())
			pending.Candidates = append(pending.Candidates, r.listCandidates(ancestor, source.GetSequence())...)
		}
	}
	return pending, r.err
}

// findLostDescendant returns id, or a fork that must be rolled back first because the roll-back of id releases its
// candidates. A fork has a higher id than its ancestors.
func (r *Reader) findLostDescendant(id uint64) uint64 {
	for suffix := range r.scan(newKey(stagedDependentTable, id)) {
		if dependentID := suffix.getNumber(1); dependentID > id && r.getWorkspace(dependentID).GetHasLostPack() {
			return r.findLostDescendant(dependentID)
		}
	}
	return id
}

// listCandidates returns those of workspace up to lastSequence, newest first.
func (r *Reader) listCandidates(workspace *catalogv1.Workspace, lastSequence uint64) []*controlv1.Checkpoint {
	var candidates []*controlv1.Checkpoint
	for suffix := range r.scan(newKey(checkpointTable, workspace.GetId())) {
		sequence := suffix.getNumber(0)
		if sequence <= lastSequence && isRollBackCandidate(workspace, sequence) && !isUncertain(workspace, sequence) {
			candidates = append(candidates, r.getCheckpoint(workspace, sequence))
		}
	}
	slices.Reverse(candidates)
	return candidates
}

// rollBack returns the checkpoint that it appended, or nil. The workspace has no writer: the fence voided its lease,
// and a head that was incomplete at the fence gets no new one.
func (t *transaction) rollBack(command *catalogv1.RollBack) (*controlv1.Checkpoint, error) {
	workspace := t.getWorkspace(command.GetWorkspaceId())
	if !workspace.GetHasLostPack() {
		t.deleteRow(newKey(rollBackTable, command.GetWorkspaceId()))
		return nil, nil
	}
	var origin *controlv1.Checkpoint
	owner := t.getWorkspace(cmp.Or(command.GetAncestorId(), workspace.GetId()))
	if command.IntactSequence != nil && !workspace.GetIsDeleted() &&
		isRollBackCandidate(owner, command.GetIntactSequence()) {
		origin = t.getCheckpoint(owner, command.GetIntactSequence())
	}
	isUnaudited := origin != nil && t.getIntegrity(contract.GetCheckpointID(origin)) != intact
	if isUnaudited || len(t.listNeededKeys(workspace, workspace.GetHeadSequence(), 1)) > 0 {
		return nil, errcode.FailedPrecondition.Errorf("workspace %q has a staged pack, or checkpoint %d is not intact",
			workspace.GetName(), command.GetIntactSequence())
	}
	t.deleteRow(newKey(rollBackTable, workspace.GetId()))
	workspace.HasLostPack = false
	t.removeStagedSources(workspace)
	t.advanceCompleteSequence(workspace)
	var appended *controlv1.Checkpoint
	isOwn := owner.GetId() == workspace.GetId()
	if origin != nil && (!isOwn || origin.GetSequence() != workspace.GetHeadSequence()) {
		appended = t.appendRollBack(workspace, origin)
	}
	if appended != nil && !isOwn {
		t.addReference(workspace.GetId(), contract.GetCheckpointID(origin))
	}
	t.putWorkspace(workspace)
	return appended, nil
}

// appendRollBack makes a copy of origin the head of workspace, which the caller stores.
func (t *transaction) appendRollBack(
	workspace *catalogv1.Workspace, origin *controlv1.Checkpoint,
) *controlv1.Checkpoint {
	lastSequence := workspace.GetHeadSequence()
	checkpoint := t.appendCopy(workspace, origin, fmt.Sprintf(
		"rolled back to %s: a recovery of the catalog lost the later checkpoints, up to %d",
		naming.FormatRef(origin), lastSequence))
	if t.has(reversibleRollBacks) {
		exemptSequence(workspace, lastSequence)
		workspace.RolledBack = &catalogv1.RolledBackRange{LastSequence: lastSequence, Epoch: workspace.GetEpoch()}
		if origin.GetWorkspaceId() == workspace.GetId() {
			workspace.RolledBack.FirstSequence = origin.GetSequence() + 1
		}
	} else {
		t.trimHistory(workspace)
	}
	t.replaceRolledBackRef("", naming.FormatRef(checkpoint))
	return checkpoint
}

// rollForward follows an audit that has found the checkpoint id intact. If a roll-back has passed over that, and no
// mount has had the workspace since, a copy of it becomes the head.
func (t *transaction) rollForward(id *controlv1.CheckpointID) {
	workspace := t.getWorkspace(id.GetWorkspaceId())
	passed := workspace.GetRolledBack()
	sequence := id.GetSequence()
	if passed == nil || sequence < passed.GetFirstSequence() || sequence > passed.GetLastSequence() {
		return
	}
	if workspace.GetEpoch() != passed.GetEpoch() || !t.isRetained(workspace, sequence) ||
		isUncertain(workspace, sequence) {
		return
	}
	formerRef := naming.FormatRef(t.getCheckpoint(workspace, workspace.GetHeadSequence()))
	origin := t.getCheckpoint(workspace, sequence)
	head := t.appendCopy(workspace, origin,
		fmt.Sprintf("rolled forward to %s: its lost packs were found", naming.FormatRef(origin)))
	passed.FirstSequence = sequence + 1
	passed.Epoch = workspace.GetEpoch()
	if sequence == passed.GetLastSequence() {
		workspace.RolledBack = nil
		t.replaceRolledBackRef(formerRef, "")
	} else {
		t.replaceRolledBackRef(formerRef, naming.FormatRef(head))
	}
	t.putWorkspace(workspace)
}

// appendCopy makes a copy of origin the head of workspace, which the caller stores, in a new epoch.
func (t *transaction) appendCopy(
	workspace *catalogv1.Workspace, origin *controlv1.Checkpoint, message string,
) *controlv1.Checkpoint {
	checkpoint := copyCheckpoint(origin, message)
	checkpoint.Author = t.findRepeatedAuthor(workspace, origin.GetDigest())
	t.advanceEpoch(workspace)
	t.advanceHead(workspace)
	t.markUpdated(workspace)
	t.putHead(workspace, checkpoint)
	return checkpoint
}

func copyCheckpoint(origin *controlv1.Checkpoint, message string) *controlv1.Checkpoint {
	return &controlv1.Checkpoint{
		Digest: origin.GetDigest(), Root: origin.GetRoot(), GitCommit: origin.GetGitCommit(),
		MountPath: origin.GetMountPath(), CheckoutCommit: origin.GetCheckoutCommit(), Message: message,
		Author: origin.GetAuthor(),
	}
}

// replaceRolledBackRef updates the list of the cluster's status. Either ref may be empty.
func (t *transaction) replaceRolledBackRef(removedRef, addedRef string) {
	registry := t.getStagingRegistry()
	refs := slices.DeleteFunc(append(registry.GetRolledBackRefs(), addedRef), func(ref string) bool {
		return ref == "" || ref == removedRef
	})
	registry.RolledBackRefs = refs[max(len(refs)-maxRolledBackRefCount, 0):]
	t.put(newKey(stagingRegistryTable), registry)
}
