package pack

import (
	"cmp"
	"context"
	"fmt"
	"slices"
)

// Extent is a byte range of a pack.
type Extent struct {
	Pack   ID
	Offset uint32
	Length uint32
}

// End returns the offset of the first byte after the extent.
func (e Extent) End() uint32 { return e.Offset + e.Length }

func (e Extent) String() string { return fmt.Sprintf("pack %s bytes %d-%d", e.Pack, e.Offset, e.End()) }

// Checksum is the truncated SHA-256 hash of the child locators that a stored node holds, or of a whole delta.
type Checksum [16]byte

// Locator says where an object is stored. The zero Locator belongs to objects that need no storage:
// empty directories and runs of zero bytes.
type Locator struct {
	// Extent is the frame that holds the object.
	Extent
	// Start is the object's offset in the decoded frame.
	Start uint32
	// Checksum is set for nodes only, whose digest does not cover the locators of their children.
	Checksum Checksum
}

// IsStored reports whether the locator points into a pack.
func (l Locator) IsStored() bool { return l.Length != 0 }

// Source reads ranges of packs. Its results are unverified, and callers must not modify them.
type Source interface {
	// Read returns exactly the bytes of extent, from the nearest copy. It fails with errcode.NotFound if the store has
	// no such pack, errcode.Corrupt if the pack ends before the extent does,
	// and errcode.Unavailable if a retry may help.
	Read(ctx context.Context, extent Extent) ([]byte, error)
	// Reread is Read after a failed verification: it drops the cached copies and asks the store.
	Reread(ctx context.Context, extent Extent) ([]byte, error)
	// Prefetch hints that the extents will be read soon. It never blocks, and an extent may pass the end of its pack.
	Prefetch(extents ...Extent)
}

// Coalesce sorts extents in place and merges those that overlap or are at most maxGap bytes apart.
func Coalesce(extents []Extent, maxGap uint32) []Extent {
	slices.SortFunc(extents, func(a, b Extent) int {
		return cmp.Or(a.Pack.Compare(b.Pack), cmp.Compare(a.Offset, b.Offset))
	})
	merged := extents[:0]
	for _, extent := range extents {
		if len(merged) > 0 {
			if last := &merged[len(merged)-1]; last.Pack == extent.Pack && extent.Offset <= last.End()+maxGap {
				last.Length = max(last.End(), extent.End()) - last.Offset
				continue
			}
		}
		merged = append(merged, extent)
	}
	return merged
}

// SumLengths returns the total length of extents.
func SumLengths(extents []Extent) int64 {
	var total int64
	for _, extent := range extents {
		total += int64(extent.Length)
	}
	return total
}
