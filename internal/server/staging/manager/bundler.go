package manager

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/protocol/staging"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

const (
	// bundleRetryDelay is the wait of the packs that a write has left staged.
	bundleRetryDelay = 500 * time.Millisecond
	// lateWriteDuration is how long a write runs before the hosts are told that the store is late.
	lateWriteDuration = time.Second
	// flushingValidity is how long after a write the hosts are told to wait for room, and not to send their own PUTs.
	flushingValidity = 10 * time.Second
)

// bundler is the leader's task that has the staged packs written to the store in bundles.
//
// A host puts the current slot and a random lane in the id of a new pack, stages it on a majority that includes the
// bundle's first writer, and sends no PUT. When the slot has ended, the bundler
//
//  1. commits BeginBundle, which opens the bundle's next number;
//  2. asks one server to write that object from its staging file, to read it back, and to have a majority find it;
//  3. commits RecordBundle, which ends the staging of the members.
//
// Nothing else is durable. After a failure, a change of leader or for a late pack, these steps repeat with the next
// number, so an earlier writer that still runs can only leave an object that the collector deletes. The packs of a
// bundle that has no number left, and those from before a restore or recovery, are left to the flusher.
//
// One goroutine owns all fields. Each write and probe has a goroutine that reports through results.
type bundler struct {
	*Manager
	queue *bundleQueue
	lanes laneSizer
	// nextIndex is that of the first command whose pack has not been queued.
	nextIndex uint64
	loads     map[string]writerLoad
	writes    map[*bundleWrite]struct{}
	window    writeWindow
	// probeSlot is held by the probe of a server whose last probe has timed out.
	probeSlot *semaphore.Weighted
	// writtenAt is when the last successful write ended.
	writtenAt time.Time
	tasks     sync.WaitGroup
	results   chan func()
}

// bundleWrite is one try to write an object.
type bundleWrite struct {
	id        pack.BundleID
	writer    string
	packs     []*catalogv1.StagedPack
	byteCount uint64
	startedAt time.Time
	// writerErr is the writer's own failure.
	writerErr error
	// isRecorded is false if the write has failed, or had no pack left to write.
	isRecorded bool
}

func newBundler(m *Manager) *bundler {
	return &bundler{
		Manager: m, queue: newBundleQueue(), lanes: laneSizer{laneCount: initialLaneCount, windowStart: time.Now()},
		loads: map[string]writerLoad{}, writes: map[*bundleWrite]struct{}{}, results: make(chan func()),
		window: writeWindow{limitBytes: maxWindowBytes}, probeSlot: semaphore.NewWeighted(1),
	}
}

func (b *bundler) run(ctx context.Context) {
	defer b.bundlePlan.Store(nil)
	defer b.tasks.Wait()
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for {
		// A replica whose catalog cannot be read stops the server.
		if b.queueNewPacks() == nil {
			b.startWrites(ctx)
			b.publishPlan()
		}
		select {
		case <-ticker.C:
		case applyResult := <-b.results:
			applyResult()
		case <-ctx.Done():
			return
		}
	}
}

// startTask runs task in a goroutine, and then its result in that of run.
func (b *bundler) startTask(ctx context.Context, task func() (applyResult func())) {
	b.tasks.Go(func() {
		select {
		case b.results <- task():
		case <-ctx.Done():
		}
	})
}

// queueNewPacks does nothing until the cluster has bundles. The random id of a pack of release 0.3.0 may name a bundle,
// and the flusher leaves that pack to the bundler from then on, so nextIndex must not have passed it.
func (b *bundler) queueNewPacks() error {
	for b.state.Load().cluster.GetHasBundles() && !b.queue.isFull() {
		rows, lastIndex, err := b.listPage(b.nextIndex)
		if err != nil {
			return err
		}
		b.nextIndex = lastIndex + 1
		for _, staged := range rows {
			if id, isBundled := getBundle(staged); isBundled {
				b.queue.addPack(id, staged, time.Now())
				if getAge(staged) < staging.SlotDuration {
					b.lanes.countPack(int(staged.GetSize()))
				}
			}
		}
		if len(rows) < pageSize {
			b.lanes.updateLaneCount(time.Now())
			break
		}
	}
	return nil
}

