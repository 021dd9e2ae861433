package manager

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/protocol/staging"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/store"
)

const (
	maxStuckRefCount = 100
	// maxLoadedBytes bounds the memory of one flusher.
	maxLoadedBytes = 8 * staging.MaxPackBytes
	// probeValidity is how long after a successful PUT the flusher takes key numbers without a probe.
	probeValidity = time.Second
	// freeNumberCount key numbers of a pack need no minimum age.
	freeNumberCount = 8
	// maxClaimIdleTime is how long an awaited pack is left to a batch of the backlog for which the store serves no
	// request. It is then flushed again, by itself.
	maxClaimIdleTime = 5 * time.Second
)

// flusher is the state of a goroutine of the leader that writes staged packs under their own keys. One writes the
// overdue packs that no bundle takes, and another the packs that calls wait for.
type flusher struct {
	*Manager
	// claims maps the id of each pack that either flusher is writing to the *batchProgress of its batch.
	claims *sync.Map
	// progress belongs to the running batch.
	progress *batchProgress
	// writtenAt is the time of the last successful batch. It is zero after a failed one.
	writtenAt time.Time
	// Every staged pack below firstIndex was left to the bundler while that had given up abandonedCount bundles.
	firstIndex, abandonedCount uint64
}

// flush is one pack of a batch.
type flush struct {
	staged          *catalogv1.StagedPack
	usedNumberCount int
	data            []byte
}

// batchProgress has the time at which a batch began, or at which the store last served one of its requests.
type batchProgress struct{ advancedAt atomic.Pointer[time.Time] }

func (p *batchProgress) markAdvanced() { p.advancedAt.Store(new(time.Now())) }

func (p *batchProgress) getIdleTime() time.Duration { return time.Since(*p.advancedAt.Load()) }

// RunFlusher has the staged packs written to the store until ctx ends. It runs on the leader.
func (m *Manager) RunFlusher(ctx context.Context) {
	defer m.stuckRefs.Store(new([]string))
	var poller sync.WaitGroup
	defer poller.Wait()
	poller.Go(func() { m.newAccessMonitor().run(ctx) }) // Every upload needs the leader's store, with staging off too.
	m.waitUntilInUse(ctx)
	poller.Go(func() { m.missing.run(ctx) })
	poller.Go(func() {
		for ; ctx.Err() == nil; tick.Sleep(ctx, backlogPollInterval) {
			m.pollBacklog(ctx)
		}
	})
	poller.Go(func() { m.repeatTask(ctx, "find the keys of stuck packs", m.recordStuckPacks) })
	poller.Go(func() { newBundler(m).run(ctx) })
	claims := &sync.Map{}
	poller.Go(func() { m.repeatTask(ctx, "flush awaited packs", (&flusher{Manager: m, claims: claims}).flushAwaited) })
	m.repeatTask(ctx, "flush staged packs", (&flusher{Manager: m, claims: claims}).flushOverdue)
}

// flushAwaited flushes the packs that calls wait for, ahead of the backlog's requests.
func (f *flusher) flushAwaited(ctx context.Context) error {
	var awaited []*catalogv1.StagedPack
	err := f.readCatalog(func(reader *catalog.Reader, _ uint64) (err error) {
		awaited, err = f.waiters.listPacks(reader)
		return err
	})
	if len(awaited) == 0 || err != nil {
		return err
	}
	batch, _, err := f.selectBatch(awaited)
	if err != nil {
		return err
	}
	return cmp.Or(f.flushBatch(withAwaitedPriority(ctx), batch, maxClaimIdleTime))
}

func withAwaitedPriority(ctx context.Context) context.Context {
	return store.WithMount(store.WithClass(ctx, store.ClassDemandRead), "awaited packs")
}

// flushBatch writes the packs of batch, except those in a batch of the other flusher that has advanced within
// maxIdleTime. After a probeErr it has written no further one.
func (f *flusher) flushBatch(ctx context.Context, batch []*flush, maxIdleTime time.Duration) (probeErr, packErr error) {
	f.progress = &batchProgress{}
	f.progress.markAdvanced()
	var claimed []*flush
	for _, item := range batch {
		id := contract.DecodePackID(item.staged.GetId())
		other, isClaimed := f.claims.LoadOrStore(id, f.progress)
		if !isClaimed {
			defer f.claims.Delete(id)
		}
		if !isClaimed || other.(*batchProgress).getIdleTime() >= maxIdleTime {
			claimed = append(claimed, item)
		}
	}
	for len(claimed) > 0 {
		count := countFitting(claimed)
		loaded, err := f.readBatch(ctx, slices.Clone(claimed[:count]))
		packErr = cmp.Or(packErr, err)
		if len(loaded) > 0 {
			if probeErr, err = f.probeAndWrite(ctx, loaded); probeErr != nil {
				return probeErr, packErr
			}
			packErr = cmp.Or(packErr, err)
		}
		for _, item := range loaded {
			item.data = nil
		}
		claimed = claimed[count:]
	}
	return nil, packErr
}

