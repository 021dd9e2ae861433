package catalog

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// integrity says whether the store has every pack that a checkpoint reaches.
//
// Publish and the collector keep that true within one history. But a restored catalog names checkpoints that the lost
// part of the history may have collected, so a restore makes every checkpoint unverified. The leader then reads the
// store, in key order up to Cluster.AuditCursor and out of order on demand, and records each as intact or corrupt.
// Only an intact checkpoint may be forked, mounted for writing, or shared with. A corrupt one is audited again
// whenever a call needs it, so it turns intact if an operator puts its packs back.
type integrity int

const (
	intact integrity = iota
	unverified
	corrupt
)

// precedesRestore reports whether a checkpoint was created before the last restore or recovery.
func (r *Reader) precedesRestore(workspaceID, sequence uint64) bool {
	return workspaceID < r.cluster.GetAuditIndex() && sequence < r.cluster.GetAuditIndex()
}

func newAuditKey(id *controlv1.CheckpointID) key {
	return newKey(auditTable, id.GetWorkspaceId(), id.GetSequence())
}

// HasUnusableCheckpoints reports whether some checkpoint is unverified or corrupt.
// Once it is false, it stays false until the next restore.
func (r *Reader) HasUnusableCheckpoints() (bool, error) {
	return r.cluster.GetAuditCursor() != nil || r.cluster.GetCorruptCheckpointCount() > 0, r.err
}

func (r *Reader) getIntegrity(id *controlv1.CheckpointID) integrity {
	hasUnusable, _ := r.HasUnusableCheckpoints() // The error stays in r.
	if !hasUnusable || !r.precedesRestore(id.GetWorkspaceId(), id.GetSequence()) {
		return intact
	}
	audit := getRow[catalogv1.Audit](r, newAuditKey(id))
	switch {
	case audit.GetIsCorrupt():
		return corrupt
	case audit.GetAuditIndex() == r.cluster.GetAuditIndex() || r.isBehindAuditCursor(id):
		return intact
	default:
		return unverified
	}
}

func (r *Reader) isBehindAuditCursor(id *controlv1.CheckpointID) bool {
	cursor := r.cluster.GetAuditCursor()
	return cursor == nil || bytes.Compare(newAuditKey(id), newAuditKey(cursor)) < 0
}

// checkIntact returns nil if checkpoint is nil, or passes checkUsable and is intact.
func (r *Reader) checkIntact(checkpoint *controlv1.Checkpoint, copiesStaged bool) error {
	if checkpoint == nil {
		return nil
	}
	if err := r.checkUsable(checkpoint, copiesStaged); err != nil {
		return err
	}
	switch r.getIntegrity(contract.GetCheckpointID(checkpoint)) {
	case unverified:
		return newUnauditedError(checkpoint)
	case corrupt:
		return errcode.Corrupt.Errorf("checkpoint %s has lost packs: it was collected after the state to which the "+
			"catalog was restored; use a checkpoint that `tine log` does not mark as corrupt, `tine rescue` a fenced "+
			"mount of the workspace, or delete the workspace", naming.FormatRef(checkpoint))
	default:
		return nil
	}
}

func newUnauditedError(checkpoint *controlv1.Checkpoint) error {
	return errcode.Unavailable.Errorf("checkpoint %s has not been audited since the restore of the catalog; retry",
		naming.FormatRef(checkpoint))
}

