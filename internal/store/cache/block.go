// Package cache keeps blocks of packs on the local disk, and reads the missing ones from an upstream source.
//
// A Disk stores blocks. A Cache puts a Disk in front of an Upstream: it merges concurrent misses, fetches adjacent
// missing blocks as one range, and prefetches. Several Caches may share a Disk.
package cache

import (
	"iter"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
)

// Both sizes trade bytes fetched against request count. Every host of a fleet should use the same values.
const (
	// BlockSize is the unit of caching. Blocks are aligned in their pack; the last is short, and later ones are empty.
	BlockSize = 16 << 10
	// StripeSize is the unit of ownership among peers. Stripes are aligned, and no fetch spans two of them.
	StripeSize = 256 << 10

	blocksPerStripe = StripeSize / BlockSize
)

// blockKey names a block by its pack and its index in that pack.
type blockKey struct {
	pack  pack.ID
	index uint32
}

func (k blockKey) getOffset() uint32 { return k.index * BlockSize }

func (k blockKey) getExtent() pack.Extent {
	return pack.Extent{Pack: k.pack, Offset: k.getOffset(), Length: BlockSize}
}

// GetStripe returns the whole stripe that holds the start of extent.
func GetStripe(extent pack.Extent) pack.Extent {
	return pack.Extent{Pack: extent.Pack, Offset: extent.Offset - extent.Offset%StripeSize, Length: StripeSize}
}

// SplitExtent yields the parts of extent that lie in each stripe, without those that no pack is large enough to hold.
func SplitExtent(extent pack.Extent) iter.Seq[pack.Extent] {
	return func(yield func(pack.Extent) bool) {
		extent = clampExtent(extent)
		for offset := extent.Offset; offset < extent.End(); {
			end := min(offset-offset%StripeSize+StripeSize, extent.End())
			if !yield(pack.Extent{Pack: extent.Pack, Offset: offset, Length: end - offset}) {
				return
			}
			offset = end
		}
	}
}

// clampExtent removes the part of extent past pack.MaxSize, so that its end cannot overflow.
func clampExtent(extent pack.Extent) pack.Extent {
	extent.Offset = min(extent.Offset, pack.MaxSize)
	extent.Length = min(extent.Length, pack.MaxSize-extent.Offset)
	return extent
}

// listBlocks yields the blocks that a clamped extent overlaps.
func listBlocks(extent pack.Extent) iter.Seq[blockKey] {
	return func(yield func(blockKey) bool) {
		for index := extent.Offset / BlockSize; extent.Length > 0 && index*BlockSize < extent.End(); index++ {
			if !yield(blockKey{pack: extent.Pack, index: index}) {
				return
			}
		}
	}
}

// alignExtent widens a clamped extent to whole blocks.
func alignExtent(extent pack.Extent) pack.Extent {
	offset := extent.Offset - extent.Offset%BlockSize
	return pack.Extent{
		Pack:   extent.Pack,
		Offset: offset,
		Length: (extent.End() - offset + BlockSize - 1) / BlockSize * BlockSize,
	}
}

// sliceBlock returns the block key from data, which starts at the pack offset start and is short where the pack ends.
func sliceBlock(data []byte, start uint32, key blockKey) []byte {
	first := min(int(key.getOffset()-start), len(data))
	return data[first:min(first+BlockSize, len(data))]
}

// assembly gathers the bytes of an extent from its blocks, in any order.
type assembly struct {
	offset uint32
	// data shrinks when a short block shows where the pack ends.
	data []byte
}

func (a *assembly) addBlock(key blockKey, block []byte) {
	position := int(key.getOffset()) - int(a.offset)
	if len(block) < BlockSize {
		a.data = a.data[:min(max(position+len(block), 0), len(a.data))]
	}
	copy(a.data[min(max(position, 0), len(a.data)):], block[min(max(-position, 0), len(block)):])
}

func checkLength(extent pack.Extent, data []byte, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	if len(data) != int(extent.Length) {
		return nil, errcode.Corrupt.Errorf("%v: the pack holds only %d of these bytes", extent, len(data))
	}
	return data, nil
}
