package packstore

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store"
)

// bundleSearch is one read of a pack whose ID names a bundle.
//
// Such a pack only moves to a higher number of its bundle, or to its own keys, and its old object is deleted after the
// new one is written. Any object that has the pack may serve it, so the likeliest are tried first. But only a serial
// pass in ascending order, with the own keys last, cannot be overtaken by a move and proves that the pack is missing.
// spec/bundle.pml checks that order.
type bundleSearch struct {
	*packRead
	id             pack.ID
	bundleID       pack.BundleID
	offset, length int64

	// data and err are the result, once a try method has returned true.
	data []byte
	err  error
	// doubt is an error that left open whether an object has the pack.
	doubt error
}

func (s *bundleSearch) findPack(ctx context.Context) ([]byte, error) {
	s.mutex.Lock()
	keyNumber, hasOwnKey := s.knownNumbers[s.id]
	s.mutex.Unlock()
	bases := slices.Concat([]uint64{0}, s.scope.FlushBases)
	slices.Sort(bases)
	if hasOwnKey && s.tryOwnKey(ctx, keyNumber) {
		return s.data, s.err
	}
	if s.tryLikelyObjects(ctx, bases) {
		return s.data, s.err
	}
	if s.scope.IsLikelyOnly {
		return s.searchKeys(ctx, s.id, s.offset, s.length)
	}
	s.doubt = nil
	if s.tryObjects(ctx, listBundleNumbers(bases)) {
		return s.data, s.err
	}
	data, err := s.searchKeys(ctx, s.id, s.offset, s.length)
	if s.recordResult(ctx, data, err) {
		return data, err
	}
	if s.tryObjects(ctx, s.listUnknownNumbers(ctx, bases)) {
		return s.data, s.err
	}
	return nil, cmp.Or(s.doubt, err)
}

func (s *bundleSearch) tryLikelyObjects(ctx context.Context, bases []uint64) (isDone bool) {
	var numbers []uint64
	for _, cached := range slices.Backward(s.indexes.listIndexes(s.bundleID)) {
		numbers = append(numbers, cached.number)
	}
	for _, base := range slices.Backward(bases) {
		numbers = append(numbers, base+1)
	}
	return s.tryObjects(ctx, numbers) || s.tryOwnKey(ctx, 0) || s.tryObjects(ctx, []uint64{slices.Max(bases) + 2})
}

// listBundleNumbers returns every number that the catalogs with the ascending bases can take, in ascending order.
func listBundleNumbers(bases []uint64) (numbers []uint64) {
	for _, base := range bases {
		for count := range uint64(pack.MaxFlushCount) {
			numbers = append(numbers, base+count+1)
		}
	}
	return numbers
}

// listUnknownNumbers asks the store for the objects of a restored catalog whose base this node has not learned.
func (s *bundleSearch) listUnknownNumbers(ctx context.Context, bases []uint64) []uint64 {
	numbers, err := s.listUntriedNumbers(ctx, s.bundleID.GetKeyPrefix(s.clusterID), listBundleNumbers(bases),
		func(key string) (uint64, error) {
			_, number, err := pack.ParseBundleKey(s.clusterID, key)
			return number, err
		})
	if err != nil {
		s.recordDoubt(err)
	}
	return numbers
}

func (s *bundleSearch) tryObjects(ctx context.Context, numbers []uint64) (isDone bool) {
	return slices.ContainsFunc(numbers, func(number uint64) bool { return s.tryObject(ctx, number) })
}

func (s *bundleSearch) tryObject(ctx context.Context, number uint64) (isDone bool) {
	index, err := s.getIndex(ctx, s.guarded, s.bundleID, number)
	if err != nil {
		return s.recordResult(ctx, nil, err)
	}
	entry, isFound := index.Find(s.id)
	if !isFound {
		return false
	}
	length := store.ClampLength(int64(entry.Length), s.offset, s.length)
	if length == 0 {
		return s.recordResult(ctx, []byte{}, nil)
	}
	data, err := s.guarded.Get(ctx, s.bundleID.GetKey(s.clusterID, number), int64(entry.Offset)+s.offset, length)
	if isMissing(err) {
		s.indexes.setIndex(s.bundleID, number, nil)
	}
	return s.recordResult(ctx, data, err)
}

func (s *bundleSearch) tryOwnKey(ctx context.Context, number uint64) (isDone bool) {
	data, err := s.guarded.Get(ctx, s.id.GetNumberedKey(s.clusterID, number), s.offset, s.length)
	if err == nil {
		s.recordNumber(s.id, number)
	}
	return s.recordResult(ctx, data, err)
}

// recordDoubt keeps the first error, but prefers any other to errcode.Corrupt, which callers treat as a loss.
func (s *bundleSearch) recordDoubt(err error) {
	if s.doubt == nil || errors.Is(s.doubt, errcode.Corrupt) {
		s.doubt = err
	}
}

// recordResult reports whether the result of one request ends the search.
func (s *bundleSearch) recordResult(ctx context.Context, data []byte, err error) (isDone bool) {
	if isInconclusive(ctx, err) || errors.Is(err, errcode.Corrupt) {
		s.recordDoubt(err)
		return false
	}
	s.data = data
	s.err = err
	return !isMissing(err)
}
