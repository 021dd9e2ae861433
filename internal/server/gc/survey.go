package gc

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/server/catalog"
)

// Within one history, a checkpoint reaches only registered packs of its own workspace, and of those on which that
// depends through references and frontiers. So if the store has the object of every registered pack of those
// workspaces, the checkpoint has lost nothing, and no tree needs to be read. One object holds a bundle's many packs.

const (
	surveyConcurrency = 256
	surveyPageSize    = 16 * surveyConcurrency
	// surveyScanLimit bounds the rows of bundled packs that one view skips.
	surveyScanLimit = 1 << 18
	// With more than maxSuspectCount suspect workspaces, all are.
	maxSuspectCount = 1 << 20
)

// Survey finds the workspaces whose checkpoints can have lost packs. It is not safe for concurrent use.
type Survey struct {
	collector *Collector
	auditor   *Auditor
	// The next page follows lastPack or, once that is nil, lastBundle. Both are nil at the end.
	lastPack   *pack.ID
	lastBundle *pack.BundleID
	// isSuspect has the owners of the packs that were not found, and at the end their dependents too.
	isSuspect map[uint64]bool
}

// Suspects is the result of a Survey.
type Suspects struct {
	// ids is sorted, and means nothing if includesAll is set.
	ids         []uint64
	includesAll bool
}

// FindNext returns the lowest suspect id from workspaceID on, or math.MaxUint64.
func (s Suspects) FindNext(workspaceID uint64) uint64 {
	if s.includesAll {
		return workspaceID
	}
	if index, _ := slices.BinarySearch(s.ids, workspaceID); index < len(s.ids) {
		return s.ids[index]
	}
	return math.MaxUint64
}

// NewSurvey returns a Survey that shares the collector's rate limit, and tells a which packs it has not found.
func (a *Auditor) NewSurvey() *Survey {
	return &Survey{
		collector: a.collector, auditor: a,
		lastPack: &pack.ID{}, lastBundle: &pack.BundleID{}, isSuspect: map[uint64]bool{},
	}
}

// FindSuspects reads the last byte of each object that has a registered pack. After an error, the next call continues.
// No DELETE of an earlier catalog may still be able to remove a pack.
func (s *Survey) FindSuspects(ctx context.Context) (Suspects, error) {
	for s.lastBundle != nil && len(s.isSuspect) <= maxSuspectCount {
		checkPage := s.checkBundlePage
		if s.lastPack != nil {
			checkPage = s.checkUnbundledPage
		}
		if err := checkPage(ctx); err != nil {
			return Suspects{}, err
		}
	}
	// In two views, narrowing could move a dependent from a workspace that is yet to be listed to one that has been.
	if err := s.collector.readCatalog(ctx, s.addDependents); err != nil {
		return Suspects{}, err
	}
	return Suspects{ids: slices.Sorted(maps.Keys(s.isSuspect)), includesAll: len(s.isSuspect) > maxSuspectCount}, nil
}

func (s *Survey) checkUnbundledPage(ctx context.Context) error {
	var rows []catalog.PackRow
	var last *pack.ID
	err := s.collector.readCatalog(ctx, func(reader *catalog.Reader) (err error) {
		cluster, _ := reader.GetCluster() // The next query returns the same error.
		rows, last, err = reader.ListUnbundledPacksAfter(*s.lastPack, surveyPageSize, surveyScanLimit)
		rows = slices.DeleteFunc(rows, func(row catalog.PackRow) bool {
			return row.GetRegisteredIndex() > cluster.GetAuditIndex()
		})
		return err
	})
	if err != nil {
		return err
	}
	missingIndexes, err := s.probeObjects(ctx, len(rows), func(index int) (string, uint64) {
		key, _ := catalog.LocatePack(s.collector.config.ClusterID, rows[index].ID, rows[index].Pack)
		return key, rows[index].GetSize()
	})
	if err != nil {
		return err
	}
	for _, index := range missingIndexes {
		s.isSuspect[rows[index].ID.Workspace] = true
		if rows[index].GetStagedIndex() == 0 {
			s.auditor.recordLoss(rows[index].ID)
		}
	}
	for _, row := range rows {
		if row.GetIsLost() || row.GetStagedIndex() != 0 {
			s.isSuspect[row.ID.Workspace] = true
		}
	}
	s.lastPack = last
	return nil
}

