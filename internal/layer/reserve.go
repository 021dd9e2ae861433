package layer

import (
	"cmp"
	"sync"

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
	// layerBytes are for each layer. excessBytes are what the layers of an earlier geometry need beyond that, in all.
	layerBytes, excessBytes int64
}

func (r reserve) getBytes(layerCount int64, config *Config) int64 {
	return baseReserveBytes + min(layerCount*r.layerBytes+r.excessBytes, config.MaxReserveBytes)
}

// imageTable has the metadata size of each layer's image, whether the layer is open or not.
type imageTable struct {
	mutex             sync.Mutex
	metadataBytesByID map[string]int64
}

// sumExcessBytes returns what the images ids need beyond layerBytes each, and forgets all other images.
func (t *imageTable) sumExcessBytes(ids []string, layerBytes int64, getPath func(id string) string) (excessBytes int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	updated := make(map[string]int64, len(ids))
	for _, id := range ids {
		metadataBytes, isKnown := t.metadataBytesByID[id]
		if !isKnown {
			geometry, err := volume.ReadGeometry(getPath(id))
			if err != nil { // The image is gone, or cannot be mounted either.
				continue
			}
			metadataBytes = geometry.GetMetadataBytes()
		}
		updated[id] = metadataBytes
		excessBytes += max(metadataBytes-layerBytes, 0)
	}
	t.metadataBytesByID = updated
	return excessBytes
}