func (f *flusher) probeAndWrite(ctx context.Context, batch []*flush) (probeErr, packErr error) {
	if err := f.flushSlots.Acquire(ctx, 1); err != nil {
		return err, nil
	}
	defer f.flushSlots.Release(1)
	if err := f.probeStore(ctx, batch); err != nil {
		return err, nil
	}
	return nil, f.writeBatch(ctx, batch)
}

// countFitting returns how many packs from the start of batch fit in maxLoadedBytes.
func countFitting(batch []*flush) int {
	var byteCount uint64
	for index, item := range batch {
		if byteCount += item.staged.GetSize(); byteCount > maxLoadedBytes {
			return index
		}
	}
	return len(batch)
}

// flushOverdue makes one pass, oldest first.
func (f *flusher) flushOverdue(ctx context.Context) error {
	var failure error
	var stuckRefs []string
	if count := f.abandonedBundleCount.Load(); count != f.abandonedCount {
		f.abandonedCount = count
		f.firstIndex = 0
	}
	for nextIndex := f.firstIndex; ctx.Err() == nil; {
		rows, lastIndex, err := f.listPage(nextIndex)
		if err != nil {
			return err
		}
		due := f.getSchedule()
		isLastPage := len(rows) < pageSize || !due.isOverdue(rows[len(rows)-1])
		if rows, err = f.removeBundled(rows); err != nil {
			return err
		}
		if nextIndex == f.firstIndex && len(rows) == 0 {
			f.firstIndex = lastIndex + 1
		}
		nextIndex = lastIndex + 1
		rows = slices.DeleteFunc(rows, func(staged *catalogv1.StagedPack) bool { return !due.isOverdue(staged) })
		batch, refs, err := f.selectBatch(rows)
		if err != nil {
			return err
		}
		stuckRefs = append(stuckRefs, refs[:min(len(refs), maxStuckRefCount-len(stuckRefs))]...)
		probeErr, packErr := f.flushBatch(ctx, batch, math.MaxInt64)
		if probeErr != nil {
			return probeErr
		}
		failure = cmp.Or(failure, packErr)
		if isLastPage {
			break
		}
	}
	f.stuckRefs.Store(&stuckRefs)
	return failure
}

// selectBatch returns the packs of rows, except those that have no key number left.
func (f *flusher) selectBatch(rows []*catalogv1.StagedPack) (batch []*flush, stuckRefs []string, err error) {
	err = f.readCatalog(func(reader *catalog.Reader, _ uint64) error {
		for _, staged := range rows {
			if usedCount, canFlush, _ := reader.CountFlushes(staged); canFlush { // The error stays in reader.
				if getAge(staged) >= getMinFlushAge(usedCount) {
					batch = append(batch, &flush{staged: staged, usedNumberCount: usedCount})
				}
				continue
			}
			ref, _ := reader.FormatStagedRef(staged)
			stuckRefs = append(stuckRefs, ref)
		}
		_, err := reader.GetCluster()
		return err
	})
	return batch, stuckRefs, err
}

// getMinFlushAge returns the age at which a pack may take a further key number. It doubles with each number, so a
// fault that the probes miss takes three months to use them all.
func getMinFlushAge(usedNumberCount int) time.Duration {
	usedNumberCount %= pack.MaxFlushCount // A restore or recovery grants new numbers.
	if usedNumberCount < freeNumberCount {
		return 0
	}
	return time.Second << (usedNumberCount - freeNumberCount)
}

func (f *flusher) isAwaited(item *flush) bool {
	return f.waiters.isAwaited(item.staged.GetId().GetWorkspaceId())
}

// runBatch calls step for every pack of batch, and returns the first error. Each free slot goes to an awaited pack, if
// one remains.
func (f *flusher) runBatch(batch []*flush, step func(*flush) error) error {
	var steps errgroup.Group
	slots := make(chan struct{}, maxConcurrentRequests)
	for remaining := slices.Clone(batch); len(remaining) > 0; {
		slots <- struct{}{}
		index := max(slices.IndexFunc(remaining, f.isAwaited), 0)
		item := remaining[index]
		remaining = slices.Delete(remaining, index, index+1)
		steps.Go(func() error {
			defer func() { <-slots }()
			return step(item)
		})
	}
	return steps.Wait()
}

