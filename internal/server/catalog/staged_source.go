package catalog

import (
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// A fork of an incomplete checkpoint, or a restore to one, needs staged packs of other workspaces. The dependent's row
// lists those workspaces in StagedSources, and stagedDependentTable is the reverse index. These invariants hold:
//
//  1. A checkpoint is incomplete while it may need a staged or lost pack. The list is transitive, so that one row
//     decides this, and the deletion of a workspace in the middle of a chain changes nothing.
//  2. An element leaves the list when its source has no staged pack up to its sequence. So a pack that cannot be
//     flushed delays only the checkpoints that may need it.
//  3. The loss of a pack queues a roll-back of each dependent too, and freezes its list until then.
//  4. The last complete checkpoint before each incomplete one is held. For a fork that is one of an ancestor, which
//     keeps it even if it is deleted, and is rolled back after the fork.
//  5. Nothing builds on a checkpoint that was incomplete at a restore or recovery, until it is complete or rolled back.
//     So no roll-back meets a writer, or a dependency that is newer than the loss.

const (
	// maxStagedSourceCount bounds a workspace's row, and the rows that a fork writes.
	maxStagedSourceCount = 256
	// maxStagedDependentCount bounds the rows that the record of one stored pack writes.
	maxStagedDependentCount = 1 << 15
)

// isIncomplete reports whether a checkpoint of workspace may need a pack that the store may lack.
// Once it is false for an existing checkpoint, it stays false.
func isIncomplete(workspace *catalogv1.Workspace, sequence uint64) bool {
	return hasStagedPack(workspace, sequence) || len(listSourcesOf(workspace, sequence)) > 0
}

// listSourcesOf returns the elements of StagedSources that apply to a checkpoint. They are in order of FirstSequence.
func listSourcesOf(workspace *catalogv1.Workspace, sequence uint64) []*catalogv1.StagedSource {
	sources := workspace.GetStagedSources()
	for len(sources) > 0 && sources[len(sources)-1].GetFirstSequence() > sequence {
		sources = sources[:len(sources)-1]
	}
	return sources
}

// describeIncomplete sets the fields of checkpoint that follow from the staged packs of workspace and its sources.
func describeIncomplete(checkpoint *controlv1.Checkpoint, workspace *catalogv1.Workspace) {
	checkpoint.Incomplete = isIncomplete(workspace, checkpoint.GetSequence())
	checkpoint.StagedSourceIds = nil
	for _, source := range listSourcesOf(workspace, checkpoint.GetSequence()) {
		checkpoint.StagedSourceIds = append(checkpoint.StagedSourceIds, source.GetWorkspaceId())
	}
}

// findLastComplete returns the newest retained checkpoint of workspace that is complete.
func (r *Reader) findLastComplete(workspace *catalogv1.Workspace) (sequence uint64, isFound bool) {
	limit := workspace.GetHeadSequence()
	if workspace.CompleteSequence != nil {
		limit = workspace.GetCompleteSequence()
	}
	if sources := workspace.GetStagedSources(); len(sources) > 0 {
		if sources[0].GetFirstSequence() == 0 {
			return 0, false
		}
		limit = min(limit, sources[0].GetFirstSequence()-1)
	}
	return r.findRetainedAtOrBefore(workspace, limit)
}

// checkUsable returns errcode.NotStored unless a call may build on checkpoint. copiesStaged is that of its request.
func (r *Reader) checkUsable(checkpoint *controlv1.Checkpoint, copiesStaged bool) error {
	mayBeLost := r.precedesRestore(checkpoint.GetWorkspaceId(), checkpoint.GetSequence())
	if !checkpoint.GetIncomplete() || (copiesStaged && !mayBeLost) || failpoint.Enabled("build-on-staged") {
		return nil
	}
	return errcode.NotStored.Errorf("checkpoint %s is saved on the servers, and is not in the object store yet",
		naming.FormatRef(checkpoint))
}

// listNewSources returns what dependent, which is nil before a fork, must add to its list to build on checkpoints.
func (r *Reader) listNewSources(
	dependent *catalogv1.Workspace, checkpoints []*controlv1.CheckpointID,
) (added []*catalogv1.StagedSource) {
	add := func(workspaceID, sequence uint64) {
		isCovered := func(source *catalogv1.StagedSource) bool {
			return source.GetWorkspaceId() == workspaceID && source.GetSequence() >= sequence
		}
		if workspaceID != dependent.GetId() && !slices.ContainsFunc(dependent.GetStagedSources(), isCovered) &&
			!slices.ContainsFunc(added, isCovered) {
			added = append(added, &catalogv1.StagedSource{WorkspaceId: workspaceID, Sequence: sequence})
		}
	}
	for _, id := range checkpoints {
		if id.GetWorkspaceId() == dependent.GetId() {
			continue
		}
		owner := r.getWorkspace(id.GetWorkspaceId())
		if hasStagedPack(owner, id.GetSequence()) {
			add(id.GetWorkspaceId(), id.GetSequence())
		}
		for _, inherited := range listSourcesOf(owner, id.GetSequence()) {
			add(inherited.GetWorkspaceId(), inherited.GetSequence())
		}
	}
	return added
}

// checkStagedSources returns errcode.NotStored unless dependent, which is nil before a fork, may build on checkpoints.
func (r *Reader) checkStagedSources(
	dependent *catalogv1.Workspace, checkpoints []*controlv1.CheckpointID, copiesStaged bool,
) error {
	added := r.listNewSources(dependent, checkpoints)
	if len(added) == 0 {
		return nil
	}
	for _, id := range checkpoints {
		if id.GetWorkspaceId() == dependent.GetId() {
			continue
		}
		if err := r.checkUsable(r.getCheckpointByID(id), copiesStaged); err != nil {
			return err
		}
	}
	if len(dependent.GetStagedSources())+len(added) > maxStagedSourceCount {
		return errcode.NotStored.Errorf("a workspace can need the staged packs of at most %d others",
			maxStagedSourceCount)
	}
	for _, source := range added {
		owner := r.getWorkspace(source.GetWorkspaceId())
		if owner.GetStagedDependentCount() >= maxStagedDependentCount {
			return errcode.NotStored.Errorf("%d workspaces need the staged packs of workspace %q, which is the limit",
				maxStagedDependentCount, owner.GetName())
		}
	}
	return nil
}

func newStagedDependentKey(source *catalogv1.StagedSource, dependentID uint64) key {
	return newKey(stagedDependentTable, source.GetWorkspaceId(), source.GetSequence(), dependentID)
}

// addStagedSources records that dependent, which the caller stores, builds on checkpoints from firstSequence on.
// It stores the sources' rows, so the caller must not store an earlier copy of one.
func (t *transaction) addStagedSources(
	dependent *catalogv1.Workspace, checkpoints []*controlv1.CheckpointID, firstSequence uint64,
) {
	if failpoint.Enabled("build-on-staged") {
		return
	}
	for _, source := range t.listNewSources(dependent, checkpoints) {
		source.FirstSequence = firstSequence
		dependent.StagedSources = append(dependent.StagedSources, source)
		t.putValue(newStagedDependentKey(source, dependent.GetId()), nil)
		owner := t.getWorkspace(source.GetWorkspaceId())
		owner.StagedDependentCount++
		// The collector may have found the candidates of a deleted workspace dead, and they must stay so.
		owner.KeepsCandidates = owner.GetKeepsCandidates() || !owner.GetIsDeleted()
		t.putWorkspace(owner)
	}
}

// listStagedDependents returns the workspaces that depend on a sequence of owner in [firstSequence, endSequence).
func (r *Reader) listStagedDependents(owner *catalogv1.Workspace, firstSequence, endSequence uint64) (ids []uint64) {
	if owner.GetStagedDependentCount() == 0 {
		return nil
	}
	lower := newKey(stagedDependentTable, owner.GetId(), firstSequence)
	for suffix := range r.scanRange(1, lower, newKey(stagedDependentTable, owner.GetId(), endSequence)) {
		ids = append(ids, suffix.getNumber(2))
	}
	return ids
}

// releaseStagedDependents follows a change to the CompleteSequence of owner, which the caller stores.
func (t *transaction) releaseStagedDependents(owner *catalogv1.Workspace) {
	endSequence := uint64(math.MaxUint64)
	if owner.CompleteSequence != nil {
		endSequence = owner.GetCompleteSequence() + 1
	}
	for _, dependentID := range t.listStagedDependents(owner, 0, endSequence) {
		dependent := t.getWorkspace(dependentID)
		if dependent.GetHasLostPack() {
			continue
		}
		dependent.StagedSources = slices.DeleteFunc(dependent.StagedSources, func(source *catalogv1.StagedSource) bool {
			isReleased := source.GetWorkspaceId() == owner.GetId() && source.GetSequence() < endSequence
			if isReleased {
				t.deleteStagedDependent(owner, source, dependentID)
			}
			return isReleased
		})
		if dependent.GetIsTrimmed() || (dependent.GetIsDeleted() && dependent.GetKeepsCandidates()) {
			t.queueTask(dependent, 1) // Some of its checkpoints were held only as candidates.
		}
		t.putWorkspace(dependent)
	}
}

// removeStagedSources empties the list of dependent, which the caller stores or deletes.
func (t *transaction) removeStagedSources(dependent *catalogv1.Workspace) {
	for _, source := range dependent.GetStagedSources() {
		if owner := t.getWorkspace(source.GetWorkspaceId()); owner != nil {
			t.deleteStagedDependent(owner, source, dependent.GetId())
			t.putWorkspace(owner)
		} else {
			t.deleteRow(newStagedDependentKey(source, dependent.GetId()))
		}
	}
	dependent.StagedSources = nil
}

// deleteStagedDependent removes the index row of source, which names owner. The caller stores owner.
func (t *transaction) deleteStagedDependent(
	owner *catalogv1.Workspace, source *catalogv1.StagedSource, dependentID uint64,
) {
	t.deleteRow(newStagedDependentKey(source, dependentID))
	owner.StagedDependentCount--
	if owner.GetStagedDependentCount() > 0 {
		return
	}
	owner.KeepsCandidates = false
	if owner.GetIsDeleted() {
		t.queueTask(owner, 1)
	}
}

// listNeededKeys returns the keys of up to limit staged packs that a checkpoint of workspace may need.
func (r *Reader) listNeededKeys(workspace *catalogv1.Workspace, sequence uint64, limit int) (keys []key) {
	// A source can be listed with several sequences, of which the last covers the others.
	isListed := map[uint64]bool{}
	for _, source := range slices.Backward(listSourcesOf(workspace, sequence)) {
		if !isListed[source.GetWorkspaceId()] {
			isListed[source.GetWorkspaceId()] = true
			owner := r.getWorkspace(source.GetWorkspaceId())
			keys = append(keys, r.listStagedKeys(owner, source.GetSequence(), limit-len(keys))...)
		}
	}
	return append(keys, r.listStagedKeys(workspace, sequence, limit-len(keys))...)
}

func (r *Reader) listNeededPacks(workspace *catalogv1.Workspace, sequence uint64, limit int) []*catalogv1.StagedPack {
	var rows []*catalogv1.StagedPack
	for _, stagedKey := range r.listNeededKeys(workspace, sequence, limit) {
		rows = append(rows, getRow[catalogv1.StagedPack](r, stagedKey))
	}
	return rows
}

// ListNeededPacks returns up to limit of the staged packs that checkpoint may need.
func (r *Reader) ListNeededPacks(checkpoint *controlv1.Checkpoint, limit int) ([]*catalogv1.StagedPack, error) {
	rows := r.listNeededPacks(r.getWorkspace(checkpoint.GetWorkspaceId()), checkpoint.GetSequence(), limit)
	return rows, r.err
}

// ListLastStoredPacks returns up to limit stored packs of a workspace, in descending order of their ids.
// It examines at most maxScannedRowCount rows, and does not see the writes of a Simulation.
func (r *Reader) ListLastStoredPacks(workspaceID uint64, limit int) (packs []*controlv1.Pack, err error) {
	prefix := newKey(packTable, workspaceID)
	iterator, err := r.rows.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: prefix.getPrefixEnd()})
	if err != nil {
		return nil, r.finish(err)
	}
	iterator.Last()
	for count := 0; iterator.Valid() && len(packs) < limit && count < maxScannedRowCount; count++ {
		row := &catalogv1.Pack{}
		r.decode(iterator.Value(), row)
		if row.GetStagedIndex() == 0 {
			id := contract.EncodePackID(decodePackSuffix(workspaceID, iterator.Key()[len(prefix):]))
			packs = append(packs, &controlv1.Pack{Id: id, Size: row.GetSize(), Crc32C: row.Crc32C})
		}
		iterator.Prev()
	}
	return packs, r.finish(iterator.Close())
}

// FindUnstoredPack returns the row of the pack id if that is staged or lost, and otherwise nil.
func (r *Reader) FindUnstoredPack(id pack.ID) (unstored *catalogv1.StagedPack, isRegistered bool, err error) {
	row := getRow[catalogv1.Pack](r, newPackKey(id))
	unstored = r.getStagedPack(row)
	if row.GetIsLost() {
		unstored = getRow[catalogv1.StagedPack](r, newLostPackKey(id))
	}
	return unstored, row != nil, r.err
}
