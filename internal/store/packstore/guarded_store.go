package packstore

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
)

const (
	maxUnreadableKeyCount = 1 << 12
	// maxFailedKeyCount bounds the store's retry timeouts that one read waits for.
	maxFailedKeyCount = 3
	// The probe of a GET starts when that fails, or after outageProbeDelay. It thus ends in the store's retry timeout,
	// and does not prolong a read in an outage.
	outageProbeDelay   = 6 * time.Second
	outageProbeTimeout = 2 * time.Second
	// outageProbeSuffix makes a key that no object has.
	outageProbeSuffix = ".probe"
)

// unreadableError is the errcode.Unavailable of one key, in a store that replies for others.
// It leaves open whether that object has the pack, and does not end the search.
type unreadableError struct{ error }

func (e unreadableError) Unwrap() error { return e.error }

func isUnreadable(err error) bool { return errors.As(err, new(unreadableError)) }

// guardedStore is the store of one packRead. It distinguishes an unreadable object from an outage, and requests no
// key again that has failed. A pass that allows early misses also skips the keys that failed in earlier reads.
// It is safe for concurrent use.
type guardedStore struct {
	store.Store
	// unreadableKeys is shared by all reads. It changes only the order of requests, so a stale entry hides no object.
	unreadableKeys *lru.Cache[string, error]
	// unconfirmedMisses has the error of each such key, for the first passes of one read and its hedges.
	// The second pass requests those keys again.
	unconfirmedMisses *sync.Map
	// handleStall runs beside a GET of key that has stalled. Its ctx ends with that GET.
	handleStall func(ctx context.Context, key string)

	// mutex guards the fields below. It is never held during I/O.
	mutex    sync.Mutex
	failures map[string]error
	// outage, once set, is the result of every Get.
	outage error
	// hasDeferredKey says that a key was skipped, or that its miss is unconfirmed.
	hasDeferredKey bool
}

// Get implements store.Store.
func (g *guardedStore) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if err := g.findKnownFailure(ctx, key); err != nil {
		return nil, err
	}
	probeContext, cancelProbe := context.WithCancel(ctx)
	defer cancelProbe()
	isStoreUp := make(chan bool, 1)
	runProbe := func() { isStoreUp <- g.probeStore(probeContext, key) }
	timer := time.AfterFunc(outageProbeDelay, runProbe)
	getContext := ctx
	if store.AllowsEarlyMiss(ctx) { // Otherwise the first pass has requested the other keys already.
		watch := startStallWatch(func() { g.handleStall(probeContext, key) })
		defer watch.stop(cancelProbe)
		getContext = store.WithTrace(ctx, watch.handleEvent)
	}
	data, err := g.Store.Get(getContext, key, offset, length)
	hasProbeStarted := !timer.Stop()
	switch {
	case err == nil, isMissing(err):
		g.unreadableKeys.Remove(key)
	case errors.Is(err, store.ErrUnconfirmedMiss):
		g.unconfirmedMisses.Store(key, err)
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.hasDeferredKey = true
	case ctx.Err() == nil && errcode.Classify(err) == errcode.Unavailable:
		if !hasProbeStarted {
			runProbe()
		}
		return nil, g.recordFailure(key, err, <-isStoreUp)
	}
	return data, err
}

func (g *guardedStore) findKnownFailure(ctx context.Context, key string) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.outage != nil {
		return g.outage
	}
	if err := g.failures[key]; err != nil || !store.AllowsEarlyMiss(ctx) {
		return err
	}
	if miss, isKnown := g.unconfirmedMisses.Load(key); isKnown {
		g.hasDeferredKey = true
		return miss.(error)
	}
	err, isKnown := g.unreadableKeys.Get(key)
	g.hasDeferredKey = g.hasDeferredKey || isKnown
	return err
}

// probeStore reports whether the store replies for a missing key beside key.
func (g *guardedStore) probeStore(ctx context.Context, key string) (isUp bool) {
	ctx, cancel := context.WithTimeout(ctx, outageProbeTimeout)
	defer cancel()
	_, err := g.Store.Get(ctx, key+outageProbeSuffix, 0, 1)
	return isMissing(err) || isInconclusive(ctx, err)
}

// recordFailure returns err, as an unreadableError if isStoreUp.
func (g *guardedStore) recordFailure(key string, err error, isStoreUp bool) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !isStoreUp {
		g.outage = err
		return err
	}
	g.failures[key] = unreadableError{err}
	g.unreadableKeys.Add(key, g.failures[key])
	if len(g.failures) >= maxFailedKeyCount {
		g.outage = err
	}
	return g.failures[key]
}

func (g *guardedStore) cloneFailures() map[string]error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return maps.Clone(g.failures)
}

// needsSecondPass reports whether a pass without early misses would request more than the first pass did,
// whose result is firstErr.
func (g *guardedStore) needsSecondPass(firstErr error) bool {
	if firstErr == nil || isMissing(firstErr) {
		return false
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.hasDeferredKey && g.outage == nil
}
