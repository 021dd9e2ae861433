package catalog

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// The end of a bundled pack's row only lowers the live counts of its object. A queue, ordered by steady time, has each
// bundle in which the collector has or will have work. Package gc has the protocol.

const (
	// MaxDeadAge is how long a dead pack stays in an object that is mostly live. It may hold a deleted secret.
	MaxDeadAge = 7 * 24 * time.Hour
	// slotRetention is how long after its slot a bundle without objects still accepts late packs.
	slotRetention = time.Hour
	// dueAtOnce precedes every steady time.
	dueAtOnce = 1
)

// HasDeadPacks reports whether a recorded object holds a pack that is neither registered nor deferred there.
func HasDeadPacks(object *catalogv1.BundleObject) bool {
	return object.GetLiveCount() < object.GetPackCount()
}

// IsSparse reports whether an object has dead packs, and over 1.5 times the size of its live ones.
func IsSparse(object *catalogv1.BundleObject) bool {
	return HasDeadPacks(object) && 3*object.GetLiveBytes() < 2*object.GetSize()
}

// getBundleDueTime returns 0 for a bundle that needs nothing.
func getBundleDueTime(id pack.BundleID, row *catalogv1.Bundle) (dueAt int64) {
	if len(row.GetObjects()) == 0 {
		return getSlotExpiry(id)
	}
	for _, object := range row.GetObjects() {
		if object.GetLiveCount() == 0 || IsSparse(object) {
			return dueAtOnce
		}
		if expiry := object.GetFirstDeadAt() + int64(MaxDeadAge); HasDeadPacks(object) {
			dueAt = min(cmp.Or(dueAt, math.MaxInt64), expiry)
		}
	}
	return dueAt
}

func getSlotExpiry(id pack.BundleID) int64 {
	return time.Unix(int64(id.Slot), 0).Add(slotRetention).UnixNano()
}

func newBundleQueueKey(dueAt int64, id pack.BundleID) key {
	return newKey(bundleQueueTable, uint64(dueAt), uint64(id.Slot), uint64(id.Lane))
}

func decodeBundleSuffix(suffix key) pack.BundleID {
	return pack.BundleID{Slot: uint32(suffix.getNumber(0)), Lane: uint32(suffix.getNumber(1))}
}

// scheduleBundle updates the queue for row, which the caller stores.
func (t *transaction) scheduleBundle(id pack.BundleID, row *catalogv1.Bundle) {
	for _, object := range row.GetObjects() {
		if HasDeadPacks(object) && object.GetFirstDeadAt() == 0 {
			object.FirstDeadAt = t.getAgeEnd()
		}
	}
	t.moveInBundleQueue(id, row, getBundleDueTime(id, row))
}

func (t *transaction) moveInBundleQueue(id pack.BundleID, row *catalogv1.Bundle, dueAt int64) {
	if dueAt == row.GetDueAt() {
		return
	}
	if row.GetDueAt() != 0 {
		t.deleteRow(newBundleQueueKey(row.GetDueAt(), id))
	}
	if dueAt != 0 {
		t.putValue(newBundleQueueKey(dueAt, id), nil)
	}
	row.DueAt = dueAt
}

// releaseFromBundle follows the deletion of the registered or deferred row of the pack id, or its move to its own key.
func (t *transaction) releaseFromBundle(id pack.ID, row *catalogv1.Pack, isMove bool) {
	if row.GetBundleNumber() == 0 {
		return
	}
	bundleID, _ := id.GetBundle()
	bundleRow := t.getBundle(bundleID)
	t.releaseMember(bundleRow, row, isMove)
	t.putBundle(bundleID, bundleRow)
}

// releaseMember subtracts the pack of row from the object of bundleRow that has it, if any.
func (t *transaction) releaseMember(bundleRow *catalogv1.Bundle, row *catalogv1.Pack, isMove bool) {
	object := FindBundleObject(bundleRow, row.GetBundleNumber())
	if object == nil {
		return
	}
	object.LiveCount--
	object.LiveBytes -= row.GetSize()
	if isMove {
		object.MoveIndex = t.index
	}
}

// collectBundle may be late or repeated: a closed number never opens again, and never gains a pack.
func (t *transaction) collectBundle(collection *catalogv1.BundleCollection) {
	id := contract.DecodeBundleID(collection.GetBundle())
	row := t.getBundle(id)
	if row == nil {
		return
	}
	for _, number := range collection.GetClosedNumbers() {
		if object := FindBundleObject(row, number); object != nil {
			object.IsOpen = false
		}
	}
	for _, number := range collection.GetDeletedNumbers() {
		if object := FindBundleObject(row, number); IsDeadObject(object) {
			row.Objects = slices.DeleteFunc(row.Objects, func(o *catalogv1.BundleObject) bool { return o == object })
			t.deleteRow(newBundleContentKey(id, number))
		}
	}
	// Neither clock alone, if it is far ahead, can close the slots that hosts still use.
	if len(row.GetObjects()) > 0 || min(t.getAgeEnd(), t.command.GetTime()) < getSlotExpiry(id) {
		t.putBundle(id, row)
		return
	}
	t.moveInBundleQueue(id, row, 0)
	t.deleteRow(newBundleKey(id))
	t.cluster.ClosedSlot = max(t.cluster.GetClosedSlot(), id.Slot)
}

