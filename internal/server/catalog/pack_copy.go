package catalog

import (
	"slices"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// A restore or recovery makes garbage live again, while a DELETE of it may still be on its way to the store.
// Such a pack is copied to a key number above the restore, which the lost catalog cannot have named.

// GetInheritedPack returns the row of a pack that is stored under its own key from before the last restore, or nil.
func (r *Reader) GetInheritedPack(id pack.ID) (*catalogv1.Pack, error) {
	row := getRow[catalogv1.Pack](r, newPackKey(id))
	fenceIndex := r.cluster.GetFenceIndex()
	if row.GetBundleNumber() != 0 {
		return nil, r.err
	}
	// Only the fence of an earlier release is no flush base.
	if row.GetStagedIndex() != 0 || row.GetKeyNumber() > fenceIndex || row.GetRegisteredIndex() > fenceIndex ||
		!slices.Contains(r.cluster.GetFlushBases(), fenceIndex) {
		return nil, r.err
	}
	return row, r.err
}

// beginCopy returns 0 if the pack needs no copy, or has used all of its key numbers.
func (t *transaction) beginCopy(command *catalogv1.BeginCopy) (keyNumber uint64) {
	id := contract.DecodePackID(command.GetId())
	if command.GetLeavesBundle() {
		return t.beginLeavingBundle(id)
	}
	row, _ := t.GetInheritedPack(id) // The error stays in t.
	if row == nil {
		return 0
	}
	keyNumber = t.getNextFlushNumber(row)
	if keyNumber != 0 {
		row.FlushNumbers = append(row.FlushNumbers, keyNumber)
		t.put(newPackKey(id), row)
	}
	return keyNumber
}

func (t *transaction) recordCopy(command *catalogv1.RecordCopy) {
	id := contract.DecodePackID(command.GetPack().GetId())
	if command.GetLeavesBundle() {
		t.recordLeavingBundle(id, command.GetPack().GetKeyNumber())
	} else if row, _ := t.GetInheritedPack(id); row != nil { // The error stays in t.
		row.KeyNumber = command.GetPack().GetKeyNumber()
		row.IsLost = false
		t.put(newPackKey(id), row)
		t.deleteRow(newLostPackKey(id))
	}
}

func newLostPackKey(id pack.ID) key {
	return newKey(lostPackTable, id.Workspace, id.Epoch, id.Attempt, id.Nonce)
}

// markLost ends the staging of a pack, and keeps it registered: its host may return, or an operator may put it back.
func (t *transaction) markLost(workspace *catalogv1.Workspace, id pack.ID, row *catalogv1.Pack) {
	staged := t.getStagedPack(row)
	t.deleteStagedPack(workspace, staged)
	t.put(newLostPackKey(id), staged)
	row.StagedIndex = 0
	row.IsLost = true
	t.put(newPackKey(id), row)
}

// ListLostPacks returns the staged packs that a restore or recovery has lost, until they are found or collected.
// The servers' staging files bound their number.
func (r *Reader) ListLostPacks() (packs []*catalogv1.StagedPack, err error) {
	for _, value := range r.scan(newKey(lostPackTable)) {
		staged := &catalogv1.StagedPack{}
		r.decode(value, staged)
		packs = append(packs, staged)
	}
	return packs, r.err
}
