package catalog

import (
	"math"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// A deferred pack is dead in the catalog, but may be live in the newest backup. It stays in the store until a backup
// that began after its death is complete.

func newDeferredPackKey(id pack.ID) key {
	return newKey(deferredPackTable, id.Workspace, id.Epoch, id.Attempt, id.Nonce)
}

func (t *transaction) beginBackup() uint64 {
	t.hasWrites = true
	t.cluster.BackupBeginIndex = t.index
	t.cluster.BackupCoveredIndex = math.MaxUint64
	return t.index
}

func (t *transaction) endBackup(command *catalogv1.EndBackup) {
	t.hasWrites = true
	if command.GetBeginIndex() == t.cluster.GetBackupBeginIndex() {
		t.cluster.BackupCoveredIndex = t.index
	}
	if command.GetIsComplete() {
		t.cluster.BackupReleasedIndex = max(t.cluster.GetBackupReleasedIndex(), command.GetBeginIndex())
		t.cluster.BackupName = command.GetName()
	}
}

func (t *transaction) releaseBackup(command *catalogv1.ReleaseBackup) {
	if command.GetBeginIndex() == t.cluster.GetBackupBeginIndex() {
		t.hasWrites = true
		t.cluster.BackupCoveredIndex = 0
		t.cluster.BackupReleasedIndex = t.index
	}
}

func (t *transaction) releaseEarlierBackups(command *catalogv1.ReleaseEarlierBackups) {
	if command.GetBeginIndex() == t.cluster.GetBackupBeginIndex() {
		t.hasWrites = true
		t.cluster.BackupReleasedIndex = max(t.cluster.GetBackupReleasedIndex(), command.GetBeginIndex())
	}
}

func (t *transaction) deferPack(workspace *catalogv1.Workspace, id pack.ID) {
	if row := getRow[catalogv1.Pack](t.Reader, newPackKey(id)); row != nil {
		t.deletePack(workspace, newPackKey(id), row)
		row.DeadIndex = t.index
		t.put(newDeferredPackKey(id), row)
	}
}

func (t *transaction) deleteDeferredPack(id pack.ID) {
	if _, hasBundle := id.GetBundle(); hasBundle {
		t.releaseFromBundle(id, getRow[catalogv1.Pack](t.Reader, newDeferredPackKey(id)), false)
	}
	t.deleteRow(newDeferredPackKey(id))
}

// IsDeferred reports whether a pack that is not registered must stay in the store for a backup.
func (r *Reader) IsDeferred(id pack.ID) (bool, error) {
	isDeferred := r.hasRow(newDeferredPackKey(id))
	return isDeferred, r.err
}

// ListReleasedPacks examines up to limit deferred packs from start on, and returns those that the newest complete
// backup does not need. next is where to continue, or nil at the end.
func (r *Reader) ListReleasedPacks(
	start pack.ID, limit int,
) (rows map[pack.ID]*catalogv1.Pack, next *pack.ID, err error) {
	rows = map[pack.ID]*catalogv1.Pack{}
	for suffix, value := range r.scanRange(1, newDeferredPackKey(start), newKey(deferredPackTable).getPrefixEnd()) {
		id := decodePackSuffix(suffix.getNumber(0), suffix[numberLength:])
		if limit == 0 {
			return rows, &id, r.err
		}
		limit--
		row := &catalogv1.Pack{}
		r.decode(value, row)
		if row.GetDeadIndex() < r.cluster.GetBackupReleasedIndex() {
			rows[id] = row
		}
	}
	return rows, nil, r.err
}
