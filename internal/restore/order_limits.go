package restore

import (
	"math"
	"path"
	"slices"
	"strings"

	"github.com/nuvola-labs/tine/internal/restore/view"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/tree"
)

// A new mtime costs a file of the base a copy-up, and these bound the copies. A file in the layer needs none.
const (
	// maxExactBytes applies if the copies keep the order of a whole project, or of all files after some mtime.
	maxExactBytes = 64 << 20
	// maxTouchCount and maxTouchBytes apply otherwise.
	maxTouchCount = 256
	maxTouchBytes = 16 << 20
	blockBytes    = 4096
)

// selection is the candidates within the limits, oldest first.
type selection struct {
	nodes []*node
	// cutoff is the mtime of the newest candidate that was left out, unless that was large or an intermediate file.
	// Such a file is seldom the input of anything but a linker, so the search goes on past it, and only sets skipped.
	cutoff, skipped tree.Timestamp
}

// selectNewest chooses among the candidates that are at least as new as one of the sorted restoredTimes.
func (s *orderSearch) selectNewest(restoredTimes []tree.Timestamp) (selection, error) {
	var all []*node
	for entryPath, entry := range s.candidates {
		if s.plan.isWrittenAfterReplay(entry) {
			continue
		}
		if len(restoredTimes) > 0 && view.CompareTimes(entry.ModTime, restoredTimes[0]) >= 0 {
			unchanged := snapshot.Difference{Path: entryPath, Old: entry, New: entry}
			all = append(all, &node{Difference: unchanged, action: editFile})
		}
	}
	slices.SortFunc(all, func(a, b *node) int { return view.CompareTimes(a.New.ModTime, b.New.ModTime) })
	needsCopy, copiedBytes, err := s.findCopies(all)
	var spareBytes uint64
	if err == nil && copiedBytes > 0 {
		spareBytes, err = s.plan.getSpareBytes()
		spareBytes -= min(spareBytes, s.admittedBytes)
	}
	if s.isComplete && copiedBytes <= min(maxExactBytes, spareBytes) {
		clear(needsCopy)
	}
	return limitCopies(all, needsCopy, min(maxTouchBytes, spareBytes)), err
}

// isWrittenAfterReplay reports whether entry is newer than the restore that the plan replays, if any.
func (p *plan) isWrittenAfterReplay(entry *tree.Entry) bool {
	return p.config.Replay != nil && entry.ModTime.Time().After(p.config.Replay.StartTime)
}

// getSpareBytes returns the space that copies may take. The other half is left for the restored files and the job.
func (p *plan) getSpareBytes() (uint64, error) {
	freeBytes, err := p.config.Layer.GetFreeBytes()
	return uint64(max(freeBytes, 0) / 2), err
}

// findCopies returns the candidates that are neither admitted nor in the layer, and the space that they would take.
func (s *orderSearch) findCopies(candidates []*node) (needsCopy map[*node]bool, byteCount uint64, err error) {
	needsCopy = map[*node]bool{}
	upperNames := map[string][]string{}
	for _, candidate := range candidates {
		if s.admitted[candidate.Path] != nil {
			continue
		}
		directory, name := path.Split(s.plan.renames.getOldPath(candidate.Path))
		names, isListed := upperNames[directory]
		if !isListed {
			names, err = s.plan.config.Layer.ListUpper(strings.TrimSuffix(directory, "/"))
			if err != nil {
				return nil, 0, err
			}
			slices.Sort(names)
			upperNames[directory] = names
		}
		if _, isInLayer := slices.BinarySearch(names, name); !isInLayer {
			needsCopy[candidate] = true
			byteCount += candidate.New.Ref.Size + blockBytes
		}
	}
	return needsCopy, byteCount, nil
}

// limitCopies selects from the end of candidates, which are sorted by mtime.
func limitCopies(candidates []*node, needsCopy map[*node]bool, remainingBytes uint64) selection {
	never := tree.Timestamp{Seconds: math.MinInt64}
	selected := selection{cutoff: never, skipped: never}
	counts := map[bool]int{}
	for _, candidate := range slices.Backward(candidates) {
		if !needsCopy[candidate] {
			selected.nodes = append(selected.nodes, candidate)
			continue
		}
		entry := candidate.New
		isIntermediate := view.MatchName(intermediatePatterns, entry.Name)
		if counts[isIntermediate] < maxTouchCount && entry.Ref.Size <= remainingBytes {
			counts[isIntermediate]++
			remainingBytes -= entry.Ref.Size
			selected.nodes = append(selected.nodes, candidate)
			continue
		}
		if selected.skipped == never {
			selected.skipped = entry.ModTime
		}
		if counts[false] == maxTouchCount && !isIntermediate {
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
