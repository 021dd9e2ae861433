package catalog

import (
	"cmp"
	"slices"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// A bundle is a series of numbered store objects, each of which holds many packs. spec/bundle.pml checks these rules:
//
//  1. No key is written twice. BeginBundle commits a number before its one PUT. After a restore or recovery every
//     bundle counts from that fence's index, because the lost log may have taken any earlier number.
//  2. A pack stays staged until RecordBundle. An object that is merely visible may serve a read, but proves nothing.
//  3. A pack only moves to a higher number, or to its own key, from which it never returns. Readers rely on that order.
//  4. Only an open number can be recorded, so the object of a closed one with no live pack may be deleted.
//  5. A row outlives its objects until Cluster.closed_slot covers it. A late pack would otherwise take number 1 again.

// maxStagedNumberCount of a bundle's pack.MaxFlushCount numbers may go to staged packs. Compaction has the rest.
const maxStagedNumberCount = 16

func newBundleKey(id pack.BundleID) key { return newKey(bundleTable, uint64(id.Slot), uint64(id.Lane)) }

func newBundleContentKey(id pack.BundleID, number uint64) key {
	return newKey(bundleContentTable, uint64(id.Slot), uint64(id.Lane), number)
}

func (r *Reader) getBundle(id pack.BundleID) *catalogv1.Bundle {
	return getRow[catalogv1.Bundle](r, newBundleKey(id))
}

func (t *transaction) putBundle(id pack.BundleID, row *catalogv1.Bundle) {
	t.scheduleBundle(id, row)
	t.put(newBundleKey(id), row)
}

// GetBundle returns the row of a bundle, or nil.
func (r *Reader) GetBundle(id pack.BundleID) (*catalogv1.Bundle, error) {
	row := r.getBundle(id)
	return row, r.err
}

// GetBundleContent returns what RecordBundle has recorded of an object, with its dead packs too, or nil.
func (r *Reader) GetBundleContent(id pack.BundleID, number uint64) (*controlv1.BundleContent, error) {
	content := getRow[controlv1.BundleContent](r, newBundleContentKey(id, number))
	return content, r.err
}

// FindBundleObject returns the entry with number of row, or nil. row may be nil.
func FindBundleObject(row *catalogv1.Bundle, number uint64) *catalogv1.BundleObject {
	for _, object := range row.GetObjects() {
		if object.GetNumber() == number {
			return object
		}
	}
	return nil
}

// LocatePack returns the store key of the pack id, whose row is not staged, and the pack's offset in that object.
func LocatePack(clusterID string, id pack.ID, row *catalogv1.Pack) (storeKey string, offset int64) {
	if row.GetBundleNumber() == 0 {
		return id.GetNumberedKey(clusterID, row.GetKeyNumber()), 0
	}
	bundleID, _ := id.GetBundle()
	return bundleID.GetKey(clusterID, row.GetBundleNumber()), int64(row.GetBundleOffset())
}

// enableBundles sets Cluster.has_bundles unless a host that cannot read them is live, or may return for its mounts.
// A fence ends every session, so a host counts as live until it has lapsed.
func (t *transaction) enableBundles() {
	if t.cluster.GetHasBundles() {
		return
	}
	hosts, _ := t.ListHosts() // The error stays in t.
	t.cluster.HasBundles = !slices.ContainsFunc(hosts, func(host HostState) bool {
		isInUse := host.GetSession() > host.GetLapseIndex() || host.GetMountCount() > 0
		return isInUse && !host.GetIsPinOnly() && !host.GetReadsBundles()
	})
}

// getNextBundleNumber returns 0 if the bundle has used maxCount numbers since the last restore, or its slot is closed.
func (r *Reader) getNextBundleNumber(id pack.BundleID, row *catalogv1.Bundle, maxCount uint64) uint64 {
	if row == nil && id.Slot <= r.cluster.GetClosedSlot() {
		return 0
	}
	base := r.getLastFlushBase()
	last := max(base, row.GetLastNumber())
	if last-base >= maxCount {
		return 0
	}
	return last + 1
}

// AcceptsStagedPacks reports whether a bundle has a number left for staged packs. Once it is false, it stays so until a
// restore or recovery.
func (r *Reader) AcceptsStagedPacks(id pack.BundleID) (bool, error) {
	return r.cluster.GetHasBundles() && r.getNextBundleNumber(id, r.getBundle(id), maxStagedNumberCount) != 0, r.err
}

// beginBundle returns the number that it has opened, or 0 if there is none left.
func (t *transaction) beginBundle(id pack.BundleID) uint64 {
	row := t.getBundle(id)
	number := t.getNextBundleNumber(id, row, pack.MaxFlushCount)
	if number == 0 {
		return 0
	}
	row = cmp.Or(row, &catalogv1.Bundle{})
	row.LastNumber = number
	row.Objects = append(row.Objects, &catalogv1.BundleObject{
		Number: number, IsOpen: true, BeginIndex: t.index, BegunAt: t.getSteadyTimestamp(),
	})
	t.putBundle(id, row)
	return number
}

// isOpenNumber reports whether object, which may be nil, can still be recorded.
func (r *Reader) isOpenNumber(object *catalogv1.BundleObject) bool {
	return object.GetIsOpen() && object.GetBeginIndex() > r.cluster.GetFenceIndex()
}

func (t *transaction) recordBundle(command *catalogv1.RecordBundle) error {
	id := contract.DecodeBundleID(command.GetBundle())
	row := t.getBundle(id)
	object := FindBundleObject(row, command.GetNumber())
	if !t.isOpenNumber(object) {
		return errcode.FailedPrecondition.Errorf("number %d of bundle %s is not open", command.GetNumber(), id)
	}
	object.IsOpen = false
	if content := command.GetContent(); content != nil {
		object.Size = content.GetSize()
		object.PackCount = uint64(len(content.GetMembers()))
		t.put(newBundleContentKey(id, object.GetNumber()), content)
		for _, member := range content.GetMembers() {
			t.moveToObject(row, object, member)
		}
	}
	t.putBundle(id, row)
	return nil
}

// moveToObject makes object the location of member, if that is registered or deferred and may move there.
// The caller stores bundleRow.
func (t *transaction) moveToObject(
	bundleRow *catalogv1.Bundle, object *catalogv1.BundleObject, member *controlv1.BundleMember,
) {
	id := contract.DecodePackID(member.GetId())
	rowKey := newPackKey(id)
	row := getRow[catalogv1.Pack](t.Reader, rowKey)
	if row == nil {
		rowKey = newDeferredPackKey(id)
		row = getRow[catalogv1.Pack](t.Reader, rowKey)
	}
	if row == nil || !canMoveTo(row, object.GetNumber()) {
		return
	}
	if staged := t.getStagedPack(row); staged != nil {
		t.deleteStagedPack(t.getWorkspace(id.Workspace), staged)
	}
	if row.GetIsLost() {
		t.deleteRow(newLostPackKey(id))
	}
	t.releaseMember(bundleRow, row, true)
	object.LiveCount++
	object.LiveBytes += row.GetSize()
	row.StagedIndex = 0
	row.IsLost = false
	row.BundleNumber = object.GetNumber()
	row.BundleOffset = member.GetOffset()
	t.put(rowKey, row)
}

// canMoveTo reports whether a pack is not in the store yet, or is in an object of its bundle below number.
func canMoveTo(row *catalogv1.Pack, number uint64) bool {
	if row.GetBundleNumber() != 0 {
		return row.GetBundleNumber() < number
	}
	return row.GetStagedIndex() != 0 || row.GetIsLost()
}

// checkRecordBundle rejects a member that a reader would not look for in the bundle.
func checkRecordBundle(command *catalogv1.RecordBundle) error {
	expected := contract.DecodeBundleID(command.GetBundle())
	for _, member := range command.GetContent().GetMembers() {
		id := contract.DecodePackID(member.GetId())
		if bundleID, hasBundle := id.GetBundle(); !hasBundle || bundleID != expected {
			return errcode.InvalidArgument.Errorf("pack %s does not name the bundle %s", id, expected)
		}
	}
	return nil
}
