package prefetch

import "github.com/nuvola-labs/tine/internal/format/tree"

// A job that reads whole directories takes their files in order, forwards or backwards. One that selects files, as a
// compiler does, uses too few of them to repay a population: an unused file costs about half of what a miss does, and
// it enters the profile that every host loads.

const (
	// denseReadCount is the fewest files of one directory that a job must read before it is expected to read the rest.
	denseReadCount = 2
	// In a directory of more than maxNarrowEntryCount entries a wrong prediction costs much. So that needs
	// wideRunLength reads in a row of neighbouring files, and reads in other directories predict nothing for it.
	maxNarrowEntryCount = 64
	wideRunLength       = 3
	// A job is selective from a skip score of selectiveScore on.
	selectiveScore = 4
	maxSkipScore   = 16
)

// readOrder is the order of one job's reads within directories.
type readOrder struct {
	// skipScore rises with each read that skips files, and falls with each that does not.
	skipScore int
}

func (o *readOrder) isSelective() bool { return o.skipScore >= selectiveScore }

// addRead counts a read of file in the directory of history.
func (o *readOrder) addRead(history *missHistory, file tree.Ref) {
	previous := history.lastRead
	isSameJob := history.lastReader == o
	history.lastRead = file
	history.lastReader = o
	history.readCount++
	switch {
	case !isSameJob, file.Level > 0, previous.Level > 0: // Chunks are stored apart from the other files.
	case history.isPopulated: // A job that overtakes a population misses files in no order.
	case isStoredAfter(file, previous), isStoredAfter(previous, file):
		history.runLength++
		o.skipScore = max(o.skipScore-1, 0)
	default:
		history.runLength = 0
		o.skipScore = min(o.skipScore+1, maxSkipScore)
	}
}

// isStoredAfter reports whether file directly follows previous in a pack, as the next file of a directory does.
func isStoredAfter(file, previous tree.Ref) bool {
	next := file.Locator
	last := previous.Locator
	if next.Extent == last.Extent {
		return uint64(next.Start) == uint64(last.Start)+previous.Size
	}
	return next.Start == 0 && next.Pack == last.Pack && next.Offset == last.End()
}

// predictsRest reports whether the reads in a directory of entryCount entries predict reads of its other files.
func (h *missHistory) predictsRest(entryCount uint64, isSelective bool) bool {
	switch {
	case uint64(h.readCount) > max(denseReadCount, entryCount/2):
		return true
	case isSelective:
		return false
	case entryCount > maxNarrowEntryCount:
		return h.runLength >= wideRunLength
	default:
		return h.runLength >= denseReadCount-1
	}
}
