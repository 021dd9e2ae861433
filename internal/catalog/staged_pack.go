package catalog

import (
	"slices"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/failpoint"
	"github.com/nuvola-labs/tine/internal/pack"
)

// isIncomplete reports whether a checkpoint or an earlier one of workspace has a pack that the store may lack.
// Nothing outside workspace may build on such a checkpoint, so no other workspace's packs matter.
// Once it is false for an existing checkpoint, it stays false.
func isIncomplete(workspace *catalogv1.Workspace, sequence uint64) bool {
	return workspace != nil && workspace.CompleteSequence != nil && sequence > workspace.GetCompleteSequence()
}

func checkComplete(checkpoint *controlv1.Checkpoint) error {
	if checkpoint.GetIncomplete() && !failpoint.Enabled("build-on-staged") {
		return errcode.NotStored.Errorf("checkpoint %s is saved on the servers, and is not in the object store yet",
			FormatRef(checkpoint))
	}
	return nil
}

// checkStaging rejects a publication with an incomplete source in another workspace, or with too few receipts.
func (t *transaction) checkStaging(workspace *catalogv1.Workspace, request *controlv1.PublishRequest) error {
	for _, source := range request.GetSources() {
		if source.GetWorkspaceId() != workspace.GetId() &&
			isIncomplete(t.getWorkspace(source.GetWorkspaceId()), source.GetSequence()) {
			if err := checkComplete(t.getCheckpointByID(source)); err != nil {
				return err
			}
		}
	}
	if request.GetStaging() == nil {
		return nil
	}
	if findStagedPack(request) == nil || workspace.HeadSequence == nil ||
		workspace.GetLease().GetPurpose() != controlv1.Purpose_PURPOSE_MOUNT {
		return errcode.InvalidArgument.Errorf("staged pack %s must be one of the packs of a mount's checkpoint",
			DecodePackID(request.GetStaging().GetId()))
	}
	return t.checkReceipts(request.GetStaging())
}

func findStagedPack(request *controlv1.PublishRequest) *controlv1.Pack {
	id := DecodePackID(request.GetStaging().GetId())
	for _, added := range request.GetPacks() {
		if DecodePackID(added.GetId()) == id {
			return added
		}
	}
	return nil
}

// addStagedPack records the staged pack, if any, of the new head of workspace, which the caller stores.
func (t *transaction) addStagedPack(workspace *catalogv1.Workspace, request *controlv1.PublishRequest) {
	if request.GetStaging() == nil {
		return
	}
	added := findStagedPack(request)
	row := t.newPackRow(added)
	row.StagedIndex = t.index
	t.put(newPackKey(DecodePackID(added.GetId())), row)
	t.put(newKey(stagedTable, t.index), &catalogv1.StagedPack{
		Index: t.index, Id: added.GetId(), Size: added.GetSize(), Crc32C: request.GetStaging().GetCrc32C(),
		Sequence: workspace.GetHeadSequence(), ParentSequence: request.GetParentSequence(),
		StagedAt: t.command.GetTime(), HostName: t.command.GetCaller(),
	})
	sequenceKey := newKey(stagedSequenceTable, workspace.GetId(), workspace.GetHeadSequence())
	t.putValue(sequenceKey, key(nil).addNumbers(t.index))
	t.cluster.StagedPackCount++
	t.cluster.StagedPackBytes += added.GetSize()
	if workspace.CompleteSequence == nil {
		workspace.CompleteSequence = new(request.GetParentSequence())
	}
}

// deleteStagedPack removes the rows of staged, and stores workspace if that completes checkpoints.
func (t *transaction) deleteStagedPack(workspace *catalogv1.Workspace, staged *catalogv1.StagedPack) {
	t.deleteRow(newKey(stagedTable, staged.GetIndex()))
	t.deleteRow(newKey(stagedSequenceTable, workspace.GetId(), staged.GetSequence()))
	t.cluster.StagedPackCount--
	t.cluster.StagedPackBytes -= staged.GetSize()
	if !workspace.GetHasLostPack() && staged.GetParentSequence() == workspace.GetCompleteSequence() {
		t.advanceCompleteSequence(workspace)
		t.putWorkspace(workspace)
	}
}

// advanceCompleteSequence moves it to before the first staged pack of workspace, which the caller stores.
func (t *transaction) advanceCompleteSequence(workspace *catalogv1.Workspace) {
	if !isRetained(workspace, workspace.GetCompleteSequence()) {
		t.queueTask(workspace, 1)
	}
	remaining := t.listStagedPacksOf(workspace, 1)
	workspace.CompleteSequence = nil
	if len(remaining) > 0 {
		workspace.CompleteSequence = new(remaining[0].GetParentSequence())
	} else {
		workspace.AgeStart = t.getSteadyTimestamp() // Nobody could mount the workspace until now.
	}
}

func (r *Reader) getStagedPack(index uint64) *catalogv1.StagedPack {
	if index == 0 {
		return nil
	}
	return getRow[catalogv1.StagedPack](r, newKey(stagedTable, index))
}

// getNextFlushNumber returns 0 if the staged pack of row has used all of its key numbers.
func (r *Reader) getNextFlushNumber(row *catalogv1.Pack) uint64 {
	var base uint64
	if row.GetStagedIndex() < r.cluster.GetFenceIndex() {
		base = r.cluster.GetFenceIndex() // The lost part of the log may have taken any number of an earlier base.
	}
	last := slices.Max(append([]uint64{base}, row.GetFlushNumbers()...))
	if last-base >= pack.MaxFlushCount {
		return 0
	}
	return last + 1
}

