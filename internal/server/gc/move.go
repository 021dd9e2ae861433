package gc

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/bundle"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/server/scrub"
	"github.com/nuvola-labs/tine/internal/store"
)

// One operation serves compaction, the scrub and a restored catalog: it moves the live packs of an object to a new one,
// and takes each from wherever the store has bytes with its checksum. A pack that has no such copy stays where it is.

const (
	maxMoveStateCount = 1 << 16
	// searchPause is the least time between two searches for the packs of one missing object.
	searchPause = 5 * time.Second
)

// moveState is that of one source object. Its mutex is held during a move, and no other moveState's is taken under it.
type moveState struct {
	mutex sync.Mutex
	// triedAt is the start of the last compaction, and searchedAt the end of the last search that had no error.
	triedAt, searchedAt time.Time
}

func (c *Collector) lockMoveState(object objectID) *moveState {
	state := &moveState{}
	if previous, exists, _ := c.moveStates.PeekOrAdd(object, state); exists {
		state = previous
	}
	state.mutex.Lock()
	return state
}

// compactObject does nothing within retryPause of an earlier call, which must have failed or left a pack behind.
func (c *Collector) compactObject(ctx context.Context, object objectID, retryPause time.Duration) error {
	state := c.lockMoveState(object)
	defer state.mutex.Unlock()
	if time.Since(state.triedAt) < retryPause {
		return nil
	}
	state.triedAt = time.Now()
	return c.moveMembers(ctx, object)
}

// RewriteObject moves the intact live packs of a bundle's object to a new one. It runs beside a cycle.
func (c *Collector) RewriteObject(ctx context.Context, id pack.BundleID, number uint64) error {
	return c.compactObject(ctx, objectID{bundle: id, number: number}, 0)
}

// searchForMoved looks for the missing or unreadable pack id where the lost log of a restored catalog may have put it.
// If that is found, the catalog has a new location for it, and for the other packs of the same object.
func (c *Collector) searchForMoved(ctx context.Context, id pack.ID) error {
	object, err := c.findObject(ctx, id)
	if err != nil || object.number == 0 {
		return err
	}
	if isInherited, err := c.isInherited(ctx, object); err != nil || !isInherited {
		return err
	}
	state := c.lockMoveState(object)
	defer state.mutex.Unlock()
	if time.Since(state.searchedAt) < searchPause {
		return nil
	}
	if err := c.moveMembers(ctx, object); err != nil {
		return err
	}
	state.searchedAt = time.Now()
	return nil
}

// isInherited reports whether a catalog from before the last restore or recovery may have written object.
func (c *Collector) isInherited(ctx context.Context, object objectID) (isInherited bool, err error) {
	err = c.readCatalog(ctx, func(reader *catalog.Reader) error {
		isInherited = reader.IsInheritedNumber(object.number)
		return nil
	})
	return isInherited, err
}

// findObject returns the object that the row of the pack id names. Its number is 0 if there is none.
func (c *Collector) findObject(ctx context.Context, id pack.ID) (object objectID, err error) {
	if _, hasBundle := id.GetBundle(); hasBundle {
		_, object, err = c.findPack(ctx, id)
	}
	return object, err
}

// findPack is findObject that also returns the row, which is nil if there is none.
func (c *Collector) findPack(ctx context.Context, id pack.ID) (row *catalogv1.Pack, object objectID, err error) {
	err = c.readCatalog(ctx, func(reader *catalog.Reader) (err error) {
		row, err = reader.GetKeptPack(id)
		return err
	})
	if bundleID, hasBundle := id.GetBundle(); hasBundle {
		object = objectID{bundle: bundleID, number: row.GetBundleNumber()}
	}
	return row, object, err
}

// readCatalog, unlike a cycle's views, works while collection is suspended.
func (c *Collector) readCatalog(ctx context.Context, read func(*catalog.Reader) error) error {
	opened, err := c.config.Catalog.OpenView(ctx)
	if err != nil {
		return err
	}
	return errors.Join(read(catalog.NewReader(opened)), opened.Close())
}

func (c *Collector) moveMembers(ctx context.Context, object objectID) error {
	search := &memberSearch{Collector: c, source: object}
	err := c.readCatalog(ctx, func(reader *catalog.Reader) (err error) {
		search.missing, err = reader.ListLiveMembers(object.bundle, object.number)
		return err
	})
	if err != nil || len(search.missing) == 0 {
		return err
	}
	if err := c.pacer.yieldToClients(ctx, len(search.missing)); err != nil { // The move writes the row of each.
		return err
	}
	if err := search.findMembers(ctx); err != nil || len(search.found) == 0 {
		return cmp.Or(err, search.getDoubt())
	}
	if err := c.config.StorePacks(ctx, object.bundle, search.found); err != nil {
		return err
	}
	c.moveCount.Add(1)
	for _, member := range search.found {
		c.metrics.movedBytes.Add(float64(len(member.Data)))
	}
	return search.getDoubt()
}

// memberSearch finds intact copies of the live packs of source.
type memberSearch struct {
	*Collector
	source  objectID
	missing []catalog.PackRow
	found   []bundle.Pack
	// doubt is the error of the first unreadable object.
	doubt error
}

