// Package residency decides which snapshots the fleet's cache keeps: the newest of each workspace that is forked often.
//
// Every host reports its forks to the workspace's coordinator, which is one of the owners. The coordinator counts them,
// lists the snapshot's packs, and announces those to all owners. Its state is only a cache: after a restart or a
// change of coordinator, the next forks rebuild it.
package residency

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
)

const (
	// ForkCount forks within ForkWindow make a workspace one that is forked often.
	ForkCount = limits.FrequentForkCount
	// ForkWindow is how long a fork counts.
	ForkWindow = limits.FrequentForkWindow
	// renewalInterval is how often forks renew the residency of a snapshot that has not changed.
	renewalInterval = 10 * time.Minute
	// failureDelay is the pause after a listing that failed. The next fork repeats it.
	failureDelay   = time.Second
	workspaceCount = 4096
)

// The first byte of a report is its kind.
const (
	reportKindMount byte = iota
	reportKindFork
)

// ListFunc returns packs of a snapshot, as snapshot.PackLister.ListPacks does.
type ListFunc func(ctx context.Context, root tree.Entry) ([]pack.Extent, error)

// Config configures a Coordinator.
type Config struct {
	// Listers run independently of each other, so a quick estimate need not wait for an exact list.
	Listers []ListFunc
	// Keep makes packs resident, as peer.Node.KeepResident does.
	Keep func([]pack.Extent, pack.Stream)
	// Rank gets the result of the last lister, which must be exact, as peer.Node.RankByHead does. It may be nil.
	Rank   func(rootPack pack.ID, extents []pack.Extent)
	Logger *slog.Logger
}

// Coordinator is safe for concurrent use.
type Coordinator struct {
	config Config
	// queues has one for each lister. A queue holds a workspace at most once.
	queues []chan *workspace

	mutex      sync.Mutex
	workspaces *simplelru.LRU[uint64, *workspace]
}

// workspace is guarded by Coordinator.mutex.
type workspace struct {
	// forkTimes has those of the last ForkCount forks, oldest first.
	forkTimes []time.Time
	headTracker
	listings []listing
}

// headTracker selects a workspace's current snapshot from those that are forked.
type headTracker struct {
	head tree.Entry
	// olderCount counts the forks since the last one of head that were of older snapshots.
	olderCount int
	// lastRoot is the snapshot of the last fork or other mount.
	lastRoot tree.Ref
}

// listing is the progress of one lister on one workspace.
type listing struct {
	isQueued  bool
	root      tree.Ref
	startedAt time.Time
}

// GetWorkspace returns the workspace that wrote root. A fork of an unchanged fork thus counts for their source.
func GetWorkspace(root tree.Entry) uint64 { return root.Ref.Locator.Pack.Workspace }

// NewCoordinator returns a Coordinator. Call Run.
func NewCoordinator(config Config) *Coordinator {
	c := &Coordinator{config: config}
	c.workspaces, _ = simplelru.NewLRU[uint64, *workspace](workspaceCount, nil) // The size is positive.
	for range config.Listers {
		c.queues = append(c.queues, make(chan *workspace, workspaceCount))
	}
	return c
}

// EncodeReport returns the argument of AddReport for a new mount of root.
func EncodeReport(root tree.Entry, isFork bool) []byte {
	kind := reportKindMount
	if isFork {
		kind = reportKindFork
	}
	return append([]byte{kind}, tree.EncodeRoot(root)...)
}

// AddReport counts the mount that EncodeReport has encoded, and ignores an invalid report. It never blocks.
func (c *Coordinator) AddReport(report []byte) {
	if len(report) == 0 {
		return
	}
	root, err := tree.DecodeRoot(report[1:])
	if err != nil || !root.Ref.Locator.IsStored() {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	w, exists := c.workspaces.Get(GetWorkspace(root))
	if !exists {
		w = &workspace{headTracker: headTracker{head: root}, listings: make([]listing, len(c.queues))}
		c.workspaces.Add(GetWorkspace(root), w)
	}
	countsAsFork := w.countsAsFork(root, report[0] == reportKindFork)
	w.updateHead(root)
	if countsAsFork {
		w.forkTimes = append(slices.Delete(w.forkTimes, 0, len(w.forkTimes)/ForkCount), time.Now())
	}
	if len(w.forkTimes) < ForkCount || time.Since(w.forkTimes[0]) > ForkWindow {
		return
	}
	for index, queue := range c.queues {
		progress := &w.listings[index]
		if progress.isQueued || (progress.root == w.head.Ref && time.Since(progress.startedAt) < renewalInterval) {
			continue
		}
		progress.isQueued = trySend(queue, w)
	}
}

// countsAsFork reports whether the next mount counts toward ForkCount. A mount that is no fork counts only if it
// repeats lastRoot, so a workspace that is reviewed or resumed at each checkpoint does not become resident.
func (w *headTracker) countsAsFork(root tree.Entry, isFork bool) bool {
	return isFork || root.Ref == w.lastRoot
}

// updateHead follows the newest root. An older one replaces it only when that is all that gets forked, as after a
// restore, so a single fork of an old checkpoint loads nothing.
func (w *headTracker) updateHead(root tree.Entry) {
	id := root.Ref.Locator.Pack
	headID := w.head.Ref.Locator.Pack
	isOlder := cmp.Or(cmp.Compare(id.Epoch, headID.Epoch), cmp.Compare(id.Attempt, headID.Attempt)) < 0
	w.lastRoot = root.Ref
	w.olderCount++
	if !isOlder || w.olderCount >= ForkCount {
		w.head = root
		w.olderCount = 0
	}
}

// Run lists and announces packs until ctx ends.
func (c *Coordinator) Run(ctx context.Context) {
	var listers sync.WaitGroup
	for index, queue := range c.queues {
		listers.Go(func() {
			consumeQueue(ctx, queue, func(ctx context.Context, w *workspace) { c.keepHead(ctx, w, index) })
		})
	}
	listers.Wait()
}

func (c *Coordinator) keepHead(ctx context.Context, w *workspace, listerIndex int) {
	c.mutex.Lock()
	head := w.head
	w.listings[listerIndex] = listing{root: head.Ref, startedAt: time.Now()}
	c.mutex.Unlock()

	// The root names the packs of the large directories, which the listing and all jobs read first.
	if head.Layout != nil {
		c.config.Keep(slices.Concat(head.Layout.Trees, head.Layout.Data), pack.LargeTrees)
	}
	extents, err := c.config.Listers[listerIndex](ctx, head)
	if err == nil {
		c.config.Keep(extents, pack.SmallFiles)
		if c.config.Rank != nil && listerIndex == len(c.config.Listers)-1 {
			c.config.Rank(head.Ref.Locator.Pack, extents)
		}
		return
	}
	if ctx.Err() == nil {
		c.config.Logger.Warn("cannot list the packs of a snapshot that is forked often",
			"workspace_id", GetWorkspace(head), "error", err)
	}
	c.mutex.Lock()
	w.listings[listerIndex].root = tree.Ref{}
	c.mutex.Unlock()
	tick.Sleep(ctx, failureDelay)
}
