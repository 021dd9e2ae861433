package gc

import (
	"cmp"
	"maps"
	"slices"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// usage has an entry for each pack with a live object. Deletion depends on that alone; the frames only guide rewriting.
type usage struct {
	packs map[pack.ID]*packUsage
	// isSummary is set once the frames have been dropped.
	isSummary bool
	// frameBytes is the memory that the frames take.
	frameBytes int
}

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

func newUsage() *usage { return &usage{packs: map[pack.ID]*packUsage{}} }

func (u *usage) getMemoryBytes() int { return len(u.packs)*packUsageBytes + u.frameBytes }

// dropFrames keeps only the set of packs, now and for later additions.
func (u *usage) dropFrames() {
	for _, used := range u.packs {
		used.frames = nil
	}
	u.isSummary = true
	u.frameBytes = 0
}

func (u *usage) getPack(id pack.ID) *packUsage {
	if u.packs[id] == nil {
		u.packs[id] = &packUsage{frames: map[pack.Extent]*frameUsage{}}
	}
	return u.packs[id]
}

// getFrame returns nil in a summary.
func (u *usage) getFrame(extent pack.Extent) *frameUsage {
	frames := u.getPack(extent.Pack).frames
	if frames[extent] == nil && !u.isSummary {
		frames[extent] = &frameUsage{}
		u.frameBytes += frameUsageBytes
	}
	return frames[extent]
}

func (u *usage) addNode(ref tree.Ref) {
	if frame := u.getFrame(ref.Locator.Extent); frame != nil {
		frame.hasNode = true
	}
}

func (u *usage) addBlob(ref tree.Ref) {
	u.addRange(ref.Locator.Extent, blobRange{start: ref.Locator.Start, size: uint32(ref.Size)})
}

func (u *usage) addRange(extent pack.Extent, blob blobRange) {
	frame := u.getFrame(extent)
	if frame == nil {
		return
	}
	compareStarts := func(a, b blobRange) int { return cmp.Compare(a.start, b.start) }
	if index, isMarked := slices.BinarySearchFunc(frame.blobs, blob, compareStarts); !isMarked {
		frame.blobs = slices.Insert(frame.blobs, index, blob)
		u.frameBytes += blobRangeBytes
	}
}

// addPackUse is the inverse of encodePackUse.
func (u *usage) addPackUse(use *catalogv1.PackUse) {
	id := contract.DecodePackID(use.GetId())
	u.getPack(id)
	for numbers := use.GetBlobs(); len(numbers) >= numbersPerBlob; numbers = numbers[numbersPerBlob:] {
		extent := pack.Extent{Pack: id, Offset: numbers[0], Length: numbers[1]}
		u.addRange(extent, blobRange{start: numbers[2], size: numbers[3]})
	}
}

func (u *usage) encodePackUse(id pack.ID) *catalogv1.PackUse {
	use := &catalogv1.PackUse{Id: contract.EncodePackID(id)}
	compareExtents := func(a, b pack.Extent) int {
		return cmp.Or(cmp.Compare(a.Offset, b.Offset), cmp.Compare(a.Length, b.Length))
	}
	for _, extent := range slices.SortedFunc(maps.Keys(u.packs[id].frames), compareExtents) {
		for _, blob := range u.packs[id].frames[extent].blobs {
			use.Blobs = append(use.Blobs, extent.Offset, extent.Length, blob.start, blob.size)
		}
	}
	return use
}

// estimateBytes returns the stored size of the live objects. It overestimates, since the dead bytes at the end of a
// compressed frame are unknown.
func (p *packUsage) estimateBytes() (total uint64) {
	for extent, frame := range p.frames {
		storedSize := uint64(extent.Length)
		if frame.hasNode {
			total += storedSize
			continue
		}
		liveSize := uint64(0)
		decodedSize := max(storedSize, 1)
		for _, blob := range frame.blobs {
			liveSize += uint64(blob.size)
			decodedSize = max(decodedSize, uint64(blob.start)+uint64(blob.size))
		}
		total += storedSize * liveSize / decodedSize
	}
	return total
}
