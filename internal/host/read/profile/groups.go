package profile

import (
	"maps"
	"slices"

	"github.com/nuvola-labs/tine/internal/host/read/lowerfs"
)

// groupID names the accesses of a hot set that one job's misses have made hot. That job made all of them, in their
// order, so a job that misses a few is likely to need the rest. A collision only loads more of the set.
type groupID uint16

// groupProgress is one job's use of the groups of a trunk. The zero value has none.
type groupProgress struct {
	trunk *warmedTrunk
	// hitCounts counts the job's misses in each group, and takenCounts the accesses that its loads have got.
	hitCounts, takenCounts map[groupID]int
	// directoryCounts is the takenCounts of takeDirectories.
	directoryCounts map[string]int
}

// takeMatchedGroups returns the accesses that no view has loaded, of the groups in which job has had minHitCount
// misses. It returns each access once for a progress, and so also what a group has gained since the last call.
func (w *warmer) takeMatchedGroups(job Job, progress *groupProgress, misses []sizedAccess) []access {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	t := w.trunks[job.getSource()]
	if t == nil {
		return nil
	}
	if progress.trunk != t {
		*progress = groupProgress{t, map[groupID]int{}, map[groupID]int{}, map[string]int{}}
	}
	loadedCount := 0
	if v := t.findView(job.Owner); v != nil {
		loadedCount = v.loadedCount
	}
	for _, miss := range misses {
		if index := t.findCoveringAccess(miss.access); index >= loadedCount {
			progress.hitCounts[t.groupIDs[index]]++
		}
	}
	var indexes []int
	for group, hitCount := range progress.hitCounts {
		if hitCount >= minHitCount {
			indexes = append(indexes, t.groups[group][progress.takenCounts[group]:]...)
			progress.takenCounts[group] = len(t.groups[group])
		}
	}
	slices.Sort(indexes)
	matched, newCounts := t.takeDirectories(indexes, loadedCount, progress.directoryCounts)
	maps.Copy(progress.directoryCounts, newCounts)
	return matched
}

// findCoveringAccess returns the index of the access whose load would have prevented miss, or -1.
func (t *warmedTrunk) findCoveringAccess(miss access) int {
	candidates := []access{miss}
	directoryPath, _ := miss.splitPath()
	files := access{lowerfs.AccessFiles, directoryPath}
	switch miss.kind {
	case lowerfs.AccessRead:
		candidates = append(candidates, files)
	case lowerfs.AccessLookup:
		read := access{lowerfs.AccessRead, miss.path}
		candidates = append(candidates, read, files, access{lowerfs.AccessNames, directoryPath})
	default:
	}
	for _, candidate := range candidates {
		if index, isHot := t.indexes[candidate]; isHot {
			return index
		}
	}
	return -1
}
