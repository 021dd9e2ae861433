package residency

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/store/cache"
)

const (
	// A host fetches the large directories of a snapshot, if they take at most maxDirectoryBytes, from directoryDelay
	// after a mount on. A typical job is ready by then.
	maxDirectoryBytes = 16 << 20
	directoryDelay    = 500 * time.Millisecond
	// All hosts of a storm fetch those from the same few owners, so each takes a directoryRateDivisor-th of its rate.
	directoryRateDivisor = 4
	// A pass ends after maxPassTime, so that a newer commit or another workspace gets its turn, or after
	// maxFailureCount consecutive failures. The next mount continues it.
	maxPassTime     = 10 * time.Second
	maxFailureCount = 8
	// mountedCount bounds the workspaces that a DirectoryFetcher tracks.
	mountedCount = 256
)

// DirectoryConfig configures a DirectoryFetcher.
type DirectoryConfig struct {
	// IsCached reports whether this host has all of an extent.
	IsCached func(pack.Extent) bool
	// Fetch caches a part of a stripe.
	Fetch func(context.Context, pack.Extent) error
	// Pace returns once byteCount more bytes fit into the idle bandwidth, or when its context ends.
	Pace func(ctx context.Context, byteCount int)
}

// DirectoryFetcher caches the large directories of each snapshot that this host mounts, in the background.
// It is safe for concurrent use.
type DirectoryFetcher struct {
	config DirectoryConfig
	// queue holds a workspace at most once.
	queue chan *mountedWorkspace

	mutex      sync.Mutex
	workspaces *simplelru.LRU[uint64, *mountedWorkspace]
}

// mountedWorkspace is guarded by DirectoryFetcher.mutex.
type mountedWorkspace struct {
	headTracker
	firstMountAt, lastMountAt time.Time
	isQueued                  bool
}

// NewDirectoryFetcher returns a DirectoryFetcher. Call Run.
func NewDirectoryFetcher(config DirectoryConfig) *DirectoryFetcher {
	f := &DirectoryFetcher{config: config, queue: make(chan *mountedWorkspace, mountedCount)}
	f.workspaces, _ = simplelru.NewLRU[uint64, *mountedWorkspace](mountedCount, nil) // The size is positive.
	return f
}

// RecordMount notes a mount of root on this host. It never blocks.
func (f *DirectoryFetcher) RecordMount(root tree.Entry) {
	if root.Layout == nil || !root.Ref.Locator.IsStored() {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	w, exists := f.workspaces.Get(GetWorkspace(root))
	if !exists || time.Since(w.lastMountAt) >= ForkWindow {
		w = &mountedWorkspace{headTracker: headTracker{head: root}, firstMountAt: time.Now()}
		f.workspaces.Add(GetWorkspace(root), w)
	}
	w.updateHead(root)
	w.lastMountAt = time.Now()
	w.isQueued = w.isQueued || trySend(f.queue, w)
}

// Run fetches until ctx ends.
func (f *DirectoryFetcher) Run(ctx context.Context) { consumeQueue(ctx, f.queue, f.fetchDirectories) }

func (f *DirectoryFetcher) fetchDirectories(ctx context.Context, w *mountedWorkspace) {
	tick.Sleep(ctx, time.Until(w.firstMountAt.Add(directoryDelay))) // firstMountAt never changes.
	f.mutex.Lock()
	w.isQueued = false
	extents := w.head.Layout.Trees
	f.mutex.Unlock()
	if pack.SumLengths(extents) > maxDirectoryBytes {
		return
	}
	start := time.Now()
	failureCount := 0
	for _, part := range f.listMissingParts(extents) {
		if ctx.Err() != nil || failureCount == maxFailureCount || time.Since(start) >= maxPassTime {
			return
		}
		f.config.Pace(ctx, directoryRateDivisor*int(part.Length))
		failureCount++
		if f.config.Fetch(ctx, part) == nil {
			failureCount = 0
		}
	}
}

// listMissingParts returns the uncached parts of extents in a random order, so that hosts that start together ask
// different owners.
func (f *DirectoryFetcher) listMissingParts(extents []pack.Extent) (parts []pack.Extent) {
	for _, extent := range extents {
		parts = slices.AppendSeq(parts, cache.SplitExtent(extent))
	}
	parts = slices.DeleteFunc(parts, f.config.IsCached)
	rand.Shuffle(len(parts), func(a, b int) { parts[a], parts[b] = parts[b], parts[a] })
	return parts
}

func trySend[T any](queue chan<- T, value T) bool {
	select {
	case queue <- value:
		return true
	default:
		return false
	}
}

func consumeQueue[T any](ctx context.Context, queue <-chan T, handle func(context.Context, T)) {
	for {
		select {
		case value := <-queue:
			handle(ctx, value)
		case <-ctx.Done():
			return
		}
	}
}
