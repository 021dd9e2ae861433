package snapshot

import (
	"cmp"
	"slices"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
)

// These shape prefetch hints, not digests.
const (
	// maxCompleteBytes is the largest stored subtree that has a complete layout.
	maxCompleteBytes = 256 << 10
	// maxExtentGap is the largest gap that is cheaper to fetch than to skip.
	maxExtentGap = 8 << 10
	// maxCrowdedExtentGap is the largest gap that is fetched if a layout has no room for all of its extents.
	maxCrowdedExtentGap = 128 << 10
)

var emptyLayout tree.Layout

func getLayout(entry *tree.Entry) *tree.Layout { return cmp.Or(entry.Layout, &emptyLayout) }

// ListFileExtents returns the merged extents of the single-blob files and symlinks among entries.
func ListFileExtents(entries []tree.Entry) []pack.Extent {
	var extents []pack.Extent
	for index := range entries {
		if entry := &entries[index]; !entry.Ref.IsNode(entry.Type) && entry.Ref.Locator.IsStored() &&
			(len(extents) == 0 || extents[len(extents)-1] != entry.Ref.Locator.Extent) {
			extents = append(extents, entry.Ref.Locator.Extent)
		}
	}
	return pack.Coalesce(extents, maxExtentGap)
}

// planLayout returns the layout of a directory with the given entries, except for the directory's own node.
// base is the frame of the base of that node, or zero.
func planLayout(entries []tree.Entry, base pack.Extent) *tree.Layout {
	complete := &tree.Layout{Complete: true, Data: ListFileExtents(entries)}
	if base.Length > 0 {
		complete.Trees = append(complete.Trees, base)
	}
	for index := range entries {
		if entry := &entries[index]; entry.Type == tree.Directory && entry.Ref.Size > 0 {
			child := getLayout(entry)
			complete.Complete = complete.Complete && child.Complete
			complete.Trees = append(complete.Trees, child.Trees...)
			complete.Data = append(complete.Data, child.Data...)
		}
	}
	complete.Trees = pack.Coalesce(complete.Trees, maxExtentGap)
	complete.Data = pack.Coalesce(complete.Data, maxExtentGap)
	if complete.Complete && len(complete.Trees) < tree.MaxExtentCount && len(complete.Data) <= tree.MaxExtentCount &&
		pack.SumLengths(complete.Trees)+pack.SumLengths(complete.Data) <= maxCompleteBytes {
		return complete
	}
	return planIncompleteLayout(append(listLargeTrees(entries), base))
}

// listLargeTrees returns the node extents of the directories among entries whose layout is not complete.
func listLargeTrees(entries []tree.Entry) []pack.Extent {
	var extents []pack.Extent
	for index := range entries {
		if layout := getLayout(&entries[index]); !layout.Complete {
			extents = append(extents, layout.Trees...)
		}
	}
	return extents
}

// planIncompleteLayout keeps the longest of extents, and leaves room for the directory's own node.
func planIncompleteLayout(extents []pack.Extent) *tree.Layout {
	extents = pack.Coalesce(
		slices.DeleteFunc(extents, func(extent pack.Extent) bool { return extent.Length == 0 }), maxExtentGap,
	)
	for gap := uint32(2 * maxExtentGap); len(extents) >= tree.MaxExtentCount && gap <= maxCrowdedExtentGap; gap *= 2 {
		extents = pack.Coalesce(extents, gap)
	}
	slices.SortStableFunc(extents, func(a, b pack.Extent) int { return cmp.Compare(b.Length, a.Length) })
	return &tree.Layout{Trees: extents[:min(len(extents), tree.MaxExtentCount-1)]}
}

func addOwnNode(layout *tree.Layout, node tree.Ref) *tree.Layout {
	if node.Locator.IsStored() {
		layout.Trees = slices.Clone(pack.Coalesce(append(layout.Trees, node.Locator.Extent), maxExtentGap))
		layout.Data = append([]pack.Extent(nil), layout.Data...)
	}
	return layout
}
