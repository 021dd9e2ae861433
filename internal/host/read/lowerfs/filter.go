package lowerfs

import (
	"context"

	"github.com/nuvola-labs/tine/internal/snapshot/inode"
)

// Filter gives some files other content than the stored one, of the same size. The kernel caches that content without
// a timeout, so it must be a function of the key alone. Its methods are called concurrently.
type Filter interface {
	// IsFiltered runs for every read, and must not block.
	IsFiltered(key inode.Key) bool
	// ReadAt has the contract of snapshot.Reader.ReadAt.
	ReadAt(ctx context.Context, key inode.Key, buffer []byte, offset uint64) (int, error)
}

func (f *Filesystem) isFiltered(key *inode.Key) bool {
	return f.filter != nil && f.filter.IsFiltered(*key)
}

// readFile reads the content that the file shows.
func (f *Filesystem) readFile(ctx context.Context, key *inode.Key, buffer []byte, offset uint64) (int, error) {
	if f.isFiltered(key) {
		return f.filter.ReadAt(ctx, *key, buffer, offset)
	}
	return f.reader.ReadAt(ctx, key.Ref, buffer, offset)
}