func (b *bundler) publishPlan() {
	plan := &controlv1.BundlePlan{
		LaneCount: uint32(b.lanes.laneCount), IsFlushing: time.Since(b.writtenAt) < flushingValidity,
	}
	plan.IsStoreLate = b.loads[b.config.ServerName].hasFailed // The leader writes only after every follower has failed.
	for write := range b.writes {
		plan.IsStoreLate = plan.IsStoreLate || time.Since(write.startedAt) > lateWriteDuration
	}
	b.bundlePlan.Store(plan)
}

// getBundlePlan returns nil unless a bundler runs.
func (m *Manager) getBundlePlan() *controlv1.BundlePlan {
	plan := proto.CloneOf(m.bundlePlan.Load())
	if plan != nil {
		plan.Time = time.Now().UnixNano()
	}
	return plan
}

func (b *bundler) startWrites(ctx context.Context) {
	servers := b.listStagingVoters(b.state.Load().registry)
	for _, queued := range b.queue.listDue(time.Now()) {
		names := staging.ListWriters(servers, queued.id)
		if !slices.Contains(names, b.config.ServerName) {
			names = append(names, b.config.ServerName) // It can fetch the packs without a staging file.
		}
		for len(queued.packs) > 0 && queued.isDue(time.Now()) && b.window.hasRoom(b.loads) {
			writer := chooseWriter(names, b.loads, getAge(queued.packs[0]) > bundledOverdueAge)
			if writer == "" {
				break
			}
			write := &bundleWrite{id: queued.id, writer: writer, startedAt: time.Now()}
			write.packs, write.byteCount = b.queue.takeObject(queued)
			b.startWrite(ctx, write)
		}
	}
}

func (b *bundler) startWrite(ctx context.Context, write *bundleWrite) {
	load := b.loads[write.writer]
	load.writeCount++
	load.byteCount += write.byteCount
	b.loads[write.writer] = load
	b.writes[write] = struct{}{}
	b.startTask(ctx, func() func() {
		remaining := b.writeObject(ctx, write)
		return func() { b.finishWrite(ctx, write, remaining) }
	})
}

// writeObject returns the packs of write that must be queued again.
func (b *bundler) writeObject(ctx context.Context, write *bundleWrite) (remaining []*catalogv1.StagedPack) {
	if b.flushSlots.Acquire(ctx, 1) != nil {
		return write.packs
	}
	defer b.flushSlots.Release(1)
	packs := b.selectUnstored(write.id, write.packs)
	if len(packs) == 0 {
		return nil
	}
	request := &controlv1.WriteBundleRequest{Bundle: contract.EncodeBundleID(write.id)}
	for _, staged := range packs {
		member := &controlv1.Pack{Id: staged.GetId(), Size: staged.GetSize(), Crc32C: new(staged.GetCrc32C())}
		request.Packs = append(request.Packs, member)
	}
	var content *controlv1.BundleContent
	err := b.commitBundle(ctx, write.id, func(number uint64) (*controlv1.BundleContent, error) {
		request.Number = number
		content, write.writerErr = b.askWriter(ctx, write.writer, request)
		return content, write.writerErr
	})
	if err != nil {
		if ctx.Err() == nil && !errors.Is(err, ErrNoBundleNumber) {
			b.config.Logger.Warn("the write of a bundle failed, and will be repeated",
				"bundle", write.id.String(), "writer", write.writer, "error", err)
		}
		return packs
	}
	write.isRecorded = true
	b.flushedCount.Add(uint64(len(content.GetMembers())))
	if write.writer == b.config.ServerName {
		b.ownWriteCount.Add(1)
	}
	b.waiters.markFlushed(packs[0])
	b.NotifyStored()
	if len(content.GetMembers()) < len(packs) {
		return packs // The next try skips those that are stored.
	}
	return nil
}

