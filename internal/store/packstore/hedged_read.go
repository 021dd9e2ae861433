package packstore

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store"
)

const (
	// A GET has stalled after idleStallDelay with no byte, or failedStallDelay after its first failed attempt.
	// Its wait for the limit on requests does not count.
	idleStallDelay   = 2 * time.Second
	failedStallDelay = 500 * time.Millisecond
	// maxHedgedReadCount bounds the requests that the hedges of one Reader add to a store that is merely slow.
	maxHedgedReadCount = 4
)

// hedgedRead is one call of Reader.GetInScope.
//
// While a GET stalls, a second search, the hedge, requests the pack's other keys. The stalled GET continues, because
// its key may have the only copy. The first search to find the pack cancels the other. The error of a hedge is
// discarded, so only the search that has skipped no key can report a miss.
type hedgedRead struct {
	reader         *Reader
	id             pack.ID
	offset, length int64
	scope          Scope
	// unconfirmedMisses is that of every guardedStore.
	unconfirmedMisses sync.Map
}

// readPack searches every key but those of skipped, which has the error of each. skipped is empty unless it is a hedge.
func (h *hedgedRead) readPack(ctx context.Context, skipped map[string]error) ([]byte, error) {
	searchCtx, cancelSearch := context.WithCancel(ctx)
	defer cancelSearch()
	guarded := &guardedStore{
		Store: h.reader.objects, unreadableKeys: h.reader.unreadableKeys, failures: map[string]error{},
		unconfirmedMisses: &h.unconfirmedMisses,
	}
	maps.Copy(guarded.failures, skipped)
	// A search runs one hedge at a time. hedgedData has the result of the first that succeeds.
	searchSlot := make(chan struct{}, 1)
	hedgedData := make(chan []byte, 1)
	guarded.handleStall = func(getCtx context.Context, key string) {
		runInSlot(getCtx, searchSlot, func() {
			// getCtx allows early misses, so the hedge takes only its cancellation.
			hedgeCtx, cancelHedge := context.WithCancel(searchCtx)
			defer cancelHedge()
			defer context.AfterFunc(getCtx, cancelHedge)()
			data, isFound := h.runHedge(hedgeCtx, key, guarded.cloneFailures(), len(skipped) > 0)
			if isFound && len(hedgedData) == 0 {
				hedgedData <- data
				cancelSearch()
			}
		})
	}
	search := &packRead{Reader: h.reader, guarded: guarded, scope: h.scope}
	data, err := search.searchPack(store.WithEarlyMiss(searchCtx), h.id, h.offset, h.length)
	// Any key that is found has the pack, so only the absence of all of them has to wait for a failed endpoint or key.
	if isHedge := len(skipped) > 0; !isHedge && guarded.needsSecondPass(err) {
		data, err = search.searchPack(searchCtx, h.id, h.offset, h.length)
	}
	if err != nil && len(hedgedData) > 0 {
		return <-hedgedData, nil
	}
	return data, err
}

// runHedge adds stalledKey to skipped and searches the other keys. hasSlot is true for the hedge of a hedge.
func (h *hedgedRead) runHedge(
	ctx context.Context, stalledKey string, skipped map[string]error, hasSlot bool,
) (data []byte, isFound bool) {
	stallErr := unreadableError{errcode.Unavailable.Errorf("the GET of %q has stalled", stalledKey)}
	skipped[stalledKey] = stallErr
	if len(skipped) >= maxFailedKeyCount {
		return nil, false
	}
	search := func() {
		var err error
		data, err = h.readPack(ctx, skipped)
		isFound = err == nil
	}
	if hasSlot {
		search()
	} else {
		runInSlot(ctx, h.reader.hedgeSlots, search)
	}
	if isFound {
		h.reader.unreadableKeys.Add(stalledKey, stallErr)
	}
	return data, isFound
}

// runInSlot calls run while it has an element in slots, unless ctx ends first.
func runInSlot(ctx context.Context, slots chan struct{}, run func()) {
	select {
	case slots <- struct{}{}:
		defer func() { <-slots }()
		run()
	case <-ctx.Done():
	}
}

// stallWatch calls a function, at most once, if one GET stalls. It is safe for concurrent use.
type stallWatch struct {
	// handler counts the function while it runs.
	handler sync.WaitGroup

	mutex sync.Mutex
	timer *time.Timer
	// isEnded is true once the function has started, or may no longer start.
	isEnded bool
	// isFixed is true once no event changes timer: a retry that moves bytes and fails again is no progress.
	isFixed bool
}

func startStallWatch(handleStall func()) *stallWatch {
	w := &stallWatch{}
	w.timer = time.AfterFunc(idleStallDelay, func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if !w.isEnded {
			w.isEnded = true
			w.handler.Go(handleStall)
		}
	})
	return w
}

func (w *stallWatch) handleEvent(event store.Event) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case w.isFixed:
	case event == store.EventQueued:
		w.timer.Stop()
	case event == store.EventActive:
		w.timer.Reset(idleStallDelay)
	case event == store.EventFailed:
		w.timer.Reset(failedStallDelay)
		w.isFixed = true
	}
}

// stop calls cancelHandler, and returns once the function does not run.
func (w *stallWatch) stop(cancelHandler func()) {
	w.mutex.Lock()
	w.isFixed = true
	w.isEnded = true
	w.timer.Stop()
	w.mutex.Unlock()
	cancelHandler()
	w.handler.Wait()
}
