package catalog

import (
	"slices"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// A loss mark says that a checkpoint needs bytes which the scrub has found missing or changed. A marked checkpoint is
// corrupt to every reader of the catalog, and cannot be forked, restored or named as an import's base.
//
// Unlike a checkpoint that fails the audit of a restored catalog, it can be leased and built on. One lost pack of a
// trunk marks the heads of all of its forks, whose jobs must still be able to save their work and to resume it.

func newLossMarkKey(id *controlv1.CheckpointID) key {
	return newKey(lossMarkTable, id.GetWorkspaceId(), id.GetSequence())
}

func (r *Reader) hasLossMark(id *controlv1.CheckpointID) bool {
	return r.cluster.GetLossMarkCount() > 0 && id != nil && r.hasRow(newLossMarkKey(id))
}

// checkNoLossMark accepts a nil checkpoint.
func (r *Reader) checkNoLossMark(checkpoint *controlv1.Checkpoint) error {
	if checkpoint == nil || !r.hasLossMark(contract.GetCheckpointID(checkpoint)) {
		return nil
	}
	return errcode.Corrupt.Errorf("the store has lost data of checkpoint %s, which `tine verify` lists; use a "+
		"checkpoint that `tine log` does not mark as corrupt, import the source again, or put the packs back",
		naming.FormatRef(checkpoint))
}

func getHeadID(workspace *catalogv1.Workspace) *controlv1.CheckpointID {
	return &controlv1.CheckpointID{WorkspaceId: workspace.GetId(), Sequence: workspace.GetHeadSequence()}
}

// needsRepair reports whether the head of workspace is marked, and its writer mount may have the lost bytes: an import
// has all of its source, and a layer all that its base lacks.
func (r *Reader) needsRepair(workspace *catalogv1.Workspace, mount *catalogv1.Mount) bool {
	return r.hasLossMark(getHeadID(workspace)) && (mount.GetIsImport() || !r.hasLossMark(mount.GetBase()))
}

// replacesHeadData reports whether a publication may have left out the objects of its parent.
func replacesHeadData(request *controlv1.PublishRequest) bool {
	return request.GetIsRepair() || request.GetRestoreTarget() != nil
}

// checkRepair rejects a publication that would inherit a loss which its writer can repair.
func (r *Reader) checkRepair(
	workspace *catalogv1.Workspace, mount *catalogv1.Mount, request *controlv1.PublishRequest,
) error {
	if replacesHeadData(request) || !r.needsRepair(workspace, mount) {
		return nil
	}
	return errcode.Corrupt.Errorf("the store has lost data of checkpoint %d of workspace %q, so the next one must "+
		"store all of its files again", workspace.GetHeadSequence(), workspace.GetName())
}

// inheritLossMark follows the publication of the new head of workspace, and reports whether it has marked that.
// The search that it queues decides.
func (t *transaction) inheritLossMark(workspace *catalogv1.Workspace, request *controlv1.PublishRequest) bool {
	parent := &controlv1.CheckpointID{WorkspaceId: workspace.GetId(), Sequence: request.GetParentSequence()}
	isParentMarked := t.hasLossMark(parent)
	if !isParentMarked && !slices.ContainsFunc(request.GetSources(), t.hasLossMark) {
		return false
	}
	t.queueLossSearch(getHeadID(workspace), false)
	if !isParentMarked || replacesHeadData(request) {
		return false
	}
	t.putLossMark(getHeadID(workspace))
	return true
}

func (t *transaction) putLossMark(id *controlv1.CheckpointID) {
	if !t.hasLossMark(id) {
		t.putValue(newLossMarkKey(id), nil)
		t.cluster.LossMarkCount++
	}
}

func (t *transaction) deleteLossMark(id *controlv1.CheckpointID) {
	if t.hasLossMark(id) {
		t.deleteRow(newLossMarkKey(id))
		t.cluster.LossMarkCount--
	}
}

// queueLossSearch queues the checkpoints of a workspace from first on.
func (t *transaction) queueLossSearch(first *controlv1.CheckpointID, hasPackChange bool) {
	search := &catalogv1.LossSearch{WorkspaceId: first.GetWorkspaceId(), FirstSequence: first.GetSequence()}
	t.load(newKey(lossSearchTable, first.GetWorkspaceId()), search)
	search.Index = t.index
	search.FirstSequence = min(search.GetFirstSequence(), first.GetSequence())
	search.HasPackChange = search.GetHasPackChange() || hasPackChange
	t.put(newKey(lossSearchTable, first.GetWorkspaceId()), search)
}

func (t *transaction) recordLossSearch(command *catalogv1.RecordLossSearch) (markedCount uint64) {
	for _, id := range command.GetCorrupt() {
		// What is held now was held when the store was read, so the collector cannot have caused that miss.
		isHeld := t.hasRow(newCheckpointKey(id)) && t.isRetainedOrPinned(id)
		if isHeld && !t.hasLossMark(id) && t.getIntegrity(id) != corrupt {
			t.putLossMark(id)
			markedCount++
		}
	}
	for _, id := range command.GetIntact() {
		t.deleteLossMark(id)
	}
	for _, finished := range command.GetFinished() {
		searchKey := newKey(lossSearchTable, finished.GetWorkspaceId())
		if getRow[catalogv1.LossSearch](t.Reader, searchKey).GetIndex() == finished.GetIndex() {
			t.deleteRow(searchKey)
		}
	}
	return markedCount
}

// ListLossSearches returns up to limit queued searches of the workspaces from firstID on.
func (r *Reader) ListLossSearches(firstID uint64, limit int) (searches []*catalogv1.LossSearch, err error) {
	for _, value := range r.scanRange(1, newKey(lossSearchTable, firstID), newKey(lossSearchTable).getPrefixEnd()) {
		if len(searches) == limit {
			break
		}
		search := &catalogv1.LossSearch{}
		r.decode(value, search)
		searches = append(searches, search)
	}
	return searches, r.err
}

// SearchedCheckpoint is a checkpoint as a loss search sees it.
type SearchedCheckpoint struct {
	*controlv1.Checkpoint
	// IsHeld is true if it is retained or pinned. The packs of any other may be gone.
	IsHeld   bool
	IsMarked bool
}

// ListSearchedCheckpoints returns up to limit checkpoints of a workspace from firstSequence on.
func (r *Reader) ListSearchedCheckpoints(
	workspaceID, firstSequence uint64, limit int,
) (page []SearchedCheckpoint, err error) {
	workspace := r.getWorkspace(workspaceID)
	isPinned := r.findPinnedSequences(workspaceID)
	end := newKey(checkpointTable, workspaceID).getPrefixEnd()
	for suffix := range r.scanRange(1, newKey(checkpointTable, workspaceID, firstSequence), end) {
		if len(page) == limit {
			break
		}
		sequence := suffix.getNumber(1)
		checkpoint := r.getCheckpoint(workspace, sequence)
		page = append(page, SearchedCheckpoint{
			Checkpoint: checkpoint, IsHeld: r.isRetained(workspace, sequence) || isPinned[sequence],
			IsMarked: r.hasLossMark(contract.GetCheckpointID(checkpoint)),
		})
	}
	return page, r.err
}

// GetHeadSequence returns 0 for a workspace that does not exist or has no head.
func (r *Reader) GetHeadSequence(workspaceID uint64) (uint64, error) {
	return r.getWorkspace(workspaceID).GetHeadSequence(), r.err
}

// ListDependents returns up to limit ids of workspaces that may use objects of ownerID, possibly with repetitions.
// cursor is nil at the start, and next is nil at the end.
func (r *Reader) ListDependents(ownerID uint64, cursor []byte, limit int) (ids []uint64, next []byte, err error) {
	// Narrowing turns references into frontiers, which therefore come second. The keys sort in that order.
	for _, prefix := range []key{newKey(dependentTable, ownerID), newKey(frontierTable, ownerID)} {
		start := key(max(string(prefix), string(cursor)))
		for rowKey := range r.scanRange(0, start, prefix.getPrefixEnd()) {
			if len(ids) == limit {
				return ids, slices.Clone(rowKey), r.err
			}
			ids = append(ids, rowKey[len(rowKey)-numberLength:].getNumber(0))
		}
	}
	return ids, nil, r.err
}

// appendMarkedRefs adds retained checkpoints that have a loss mark to refs, up to a length of limit.
func (r *Reader) appendMarkedRefs(refs []string, limit int) []string {
	scannedCount := 0
	for suffix := range r.scan(newKey(lossMarkTable)) {
		scannedCount++
		if len(refs) == limit || scannedCount > maxScannedRowCount {
			break
		}
		workspace := r.getWorkspace(suffix.getNumber(0))
		sequence := suffix.getNumber(1)
		ref := naming.Ref{Name: workspace.GetName(), Sequence: &sequence}.String()
		if r.isRetained(workspace, sequence) && !slices.Contains(refs, ref) {
			refs = append(refs, ref)
		}
	}
	return refs
}
