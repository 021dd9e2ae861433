package restore

import (
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/restore/view"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// A new mtime costs a file of the base a copy-up, and these bound the copies. A file in the layer needs none.
const (
	// maxExactBytes applies if the copies keep the order of a whole project, or of all files after some mtime.
	maxExactBytes = 64 << 20
	// maxRequiredBytes replaces it if the restore would otherwise fail.
	maxRequiredBytes = 1 << 30
	// maxTouchCount and maxTouchBytes apply otherwise.
	maxTouchCount = 256
	maxTouchBytes = 16 << 20
	// maxDirectoryCopyCount bounds the directories that are copied only for their own mtime.
	maxDirectoryCopyCount = 256
	blockBytes            = 4096
)

// selection is the candidates within the limits, oldest first.
type selection struct {
	nodes []*node
	// cutoff is the mtime of the newest candidate that was left out, unless that was large or an intermediate file.
	// Such a file is seldom the input of anything but a linker, so the search goes on past it, and only sets skipped.
	cutoff, skipped tree.Timestamp
	// orderedFrom is the mtime from which on a restored file stays older than every newer one.
	orderedFrom tree.Timestamp
	// skippedDirectory is the newest directory that keeps its mtime although it is a candidate, or nil.
	skippedDirectory *node
}

func (s *selection) addSkippedDirectory(directory *node) {
	if s.skippedDirectory == nil || view.CompareTimes(directory.New.ModTime, s.skippedDirectory.New.ModTime) > 0 {
		s.skippedDirectory = directory
	}
}

// selectNewest chooses among the candidates that are at least as new as one of the sorted restoredTimes.
func (s *orderSearch) selectNewest(restoredTimes []tree.Timestamp) (selection, error) {
	var all []*node
	for entryPath, entry := range s.candidates {
		if s.plan.deferLaterEntry(entryPath, entry) {
			continue
		}
		if len(restoredTimes) > 0 && view.CompareTimes(entry.ModTime, restoredTimes[0]) >= 0 {
			unchanged := snapshot.Difference{Path: entryPath, Old: entry, New: entry}
			all = append(all, &node{Difference: unchanged, action: editFile})
		}
	}
	slices.SortFunc(all, func(a, b *node) int { return view.CompareTimes(a.New.ModTime, b.New.ModTime) })
	needsCopy, err := s.findCopies(all)
	var spare space
	if err == nil && len(needsCopy) > 0 {
		spare, err = s.plan.getSpareSpace()
	}
	isDirectoryNode := func(candidate *node) bool { return isDirectory(candidate.New) }
	files := slices.DeleteFunc(slices.Clone(all), isDirectoryNode)
	copiedFiles := slices.DeleteFunc(slices.Collect(maps.Keys(needsCopy)), isDirectoryNode)
	if s.isComplete && s.reserveCopies(spare, copiedFiles...) {
		maps.DeleteFunc(needsCopy, func(candidate *node, _ bool) bool { return !isDirectoryNode(candidate) })
	}
	selected := s.limitCopies(files, needsCopy, spare)
	s.selectDirectories(&selected, all, needsCopy, spare)
	return selected, err
}

// selectDirectories adds the directories among candidates, which are sorted by mtime, that are newer than
// selected.cutoff. Few builds depend on a directory, so at most maxDirectoryCopyCount get a copy of their own, and only
// in the space that the files leave.
func (s *orderSearch) selectDirectories(
	selected *selection, candidates []*node, needsCopy map[*node]bool, spare space,
) {
	copyCount := 0
	for _, candidate := range slices.Backward(candidates) {
		if !isDirectory(candidate.New) || view.CompareTimes(candidate.New.ModTime, selected.cutoff) <= 0 {
			continue
		}
		if needsCopy[candidate] && !s.copies.hasFile(candidate.Path) {
			if copyCount == maxDirectoryCopyCount || !s.reserveCopies(spare, candidate) {
				selected.addSkippedDirectory(candidate)
				continue
			}
			copyCount++
		}
		selected.nodes = append(selected.nodes, candidate)
	}
	slices.SortFunc(selected.nodes, func(a, b *node) int { return view.CompareTimes(a.New.ModTime, b.New.ModTime) })
}

// reserveCopies adds candidates to s.copies if the total then fits in spare, and reports whether it did.
func (s *orderSearch) reserveCopies(spare space, candidates ...*node) bool {
	for _, candidate := range candidates {
		s.copies.addFile(candidate.Path, candidate.New)
	}
	if s.copies.fitsIn(spare) {
		return true
	}
	for _, candidate := range candidates {
		s.copies.removeFile(candidate.Path, candidate.New)
	}
	return false
}

// findCopies returns the candidates that are neither in s.copies nor in the layer.
func (s *orderSearch) findCopies(candidates []*node) (needsCopy map[*node]bool, err error) {
	needsCopy = map[*node]bool{}
	upperNames := map[string][]string{}
	for _, candidate := range candidates {
		if s.copies.hasFile(candidate.Path) || s.editedDirectories[candidate.Path] != nil {
			continue
		}
		directory, name := path.Split(s.plan.renames.getOldPath(candidate.Path))
		names, isListed := upperNames[directory]
		if !isListed {
			names, err = s.plan.config.Layer.ListUpper(strings.TrimSuffix(directory, "/"))
			if err != nil {
				return nil, err
			}
			slices.Sort(names)
			upperNames[directory] = names
		}
		if _, isInLayer := slices.BinarySearch(names, name); !isInLayer {
			needsCopy[candidate] = true
		}
	}
	return needsCopy, nil
}

// limitCopies selects from the end of candidates, which are sorted by mtime.
func (s *orderSearch) limitCopies(candidates []*node, needsCopy map[*node]bool, spare space) selection {
	remainingBytes := uint64(maxTouchBytes)
	selected := selection{cutoff: earliestTime, skipped: earliestTime}
	counts := map[bool]int{}
	for _, candidate := range slices.Backward(candidates) {
		if !needsCopy[candidate] {
			selected.nodes = append(selected.nodes, candidate)
			continue
		}
		entry := candidate.New
		isIntermediate := view.MatchName(intermediatePatterns, entry.Name)
		isLarge := entry.Ref.Size > min(remainingBytes, uint64(max(spare.byteCount-s.copies.byteCount, 0)))
		if counts[isIntermediate] < maxTouchCount && !isLarge && s.reserveCopies(spare, candidate) {
			counts[isIntermediate]++
			remainingBytes -= entry.Ref.Size
			selected.nodes = append(selected.nodes, candidate)
			continue
		}
		if selected.skipped == earliestTime {
			selected.skipped = entry.ModTime
		}
		if (counts[false] == maxTouchCount || !isLarge) && !isIntermediate {
			selected.cutoff = entry.ModTime
			break
		}
	}
	selected.nodes = slices.DeleteFunc(selected.nodes, func(current *node) bool {
		return current.New.ModTime == selected.cutoff
	})
	slices.Reverse(selected.nodes)
	return selected
}
