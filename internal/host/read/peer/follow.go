package peer

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store/cache"
)

const (
	// followWorkerCount stripes in flight fill a link of 1 Gbit/s at 2 ms, and delay a job's read by at most 6 ms.
	followWorkerCount = 2
	// A pass ends at a change of the list, but not before minPassTime and passTimeFactor times what its plan took.
	minPassTime    = 100 * time.Millisecond
	passTimeFactor = 100
	// A pack of which no peer supplied maxPackFailureCount stripes is retried after a delay, which doubles from
	// minRetryDelay to recheckTime while none of it arrives. A worker pauses for failurePause after each such stripe.
	maxPackFailureCount = 2
	minRetryDelay       = 250 * time.Millisecond
	failurePause        = 50 * time.Millisecond
	// An import is taken to run for importHoldTime after a new pack of at least minImportPackBytes. Only trees are
	// followed meanwhile: the owners need their links for the import, and a storm may be about to start.
	importHoldTime     = 10 * time.Second
	minImportPackBytes = 4 << 20
	// A pack that was complete is not checked again for recheckTime, so following cannot thrash a cache.
	recheckTime = 30 * time.Minute
	// mountedWorkspaceCount bounds the workspaces that this host prefers, each for activeTime after its last mount.
	mountedWorkspaceCount = 256
)

// follower copies all resident packs into this host's cache, as far as they fit, while the host and its link are idle.
// It copies only from peers, and never causes a read of the store.
//
// A pass plans which packs fit, and hands their missing stripes to the workers, trees first. All hosts use nearly the
// same order, so the holder of a stripe in a cell fetches it once, for itself and the other members.
type follower struct {
	node *Node
	// copies merges the requests for the stripes that this host gets from their owners.
	copies       *cache.Cache
	missingBytes atomic.Int64
	// fetchTurns and serveTurns let a few stripes pass while the host is busy.
	fetchTurns, serveTurns turnstile
	pacer                  linkPacer
	writeback              writeback

	mutex sync.Mutex
	// nextDueAt is the earliest time at which a pack outside the current pass is due.
	nextDueAt time.Time
	// mountedAt has the last mount of each workspace on this host. hasNewMount has capacity 1.
	mountedAt   *simplelru.LRU[uint64, time.Time]
	hasNewMount chan struct{}

	// packs has those that the last plan admitted. Only run and its workers use it.
	packs map[pack.ID]*followedPack
}

// followedPack is the progress on one pack. follower.mutex guards the fields that a worker changes.
type followedPack struct {
	residentPack
	admittedAt time.Time
	// dueAt is when a pass next looks at the pack. missingBytes is 0 if it was complete when one last did.
	dueAt        time.Time
	missingBytes int64
	// missing has the stripes for the current pass, and failureCount how many of them no peer supplied.
	missing      []pack.Extent
	failureCount int
	retryDelay   time.Duration
}

func newFollower(n *Node) *follower {
	f := &follower{node: n, hasNewMount: make(chan struct{}, 1)}
	f.copies = cache.New(cache.Config{Disk: n.config.Disk, Upstream: copyUpstream{n}})
	f.mountedAt, _ = simplelru.NewLRU[uint64, time.Time](mountedWorkspaceCount, nil) // The size is positive.
	return f
}

func (f *follower) recordMount(workspace uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	mountedAt, _ := f.mountedAt.Get(workspace)
	f.mountedAt.Add(workspace, time.Now())
	if time.Since(mountedAt) >= activeTime {
		select {
		case f.hasNewMount <- struct{}{}:
		default:
		}
	}
}

func (f *follower) run(ctx context.Context) {
	f.node.WaitForPeers(ctx)
	select {
	case <-f.node.config.Disk.IndexLoaded():
	case <-ctx.Done():
	}
	for ctx.Err() == nil {
		changed := f.node.residents.watch()
		start := time.Now()
		packs := f.planPass()
		endsAfter := start.Add(max(passTimeFactor*time.Since(start), minPassTime))
		f.runPass(ctx, packs, func() bool {
			return time.Now().After(endsAfter) && (isClosed(changed) || len(f.hasNewMount) > 0 || f.getIdleTime() <= 0)
		})
		tick.Sleep(ctx, time.Until(endsAfter))
		select {
		case <-changed:
		case <-f.hasNewMount:
		case <-time.After(max(f.getIdleTime(), time.Nanosecond)):
		case <-ctx.Done():
		}
	}
}

// getIdleTime returns the time until a pack outside the current pass is due.
func (f *follower) getIdleTime() time.Duration {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return time.Until(f.nextDueAt)
}