// ListAuditsNeeded returns the checkpoints that command would build on and that are not known to be intact.
func (r *Reader) ListAuditsNeeded(command *catalogv1.Command) ([]*controlv1.Checkpoint, error) {
	var needed []*controlv1.Checkpoint
	add := func(checkpoint *controlv1.Checkpoint) {
		if checkpoint != nil && !checkpoint.GetIncomplete() &&
			r.getIntegrity(contract.GetCheckpointID(checkpoint)) != intact {
			needed = append(needed, checkpoint)
		}
	}
	addRef := func(ref string) {
		_, checkpoint, _ := r.resolveRef(ref) // The command reports a bad ref itself.
		add(checkpoint)
	}
	switch operation := command.GetOperation().(type) {
	case *catalogv1.Command_Fork:
		addRef(operation.Fork.GetRef())
	case *catalogv1.Command_Acquire:
		addRef(operation.Acquire.GetName())
	case *catalogv1.Command_Pin:
		identity := operation.Pin.GetMount()
		if r.getMount(identity.GetHostId(), identity.GetMountId()).GetWorkspaceId() != 0 {
			addRef(operation.Pin.GetRef())
		}
	case *catalogv1.Command_Publish:
		sources := operation.Publish.GetSources()
		for _, source := range sources[:min(len(sources), limits.MaxSourceCount)] {
			add(r.getCheckpointByID(source))
		}
	}
	return needed, r.err
}

// ListAuditsToConfirm returns the checkpoint of request, if ConfirmCheckpoint needs an audit of it.
func (r *Reader) ListAuditsToConfirm(request *controlv1.ConfirmCheckpointRequest) ([]*controlv1.Checkpoint, error) {
	checkpoint := r.findHeld(request.GetId())
	if checkpoint == nil || checkpoint.GetIncomplete() || r.getIntegrity(request.GetId()) == intact {
		return nil, r.err
	}
	return []*controlv1.Checkpoint{checkpoint}, r.err
}

// findHeld returns the checkpoint with id and its epoch if that is retained or pinned, and otherwise nil.
func (r *Reader) findHeld(id *controlv1.CheckpointID) *controlv1.Checkpoint {
	checkpoint := r.getCheckpointByID(id)
	if !r.isRetainedOrPinned(id) || checkpoint.GetEpoch() != id.GetEpoch() {
		return nil
	}
	return checkpoint
}

// ConfirmCheckpoint reports whether the cluster still has all of a checkpoint.
func (r *Reader) ConfirmCheckpoint(
	request *controlv1.ConfirmCheckpointRequest,
) (*controlv1.ConfirmCheckpointResponse, error) {
	id := request.GetId()
	checkpoint := r.findHeld(id)
	if checkpoint == nil {
		return &controlv1.ConfirmCheckpointResponse{}, r.err
	}
	// A pack that was staged before a recovery may be on none of the present servers.
	mayLackStagedPack := checkpoint.GetIncomplete() && r.precedesRestore(id.GetWorkspaceId(), id.GetSequence())
	if mayLackStagedPack || r.getIntegrity(id) == unverified {
		return nil, r.finish(newUnauditedError(checkpoint))
	}
	return &controlv1.ConfirmCheckpointResponse{IsIntact: r.getIntegrity(id) == intact}, r.err
}

// ListCorrupt returns the retained or pinned checkpoints that are corrupt, among up to limit audit rows from start on.
// start may be nil. next is where to continue, or nil at the end.
func (r *Reader) ListCorrupt(
	start *controlv1.CheckpointID, limit int,
) (page []*controlv1.Checkpoint, next *controlv1.CheckpointID, err error) {
	for suffix := range r.scanRange(1, newAuditKey(start), newKey(auditTable).getPrefixEnd()) {
		id := &controlv1.CheckpointID{WorkspaceId: suffix.getNumber(0), Sequence: suffix.getNumber(1)}
		if limit == 0 {
			return page, id, r.err
		}
		limit--
		if checkpoint := r.getCheckpointByID(id); checkpoint.GetCorrupt() && r.isRetainedOrPinned(id) {
			page = append(page, checkpoint)
		}
	}
	return page, nil, r.err
}

// ListUnaudited returns the next checkpoints of the audit, and the cursor that follows them.
// It starts at from, unless that is nil or behind the audit's cursor. The cursor is nil if the audit is complete.
func (r *Reader) ListUnaudited(
	from *controlv1.CheckpointID, limit uint32,
) ([]*controlv1.Checkpoint, *controlv1.CheckpointID, error) {
	start := r.cluster.GetAuditCursor()
	if start == nil {
		return nil, nil, r.err
	}
	if from != nil && !r.isBehindAuditCursor(from) {
		start = from
	}
	end := &controlv1.CheckpointID{WorkspaceId: r.cluster.GetAuditIndex()}
	page, next := r.listHeld(start, newCheckpointKey(end), getPageSize(limit))
	var unaudited []*controlv1.Checkpoint
	for _, checkpoint := range page {
		if r.getIntegrity(contract.GetCheckpointID(checkpoint)) != intact {
			unaudited = append(unaudited, checkpoint)
		}
	}
	return unaudited, cmp.Or(next, end), r.err
}

