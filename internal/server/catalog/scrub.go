package catalog

import (
	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// This file has the scrub's rows about packs, and loss_mark.go those about checkpoints. Package scrub has the protocol.

// PackRow is a registered pack.
type PackRow struct {
	*catalogv1.Pack
	ID pack.ID
}

func newSuspectPackKey(id pack.ID) key {
	return newKey(suspectPackTable, id.Workspace, id.Epoch, id.Attempt, id.Nonce)
}

// GetScrubProgress returns nil before the first pass.
func (r *Reader) GetScrubProgress() (*catalogv1.ScrubProgress, error) {
	return getRow[catalogv1.ScrubProgress](r, newKey(scrubProgressTable)), r.err
}

// ListUnbundledPacksAfter examines up to scanLimit registered packs that follow previous, and returns up to limit of
// them that are in no bundle. last is the last one that it has examined, or nil if none follows.
func (r *Reader) ListUnbundledPacksAfter(
	previous pack.ID, limit, scanLimit int,
) (rows []PackRow, last *pack.ID, err error) {
	for suffix, value := range r.scanRange(1, newPackKey(previous).getPrefixEnd(), newKey(packTable).getPrefixEnd()) {
		if len(rows) == limit || scanLimit == 0 {
			return rows, &previous, r.err
		}
		scanLimit--
		previous = decodePackSuffix(suffix.getNumber(0), suffix[numberLength:])
		row := PackRow{Pack: &catalogv1.Pack{}, ID: previous}
		r.decode(value, row.Pack)
		if row.GetBundleNumber() == 0 {
			rows = append(rows, row)
		}
	}
	return rows, nil, r.err
}

// ListSuspectPacksAfter returns up to limit packs that follow previous and were not intact at their last check.
func (r *Reader) ListSuspectPacksAfter(previous pack.ID, limit int) ([]PackRow, error) {
	var rows []PackRow
	end := newKey(suspectPackTable).getPrefixEnd()
	for suffix := range r.scanRange(1, newSuspectPackKey(previous).getPrefixEnd(), end) {
		if len(rows) == limit {
			break
		}
		id := decodePackSuffix(suffix.getNumber(0), suffix[numberLength:])
		rows = append(rows, PackRow{Pack: getRow[catalogv1.Pack](r, newPackKey(id)), ID: id})
	}
	return rows, r.err
}

// IsPackDamaged reports whether the last check found the pack id missing or changed.
func (r *Reader) IsPackDamaged(id pack.ID) (bool, error) {
	return isDamaged(getRow[catalogv1.SuspectPack](r, newSuspectPackKey(id)).GetCondition()), r.err
}

// FindSuspectPacks returns those of the request's packs that are suspect.
func (r *Reader) FindSuspectPacks(
	request *controlv1.FindSuspectPacksRequest,
) (*controlv1.FindSuspectPacksResponse, error) {
	response := &controlv1.FindSuspectPacksResponse{SuspectPackCount: r.cluster.GetSuspectPackCount()}
	for _, id := range request.GetPacks() {
		if r.hasRow(newSuspectPackKey(contract.DecodePackID(id))) {
			response.Packs = append(response.Packs, id)
		}
	}
	return response, r.err
}

func isDamaged(condition catalogv1.PackCondition) bool {
	return condition == catalogv1.PackCondition_PACK_CONDITION_DAMAGED
}

func (t *transaction) recordScrub(command *catalogv1.RecordScrub) {
	for _, check := range command.GetChecks() {
		id := contract.DecodePackID(check.GetId())
		row := getRow[catalogv1.Pack](t.Reader, newPackKey(id))
		hasMoved := row.GetKeyNumber() != check.GetKeyNumber() || row.GetBundleNumber() != check.GetBundleNumber()
		if row == nil || row.GetStagedIndex() != 0 || hasMoved {
			continue
		}
		if t.updateDerivedChecksum(id, row, check) {
			t.setPackCondition(id, check.GetCondition(), command.GetProgress() != nil)
		}
	}
	if command.GetProgress() != nil {
		t.put(newKey(scrubProgressTable), command.GetProgress())
	}
}

// updateDerivedChecksum returns false if check must be ignored: it has no verified objects, and finds a suspect intact
// that has no checksum. Such a check began before a report.
func (t *transaction) updateDerivedChecksum(id pack.ID, row *catalogv1.Pack, check *catalogv1.PackCheck) bool {
	isIntact := check.GetCondition() == catalogv1.PackCondition_PACK_CONDITION_INTACT
	switch {
	case row.Crc32C != nil && !row.GetIsCrc32CDerived():
	case isIntact && row.Crc32C == nil && !check.GetAreObjectsVerified() && t.hasRow(newSuspectPackKey(id)):
		return false
	case check.GetCondition() == catalogv1.PackCondition_PACK_CONDITION_REPORTED:
		row.Crc32C, row.IsCrc32CDerived = nil, false
		t.put(newPackKey(id), row)
	case check.Crc32C != nil && (row.Crc32C == nil || check.GetAreObjectsVerified()):
		row.Crc32C, row.IsCrc32CDerived = new(check.GetCrc32C()), true
		t.put(newPackKey(id), row)
	}
	return true
}

// setPackCondition queues a search if the pack's damage begins or ends. Each pass repeats it while the damage lasts,
// unless it is still queued: a search that outlasts a pass would otherwise never end.
func (t *transaction) setPackCondition(id pack.ID, condition catalogv1.PackCondition, isPass bool) {
	previous := getRow[catalogv1.SuspectPack](t.Reader, newSuspectPackKey(id))
	wasDamaged := isDamaged(previous.GetCondition())
	switch {
	case condition == catalogv1.PackCondition_PACK_CONDITION_INTACT:
		t.deleteSuspectPack(id)
	case condition == catalogv1.PackCondition_PACK_CONDITION_REPORTED && previous != nil:
		return
	case previous.GetCondition() == catalogv1.PackCondition_PACK_CONDITION_REPORTED && !isPass:
		return // Any reader may run a verification, which must not stop the forks of a trunk.
	case wasDamaged && !isDamaged(condition):
		return // A failed read does not show that the pack is back.
	case previous.GetCondition() != condition:
		t.put(newSuspectPackKey(id), &catalogv1.SuspectPack{Condition: condition})
		if previous == nil {
			t.cluster.SuspectPackCount++
		}
	}
	isQueued := getRow[catalogv1.LossSearch](t.Reader, newKey(lossSearchTable, id.Workspace)).GetHasPackChange()
	if isDamaged(condition) != wasDamaged || (wasDamaged && isPass && !isQueued) {
		t.cluster.DamageIndex = t.index
		t.queueLossSearch(&controlv1.CheckpointID{WorkspaceId: id.Workspace}, true)
	}
}

func (t *transaction) deleteSuspectPack(id pack.ID) {
	if t.cluster.GetSuspectPackCount() > 0 && t.hasRow(newSuspectPackKey(id)) {
		t.deleteRow(newSuspectPackKey(id))
		t.cluster.SuspectPackCount--
	}
}
