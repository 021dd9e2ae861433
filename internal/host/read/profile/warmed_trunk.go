package profile

import (
	"github.com/nuvola-labs/tine/internal/snapshot/inode"
)

// warmedTrunk is a trunk that this host warms.
type warmedTrunk struct {
	source uint64
	head   head
	// headVersion grows with each head.
	headVersion uint64
	// accesses only grows, so a slice of it needs no lock. indexes has the index of each.
	accesses []access
	indexes  map[access]int
	// groupIDs has the group of each of accesses, and groups the indexes of each group, in ascending order.
	groupIDs []groupID
	groups   map[groupID][]int
	// directories has the indexes of the accesses in each directory, by its path and in ascending order.
	directories map[string][]int
	// byDirectory is made from some of accesses, once a commit needs it.
	byDirectory *directoryIndex
	// appliedVersions has the hints that accesses includes, by key.
	appliedVersions map[string]uint64
	// views has one for each owner, or else one that only fetches.
	views []*view
}

func newWarmedTrunk(source uint64) *warmedTrunk {
	return &warmedTrunk{
		source: source, indexes: map[access]int{}, groups: map[groupID][]int{}, directories: map[string][]int{},
	}
}

func (t *warmedTrunk) appendAccess(added sizedAccess) {
	t.indexes[added.access] = len(t.accesses)
	t.groups[added.group] = append(t.groups[added.group], len(t.accesses))
	t.groupIDs = append(t.groupIDs, added.group)
	directoryPath, _ := added.splitPath()
	t.directories[directoryPath] = append(t.directories[directoryPath], len(t.accesses))
	t.accesses = append(t.accesses, added.access)
}

// takeDirectories returns every access from minIndex on, of the directories that have one of indexes. The accesses of a
// directory are scattered over the hot set, but share requests and frames if they are loaded together.
//
// takenCounts has the number of each directory's accesses to leave out. The result newCounts has those that follow.
func (t *warmedTrunk) takeDirectories(
	indexes []int, minIndex int, takenCounts map[string]int,
) (accesses []access, newCounts map[string]int) {
	newCounts = map[string]int{}
	for _, first := range indexes {
		path, _ := t.accesses[first].splitPath()
		if first < minIndex || newCounts[path] > 0 {
			continue
		}
		newCounts[path] = len(t.directories[path])
		for _, index := range t.directories[path][takenCounts[path]:] {
			if index >= minIndex {
				accesses = append(accesses, t.accesses[index])
			}
		}
	}
	return accesses, newCounts
}

// findView returns nil if t has no view for owner.
func (t *warmedTrunk) findView(owner inode.Owner) *view {
	for _, v := range t.views {
		if v.owner != nil && *v.owner == owner {
			return v
		}
	}
	return nil
}
