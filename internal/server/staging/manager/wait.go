package manager

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

const (
	maxStoredWait = time.Second
	// waiterDuration is how long a workspace counts as awaited after the start of a wait.
	waiterDuration  = 3 * time.Second
	maxAwaitedCount = 4096
	// progressValidity is how long a stored pack of an awaited workspace shows that the store works.
	progressValidity = 30 * time.Second
	// awaitedAge replaces overdueAge for an awaited pack. A healthy store acknowledges its host's PUT before that.
	awaitedAge = 250 * time.Millisecond
)

// waiters has the workspaces for which calls have recently waited.
type waiters struct {
	mutex sync.Mutex
	waits map[uint64]workspaceWait
	// awaitedIndex is the highest argument of WaitForFlush.
	awaitedIndex uint64
	// stored is closed and replaced when checkpoints may have become complete.
	stored chan struct{}
}

// workspaceWait is an unbroken series of waits for one workspace.
type workspaceWait struct {
	startedAt, awaitedAt time.Time
	// flushedCount is WaitForStoredResponse.flushed_count. It omits newer packs, which could extend a wait forever,
	// unless all of the workspace's earlier ones are stored.
	flushedCount uint64
	// oldestIndex is that of the workspace's oldest staged pack, or 0. advancedAt is when it last changed, or zero.
	oldestIndex uint64
	advancedAt  time.Time
	// earlierIndexes has the packs among the workspace's oldest that were staged before startedAt. Their host may store
	// them in any order.
	earlierIndexes []uint64
}

func (w workspaceWait) isExpired() bool { return time.Since(w.awaitedAt) >= waiterDuration }

func newWaiters() *waiters {
	return &waiters{waits: map[uint64]workspaceWait{}, stored: make(chan struct{})}
}

func (w *waiters) getSignal() <-chan struct{} {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.stored
}

// markFlushed counts staged as progress of the waits that began after it was staged.
func (w *waiters) markFlushed(staged *catalogv1.StagedPack) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for workspaceID, wait := range w.waits {
		if staged.GetStagedAt() < wait.startedAt.UnixNano() {
			wait.flushedCount++
			w.waits[workspaceID] = wait
		}
	}
}

// markAwaited continues the wait for a workspace, whose oldest staged packs are oldestPacks.
func (w *waiters) markAwaited(workspaceID uint64, oldestPacks []*catalogv1.StagedPack) (flushedCount uint64) {
	var oldestIndex uint64
	if len(oldestPacks) > 0 {
		oldestIndex = oldestPacks[0].GetIndex()
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	wait, exists := w.waits[workspaceID]
	if !exists && (oldestIndex == 0 || len(w.waits) >= maxAwaitedCount) {
		return 0
	}
	if wait.isExpired() {
		wait = workspaceWait{startedAt: time.Now()}
	}
	var earlierIndexes []uint64
	for _, staged := range oldestPacks {
		if staged.GetStagedAt() < wait.startedAt.UnixNano() {
			earlierIndexes = append(earlierIndexes, staged.GetIndex())
		}
	}
	isStored := func(index uint64) bool { return !slices.Contains(earlierIndexes, index) }
	if wait.oldestIndex != 0 && wait.oldestIndex != oldestIndex {
		wait.advancedAt = time.Now()
		wait.flushedCount++
	} else if slices.ContainsFunc(wait.earlierIndexes, isStored) {
		wait.flushedCount++
	}
	wait.earlierIndexes = earlierIndexes
	wait.awaitedAt = time.Now()
	wait.oldestIndex = oldestIndex
	w.waits[workspaceID] = wait
	return wait.flushedCount
}

func (w *waiters) isAwaited(workspaceID uint64) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return !w.waits[workspaceID].isExpired()
}

func (w *waiters) markIndexAwaited(index uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.awaitedIndex = max(w.awaitedIndex, index)
}

