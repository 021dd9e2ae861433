package backup

import (
	"context"
	"errors"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
)

const (
	// keptBaseCount leaves a second way to the end of the log, or the end of the previous log.
	keptBaseCount      = 2
	maxDeletedKeyCount = 10_000
)

// logNeeds has what the manifests need of the log.
type logNeeds struct {
	baseNames map[string]bool
	// startIndexes has the lowest LogRange.Start of each log.
	startIndexes map[string]uint64
}

func newLogNeeds() logNeeds {
	return logNeeds{baseNames: map[string]bool{}, startIndexes: map[string]uint64{}}
}

// PruneLog deletes all but the newest bases' manifests, and then the parts and segments that no manifest needs. It
// spares the bases that were begun after the second newest, and the logs that were begun after the newest. It must not
// run while an incremental backup is made.
func (r Repository) PruneLog(ctx context.Context) error {
	bases := r.GetBases()
	names, err := bases.ListNames(ctx)
	if err != nil || len(names) == 0 {
		return err
	}
	if _, err := bases.deleteOldManifests(ctx, names, keptBaseCount); err != nil {
		return err
	}
	needs := newLogNeeds()
	if err := errors.Join(needs.addManifests(ctx, bases), needs.addManifests(ctx, r.getBackups())); err != nil {
		return err
	}
	newestName := names[len(names)-1]
	if !needs.baseNames[newestName] {
		return nil // Its manifest is unreadable or gone, so it is unknown which log is in use.
	}
	err = bases.deleteParts(ctx, func(name string) bool {
		return isAfterSecondNewest(name, names) || needs.baseNames[name]
	})
	if err != nil {
		return err
	}
	return r.deleteSegments(ctx, func(listed listedSegment) bool {
		if startIndex, isNeeded := needs.startIndexes[listed.logID]; isNeeded {
			return listed.lastIndex >= startIndex
		}
		return listed.logID > newestName
	})
}

func (n logNeeds) addManifests(ctx context.Context, r Repository) error {
	names, err := r.ListNames(store.WithConfirmedListing(ctx))
	for _, name := range names {
		manifest, err := r.ReadManifest(ctx, name)
		if errors.Is(err, errcode.NotFound) || errors.Is(err, errcode.Corrupt) {
			continue
		}
		if err != nil {
			return err
		}
		if logRange := manifest.Log; logRange != nil {
			n.baseNames[logRange.BaseName] = true
			if index, exists := n.startIndexes[logRange.ID]; !exists || logRange.Start.Index < index {
				n.startIndexes[logRange.ID] = logRange.Start.Index
			}
		}
	}
	return err
}

func (r Repository) deleteSegments(ctx context.Context, isNeeded func(listedSegment) bool) error {
	var keys []string
	for listed, err := range r.listSegmentKeys(ctx, r.getSegmentPrefix(), "") {
		if err == nil && len(keys) == maxDeletedKeyCount {
			err = r.Store.Delete(ctx, keys)
			keys = nil
		}
		if err != nil {
			return err
		}
		if !isNeeded(listed) {
			keys = append(keys, listed.Key)
		}
	}
	return r.Store.Delete(ctx, keys)
}