// readBatch returns the packs of batch that it could read, also with an error.
func (f *flusher) readBatch(ctx context.Context, batch []*flush) ([]*flush, error) {
	err := f.runBatch(batch, func(item *flush) (err error) {
		item.data, err = f.fetchCopy(ctx, item.staged, f.readForFlush)
		if item.data == nil {
			return err
		}
		return nil
	})
	return slices.DeleteFunc(batch, func(item *flush) bool { return item.data == nil }), err
}

// probeStore keeps a store that fails from using up the packs' key numbers. A pack's nth number needs n PUTs in a
// row to succeed, so a store that fails most of them gets few. Each is as large as the largest pack.
func (f *flusher) probeStore(ctx context.Context, batch []*flush) error {
	var size, probeCount int
	for _, item := range batch {
		size = max(size, len(item.data))
		probeCount = max(probeCount, item.usedNumberCount+1)
	}
	if time.Since(f.writtenAt) < probeValidity {
		probeCount--
	}
	for range probeCount {
		if err := f.putProbe(ctx, size, f.putObject); err != nil {
			return err
		}
	}
	return nil
}

// putObject is putAndConfirm within the server's bound on egress.
func (f *flusher) putObject(ctx context.Context, key string, data []byte) error {
	if err := f.service.WaitForEgress(ctx, len(data)); err != nil {
		return err
	}
	progress := f.progress
	ctx = store.WithTrace(ctx, func(event store.Event) {
		if event == store.EventServed {
			progress.markAdvanced()
		}
	})
	err := f.putAndConfirm(ctx, key, data)
	if err == nil {
		progress.markAdvanced()
	}
	return err
}

// writeBatch commits a new key number for each pack, writes each key once, and records each as soon as it is confirmed.
func (f *flusher) writeBatch(ctx context.Context, batch []*flush) error {
	f.writtenAt = time.Time{}
	begin := &catalogv1.BeginFlush{}
	for _, item := range batch {
		begin.Packs = append(begin.Packs, item.staged.GetId())
	}
	operation := &catalogv1.Command_BeginFlush{BeginFlush: begin}
	result, err := f.config.Execute(ctx, &catalogv1.Command{Operation: operation})
	if err != nil {
		return err
	}
	for count := 1; count < pack.MaxFlushCount && failpoint.Enabled("use-all-flush-numbers"); count++ {
		_, _ = f.config.Execute(ctx, &catalogv1.Command{Operation: operation}) // The test checks the effect.
	}
	numbers, _ := result.(map[pack.ID]uint64)
	confirmed := make(chan *catalogv1.StoredPack, len(batch))
	var recorder errgroup.Group
	recorder.Go(func() error { return f.recordConfirmed(ctx, confirmed) })
	putErr := f.runBatch(batch, func(item *flush) error {
		id := contract.DecodePackID(item.staged.GetId())
		if numbers[id] == 0 {
			return nil
		}
		putCtx := ctx
		if f.isAwaited(item) {
			putCtx = withAwaitedPriority(ctx)
		}
		if err := f.putObject(putCtx, id.GetNumberedKey(f.config.ClusterID, numbers[id]), item.data); err != nil {
			return err
		}
		f.waiters.markFlushed(item.staged)
		confirmed <- &catalogv1.StoredPack{Id: item.staged.GetId(), KeyNumber: numbers[id]}
		return nil
	})
	close(confirmed)
	if putErr == nil {
		f.writtenAt = time.Now()
	}
	return errors.Join(putErr, recorder.Wait())
}

// recordConfirmed records the packs from confirmed until that is closed, and returns the first error. Packs that arrive
// during one command share the next.
func (m *Manager) recordConfirmed(ctx context.Context, confirmed <-chan *catalogv1.StoredPack) (failure error) {
	for first := range confirmed {
		record := &catalogv1.RecordStored{Packs: []*catalogv1.StoredPack{first}}
		for range len(confirmed) {
			record.Packs = append(record.Packs, <-confirmed)
		}
		failure = cmp.Or(failure, m.recordStored(ctx, record))
	}
	return failure
}

func (m *Manager) recordStored(ctx context.Context, record *catalogv1.RecordStored) error {
	operation := &catalogv1.Command_RecordStored{RecordStored: record}
	_, err := m.config.Execute(ctx, &catalogv1.Command{Operation: operation})
	if err == nil {
		m.flushedCount.Add(uint64(len(record.GetPacks())))
		m.ownWriteCount.Add(1)
		m.NotifyStored()
	}
	return err
}