// getDoubt returns an error if a pack that was not found may be in an unreadable object.
func (s *memberSearch) getDoubt() error {
	if len(s.missing) == 0 {
		return nil
	}
	return s.doubt
}

// recordFailure returns nil if the search can continue after err, which may be nil, of a GET.
func (s *memberSearch) recordFailure(ctx context.Context, err error) error {
	if err == nil || isLoss(err) {
		return nil
	}
	s.doubt = cmp.Or(s.doubt, err)
	return s.checkUnreadable(ctx, err)
}

// findMembers continues past an unreadable object, and fails in an outage.
func (s *memberSearch) findMembers(ctx context.Context) error {
	offsets := map[pack.ID]int64{}
	for _, member := range s.missing {
		offsets[member.ID] = int64(member.GetBundleOffset())
	}
	if err := s.takeFrom(ctx, s.source.getKey(s.config.ClusterID), offsets); err != nil || len(s.missing) == 0 {
		return err
	}
	ctx = store.WithConfirmedListing(ctx)
	if err := s.searchOtherObjects(ctx); err != nil {
		return err
	}
	for _, member := range slices.Clone(s.missing) {
		if err := s.searchOwnKeys(ctx, member.ID); err != nil {
			return err
		}
	}
	return nil
}

func (s *memberSearch) searchOtherObjects(ctx context.Context) error {
	keys, err := s.listKeys(ctx, s.source.bundle.GetKeyPrefix(s.config.ClusterID))
	if err != nil {
		return err
	}
	for _, key := range keys {
		_, number, err := pack.ParseBundleKey(s.config.ClusterID, key)
		if err != nil || number == s.source.number || len(s.missing) == 0 {
			continue
		}
		index, err := s.readIndex(ctx, objectID{bundle: s.source.bundle, number: number})
		if err := s.recordFailure(ctx, err); err != nil {
			return err
		}
		offsets := map[pack.ID]int64{}
		for _, entry := range index {
			offsets[entry.ID] = int64(entry.Offset)
		}
		if err := s.takeFrom(ctx, key, offsets); err != nil {
			return err
		}
	}
	return nil
}

func (s *memberSearch) searchOwnKeys(ctx context.Context, id pack.ID) error {
	keys, err := s.listKeys(ctx, id.Key(s.config.ClusterID))
	for _, key := range keys {
		if err == nil {
			err = s.takeFrom(ctx, key, map[pack.ID]int64{id: 0})
		}
	}
	return err
}

func (s *memberSearch) listKeys(ctx context.Context, prefix string) (keys []string, err error) {
	if err := s.pacer.waitForOperations(ctx, 1); err != nil {
		return nil, err
	}
	for object, err := range s.config.Store.List(ctx, prefix, "") {
		if err != nil {
			return nil, err
		}
		keys = append(keys, object.Key)
	}
	return keys, nil
}

// readIndex returns no entry for an object that is missing, or whose index is corrupt.
func (c *Collector) readIndex(ctx context.Context, object objectID) (bundle.Index, error) {
	if err := c.pacer.waitForOperations(ctx, 1); err != nil {
		return nil, err
	}
	index, err := c.config.Store.NewPackReader().ReadIndex(ctx, object.bundle, object.number)
	if isLoss(err) {
		return nil, c.config.Store.Verify(ctx)
	}
	return index, err
}

func isLoss(err error) bool {
	code := errcode.Classify(err)
	return code == errcode.NotFound || code == errcode.Corrupt
}

// takeFrom finds the missing packs that are intact at their offsets of key. One request reads all of them.
func (s *memberSearch) takeFrom(ctx context.Context, key string, offsets map[pack.ID]int64) error {
	var start, end int64 = bundle.MaxSize, 0
	for _, member := range s.missing {
		if offset, isThere := offsets[member.ID]; isThere {
			start, end = min(start, offset), max(end, offset+int64(member.GetSize()))
		}
	}
	if start >= end {
		return nil
	}
	if err := s.pacer.waitForOperations(ctx, 1); err != nil {
		return err
	}
	data, err := readWithTimeout(ctx, func(ctx context.Context) ([]byte, error) {
		return s.config.Store.Get(ctx, key, start, end-start)
	})
	if err != nil {
		return s.recordFailure(ctx, err)
	}
	var remaining []catalog.PackRow
	for _, member := range s.missing {
		offset, isThere := offsets[member.ID]
		var packData []byte
		if isThere {
			packData = scrub.ExtractPack(data, offset-start, member.Pack)
		}
		if isThere && packData == nil { // Another endpoint may have a good copy.
			packData, err = scrub.ReadStoredPack(ctx, s.config.Store, key, offset, member.Pack)
			if err := s.recordFailure(ctx, err); err != nil {
				return err
			}
		}
		if uint64(len(packData)) == member.GetSize() {
			s.found = append(s.found, bundle.Pack{ID: member.ID, Data: packData})
		} else {
			remaining = append(remaining, member)
		}
	}
	s.missing = remaining
	return nil
}
