package pack

import (
	"fmt"
	"strings"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// From its highest bit down, the nonce of an ID that names a bundle has bundleTag, a slot, a lane and random bits.
// One in 1,024 of the wholly random nonces of release 0.3.0 has the tag too. That is harmless, since any pack that
// names a bundle may be stored under its own key.
const (
	bundleTag      = 0x2d3
	randomBitCount = 16
	laneShift      = randomBitCount
	slotShift      = laneShift + 6
	tagShift       = slotShift + 32

	// MaxLaneCount bounds the bundles of one slot.
	MaxLaneCount = 1 << (slotShift - laneShift)
)

// BundleID names a bundle: a series of numbered store objects, each of which holds many packs.
type BundleID struct {
	// Slot is the second, in Unix time by the leader's clock, in which the packs were begun.
	Slot uint32
	// Lane is below MaxLaneCount.
	Lane uint32
}

// NewBundledID is NewID for a pack that the servers may store in bundle. An attempt has at most one such pack.
func NewBundledID(workspace, epoch, attempt uint64, bundle BundleID) ID {
	id := NewID(workspace, epoch, attempt)
	id.Nonce = bundleTag<<tagShift | uint64(bundle.Slot)<<slotShift | uint64(bundle.Lane%MaxLaneCount)<<laneShift |
		id.Nonce%(1<<randomBitCount)
	return id
}

// GetBundle returns the only bundle that may hold the pack, if there is one.
func (id ID) GetBundle() (bundle BundleID, hasBundle bool) {
	if id.Nonce>>tagShift != bundleTag {
		return BundleID{}, false
	}
	return BundleID{Slot: uint32(id.Nonce >> slotShift), Lane: uint32(id.Nonce>>laneShift) % MaxLaneCount}, true
}

// GetBundleKeyPrefix returns the prefix of the store keys of all bundles of a cluster.
func GetBundleKeyPrefix(clusterID string) string { return clusterID + "/bundles/" }

// String returns the ID as it appears in its store keys. The first component spreads the bundles over the store's key
// partitions.
func (b BundleID) String() string {
	return fmt.Sprintf("%02x/%d-%d", (b.Slot+b.Lane)%256, b.Slot, b.Lane)
}

// GetKeyPrefix returns the prefix of the store keys of the bundle's objects.
func (b BundleID) GetKeyPrefix(clusterID string) string {
	return GetBundleKeyPrefix(clusterID) + b.String() + "."
}

// GetKey returns the store key of the bundle's object with number, which is positive.
func (b BundleID) GetKey(clusterID string, number uint64) string {
	return fmt.Sprintf("%s%d", b.GetKeyPrefix(clusterID), number)
}

// ParseBundleKey is the inverse of BundleID.GetKey. It rejects every other key.
func ParseBundleKey(clusterID, key string) (bundle BundleID, number uint64, err error) {
	var partition uint64
	name := strings.TrimPrefix(key, GetBundleKeyPrefix(clusterID))
	_, err = fmt.Sscanf(name, "%x/%d-%d.%d", &partition, &bundle.Slot, &bundle.Lane, &number)
	isInRange := number > 0 && bundle.Lane < MaxLaneCount
	if err != nil || !isInRange || bundle.GetKey(clusterID, number) != key {
		return BundleID{}, 0, errcode.InvalidArgument.Errorf(
			"key %q does not name an object of a bundle of cluster %q", key, clusterID)
	}
	return bundle, number, nil
}
