package catalog

import (
	"slices"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// hasStagedPack reports whether a checkpoint or an earlier one of workspace has a pack that the store may lack.
// Once it is false for an existing checkpoint, it stays false.
func hasStagedPack(workspace *catalogv1.Workspace, sequence uint64) bool {
	return workspace != nil && workspace.CompleteSequence != nil && sequence > workspace.GetCompleteSequence()
}

// checkStaging rejects a publication with a source that it cannot depend on, or with too few receipts.
func (t *transaction) checkStaging(workspace *catalogv1.Workspace, request *controlv1.PublishRequest) error {
	if err := t.checkStagedSources(workspace, request.GetSources(), t.has(stagedSources)); err != nil {
		return err
	}
	stagings := listStagings(request)
	isMount := workspace.HeadSequence != nil && workspace.GetLease().GetPurpose() == controlv1.Purpose_PURPOSE_MOUNT
	if len(stagings) > limits.MaxStagedPackCount {
		return errcode.InvalidArgument.Errorf("the checkpoint has %d staged packs, and the limit is %d",
			len(stagings), limits.MaxStagedPackCount)
	}
	isListed := map[*controlv1.Pack]bool{}
	var addedBytes uint64
	for _, staging := range stagings {
		added := findPack(request, staging.GetId())
		if added == nil || isListed[added] || !isMount {
			return errcode.InvalidArgument.Errorf(
				"staged pack %s must be one of the packs of a mount's checkpoint, and be listed once",
				contract.DecodePackID(staging.GetId()))
		}
		isListed[added] = true
		if err := t.checkReceipts(staging); err != nil {
			return err
		}
		addedBytes += added.GetSize() + stagedPackOverheadBytes
	}
	if len(stagings) == 0 || !t.has(stagingLimit) {
		return nil
	}
	return t.checkStagingSpace(addedBytes)
}

func listStagings(request *controlv1.PublishRequest) []*controlv1.Staging {
	if request.GetStaging() == nil {
		return request.GetFurtherStaging()
	}
	return append([]*controlv1.Staging{request.GetStaging()}, request.GetFurtherStaging()...)
}

func findPack(request *controlv1.PublishRequest, id *controlv1.PackID) *controlv1.Pack {
	for _, added := range request.GetPacks() {
		if contract.DecodePackID(added.GetId()) == contract.DecodePackID(id) {
			return added
		}
	}
	return nil
}

// addOrdinal ends the key of a staged pack. The first pack of a command has the key that it had in format version 4.
func (k key) addOrdinal(ordinal uint64) key {
	if ordinal == 0 {
		return k
	}
	return k.addNumbers(ordinal)
}

// addStagedPacks records the staged packs of the new head of workspace, which the caller stores.
func (t *transaction) addStagedPacks(workspace *catalogv1.Workspace, request *controlv1.PublishRequest) {
	for position, staging := range listStagings(request) {
		ordinal := uint64(position)
		added := findPack(request, staging.GetId())
		row := t.newPackRow(added)
		row.StagedIndex = t.index
		row.StagedOrdinal = ordinal
		t.put(newPackKey(contract.DecodePackID(added.GetId())), row)
		stagedKey := newKey(stagedTable, t.index).addOrdinal(ordinal)
		staged := &catalogv1.StagedPack{
			Index: t.index, Ordinal: ordinal, Id: added.GetId(), Size: added.GetSize(), Crc32C: staging.GetCrc32C(),
			Sequence: workspace.GetHeadSequence(), ParentSequence: request.GetParentSequence(),
			StagedAt: t.command.GetTime(), HostName: t.command.GetCaller(),
		}
		if t.has(stagedHostIDs) {
			staged.HostId = request.GetMount().GetHostId()
		}
		t.put(stagedKey, staged)
		sequenceKey := newKey(stagedSequenceTable, workspace.GetId(), workspace.GetHeadSequence()).addOrdinal(ordinal)
		t.putValue(sequenceKey, stagedKey[1:])
		t.cluster.StagedPackCount++
		t.cluster.StagedPackBytes += added.GetSize()
		if workspace.CompleteSequence == nil {
			workspace.CompleteSequence = new(request.GetParentSequence())
		}
	}
}

// deleteStagedPack removes the rows of staged, and stores workspace if that completes checkpoints.
func (t *transaction) deleteStagedPack(workspace *catalogv1.Workspace, staged *catalogv1.StagedPack) {
	t.deleteRow(newKey(stagedTable, staged.GetIndex()).addOrdinal(staged.GetOrdinal()))
	t.deleteRow(newKey(stagedSequenceTable, workspace.GetId(), staged.GetSequence()).addOrdinal(staged.GetOrdinal()))
	t.cluster.StagedPackCount--
	t.cluster.StagedPackBytes -= staged.GetSize()
	if !workspace.GetHasLostPack() && staged.GetParentSequence() == workspace.GetCompleteSequence() {
		t.advanceCompleteSequence(workspace)
		t.putWorkspace(workspace)
	}
}

// advanceCompleteSequence moves it to before the first staged pack of workspace, which the caller stores.
func (t *transaction) advanceCompleteSequence(workspace *catalogv1.Workspace) {
	if !t.isRetained(workspace, workspace.GetCompleteSequence()) {
		t.queueTask(workspace, 1)
	}
	remaining := t.listStagedKeys(workspace, workspace.GetHeadSequence(), 1)
	workspace.CompleteSequence = nil
	if len(remaining) > 0 {
		workspace.CompleteSequence = new(getRow[catalogv1.StagedPack](t.Reader, remaining[0]).GetParentSequence())
	} else {
		workspace.AgeStart = t.getSteadyTimestamp() // A host of release 0.3.0 could not mount it until now.
	}
	t.releaseStagedDependents(workspace)
}

// getStagedPack returns nil unless the pack of row is staged.
func (r *Reader) getStagedPack(row *catalogv1.Pack) *catalogv1.StagedPack {
	if row.GetStagedIndex() == 0 {
		return nil
	}
	return getRow[catalogv1.StagedPack](r, newKey(stagedTable, row.GetStagedIndex()).addOrdinal(row.GetStagedOrdinal()))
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
		id := contract.DecodePackID(encodedID)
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
		id := contract.DecodePackID(stored.GetId())
		row := getRow[catalogv1.Pack](t.Reader, newPackKey(id))
		staged := t.getStagedPack(row)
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

// IsWriterRemoved reports whether the host that published staged has been removed, or its row has expired.
func (r *Reader) IsWriterRemoved(staged *catalogv1.StagedPack) (bool, error) {
	if staged.GetHostId() == "" {
		return r.hasRow(newKey(removedNameTable).addStrings(staged.GetHostName())), r.err
	}
	host := r.getHost(staged.GetHostId())
	return host == nil || host.GetIsRemoved(), r.err
}

// CountFlushes returns how many key numbers staged has used, and whether it has one left.
func (r *Reader) CountFlushes(staged *catalogv1.StagedPack) (usedCount int, canFlush bool, err error) {
	row, err := r.GetPack(contract.DecodePackID(staged.GetId()))
	return len(row.GetFlushNumbers()), r.getNextFlushNumber(row) != 0, err
}

// ListStagedPacks returns up to limit staged packs, oldest first, that commands from firstIndex on have published.
// It exceeds limit to end with the last pack of a command.
func (r *Reader) ListStagedPacks(firstIndex uint64, limit int) ([]*catalogv1.StagedPack, error) {
	limit = min(limit, int(r.cluster.GetStagedPackCount()))
	if limit == 0 {
		return nil, r.err
	}
	var rows []*catalogv1.StagedPack
	for _, value := range r.scanRange(1, newKey(stagedTable, firstIndex), newKey(stagedTable).getPrefixEnd()) {
		staged := &catalogv1.StagedPack{}
		r.decode(value, staged)
		if len(rows) >= limit && staged.GetIndex() != rows[limit-1].GetIndex() {
			break
		}
		rows = append(rows, staged)
	}
	return rows, r.err
}

// ListStagedPacksOf returns up to limit staged packs that the head of a workspace may need, the oldest of each owner
// first.
func (r *Reader) ListStagedPacksOf(workspaceID uint64, limit int) ([]*catalogv1.StagedPack, error) {
	workspace := r.getWorkspace(workspaceID)
	rows := r.listNeededPacks(workspace, workspace.GetHeadSequence(), limit)
	return rows, r.err
}

// listStagedKeys returns the keys of up to limit staged packs of workspace, up to the checkpoint lastSequence.
func (r *Reader) listStagedKeys(workspace *catalogv1.Workspace, lastSequence uint64, limit int) []key {
	if limit == 0 || !hasStagedPack(workspace, lastSequence) {
		return nil
	}
	var keys []key
	lower := newKey(stagedSequenceTable, workspace.GetId(), workspace.GetCompleteSequence()+1)
	for _, value := range r.scanRange(1, lower, newKey(stagedSequenceTable, workspace.GetId(), lastSequence+1)) {
		keys = append(keys, newKey(stagedTable).addBytes(value))
		if len(keys) == limit {
			break
		}
	}
	return keys
}

// DescribeStorage reports whether a checkpoint is complete, and otherwise what it waits for.
func (r *Reader) DescribeStorage(checkpoint *controlv1.Checkpoint) (*controlv1.WaitForStoredResponse, error) {
	workspace := r.getWorkspace(checkpoint.GetWorkspaceId())
	if !isIncomplete(workspace, checkpoint.GetSequence()) {
		return &controlv1.WaitForStoredResponse{IsStored: true}, r.err
	}
	stagedCount := len(r.listNeededKeys(workspace, workspace.GetHeadSequence(), maxScannedRowCount))
	response := &controlv1.WaitForStoredResponse{StagedCount: uint64(stagedCount)}
	if sequence, isFound := r.findLastComplete(workspace); isFound {
		response.LastCompleteRef = naming.Ref{Name: workspace.GetName(), Sequence: &sequence}.String()
	}
	return response, r.err
}

// FormatStagedRef returns the NAME@SEQUENCE of the checkpoint that published staged.
func (r *Reader) FormatStagedRef(staged *catalogv1.StagedPack) (string, error) {
	name := r.getWorkspace(staged.GetId().GetWorkspaceId()).GetName()
	return naming.Ref{Name: name, Sequence: new(staged.GetSequence())}.String(), r.err
}