// selectUnstored returns those of packs that are still staged, and are not the flusher's.
func (m *Manager) selectUnstored(id pack.BundleID, packs []*catalogv1.StagedPack) (selected []*catalogv1.StagedPack) {
	err := m.readCatalog(func(reader *catalog.Reader, _ uint64) error {
		// The last query of a Reader also returns the errors of the earlier ones.
		if isAccepted, err := reader.AcceptsStagedPacks(id); !isAccepted {
			m.abandonedBundleCount.Add(1)
			return err
		}
		for _, staged := range packs {
			row, _ := reader.GetPack(contract.DecodePackID(staged.GetId()))
			if row.GetStagedIndex() != 0 && !isInherited(reader, staged) {
				selected = append(selected, staged)
			}
		}
		_, err := reader.GetCluster()
		return err
	})
	if err != nil {
		return packs
	}
	return selected
}

// isInherited reports whether staged is from before the last restore or recovery, so that every server may lack it.
func isInherited(reader *catalog.Reader, staged *catalogv1.StagedPack) bool {
	cluster, _ := reader.GetCluster() // The error stays in reader.
	return staged.GetIndex() <= cluster.GetFenceIndex()
}

// removeBundled removes from rows the packs that the bundler will write.
func (m *Manager) removeBundled(rows []*catalogv1.StagedPack) ([]*catalogv1.StagedPack, error) {
	if len(rows) == 0 {
		return nil, nil
	}
	err := m.readCatalog(func(reader *catalog.Reader, _ uint64) error {
		isAccepted := map[pack.BundleID]bool{}
		rows = slices.DeleteFunc(rows, func(staged *catalogv1.StagedPack) bool {
			id, isBundled := getBundle(staged)
			if !isBundled || isInherited(reader, staged) {
				return false
			}
			if _, isKnown := isAccepted[id]; !isKnown {
				isAccepted[id], _ = reader.AcceptsStagedPacks(id) // The error stays in reader.
			}
			return isAccepted[id]
		})
		_, err := reader.GetCluster()
		return err
	})
	return rows, err
}

func (b *bundler) finishWrite(ctx context.Context, write *bundleWrite, remaining []*catalogv1.StagedPack) {
	delete(b.writes, write)
	if len(remaining) == 0 {
		b.writtenAt = time.Now()
	}
	if write.isRecorded {
		b.window.recordSuccess(write.byteCount, time.Since(write.startedAt))
	}
	for _, staged := range remaining {
		b.queue.addPack(write.id, staged, time.Now()).retryAt = write.startedAt.Add(bundleRetryDelay)
	}
	load := b.loads[write.writer]
	load.writeCount--
	load.byteCount -= write.byteCount
	if write.writerErr != nil && !load.hasFailed {
		load.hasFailed = true
		b.window.recordFailure(time.Since(write.startedAt), write.writer == b.config.ServerName)
		b.startProbes(ctx, write.writer, write.byteCount)
	}
	b.loads[write.writer] = load
}

// startProbes clears hasFailed of the server name once that has written an object of size, or is no longer a member.
func (b *bundler) startProbes(ctx context.Context, name string, size uint64) {
	b.startTask(ctx, func() func() {
		request := &controlv1.WriteBundleRequest{ProbeBytes: uint32(size)}
		hasTimedOut := false
		for delay := pollInterval; slices.Contains(b.ListMemberNames(), name); delay = min(2*delay, maxRetryDelay) {
			duration, err := b.runProbe(ctx, name, request, hasTimedOut)
			if err == nil || ctx.Err() != nil {
				break
			}
			hasTimedOut = duration >= requestTimeout
			tick.Sleep(ctx, delay)
		}
		return func() {
			load := b.loads[name]
			load.hasFailed = false
			b.loads[name] = load
		}
	})
}

// runProbe runs beside no other probe that isSerial, since concurrent ones can keep each other from a slow store.
func (b *bundler) runProbe(
	ctx context.Context, name string, request *controlv1.WriteBundleRequest, isSerial bool,
) (duration time.Duration, err error) {
	if isSerial {
		if err := b.probeSlot.Acquire(ctx, 1); err != nil {
			return 0, err
		}
		defer b.probeSlot.Release(1)
	}
	if err := b.flushSlots.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer b.flushSlots.Release(1)
	startedAt := time.Now()
	_, err = b.askWriter(ctx, name, request)
	return time.Since(startedAt), err
}
