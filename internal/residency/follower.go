package residency

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-labs/tine/internal/cache"
	"github.com/nuvola-labs/tine/internal/pack"
	"github.com/nuvola-labs/tine/internal/tree"
)

const (
	// A host fetches the large directories of a snapshot, if they take at most maxDirectoryBytes, from directoryDelay
	// after a mount on. A typical job is ready by then.
	maxDirectoryBytes = 16 << 20
	directoryDelay    = 500 * time.Millisecond
	// All hosts of a storm fetch those from the same few owners, so each takes a directoryRateDivisor-th of its rate.
	directoryRateDivisor = 4
	// A host follows a workspace once it has mounted it ForkCount times over at least minFollowSpan, with no pause of
	// ForkWindow. One storm is shorter, and so shares no link with following.
	minFollowSpan = time.Minute
	// followPause is the least time between two passes over followed snapshots.
	followPause = time.Second
	// A pass ends after maxPassTime, so that a newer commit or another workspace gets its turn, or after
	// maxFailureCount consecutive stripes that no peer supplied.
	maxPassTime     = 10 * time.Second
	maxFailureCount = 8
	// mountedCount bounds the workspaces that a Follower tracks.
	mountedCount = 256
)

// FollowerConfig configures a Follower.
type FollowerConfig struct {
	// List returns the packs of a snapshot.
	List ListFunc
	// IsCached reports whether this host has all of an extent.
	IsCached func(pack.Extent) bool
	// Fetch caches a part of a stripe from any source, and Copy caches it from a peer's copy only.
	Fetch, Copy func(context.Context, pack.Extent) error
	// Pace returns once byteCount more bytes fit into the idle bandwidth, or when its context ends.
	Pace func(ctx context.Context, byteCount int)
	// GetMaxBytes returns the limit on the total size of the followed snapshots.
	GetMaxBytes func() int64
}

// Follower fills this host's cache in the background: with the large directories of each snapshot that it mounts, and
// with all of the newest snapshot of each workspace that it keeps mounting. It is safe for concurrent use.
type Follower struct {
	config FollowerConfig
	// directories and follows hold a workspace at most once each.
	directories, follows chan *mountedWorkspace

	mutex      sync.Mutex
	workspaces *simplelru.LRU[uint64, *mountedWorkspace]
}

// mountedWorkspace is guarded by Follower.mutex.
type mountedWorkspace struct {
	headTracker
	firstMountAt, lastMountAt         time.Time
	mountCount                        int
	isDirectoryQueued, isFollowQueued bool
	// followedBytes is the size of the snapshot that was last admitted.
	followedBytes int64
}

// NewFollower returns a Follower. Call Run.
func NewFollower(config FollowerConfig) *Follower {
	f := &Follower{
		config:      config,
		directories: make(chan *mountedWorkspace, mountedCount),
		follows:     make(chan *mountedWorkspace, mountedCount),
	}
	f.workspaces, _ = simplelru.NewLRU[uint64, *mountedWorkspace](mountedCount, nil) // The size is positive.
	return f
}

// RecordMount counts a mount of root on this host. It never blocks.
func (f *Follower) RecordMount(root tree.Entry, isFork bool) {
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
	if w.countsAsFork(root, isFork) {
		w.mountCount++
	}
	w.updateHead(root)
	w.lastMountAt = time.Now()
	w.isDirectoryQueued = w.isDirectoryQueued || trySend(f.directories, w)
	if w.mountCount >= ForkCount && time.Since(w.firstMountAt) >= minFollowSpan {
		w.isFollowQueued = w.isFollowQueued || trySend(f.follows, w)
	}
}

func trySend[T any](queue chan<- T, value T) bool {
	select {
	case queue <- value:
		return true
	default:
		return false
	}
}

// Run fetches until ctx ends.
func (f *Follower) Run(ctx context.Context) {
	var workers sync.WaitGroup
	workers.Go(func() { consumeQueue(ctx, f.directories, f.fetchDirectories) })
	workers.Go(func() { consumeQueue(ctx, f.follows, f.followHead) })
	workers.Wait()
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

func (f *Follower) fetchDirectories(ctx context.Context, w *mountedWorkspace) {
	sleep(ctx, time.Until(w.firstMountAt.Add(directoryDelay))) // firstMountAt never changes.
	f.mutex.Lock()
	w.isDirectoryQueued = false
	extents := w.head.Layout.Trees
	f.mutex.Unlock()
	if pack.SumLengths(extents) > maxDirectoryBytes {
		return
	}
	f.fetchParts(ctx, f.listMissingParts(extents), f.config.Fetch, directoryRateDivisor)
}

func (f *Follower) followHead(ctx context.Context, w *mountedWorkspace) {
	defer sleep(ctx, followPause)
	f.mutex.Lock()
	w.isFollowQueued = false
	head := w.head
	f.mutex.Unlock()
	packs, err := f.config.List(ctx, head)
	if err != nil || !f.admitSnapshot(w, pack.SumLengths(packs)) {
		return // The next mount tries again.
	}
	if hasTimedOut := f.fetchParts(ctx, f.listMissingParts(packs), f.config.Copy, 1); hasTimedOut {
		f.mutex.Lock()
		w.isFollowQueued = w.isFollowQueued || trySend(f.follows, w)
		f.mutex.Unlock()
	}
}

// admitSnapshot reports whether byteCount bytes for w fit beside the other followed workspaces. Those keep their
// space while they are mounted, or two that do not fit together would evict each other for ever.
func (f *Follower) admitSnapshot(w *mountedWorkspace, byteCount int64) bool {
	remainingBytes := f.config.GetMaxBytes()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	w.followedBytes = 0
	for _, other := range f.workspaces.Values() {
		if time.Since(other.lastMountAt) < ForkWindow {
			remainingBytes -= other.followedBytes
		}
	}
	if byteCount > remainingBytes || time.Since(w.lastMountAt) >= ForkWindow {
		return false
	}
	w.followedBytes = byteCount
	return true
}

// listMissingParts returns the uncached parts of extents in a random order, so that hosts that start together ask
// different owners.
func (f *Follower) listMissingParts(extents []pack.Extent) (parts []pack.Extent) {
	for _, extent := range extents {
		parts = slices.AppendSeq(parts, cache.SplitExtent(extent))
	}
	parts = slices.DeleteFunc(parts, f.config.IsCached)
	rand.Shuffle(len(parts), func(a, b int) { parts[a], parts[b] = parts[b], parts[a] })
	return parts
}

func (f *Follower) fetchParts(
	ctx context.Context, parts []pack.Extent, fetch func(context.Context, pack.Extent) error, rateDivisor int,
) (hasTimedOut bool) {
	start := time.Now()
	failureCount := 0
	for _, part := range parts {
		switch {
		case ctx.Err() != nil, failureCount == maxFailureCount:
			return false
		case time.Since(start) >= maxPassTime:
			return true
		}
		f.config.Pace(ctx, rateDivisor*int(part.Length))
		failureCount++
		if fetch(ctx, part) == nil {
			failureCount = 0
		}
	}
	return false
}

func sleep(ctx context.Context, duration time.Duration) {
	if duration <= 0 {
		return
	}
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
}
