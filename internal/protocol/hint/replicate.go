package hint

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/tick"
)

const (
	// callTimeout is what an exchange may take beyond the receiver's wait.
	callTimeout = 3 * time.Second
	// The delay after an exchange that has failed, or whose hints were all rejected, doubles between these bounds.
	minRetryDelay = 20 * time.Millisecond
	maxRetryDelay = 2 * time.Second
	// The root exchanges with the servers at most once in minServerInterval, and without a change in maxServerInterval.
	minServerInterval = time.Second
	maxServerInterval = 30 * time.Second
	// maxRoundCount exchanges move a full Board in each direction.
	maxRoundCount = 2 * maxBoardBytes / (maxBatchBytes - MaxValueBytes)
)

// Topology tells a host whom to call. Its functions are called before each exchange, and must not block.
type Topology struct {
	// GetParent and GetRoot return nil if this host is the root. Following the parents must lead to the root.
	GetParent, GetRoot func() ExchangeFunc
	ListServers        func() []ExchangeFunc
}

// Replicate keeps a host's Board in step with the others, until ctx ends.
func (b *Board) Replicate(ctx context.Context, topology Topology) {
	var sender sync.WaitGroup
	defer sender.Wait()
	sender.Go(func() { b.sendWrites(ctx, topology) })
	var retry backoff
	var missingIDs []uint64
	for ctx.Err() == nil {
		parent := topology.GetParent()
		if parent == nil {
			b.runAsRoot(ctx, topology, &retry)
			continue
		}
		var isUseful bool
		missingIDs, isUseful = b.pollParent(ctx, parent, missingIDs)
		retry.waitUnless(ctx, isUseful)
	}
}

// pollParent sends the hints of missingIDs, and returns the ids that the parent lacks after that.
func (b *Board) pollParent(ctx context.Context, parent ExchangeFunc, missingIDs []uint64) (_ []uint64, isUseful bool) {
	mode := controlv1.ExchangeHintsRequest_MODE_WAIT_FOR_DIFFERENCE
	if len(missingIDs) > 0 {
		// The parent may reject those hints, and would then report the same difference at once.
		mode = controlv1.ExchangeHintsRequest_MODE_WAIT_FOR_HINTS
	}
	ctx, cancel := context.WithTimeout(ctx, maxWaitTime+callTimeout)
	defer cancel()
	start := time.Now()
	response, err := parent(ctx, b.newRequest(mode, missingIDs))
	if err != nil {
		return nil, false
	}
	isUseful = b.merge(response.GetHints()) || time.Since(start) > maxRetryDelay
	if response.GetIsLoaded() {
		b.markLoaded()
	}
	return response.GetMissingIds(), isUseful
}

// runAsRoot exchanges with all servers, and returns when the next exchange is due or this host has a parent.
func (b *Board) runAsRoot(ctx context.Context, topology Topology, retry *backoff) {
	changed := b.Watch()
	hasReply := b.ExchangeWithServers(ctx, topology.ListServers())
	retry.waitUnless(ctx, hasReply)
	if !hasReply {
		return
	}
	b.markLoaded()
	for range maxServerInterval / minServerInterval {
		tick.Sleep(ctx, minServerInterval)
		if isClosed(changed) || topology.GetParent() != nil {
			return
		}
	}
}

// ExchangeWithServers makes the Board equal to that of each server that replies, and reports whether any did.
// The root does that by itself within seconds.
func (b *Board) ExchangeWithServers(ctx context.Context, servers []ExchangeFunc) bool {
	var hasReply atomic.Bool
	var exchanges sync.WaitGroup
	for _, server := range servers {
		exchanges.Go(func() {
			if b.exchangeWithServer(ctx, server) == nil {
				hasReply.Store(true)
			}
		})
	}
	exchanges.Wait()
	return hasReply.Load()
}

func (b *Board) exchangeWithServer(ctx context.Context, server ExchangeFunc) error {
	var missingIDs []uint64
	for range maxRoundCount {
		request := b.newRequest(controlv1.ExchangeHintsRequest_MODE_COMPARE, missingIDs)
		callCtx, cancel := context.WithTimeout(ctx, callTimeout)
		response, err := server(callCtx, request)
		cancel()
		if err != nil {
			return err
		}
		b.merge(response.GetHints())
		hasNoProgress := len(missingIDs) == len(response.GetMissingIds())
		if response.GetIsLoaded() && hasNoProgress {
			return nil
		}
		missingIDs = response.GetMissingIds()
	}
	return nil
}

// sendWrites passes this host's writes to the root. Otherwise each would climb the tree, by one level for each poll.
func (b *Board) sendWrites(ctx context.Context, topology Topology) {
	var retry backoff
	for ctx.Err() == nil {
		changed := b.Watch()
		hints := b.listUnsent()
		if len(hints) == 0 {
			select {
			case <-changed:
			case <-ctx.Done():
			}
			continue
		}
		var err error
		if root := topology.GetRoot(); root != nil {
			callCtx, cancel := context.WithTimeout(ctx, callTimeout)
			_, err = root(callCtx, &Request{Hints: hints})
			cancel()
		}
		if err == nil {
			b.markSent(hints)
		}
		retry.waitUnless(ctx, err == nil)
	}
}

// backoff is the delay after consecutive failures. The zero value has seen none.
type backoff struct{ delay time.Duration }

func (b *backoff) waitUnless(ctx context.Context, hasSucceeded bool) {
	if hasSucceeded {
		b.delay = 0
		return
	}
	if b.delay > 0 { // Concurrent timers with no delay crash the race detector under synctest (golang/go#78156).
		tick.Sleep(ctx, b.delay)
	}
	b.delay = min(max(2*b.delay, minRetryDelay), maxRetryDelay)
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
