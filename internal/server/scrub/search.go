package scrub

import (
	"cmp"
	"context"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

const searchPageSize = 256

// searcher works through the catalog's queue of loss searches. It belongs to one goroutine.
type searcher struct {
	*Scrubber
	// tracer is nil while no pack is suspect and the queue is empty.
	tracer *tracer
	// searchedIDs has the workspaces that this round of the queue has searched whole. References can form cycles, and
	// the damaged packs of one page share their dependents.
	searchedIDs map[uint64]bool
	// failure is the first error of the running search that concerns one checkpoint only.
	failure error
}

// runQueuedSearches makes one round of the queue. A search that fails stays queued, and does not stop the others.
func (s *searcher) runQueuedSearches(ctx context.Context) (firstFailure error) {
	defer func() { s.searchedIDs = nil }()
	for firstID := uint64(0); ; {
		var cluster *catalogv1.Cluster
		queued, err := readCatalog(ctx, s.Scrubber, func(reader *catalog.Reader) ([]*catalogv1.LossSearch, error) {
			cluster, _ = reader.GetCluster() // ListLossSearches returns the same error.
			return reader.ListLossSearches(firstID, searchPageSize)
		})
		if err != nil || len(queued) == 0 {
			if cluster.GetSuspectPackCount() == 0 {
				s.tracer = nil
			}
			return cmp.Or(err, firstFailure)
		}
		if s.tracer == nil || s.tracer.damageIndex != cluster.GetDamageIndex() {
			s.searchedIDs = nil
			if s.tracer, err = newTracer(s.Scrubber, cluster); err != nil {
				return err
			}
		}
		record := &catalogv1.RecordLossSearch{}
		for _, search := range queued {
			if err := s.runSearch(ctx, search); err != nil {
				return err
			}
			if s.failure == nil {
				record.Finished = append(record.Finished, search)
			}
			firstFailure = cmp.Or(firstFailure, s.failure)
			firstID = search.GetWorkspaceId() + 1
		}
		if _, err := s.recordSearch(ctx, record); err != nil {
			return err
		}
	}
}

func (s *searcher) runSearch(ctx context.Context, search *catalogv1.LossSearch) error {
	if s.searchedIDs == nil || s.failure != nil {
		s.searchedIDs = map[uint64]bool{}
	}
	s.failure = nil
	if search.GetHasPackChange() {
		return s.searchWithDependents(ctx, search.GetWorkspaceId())
	}
	hasMarked, err := s.searchWorkspace(ctx, search.GetWorkspaceId(), search.GetFirstSequence())
	if err != nil || !hasMarked {
		return err
	}
	return s.searchDependents(ctx, search.GetWorkspaceId()) // A fork may have preceded the mark.
}

func (s *searcher) searchWithDependents(ctx context.Context, workspaceID uint64) error {
	// A mark of the head starts the repair, and stops forks. So it does not wait for the history.
	headSequence, err := readCatalog(ctx, s.Scrubber, func(reader *catalog.Reader) (uint64, error) {
		return reader.GetHeadSequence(workspaceID)
	})
	if err != nil {
		return err
	}
	s.searchedIDs[workspaceID] = true
	if _, err := s.searchWorkspace(ctx, workspaceID, headSequence); err != nil {
		return err
	}
	if _, err := s.searchWorkspace(ctx, workspaceID, 0); err != nil {
		return err
	}
	return s.searchDependents(ctx, workspaceID)
}

func (s *searcher) searchDependents(ctx context.Context, ownerID uint64) error {
	return s.visitDependents(ctx, ownerID, func(id uint64) error {
		if s.searchedIDs[id] {
			return nil
		}
		return s.searchWithDependents(ctx, id)
	})
}

// visitDependents may repeat an id.
func (s *Scrubber) visitDependents(ctx context.Context, ownerID uint64, visit func(id uint64) error) error {
	for cursor := []byte{}; cursor != nil; {
		ids, err := readCatalog(ctx, s, func(reader *catalog.Reader) (ids []uint64, err error) {
			ids, cursor, err = reader.ListDependents(ownerID, cursor, searchPageSize)
			return ids, err
		})
		if err != nil {
			return err
		}
		for _, id := range ids {
			if err := visit(id); err != nil {
				return err
			}
		}
	}
	return nil
}

// searchWorkspace corrects the marks from firstSequence on. It ends only after a page that needed no new mark, because
// a checkpoint that was published before its parent's mark has inherited nothing.
func (s *searcher) searchWorkspace(ctx context.Context, workspaceID, firstSequence uint64) (hasMarked bool, err error) {
	for {
		page, err := readCatalog(ctx, s.Scrubber, func(reader *catalog.Reader) ([]catalog.SearchedCheckpoint, error) {
			return reader.ListSearchedCheckpoints(workspaceID, firstSequence, searchPageSize)
		})
		if err != nil {
			return hasMarked, err
		}
		record := &catalogv1.RecordLossSearch{}
		for _, checkpoint := range page {
			if err := s.addResult(ctx, record, checkpoint); err != nil {
				return hasMarked, err
			}
			firstSequence = checkpoint.GetSequence() + 1
		}
		markedCount, err := s.recordSearch(ctx, record)
		if markedCount > 0 {
			hasMarked = true
			s.config.Logger.Error("the store has lost data of checkpoints; run `tine verify` on them",
				"workspace", page[0].GetWorkspace(), "count", markedCount)
		}
		if err != nil || (len(record.GetCorrupt()) == 0 && len(page) < searchPageSize) {
			return hasMarked, err
		}
	}
}

// addResult adds checkpoint to record if its mark is wrong. It fails only in an outage.
func (s *searcher) addResult(
	ctx context.Context, record *catalogv1.RecordLossSearch, checkpoint catalog.SearchedCheckpoint,
) (err error) {
	isCorrupt := false
	if checkpoint.IsHeld {
		if isCorrupt, err = s.tracer.needsLostData(ctx, checkpoint.Checkpoint); err != nil {
			s.failure = cmp.Or(s.failure, err)
			return cmp.Or(ctx.Err(), s.config.Store.Verify(ctx))
		}
	}
	id := &controlv1.CheckpointID{WorkspaceId: checkpoint.GetWorkspaceId(), Sequence: checkpoint.GetSequence()}
	if isCorrupt && !checkpoint.IsMarked {
		record.Corrupt = append(record.Corrupt, id)
	} else if !isCorrupt && checkpoint.IsMarked {
		record.Intact = append(record.Intact, id)
	}
	return nil
}

func (s *searcher) recordSearch(
	ctx context.Context, record *catalogv1.RecordLossSearch,
) (markedCount uint64, err error) {
	if len(record.GetCorrupt())+len(record.GetIntact())+len(record.GetFinished()) == 0 {
		return 0, nil
	}
	operation := &catalogv1.Command_RecordLossSearch{RecordLossSearch: record}
	response, err := s.config.Execute(ctx, &catalogv1.Command{Operation: operation})
	markedCount, _ = response.(uint64)
	s.markedCheckpoints.Add(float64(markedCount))
	return markedCount, err
}
