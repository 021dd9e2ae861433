package verify

import (
	"hash/maphash"
	"sync"

	"github.com/nuvola-labs/tine/internal/format/tree"
)

// objectSet remembers objects by a hash of 128 bits with a random seed. It forgets all of them when it is full.
// It is safe for concurrent use.
type objectSet struct {
	seeds    [2]maphash.Seed
	maxCount int

	mutex sync.Mutex
	keys  map[objectKey]struct{}
}

type objectKey [2]uint64

func newObjectSet(maxCount int) *objectSet {
	return &objectSet{
		seeds: [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()},
		keys:  map[objectKey]struct{}{}, maxCount: maxCount,
	}
}

// computeKey covers the locator, because each stored copy of an object may be corrupt by itself.
func (s *objectSet) computeKey(ref tree.Ref) objectKey {
	ref.Summary = tree.Summary{} // Not every reference to a node has it.
	return objectKey{maphash.Comparable(s.seeds[0], ref), maphash.Comparable(s.seeds[1], ref)}
}

func (s *objectSet) contains(ref tree.Ref) bool {
	key := s.computeKey(ref)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, exists := s.keys[key]
	return exists
}

// add reports whether ref is new.
func (s *objectSet) add(ref tree.Ref) bool {
	key := s.computeKey(ref)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, exists := s.keys[key]; exists {
		return false
	}
	if len(s.keys) >= s.maxCount {
		clear(s.keys)
	}
	s.keys[key] = struct{}{}
	return true
}