func (w *waiters) getAwaitedIndex() uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.awaitedIndex
}

// listPacks returns up to pageSize packs of awaited workspaces, and forgets the expired waits. The workspaces have
// equal shares and alternate, so that every waiting call sees progress on a slow store.
func (w *waiters) listPacks(reader *catalog.Reader) ([]*catalogv1.StagedPack, error) {
	w.mutex.Lock()
	maps.DeleteFunc(w.waits, func(_ uint64, wait workspaceWait) bool { return wait.isExpired() })
	workspaceIDs := slices.Collect(maps.Keys(w.waits))
	w.mutex.Unlock()
	isRecent := func(staged *catalogv1.StagedPack) bool { return getAge(staged) < awaitedAge }
	// Element i of rounds has the pack i of each workspace.
	rounds := make([][]*catalogv1.StagedPack, max(pageSize/max(len(workspaceIDs), 1), 1))
	packCount := 0
	for _, workspaceID := range workspaceIDs {
		rows, err := reader.ListStagedPacksOf(workspaceID, min(len(rounds), pageSize-packCount))
		if err != nil {
			return nil, err
		}
		for index, staged := range slices.DeleteFunc(rows, isRecent) {
			rounds[index] = append(rounds[index], staged)
			packCount++
		}
	}
	return slices.Concat(rounds...), nil
}

// HasWaiter reports whether a call has recently waited for a checkpoint of the workspace, while the store took one of
// its packs. The holder then stops staging, or each head would be staged again before the call could use it.
func (m *Manager) HasWaiter(workspaceID uint64) bool {
	m.waiters.mutex.Lock()
	defer m.waiters.mutex.Unlock()
	wait := m.waiters.waits[workspaceID]
	return !wait.isExpired() && time.Since(wait.advancedAt) < progressValidity
}

// NotifyStored follows a command that may have completed checkpoints.
func (m *Manager) NotifyStored() {
	m.waiters.mutex.Lock()
	defer m.waiters.mutex.Unlock()
	close(m.waiters.stored)
	m.waiters.stored = make(chan struct{})
}

// WaitForStored has the packs of checkpoint flushed first, and waits for up to maxStoredWait. It runs on the leader.
func (m *Manager) WaitForStored(
	ctx context.Context, checkpoint *controlv1.Checkpoint,
) (response *controlv1.WaitForStoredResponse, err error) {
	ctx, cancel := context.WithTimeout(ctx, maxStoredWait)
	defer cancel()
	for {
		stored := m.waiters.getSignal()
		var oldestPacks []*catalogv1.StagedPack
		err = m.readCatalog(func(reader *catalog.Reader, _ uint64) (err error) {
			// The last query of a Reader also returns the errors of the earlier ones.
			oldestPacks, _ = reader.ListStagedPacksOf(checkpoint.GetWorkspaceId(), pageSize)
			response, err = reader.DescribeStorage(checkpoint)
			return err
		})
		if err != nil {
			return nil, err
		}
		response.FlushedCount = m.waiters.markAwaited(checkpoint.GetWorkspaceId(), oldestPacks)
		if response.GetIsStored() || ctx.Err() != nil {
			return response, nil
		}
		select {
		case <-stored:
			tick.Sleep(ctx, time.Millisecond) // One read then serves many commands.
		case <-ctx.Done():
		}
	}
}

// WaitForFlush returns nil once no pack that a command up to index has published is staged.
// This replica must have applied that command.
func (m *Manager) WaitForFlush(ctx context.Context, index uint64) error {
	m.waiters.markIndexAwaited(index)
	for ; ; tick.Sleep(ctx, pollInterval) {
		state, err := m.readState()
		if err != nil || state.firstIndex > index {
			return err
		}
		if ctx.Err() != nil {
			return errcode.Unavailable.Errorf("%d staged packs are not in the store yet; see `tine cluster status`",
				state.cluster.GetStagedPackCount())
		}
	}
}