// ListCorruptRefs returns up to limit retained checkpoints that are corrupt.
func (r *Reader) ListCorruptRefs(limit int) ([]string, error) {
	var refs []string
	scannedCount := 0
	for suffix, value := range r.scan(newKey(auditTable)) {
		scannedCount++
		if len(refs) == limit || scannedCount > maxScannedRowCount {
			break
		}
		audit := &catalogv1.Audit{}
		r.decode(value, audit)
		workspace := r.getWorkspace(suffix.getNumber(0))
		sequence := suffix.getNumber(1)
		if audit.GetIsCorrupt() && r.isRetained(workspace, sequence) {
			refs = append(refs, naming.Ref{Name: workspace.GetName(), Sequence: &sequence}.String())
		}
	}
	return r.appendMarkedRefs(refs, limit), r.err
}

func (t *transaction) recordAudit(command *catalogv1.RecordAudit) error {
	if command.GetAuditIndex() != t.cluster.GetAuditIndex() {
		return errcode.FailedPrecondition.Errorf("the audit is of the restore at index %d, not of the last one, at %d",
			command.GetAuditIndex(), t.cluster.GetAuditIndex())
	}
	// Intact is final, so a late result of an earlier audit changes nothing.
	for _, id := range command.GetCorrupt() {
		if t.hasRow(newCheckpointKey(id)) && t.getIntegrity(id) == unverified {
			t.put(newAuditKey(id), &catalogv1.Audit{AuditIndex: command.GetAuditIndex(), IsCorrupt: true})
			t.cluster.CorruptCheckpointCount++
		}
	}
	if cursor := command.GetCursor(); cursor != nil && !t.isBehindAuditCursor(cursor) {
		t.hasWrites = true
		t.cluster.AuditCursor = cursor
		if cursor.GetWorkspaceId() >= t.cluster.GetAuditIndex() {
			t.cluster.AuditCursor = nil
		}
	}
	for _, id := range command.GetIntact() {
		t.deleteAudit(id)
		if t.hasRow(newCheckpointKey(id)) && !t.isBehindAuditCursor(id) {
			t.put(newAuditKey(id), &catalogv1.Audit{AuditIndex: command.GetAuditIndex()})
		}
	}
	for _, id := range slices.Backward(command.GetIntact()) { // The newest of a workspace is last.
		t.rollForward(id)
	}
	return nil
}

func (t *transaction) deleteAudit(id *controlv1.CheckpointID) {
	if !t.precedesRestore(id.GetWorkspaceId(), id.GetSequence()) {
		return
	}
	if audit := getRow[catalogv1.Audit](t.Reader, newAuditKey(id)); audit != nil {
		t.deleteRow(newAuditKey(id))
		if audit.GetIsCorrupt() {
			t.cluster.CorruptCheckpointCount--
		}
	}
}

// fenceCluster is the first command after a restore or recovery.
func (t *transaction) fenceCluster(command *catalogv1.Fence) {
	t.hasWrites = true
	t.cluster.FenceIndex = t.index
	t.cluster.PeerListVersion = t.index
	t.cluster.CollectionSuspended = true
	if !t.has(auditAfterFence) {
		return
	}
	t.cluster.AuditIndex = t.index
	t.cluster.AuditCursor = &controlv1.CheckpointID{}
	t.cluster.IsRecovering = true
	t.cluster.HasResumed = false
	t.inheritStagedPacks()
	t.cluster.StoreId = cmp.Or(command.GetStoreId(), t.cluster.GetStoreId())
}