// planPass returns the due and incomplete packs among those that fit, trees first. No worker runs meanwhile.
func (f *follower) planPass() (due []*followedPack) {
	members := f.node.membership.Load()
	isDead := members.listDeadOwners()
	isInShare := func(part pack.Extent) bool {
		return members.self != nil && members.isInShare(getStripeKey(part), isDead)
	}
	now := time.Now()
	nextDueAt := now.Add(recheckTime)
	filesDueAt := f.node.residents.getLargePackTime().Add(importHoldTime)
	previous := f.packs
	f.packs = map[pack.ID]*followedPack{}
	var missingBytes int64
	for _, admitted := range f.admitPacks() {
		p := previous[admitted.id]
		if p == nil || p.length < admitted.length {
			p = &followedPack{admittedAt: now}
		}
		p.residentPack = admitted
		f.packs[p.id] = p
		if !p.dueAt.After(now) {
			p.missing = slices.Collect(cache.SplitExtent(pack.Extent{Pack: p.id, Length: p.length}))
			p.missing = slices.DeleteFunc(p.missing, f.node.config.Disk.Has)
			recheckAt := now.Add(recheckTime)
			// The share drops a stripe that it has not loaded yet if an earlier owner returns.
			if slices.ContainsFunc(p.missing, isInShare) {
				recheckAt = now.Add(min(max(now.Sub(p.admittedAt), planInterval), recheckTime))
				nextDueAt = slices.MinFunc([]time.Time{nextDueAt, recheckAt}, time.Time.Compare)
			}
			p.missing = slices.DeleteFunc(p.missing, isInShare)
			p.missingBytes = pack.SumLengths(p.missing)
			p.failureCount = 0
			if p.missingBytes == 0 {
				p.missing = nil
				p.dueAt = recheckAt
			} else if p.class == classFiles {
				p.dueAt = filesDueAt
			}
		}
		if !p.dueAt.After(now) {
			due = append(due, p)
		} else if p.dueAt.Before(nextDueAt) {
			nextDueAt = p.dueAt
		}
		missingBytes += p.missingBytes
	}
	f.missingBytes.Store(missingBytes)
	f.mutex.Lock()
	f.nextDueAt = nextDueAt
	f.mutex.Unlock()
	slices.SortStableFunc(due, func(a, b *followedPack) int { return cmp.Compare(b.class, a.class) })
	return due
}

// admitPacks returns the resident packs that fit. Workspaces that this host mounts come first, and then the others by
// their priority. Within a workspace, trees come first.
func (f *follower) admitPacks() []residentPack {
	n := f.node
	// The host's share and the followed packs together leave a quarter of the cache to other reads.
	halfBytes := n.config.Disk.GetProtectionLimit()
	remainingBytes := min(n.config.MaxFollowedBytes, halfBytes, halfBytes*3/2-n.share.plan.Load().byteCount)
	if remainingBytes <= 0 || len(n.membership.Load().owners) == 0 {
		return nil
	}
	packs := slices.DeleteFunc(sortByPriority(n.residents.list()), func(p residentPack) bool { return p.isDeleted })
	ranks := map[uint64]int{}
	f.mutex.Lock()
	for index, p := range slices.Backward(packs) {
		ranks[p.id.Workspace] = index
	}
	for workspace := range ranks {
		if mountedAt, _ := f.mountedAt.Peek(workspace); time.Since(mountedAt) < activeTime {
			ranks[workspace] -= len(packs)
		}
	}
	f.mutex.Unlock()
	slices.SortFunc(packs, func(a, b residentPack) int {
		return cmp.Or(cmp.Compare(ranks[a.id.Workspace], ranks[b.id.Workspace]), cmp.Compare(b.class, a.class),
			a.id.Compare(b.id))
	})
	for index, p := range packs {
		remainingBytes -= cache.GetPackCost(p.length)
		if remainingBytes < 0 {
			return packs[:index]
		}
	}
	return packs
}

// runPass copies the missing stripes of packs until shouldEnd reports true.
func (f *follower) runPass(ctx context.Context, packs []*followedPack, shouldEnd func() bool) {
	type task struct {
		pack *followedPack
		part pack.Extent
	}
	tasks := make(chan task)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer close(tasks)
	for range followWorkerCount {
		workers.Go(func() {
			for next := range tasks {
				isCopied := f.copyStripe(ctx, next.part)
				f.recordCopy(next.pack, next.part, isCopied)
				if !isCopied {
					tick.Sleep(ctx, failurePause)
				}
			}
		})
	}
	for _, p := range packs {
		// Hosts that reach a pack together then ask different peers.
		rand.Shuffle(len(p.missing), func(a, b int) { p.missing[a], p.missing[b] = p.missing[b], p.missing[a] })
		for _, part := range p.missing {
			if ctx.Err() != nil || shouldEnd() {
				return
			}
			if !f.hasFailed(p) {
				tasks <- task{p, part}
			}
		}
	}
}

func (f *follower) hasFailed(p *followedPack) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return p.failureCount >= maxPackFailureCount
}

func (f *follower) recordCopy(p *followedPack, part pack.Extent, isCopied bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if isCopied {
		p.retryDelay = 0
		p.missingBytes -= int64(part.Length)
		f.missingBytes.Add(-int64(part.Length))
		return
	}
	p.failureCount++
	if p.failureCount == 1 {
		p.retryDelay = min(max(2*p.retryDelay, minRetryDelay), recheckTime)
		p.dueAt = time.Now().Add(p.retryDelay)
		if p.dueAt.Before(f.nextDueAt) {
			f.nextDueAt = p.dueAt
		}
	}
}
