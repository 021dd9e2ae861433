package peer

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/host/read/peer/transport"
	"github.com/nuvola-labs/tine/internal/store/cache"
)

const (
	// A plan is made after each change, and every planInterval to find lost stripes and dead owners. The pause between
	// two plans is at least minPlanPause, and planPauseFactor times what the last one took.
	planInterval    = 2 * time.Second
	minPlanPause    = 20 * time.Millisecond
	planPauseFactor = 20
	// Each stage has stageWorkerCount workers, which together take stageBytesPerSecond. That leaves most of a 1 Gbit/s
	// link to the jobs.
	stageWorkerCount    = 4
	stageBytesPerSecond = 32 << 20
)

// share keeps on this host's disk the resident stripes of which it is one of the first copyCount live owners.
//
// A plan selects those stripes within the disk's protection limit, protects them, and queues the missing ones. The copy
// stage gets a stripe from another owner. If none has it, the load stage gets it from the pack's loader. The stages are
// separate so that a slow or failed store delays no copy. The host has joined once the copy stage has drained after a
// plan for the fleet's whole list.
type share struct {
	node        *Node
	planRequest chan struct{}
	// synced is set once this host has the fleet's list of resident packs.
	synced atomic.Bool
	plan   atomic.Pointer[sharePlan]

	mutex sync.Mutex
	// queued has each stripe from its entry into the copy stage until it leaves either stage.
	queued         map[pack.Extent]struct{}
	copies, loads  stage
	hasPlannedList bool
}

// sharePlan is immutable.
type sharePlan struct {
	stripes map[pack.ID]cache.StripeSet
	// classes has those of the packs in stripes that hold trees.
	classes map[pack.ID]packClass
	// excessPacks are the resident packs for which the disk has no space.
	excessPacks            map[pack.ID]bool
	packCount              int
	byteCount, excessBytes int64
	missingBytes           int64
}

// stage is a queue of stripes and its workers. share.mutex guards it.
type stage struct {
	kind        transport.Kind
	queue       []pack.Extent
	workerCount int
}

func newShare(n *Node) *share {
	s := &share{
		node: n, planRequest: make(chan struct{}, 1), queued: map[pack.Extent]struct{}{},
		copies: stage{kind: transport.KindReadCached}, loads: stage{kind: transport.KindLoadResident},
	}
	s.plan.Store(&sharePlan{})
	return s
}

func (s *share) requestPlan() {
	select {
	case s.planRequest <- struct{}{}:
	default:
	}
}

func (s *share) isSynced() bool { return s.synced.Load() }

func (s *share) markSynced() {
	if !s.synced.Swap(true) {
		s.requestPlan()
	}
}

func (s *share) run(ctx context.Context) {
	select {
	case <-s.node.config.Disk.IndexLoaded():
	case <-ctx.Done():
	}
	for ctx.Err() == nil {
		start := time.Now()
		s.updatePlan(ctx)
		tick.Sleep(ctx, max(planPauseFactor*time.Since(start), minPlanPause))
		select {
		case <-s.planRequest:
		case <-time.After(planInterval):
		case <-ctx.Done():
		}
	}
}

func (s *share) updatePlan(ctx context.Context) {
	disk := s.node.config.Disk
	isSynced := s.isSynced()
	plan, stripes := s.selectStripes()
	disk.SetProtected(plan.stripes)
	var missing []pack.Extent
	for _, stripe := range stripes {
		if !disk.Has(stripe) {
			missing = append(missing, stripe)
		}
	}
	plan.missingBytes = int64(len(missing)) * cache.StripeSize
	s.plan.Store(plan)
	// In a random order, the owners together soon ask for every pack, and so keep all loaders busy. Trees go first.
	rand.Shuffle(len(missing), func(a, b int) { missing[a], missing[b] = missing[b], missing[a] })
	slices.SortStableFunc(missing, func(a, b pack.Extent) int {
		return cmp.Compare(plan.classes[b.Pack], plan.classes[a.Pack])
	})

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasPlannedList = isSynced
	for _, stripe := range missing {
		if _, isQueued := s.queued[stripe]; !isQueued {
			s.queued[stripe] = struct{}{}
			s.enqueue(ctx, &s.copies, stripe)
		}
	}
	s.checkJoined()
}

