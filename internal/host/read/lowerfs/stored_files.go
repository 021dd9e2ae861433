package lowerfs

import (
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/internal/snapshot/inode"
)

// storedFileCount is the size of storedFiles. The low bits of an inode.ID count up, so few recent ones collide.
const storedFileCount = 1 << 15

// storedFiles remembers which inodes have got all of their pages within PopulateMemory, so that a population and a
// Preload do not decode, verify and store them again. An evicted inode returns with another ID.
// A wrong answer costs one store or one READ.
type storedFiles [storedFileCount]struct {
	id atomic.Uint64
	// storedAt is in Unix nanoseconds.
	storedAt atomic.Int64
}

func (s *storedFiles) add(id inode.ID) {
	slot := &s[id%storedFileCount]
	slot.id.Store(uint64(id))
	slot.storedAt.Store(time.Now().UnixNano())
}

func (s *storedFiles) contains(id inode.ID) bool {
	slot := &s[id%storedFileCount]
	return slot.id.Load() == uint64(id) && time.Since(time.Unix(0, slot.storedAt.Load())) < PopulateMemory
}
