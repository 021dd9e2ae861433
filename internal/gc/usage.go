package gc

import (
	"slices"

	"github.com/nuvola-labs/tine/internal/pack"
	"github.com/nuvola-labs/tine/internal/tree"
)

// usage has an entry for each pack with a live object. Deletion depends on that alone; the byte counts only guide rewriting.
type usage map[pack.ID]*packUsage

type packUsage struct {
	// frames are by offset.
	frames map[uint32]*frameUsage
	// foreignBytes is what other workspaces' frontiers use.
	foreignBytes uint64
}

type frameUsage struct {
	storedLength uint32
	// hasNode makes the whole frame count as live, since a reference does not give a node's length.
	hasNode bool
	// blobStarts is sorted. blobBytes is the decoded size of those blobs, and blobEnd the end of the last.
	blobStarts         []uint32
	blobBytes, blobEnd uint64
}

func (u usage) getPack(id pack.ID) *packUsage {
	if u[id] == nil {
		u[id] = &packUsage{frames: map[uint32]*frameUsage{}}
	}
	return u[id]
}

func (u usage) getFrame(extent pack.Extent) *frameUsage {
	frames := u.getPack(extent.Pack).frames
	if frames[extent.Offset] == nil {
		frames[extent.Offset] = &frameUsage{storedLength: extent.Length}
	}
	return frames[extent.Offset]
}

func (u usage) addNode(ref tree.Ref) { u.getFrame(ref.Locator.Extent).hasNode = true }

func (u usage) addBlob(ref tree.Ref) {
	frame, start := u.getFrame(ref.Locator.Extent), ref.Locator.Start
	if index, isMarked := slices.BinarySearch(frame.blobStarts, start); !isMarked {
		frame.blobStarts = slices.Insert(frame.blobStarts, index, start)
		frame.blobBytes, frame.blobEnd = frame.blobBytes+ref.Size, max(frame.blobEnd, uint64(start)+ref.Size)
	}
}

// estimateBytes returns the stored size of the live objects. A frame's dead tail is invisible, so it errs upward.
func (p *packUsage) estimateBytes() uint64 {
	total := p.foreignBytes
	for _, frame := range p.frames {
		if frame.hasNode || frame.blobEnd == 0 {
			total += uint64(frame.storedLength)
		} else {
			total += uint64(frame.storedLength) * frame.blobBytes / frame.blobEnd
		}
	}
	return total
}
