package gitmount

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/semaphore"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/git/gitindex"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/inode"
)

const (
	// A patch is needed until the kernel has cached its index. It takes 4 bytes for each entry.
	maxCachedPatchCount = 256
	maxCachedEntryCount = 32 << 20
)

var (
	indexPathHash = hashPath(indexPath)
	hookPathHash  = hashPath(hookPath)
)

// Filter is the lowerfs.Filter that completes an imported .git. It shows the index with the mount's owner in each
// portable entry, and today's hook in place of that of an earlier release. So neither needs a write to the mount.
type Filter struct {
	reader *snapshot.Reader
	// slots is not indexReadSlots, whose holders read indexes through this Filter.
	slots *semaphore.Weighted

	// mutex guards patches and entryCount, which is the sum over the finished ones. It is never held during a read.
	mutex      sync.Mutex
	patches    *simplelru.LRU[patchKey, *cachedPatch]
	entryCount int
}

type patchKey struct {
	index tree.Ref
	owner inode.Owner
}

type cachedPatch struct {
	// lock is held by the one read that computes patch, which is nil until one has succeeded.
	lock  chan struct{}
	patch *gitindex.Patch
	// failure has the error of the last computation that failed for another reason than its caller's cancellation.
	failure atomic.Pointer[error]
	// entryCount is this patch's part of Filter.entryCount.
	entryCount int
}

// NewFilter returns a Filter that reads files through reader.
func NewFilter(reader *snapshot.Reader) *Filter {
	f := &Filter{reader: reader, slots: semaphore.NewWeighted(maxIndexReaderCount)}
	// This fails only for a size below 1.
	f.patches, _ = simplelru.NewLRU(maxCachedPatchCount, func(_ patchKey, evicted *cachedPatch) {
		f.entryCount -= evicted.entryCount
	})
	return f
}

// IsFiltered implements lowerfs.Filter.
func (f *Filter) IsFiltered(key inode.Key) bool {
	switch key.Path {
	case indexPathHash:
		return key.Owner != inode.Owner{}
	case hookPathHash:
		return isOldHook(key.Ref)
	default:
		return false
	}
}

// ReadAt implements lowerfs.Filter.
func (f *Filter) ReadAt(ctx context.Context, key inode.Key, buffer []byte, offset uint64) (int, error) {
	if key.Path == hookPathHash {
		return copy(buffer, padHook(key.Ref)[min(offset, key.Ref.Size):]), nil
	}
	patch, err := f.getPatch(ctx, patchKey{key.Ref, key.Owner})
	if err != nil {
		return 0, err
	}
	count, err := f.reader.ReadAt(ctx, key.Ref, buffer, offset)
	patch.Apply(buffer[:count], int64(offset))
	return count, err
}

func (f *Filter) getPatch(ctx context.Context, key patchKey) (*gitindex.Patch, error) {
	f.mutex.Lock()
	cached, isCached := f.patches.Get(key)
	if !isCached {
		cached = &cachedPatch{lock: make(chan struct{}, 1)}
		f.patches.Add(key, cached)
	}
	f.mutex.Unlock()
	earlierFailure := cached.failure.Load()
	select {
	case cached.lock <- struct{}{}:
		defer func() { <-cached.lock }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if cached.patch == nil {
		// A read that has waited for a computation shares its error. Otherwise each would wait for a timeout in turn.
		if failure := cached.failure.Load(); failure != earlierFailure {
			return nil, *failure
		}
		patch, err := f.computePatch(ctx, key)
		if err != nil {
			if ctx.Err() == nil {
				cached.failure.Store(&err)
			}
			return nil, err
		}
		cached.patch = patch
		f.chargePatch(key, cached)
	}
	return cached.patch, nil
}

// computePatch returns an empty patch for a file that is no index, or a corrupt one.
func (f *Filter) computePatch(ctx context.Context, key patchKey) (patch *gitindex.Patch, err error) {
	if err := f.slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer f.slots.Release(1)
	content := OpenStoredFile(ctx, f.reader, key.index)
	index, err := gitindex.Open(content, content.Size())
	if err == nil {
		patch, err = index.NewPatch(gitindex.Owner(key.owner), nil)
	}
	if errors.Is(err, gitindex.ErrUnsupported) {
		return &gitindex.Patch{}, nil
	}
	return patch, err
}

// chargePatch counts a finished patch unless it was evicted meanwhile, and evicts older ones to make room.
func (f *Filter) chargePatch(key patchKey, finished *cachedPatch) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if cached, _ := f.patches.Get(key); cached != finished {
		return
	}
	finished.entryCount = finished.patch.GetEntryCount()
	f.entryCount += finished.entryCount
	for f.entryCount > maxCachedEntryCount && f.patches.Len() > 1 {
		f.patches.RemoveOldest()
	}
}