func (t *transaction) beginFlush(command *catalogv1.BeginFlush) map[pack.ID]uint64 {
	numbers := map[pack.ID]uint64{}
	for _, encodedID := range command.GetPacks() {
		id := DecodePackID(encodedID)
		row := getRow[catalogv1.Pack](t.Reader, newPackKey(id))
		if number := t.getNextFlushNumber(row); row.GetStagedIndex() != 0 && number != 0 {
			numbers[id] = number
			row.FlushNumbers = append(row.FlushNumbers, number)
			t.put(newPackKey(id), row)
		}
	}
	return numbers
}

func (t *transaction) recordStored(command *catalogv1.RecordStored) *controlv1.RecordStoredResponse {
	for _, stored := range command.GetPacks() {
		id := DecodePackID(stored.GetId())
		row := getRow[catalogv1.Pack](t.Reader, newPackKey(id))
		staged := t.getStagedPack(row.GetStagedIndex())
		// A restored catalog may be on another store than the one that acknowledged the host's PUT.
		isValidReport := t.command.GetCaller() == staged.GetHostName() && staged.GetIndex() > t.cluster.GetFenceIndex()
		if staged == nil || (stored.GetKeyNumber() == 0 && !isValidReport) {
			continue
		}
		row.StagedIndex = 0
		row.KeyNumber = stored.GetKeyNumber()
		t.put(newPackKey(id), row)
		t.deleteStagedPack(t.getWorkspace(id.Workspace), staged)
	}
	return &controlv1.RecordStoredResponse{}
}

// GetPack returns the row of a pack, or nil if it is not registered or is lost.
func (r *Reader) GetPack(id pack.ID) (*catalogv1.Pack, error) {
	row := getRow[catalogv1.Pack](r, newPackKey(id))
	if row.GetIsLost() {
		return nil, r.err
	}
	return row, r.err
}

// CountFlushes returns how many key numbers staged has used, and whether it has one left.
func (r *Reader) CountFlushes(staged *catalogv1.StagedPack) (usedCount int, canFlush bool, err error) {
	row, err := r.GetPack(DecodePackID(staged.GetId()))
	return len(row.GetFlushNumbers()), r.getNextFlushNumber(row) != 0, err
}

// ListStagedPacks returns up to limit staged packs, oldest first, that commands from firstIndex on have published.
func (r *Reader) ListStagedPacks(firstIndex uint64, limit int) ([]*catalogv1.StagedPack, error) {
	limit = min(limit, int(r.cluster.GetStagedPackCount()))
	if limit == 0 {
		return nil, r.err
	}
	var rows []*catalogv1.StagedPack
	for _, value := range r.scanRange(1, newKey(stagedTable, firstIndex), newKey(stagedTable).getPrefixEnd()) {
		staged := &catalogv1.StagedPack{}
		r.decode(value, staged)
		rows = append(rows, staged)
		if len(rows) == limit {
			break
		}
	}
	return rows, r.err
}

// ListStagedPacksOf returns up to limit staged packs of one workspace, oldest first.
func (r *Reader) ListStagedPacksOf(workspaceID uint64, limit int) ([]*catalogv1.StagedPack, error) {
	rows := r.listStagedPacksOf(r.getWorkspace(workspaceID), limit)
	return rows, r.err
}

func (r *Reader) listStagedPacksOf(workspace *catalogv1.Workspace, limit int) []*catalogv1.StagedPack {
	var rows []*catalogv1.StagedPack
	for _, index := range r.listStagedIndexes(workspace, limit) {
		rows = append(rows, r.getStagedPack(index))
	}
	return rows
}

func (r *Reader) listStagedIndexes(workspace *catalogv1.Workspace, limit int) []uint64 {
	if limit == 0 || !isIncomplete(workspace, workspace.GetHeadSequence()) {
		return nil
	}
	var indexes []uint64
	lower := newKey(stagedSequenceTable, workspace.GetId(), workspace.GetCompleteSequence()+1)
	for _, value := range r.scanRange(1, lower, newKey(stagedSequenceTable, workspace.GetId()+1)) {
		indexes = append(indexes, key(value).getNumber(0))
		if len(indexes) == limit {
			break
		}
	}
	return indexes
}

// DescribeStorage reports whether a checkpoint is complete, and otherwise what it waits for.
func (r *Reader) DescribeStorage(checkpoint *controlv1.Checkpoint) (*controlv1.WaitForStoredResponse, error) {
	workspace := r.getWorkspace(checkpoint.GetWorkspaceId())
	if !isIncomplete(workspace, checkpoint.GetSequence()) {
		return &controlv1.WaitForStoredResponse{IsStored: true}, r.err
	}
	stagedCount := len(r.listStagedIndexes(workspace, maxScannedRowCount))
	response := &controlv1.WaitForStoredResponse{StagedCount: uint64(stagedCount)}
	if sequence, isFound := findRetainedAtOrBefore(workspace, workspace.GetCompleteSequence()); isFound {
		response.LastCompleteRef = Ref{Name: workspace.GetName(), Sequence: &sequence}.String()
	}
	return response, r.err
}

// FormatStagedRef returns the NAME@SEQUENCE of the checkpoint that published staged.
func (r *Reader) FormatStagedRef(staged *catalogv1.StagedPack) (string, error) {
	name := r.getWorkspace(staged.GetId().GetWorkspaceId()).GetName()
	return Ref{Name: name, Sequence: new(staged.GetSequence())}.String(), r.err
}