// IsDeadObject reports whether no pack is in object, which may be nil, and none can be recorded there.
func IsDeadObject(object *catalogv1.BundleObject) bool {
	return object != nil && !object.GetIsOpen() && object.GetLiveCount() == 0
}

// ListDueBundles returns up to limit bundles that are due at the steady time now, from cursor on, which is empty at
// first. next is where to continue, or nil at the end.
func (r *Reader) ListDueBundles(cursor []byte, now int64, limit int) (ids []pack.BundleID, next []byte, err error) {
	end := newKey(bundleQueueTable, uint64(now)).getPrefixEnd()
	for suffix := range r.scanRange(1, newKey(bundleQueueTable).addBytes(cursor), end) {
		if len(ids) == limit {
			return ids, bytes.Clone(suffix), r.err
		}
		ids = append(ids, decodeBundleSuffix(suffix[numberLength:]))
	}
	return ids, nil, r.err
}

// ListBundlesAfter returns up to limit bundles that follow previous.
func (r *Reader) ListBundlesAfter(previous pack.BundleID, limit int) (ids []pack.BundleID, err error) {
	start := newBundleKey(previous).getPrefixEnd()
	for suffix := range r.scanRange(1, start, newKey(bundleTable).getPrefixEnd()) {
		if len(ids) == limit {
			break
		}
		ids = append(ids, decodeBundleSuffix(suffix))
	}
	return ids, r.err
}

// GetKeptPack returns the row of a pack that is registered, lost or deferred, or nil.
func (r *Reader) GetKeptPack(id pack.ID) (*catalogv1.Pack, error) {
	row := getRow[catalogv1.Pack](r, newPackKey(id))
	if row == nil {
		row = getRow[catalogv1.Pack](r, newDeferredPackKey(id))
	}
	return row, r.err
}

// ListLiveMembers returns the registered and deferred packs whose rows name an object, in the order of their offsets.
func (r *Reader) ListLiveMembers(id pack.BundleID, number uint64) (members []PackRow, err error) {
	content, _ := r.GetBundleContent(id, number) // The errors stay in r.
	for _, member := range content.GetMembers() {
		packID := contract.DecodePackID(member.GetId())
		if row, _ := r.GetKeptPack(packID); row.GetBundleNumber() == number {
			members = append(members, PackRow{Pack: row, ID: packID})
		}
	}
	return members, r.err
}

// IsInheritedNumber reports whether a catalog from before the last restore or recovery may have taken number.
func (r *Reader) IsInheritedNumber(number uint64) bool { return number <= r.getLastFlushBase() }

func (r *Reader) getLastFlushBase() uint64 {
	return slices.Max(append([]uint64{0}, r.cluster.GetFlushBases()...))
}

// IsOrphanObject reports whether the bundle's row does not list number, and never will.
func (r *Reader) IsOrphanObject(id pack.BundleID, number uint64) (bool, error) {
	row := r.getBundle(id)
	if FindBundleObject(row, number) != nil {
		return false, r.err
	}
	nextNumber := r.getNextBundleNumber(id, row, math.MaxUint64)
	return r.err == nil && (nextNumber == 0 || number < nextNumber), r.err
}

// beginLeavingBundle is beginCopy for a registered pack whose bundle has no number left.
func (t *transaction) beginLeavingBundle(id pack.ID) (keyNumber uint64) {
	row := getRow[catalogv1.Pack](t.Reader, newPackKey(id))
	base := t.getLastFlushBase()
	last := slices.Max(append([]uint64{base}, row.GetFlushNumbers()...))
	if row.GetBundleNumber() == 0 || last-base >= pack.MaxFlushCount {
		return 0
	}
	row.FlushNumbers = append(row.FlushNumbers, last+1)
	t.put(newPackKey(id), row)
	return last + 1
}

// recordLeavingBundle ignores a number from before a restore, whose PUT another catalog may have repeated.
func (t *transaction) recordLeavingBundle(id pack.ID, keyNumber uint64) {
	row := getRow[catalogv1.Pack](t.Reader, newPackKey(id))
	if row.GetBundleNumber() == 0 || t.IsInheritedNumber(keyNumber) {
		return
	}
	t.releaseFromBundle(id, row, true)
	row.KeyNumber = keyNumber
	row.BundleNumber = 0
	row.BundleOffset = 0
	t.put(newPackKey(id), row)
}
