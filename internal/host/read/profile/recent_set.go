package profile

import (
	"hash/maphash"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot/inode"
)

const (
	maxRecentCount = 1 << 17
	// recentLifetime is how long the kernel is assumed to keep what was loaded.
	recentLifetime = time.Minute
)

var hashSeed = maphash.MakeSeed()

// loadKey identifies what an access leaves in the kernel's caches, which snapshots share for an unchanged directory.
type loadKey struct {
	access
	directory tree.Ref
	modTime   tree.Timestamp
	owner     inode.Owner
}

func newLoadKey(loaded access, directory *tree.Entry, owner inode.Owner) loadKey {
	return loadKey{loaded, directory.Ref, directory.ModTime, owner}
}

// recentSet holds the recent loads, so that overlapping profiles load an access once. The zero value is empty.
type recentSet struct {
	mutex     sync.Mutex
	hashes    map[uint64]struct{}
	clearedAt time.Time
}

// add reports whether key is new.
func (s *recentSet) add(key loadKey) bool {
	hash := maphash.Comparable(hashSeed, key)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.hashes) == maxRecentCount || time.Since(s.clearedAt) > recentLifetime {
		s.hashes = map[uint64]struct{}{}
		s.clearedAt = time.Now()
	}
	_, isPresent := s.hashes[hash]
	s.hashes[hash] = struct{}{}
	return !isPresent
}