func (s *Survey) checkBundlePage(ctx context.Context) error {
	var ids []pack.BundleID
	var objects []listedObject
	err := s.collector.readCatalog(ctx, func(reader *catalog.Reader) error {
		ids, _ = reader.ListBundlesAfter(*s.lastBundle, surveyPageSize) // GetCluster returns the same errors.
		for _, id := range ids {
			row, _ := reader.GetBundle(id)
			for _, entry := range row.GetObjects() {
				if entry.GetLiveCount() > 0 && reader.IsInheritedNumber(entry.GetNumber()) {
					objects = append(objects, listedObject{objectID{id, entry.GetNumber()}, entry})
				}
			}
		}
		_, err := reader.GetCluster()
		return err
	})
	if err != nil {
		return err
	}
	missingIndexes, err := s.probeObjects(ctx, len(objects), func(index int) (string, uint64) {
		return objects[index].getKey(s.collector.config.ClusterID), objects[index].entry.GetSize()
	})
	if err != nil {
		return err
	}
	for _, index := range missingIndexes {
		if err := s.addOwners(ctx, objects[index].objectID); err != nil {
			return err
		}
	}
	s.lastBundle = nil
	if len(ids) == surveyPageSize {
		s.lastBundle = &ids[len(ids)-1]
	}
	return nil
}

// addOwners skips a pack that has left object, since that took an intact copy.
func (s *Survey) addOwners(ctx context.Context, object objectID) error {
	var members []catalog.PackRow
	err := s.collector.readCatalog(ctx, func(reader *catalog.Reader) (err error) {
		members, err = reader.ListLiveMembers(object.bundle, object.number)
		return err
	})
	for _, member := range members {
		if member.GetDeadIndex() == 0 { // No checkpoint reaches a deferred pack.
			s.isSuspect[member.ID.Workspace] = true
			s.auditor.recordLoss(member.ID)
		}
	}
	return err
}

// probeObjects returns the indexes, below count, of the objects whose last byte a working store does not return.
func (s *Survey) probeObjects(
	ctx context.Context, count int, locate func(index int) (key string, size uint64),
) (missingIndexes []int, err error) {
	c := s.collector
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(surveyConcurrency)
	for index := range count {
		group.Go(func() error {
			if err := c.pacer.waitForOperations(ctx, 1); err != nil {
				return err
			}
			c.metrics.readCount.Inc()
			key, size := locate(index)
			data, err := c.config.Store.Get(ctx, key, max(int64(size)-1, 0), 1)
			if err != nil && !isLoss(err) && !c.isStoreServing(ctx) {
				return err
			}
			if len(data) == 0 {
				mutex.Lock()
				defer mutex.Unlock()
				missingIndexes = append(missingIndexes, index)
			}
			return nil
		})
	}
	err = group.Wait()
	return missingIndexes, err
}

func (s *Survey) addDependents(reader *catalog.Reader) error {
	for queue := slices.Collect(maps.Keys(s.isSuspect)); len(queue) > 0 && len(s.isSuspect) <= maxSuspectCount; {
		ownerID := queue[0]
		queue = queue[1:]
		for cursor := []byte{}; cursor != nil && len(s.isSuspect) <= maxSuspectCount; {
			ids, next, err := reader.ListDependents(ownerID, cursor, surveyPageSize)
			if err != nil {
				return err
			}
			for _, id := range ids {
				if !s.isSuspect[id] {
					s.isSuspect[id] = true
					queue = append(queue, id)
				}
			}
			cursor = next
		}
	}
	return nil
}
