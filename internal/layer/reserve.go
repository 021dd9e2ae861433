package layer

import (
	"cmp"
	"sync"
	"sync/atomic"

	"github.com/nuvola-labs/tine/internal/layer/backing"
	"github.com/nuvola-labs/tine/internal/layer/volume"
)

const (
	// baseReserveBytes are for the ready volumes.
	baseReserveBytes = 8 << 20

	// By default a volume has one inode per freeBytesPerInode, so that the tables of 500 layers take a quarter of the
	// free space. It has at least standardInodeCount, or one per totalBytesPerInode of a disk under 16 GiB.
	freeBytesPerInode  = 512 << 10
	totalBytesPerInode = 64 << 10
	standardInodeCount = 1 << 18
	minInodeCount      = 1 << 14
	maxInodeCount      = 1 << 22
)

// planGeometry returns the geometry of new volumes on a disk with freeBytes of totalBytes, which are 0 if unknown.
func (c *Config) planGeometry(freeBytes, totalBytes int64) volume.Geometry {
	capacityBytes := c.CapacityBytes
	if totalBytes > 0 { // A volume that is larger than the disk would only have a larger mask.
		capacityBytes = min(capacityBytes, (totalBytes/minCapacityBytes+1)*minCapacityBytes)
	}
	defaultCount := max(min(freeBytes/freeBytesPerInode, maxInodeCount), min(totalBytes/totalBytesPerInode, standardInodeCount), minInodeCount)
	// A block group has at most one inode per block.
	return volume.Geometry{CapacityBytes: capacityBytes, InodeCount: min(cmp.Or(c.InodeCount, defaultCount), capacityBytes/volume.BlockSize)}
}

func (c *Config) getGeometry() volume.Geometry {
	return c.planGeometry(backing.MeasureFilesystem(c.Directory))
}

// reserve is the space that layers may need beyond their limits.
type reserve struct {
	// totalBytes are for the existing layers, and layerBytes for each new one.
	totalBytes, layerBytes int64
}

// getBytes returns the reserve with addedCount more layers.
func (r reserve) getBytes(addedCount int64, config *Config) int64 {
	return baseReserveBytes + min(r.totalBytes+addedCount*r.layerBytes, config.MaxReserveBytes)
}

// imageTable has the metadata size of each layer's image, whether the layer is open or not, or 0 if it is unreadable.
// An earlier Manager may have made an image with another geometry.
type imageTable struct {
	// mutex serializes update.
	mutex             sync.Mutex
	metadataBytesByID atomic.Pointer[map[string]int64]
}

func (t *imageTable) load() map[string]int64 {
	if loaded := t.metadataBytesByID.Load(); loaded != nil {
		return *loaded
	}
	return nil
}

func (t *imageTable) getCount() int64 { return int64(len(t.load())) }

// update lists the images of m, and returns their IDs.
func (t *imageTable) update(m *Manager) ([]string, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	ids, err := m.List()
	if err != nil {
		return nil, err
	}
	previous, updated := t.load(), make(map[string]int64, len(ids))
	for _, id := range ids {
		if updated[id] = previous[id]; updated[id] != 0 {
			continue
		}
		if geometry, err := volume.ReadGeometry(m.getImagePath(id)); err == nil { // Otherwise it cannot be mounted either.
			updated[id] = geometry.GetMetadataBytes()
		}
	}
	t.metadataBytesByID.Store(&updated)
	return ids, nil
}

// getReserve returns the reserve of all images. The open layers that were not listed yet and the arriving ones are new.
func (g *spaceGuard) getReserve(open []*Layer, arrivingCount int64) reserve {
	layerBytes, listed := g.manager.getLayerReserveBytes(), g.images.load()
	totalBytes := arrivingCount * layerBytes
	for _, metadataBytes := range listed {
		totalBytes += metadataBytes
	}
	for _, layer := range open {
		if listed[layer.id] == 0 {
			totalBytes += layerBytes
		}
	}
	return reserve{totalBytes: totalBytes, layerBytes: layerBytes}
}

func (m *Manager) getLayerReserveBytes() int64 { return m.template.Geometry.GetMetadataBytes() }