// selectStripes admits packs in the order of their priority, until this host's stripes of one exceed the limit.
func (s *share) selectStripes() (plan *sharePlan, stripes []pack.Extent) {
	members := s.node.membership.Load()
	packs := s.node.residents.list()
	plan = &sharePlan{
		stripes: map[pack.ID]cache.StripeSet{}, classes: map[pack.ID]packClass{}, excessPacks: map[pack.ID]bool{},
		packCount: len(packs),
	}
	if members.self == nil {
		return plan, nil
	}
	isDead := members.listDeadOwners()
	remainingCost := s.node.config.Disk.GetProtectionLimit()
	for _, p := range sortByPriority(packs) {
		if p.isDeleted {
			continue
		}
		var set cache.StripeSet
		var byteCount int64
		firstIndex := len(stripes)
		for part := range cache.SplitExtent(pack.Extent{Pack: p.id, Length: p.length}) {
			if members.isInShare(getStripeKey(part), isDead) {
				set = set.Add(part.Offset)
				stripes = append(stripes, cache.GetStripe(part))
				byteCount += int64(part.Length)
				remainingCost -= cache.GetStripeCost(part.Length)
			}
		}
		if remainingCost < 0 {
			stripes = stripes[:firstIndex]
			plan.excessPacks[p.id] = true
			plan.excessBytes += byteCount
		} else if set != 0 {
			plan.stripes[p.id] = set
			plan.byteCount += byteCount
			if p.class != classFiles {
				plan.classes[p.id] = p.class
			}
		}
	}
	return plan, stripes
}

// enqueue needs the mutex, and a caller that is itself one of the Node's tasks.
func (s *share) enqueue(ctx context.Context, target *stage, stripe pack.Extent) {
	target.queue = append(target.queue, stripe)
	if target.workerCount < stageWorkerCount {
		target.workerCount++
		s.node.tasks.Go(func() { s.runWorker(ctx, target) })
	}
}

// checkJoined needs the mutex.
func (s *share) checkJoined() {
	if s.hasPlannedList && s.copies.workerCount == 0 && !isClosed(s.node.joined) {
		close(s.node.joined)
	}
}

// dequeue ends the calling worker if it reports false.
func (s *share) dequeue(ctx context.Context, source *stage) (pack.Extent, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(source.queue) == 0 || ctx.Err() != nil {
		source.queue = nil
		source.workerCount--
		if ctx.Err() == nil {
			s.checkJoined()
		}
		return pack.Extent{}, false
	}
	stripe := source.queue[0]
	source.queue = source.queue[1:]
	return stripe, true
}

func (s *share) runWorker(ctx context.Context, source *stage) {
	for {
		stripe, hasStripe := s.dequeue(ctx, source)
		if !hasStripe {
			return
		}
		var byteCount int
		var err error
		if s.plan.Load().stripes[stripe.Pack].Contains(stripe.Offset) {
			byteCount, err = s.node.fetchStripe(ctx, stripe, source.kind)
		}
		s.mutex.Lock()
		if source == &s.copies && errors.Is(err, errNoCopy) {
			s.enqueue(ctx, &s.loads, stripe)
		} else {
			delete(s.queued, stripe) // After a failure, the next plan queues it again.
		}
		s.mutex.Unlock()
		if byteCount > 0 {
			delay := time.Duration(byteCount) * stageWorkerCount * time.Second / stageBytesPerSecond
			s.node.pauseBackgroundTransfer(ctx, delay)
		}
	}
}

// fetchStripe caches stripe if it is missing, and returns the bytes that it fetched. kind is that of a search.
func (n *Node) fetchStripe(ctx context.Context, stripe pack.Extent, kind transport.Kind) (int, error) {
	if n.config.Disk.Has(stripe) {
		return 0, nil
	}
	data, err := n.searchFleet(ctx, stripe, kind)
	if errors.Is(err, errcode.NotFound) {
		n.residents.markDeleted(stripe.Pack)
	}
	if err != nil {
		return 0, err
	}
	n.config.Disk.InsertStripe(stripe, data)
	n.metrics.reloadedBytes.Add(float64(len(data)))
	return len(data), nil
}
