package snapshot

import (
	"cmp"
	"maps"
	"slices"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
)

// Every build leaves the large directories on its changed paths in one more pack. A build merges the smallest of those
// packs' nodes, as a size-tiered LSM tree merges runs, so that the root's layout can list all of them and a cold host
// fetches them in one round trip.
const (
	// A merge is due at maxOwnPackCount packs of the workspace itself, or maxPackCount in all. The difference keeps
	// the many forks of one trunk commit from each repeating the merge that the trunk is about to do.
	maxOwnPackCount = 8
	maxPackCount    = 13
	// maxMergeBytes bounds the stored nodes that one merge selects.
	maxMergeBytes = 1 << 20
)

// selectMergedPacks returns the packs of a root's layout whose nodes a build in workspace should store again.
// If that is rarely forked, its own packs make no merge due: few hosts would gain from it, and it is a third of the
// bytes of an agent's checkpoints.
func selectMergedPacks(layout *tree.Layout, workspace uint64, isRarelyForked bool) map[pack.ID]bool {
	sizes := map[pack.ID]int64{}
	ownCount := 0
	for _, extent := range layout.Trees {
		if sizes[extent.Pack] == 0 && extent.Pack.Workspace == workspace {
			ownCount++
		}
		sizes[extent.Pack] += int64(extent.Length)
	}
	isDue := ownCount >= maxOwnPackCount || len(sizes) >= maxPackCount
	if isRarelyForked {
		isDue = len(sizes)-ownCount >= maxPackCount
	}
	if layout.Complete || !isDue {
		return nil
	}
	ids := slices.SortedFunc(maps.Keys(sizes), func(a, b pack.ID) int {
		return cmp.Or(cmp.Compare(sizes[a], sizes[b]), a.Compare(b))
	})
	merged := map[pack.ID]bool{}
	total := int64(0)
	for index, id := range ids {
		// Beyond the smaller half, a pack joins only if the merge at least doubles its run,
		// which bounds how often a node moves.
		if total+sizes[id] > maxMergeBytes || (index >= len(ids)/2 && sizes[id] > total) {
			break
		}
		merged[id] = true
		total += sizes[id]
	}
	if len(merged) < 2 {
		return nil
	}
	return merged
}

func (r *rewriter) isMerged(extent pack.Extent) bool { return r.mergedPacks[extent.Pack] }

// hasMergedNodes reports whether directory is large, and it or a large directory below it has a node in a merged pack.
func (r *rewriter) hasMergedNodes(directory *tree.Entry) bool {
	layout := getLayout(directory)
	return !layout.Complete && slices.ContainsFunc(layout.Trees, r.isMerged)
}
