package catalog

import (
	"strconv"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// ErrCollectionSuspended rejects collection and expiry.
var ErrCollectionSuspended = errcode.FailedPrecondition.Errorf(
	"collection is suspended, by an operator or a restore of the catalog; rescue the fenced mounts, " +
		"run `tine verify --all`, then `tine cluster resume-gc`")

// CheckCollectionEnabled returns ErrCollectionSuspended while collection is suspended.
func (r *Reader) CheckCollectionEnabled() error {
	if r.cluster.GetCollectionSuspended() {
		return r.finish(ErrCollectionSuspended)
	}
	return r.err
}

func (t *transaction) setCollection(request *controlv1.SetCollectionRequest) (*controlv1.SetCollectionResponse, error) {
	c := call{
		requestID: request.GetRequestId(),
		kind:      "set_collection",
		subject:   strconv.FormatBool(request.GetSuspended()),
	}
	_, _, err := t.executeOnce(c, func() (*catalogv1.Request, error) {
		t.cluster.CollectionSuspended = request.GetSuspended()
		t.cluster.IsRecovering = t.cluster.GetIsRecovering() && (request.GetSuspended() || t.has(auditedResume))
		if t.cluster.GetIsRecovering() && !request.GetSuspended() {
			t.cluster.HasResumed = true
		}
		return &catalogv1.Request{}, nil
	})
	return &controlv1.SetCollectionResponse{}, err
}

// recordCollection removes rows that were dead in an earlier view. What is dead stays dead, so the command may be late
// or repeated. Only narrowing depends on order.
func (t *transaction) recordCollection(command *catalogv1.Collect) error {
	if command.GetViewIndex() < t.cluster.GetFenceIndex() {
		return errcode.FailedPrecondition.Errorf("the collector's view, at index %d, precedes the restore at index %d",
			command.GetViewIndex(), t.cluster.GetFenceIndex())
	}
	if command.OrphanCursor != nil {
		t.cluster.OrphanCursor = command.GetOrphanCursor()
		t.hasWrites = true
	}
	for _, id := range command.GetReleasedPacks() {
		t.deleteDeferredPack(contract.DecodePackID(id))
	}
	for _, collection := range command.GetBundles() {
		t.collectBundle(collection)
	}
	for _, collection := range command.GetWorkspaces() {
		for _, dependentID := range collection.GetDependantsToNarrow() {
			if dependent := t.getWorkspace(dependentID); dependent != nil {
				t.queueTask(dependent, 1)
			}
		}
		if workspace := t.getWorkspace(collection.GetWorkspaceId()); workspace != nil {
			t.deleteDeadRows(workspace, collection)
			if collection.GetIsComplete() {
				t.completeCollection(workspace, collection, command.GetViewIndex())
			}
		}
	}
	return nil
}

func (t *transaction) deleteDeadRows(workspace *catalogv1.Workspace, collection *catalogv1.WorkspaceCollection) {
	for _, sequence := range collection.GetDeadSequences() {
		if checkpoint := t.getCheckpoint(workspace, sequence); checkpoint != nil {
			for _, indexKey := range listIndexKeys(checkpoint) {
				t.deleteRow(indexKey)
			}
			t.deleteRow(newKey(checkpointTable, workspace.GetId(), sequence))
			if sequence != 0 && sequence <= workspace.GetLastReleasedSequence() {
				t.deleteRow(newKey(releasedTable, workspace.GetId(), sequence))
			}
			t.deleteAudit(contract.GetCheckpointID(checkpoint))
			t.deleteLossMark(contract.GetCheckpointID(checkpoint))
			t.cluster.CheckpointCount--
		}
	}
	for _, id := range collection.GetDeadPacks() {
		packKey := newPackKey(contract.DecodePackID(id))
		if row := getRow[catalogv1.Pack](t.Reader, packKey); row != nil {
			t.deletePack(workspace, packKey, row)
			t.releaseFromBundle(contract.DecodePackID(id), row, false)
		}
	}
	for _, id := range collection.GetDeferredPacks() {
		t.deferPack(workspace, contract.DecodePackID(id))
	}
}

func (t *transaction) deletePack(workspace *catalogv1.Workspace, packKey key, row *catalogv1.Pack) {
	if staged := t.getStagedPack(row); staged != nil {
		t.deleteStagedPack(workspace, staged)
	}
	if row.GetIsLost() {
		t.deleteRow(newKey(lostPackTable).addBytes(packKey[1:]))
	}
	t.deleteSuspectPack(decodePackSuffix(workspace.GetId(), packKey[1+numberLength:]))
	t.deleteRow(packKey)
	t.cluster.PackCount--
	t.cluster.PackBytes -= row.GetSize()
}

func (t *transaction) completeCollection(
	workspace *catalogv1.Workspace, collection *catalogv1.WorkspaceCollection, viewIndex uint64,
) {
	id := workspace.GetId()
	taskKey := newKey(taskTable, workspace.GetId())
	if collection.GetIsUnreachable() {
		t.replaceReferences(id, viewIndex, nil)
		t.removeStagedSources(workspace)
		workspace.CompleteSequence = nil
		t.releaseStagedDependents(workspace)
		if t.has(formerNames) {
			t.deleteRow(newFormerNameKey(workspace))
		}
		t.deleteRow(newKey(workspaceTable, id))
		t.deleteRow(taskKey)
		return
	}
	// Frontiers from a later view cover checkpoints that these do not know of.
	if collection.GetIsNarrowed() && workspace.GetNarrowIndex() <= viewIndex {
		t.replaceReferences(id, viewIndex, collection.GetFrontiers())
		workspace.NarrowIndex = t.index
	}
	for _, packID := range collection.GetSparsePacks() {
		packKey := newPackKey(contract.DecodePackID(packID))
		if row := getRow[catalogv1.Pack](t.Reader, packKey); row != nil {
			row.IsSparse = true
			t.put(packKey, row)
		}
	}
	if collection.GetTraceCost() > 0 {
		workspace.TraceCost = collection.GetTraceCost()
		t.takeRewriteHint(workspace)
	}
	if hint := collection.GetRewriteHint(); hint != nil && !workspace.GetIsDeleted() {
		workspace.HasRewriteHint = true
		t.put(newKey(rewriteHintTable, id), hint)
	}
	t.putWorkspace(workspace)
	if task := getRow[catalogv1.Task](t.Reader, taskKey); task == nil || task.GetIndex() <= viewIndex {
		t.deleteRow(taskKey)
	} else {
		// Releases since the view remain. A busy workspace would otherwise keep its count, and never be deferred.
		task.QueuedAt = t.command.GetTime()
		task.ReleaseCount = 1
		task.TraceCost = workspace.GetTraceCost()
		t.put(taskKey, task)
	}
}
