package gc

import (
	"cmp"
	"maps"
	"slices"

	"github.com/nuvola-labs/tine/internal/catalog"
	"github.com/nuvola-labs/tine/internal/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/pack"
	"github.com/nuvola-labs/tine/internal/tree"
)

// usage has an entry for each pack with a live object. Deletion depends on that alone; the byte counts only guide rewriting.
type usage map[pack.ID]*packUsage

// packUsage holds the frames with a live object.
type packUsage struct{ frames map[pack.Extent]*frameUsage }

type frameUsage struct {
	// hasNode makes the whole frame count as live, since a reference does not give a node's length.
	hasNode bool
	// blobs are sorted by start.
	blobs []blobRange
}

// blobRange is a range of a decoded frame.
type blobRange struct{ start, size uint32 }

const numbersPerBlob = 4

func (u usage) getPack(id pack.ID) *packUsage {
	if u[id] == nil {
		u[id] = &packUsage{frames: map[pack.Extent]*frameUsage{}}
	}
	return u[id]
}

func (u usage) getFrame(extent pack.Extent) *frameUsage {
	frames := u.getPack(extent.Pack).frames
	if frames[extent] == nil {
		frames[extent] = &frameUsage{}
	}
	return frames[extent]
}

func (u usage) addNode(ref tree.Ref) { u.getFrame(ref.Locator.Extent).hasNode = true }

func (u usage) addBlob(ref tree.Ref) {
	u.getFrame(ref.Locator.Extent).addBlob(blobRange{start: ref.Locator.Start, size: uint32(ref.Size)})
}

func (f *frameUsage) addBlob(blob blobRange) {
	index, isMarked := slices.BinarySearchFunc(f.blobs, blob, func(a, b blobRange) int { return cmp.Compare(a.start, b.start) })
	if !isMarked {
		f.blobs = slices.Insert(f.blobs, index, blob)
	}
}

// addPackUse is the inverse of encodePackUse.
func (u usage) addPackUse(use *catalogv1.PackUse) {
	id := catalog.DecodePackID(use.GetId())
	u.getPack(id)
	for numbers := use.GetBlobs(); len(numbers) >= numbersPerBlob; numbers = numbers[numbersPerBlob:] {
		u.getFrame(pack.Extent{Pack: id, Offset: numbers[0], Length: numbers[1]}).addBlob(blobRange{start: numbers[2], size: numbers[3]})
	}
}

func (u usage) encodePackUse(id pack.ID) *catalogv1.PackUse {
	use := &catalogv1.PackUse{Id: catalog.EncodePackID(id)}
	compareExtents := func(a, b pack.Extent) int {
		return cmp.Or(cmp.Compare(a.Offset, b.Offset), cmp.Compare(a.Length, b.Length))
	}
	for _, extent := range slices.SortedFunc(maps.Keys(u[id].frames), compareExtents) {
		for _, blob := range u[id].frames[extent].blobs {
			use.Blobs = append(use.Blobs, extent.Offset, extent.Length, blob.start, blob.size)
		}
	}
	return use
}

// estimateBytes returns the stored size of the live objects. It errs upward, as a compressed frame's dead end is invisible.
func (p *packUsage) estimateBytes() (total uint64) {
	for extent, frame := range p.frames {
		storedSize := uint64(extent.Length)
		if frame.hasNode {
			total += storedSize
			continue
		}
		liveSize, decodedSize := uint64(0), max(storedSize, 1)
		for _, blob := range frame.blobs {
			liveSize, decodedSize = liveSize+uint64(blob.size), max(decodedSize, uint64(blob.start)+uint64(blob.size))
		}
		total += storedSize * liveSize / decodedSize
	}
	return total
}
