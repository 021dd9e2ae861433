package peer

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"path"
	"strings"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/limit"
	"github.com/nuvola-labs/tine/internal/store/storetest"
)

const (
	clusterID    = "cluster"
	packSize     = 8<<20 + 1234
	storeLatency = 25 * time.Millisecond
	// cutOffTimeout is when the request of a host that cannot reach the store fails.
	cutOffTimeout = 10 * time.Second
	// missingWorkspace has no packs in the store.
	missingWorkspace = 404
	// Each GET of a pack of hungWorkspace times out, under its numbered keys too.
	hungWorkspace = 504
	// A transfer uses its host's link in pieces of segmentSize, so it shares the link as a TCP flow does.
	segmentSize = 64 << 10
)

var allPackBytes = storetest.GenerateData(1, 2*packSize)

// getPackBytes returns the contents of extent. Each pack is a different window of allPackBytes.
func getPackBytes(extent pack.Extent) []byte {
	contents := allPackBytes[(extent.Pack.Nonce*4099+extent.Pack.Attempt*65537)%packSize:][:packSize]
	return contents[min(extent.Offset, packSize):min(extent.End(), packSize)]
}

// generatedStore has every pack, and takes no memory or time.
type generatedStore struct {
	store.Store            // Nil: supplies the methods that nothing calls.
	storeBytes, storeCount atomic.Int64
	isCorrupt              atomic.Bool
	// unreadableOffset, unless it is 0, fails each read that covers it.
	unreadableOffset atomic.Int64
	// packSizes has the packs that are shorter than packSize.
	packSizes map[pack.ID]uint32
}

func (s *generatedStore) Get(_ context.Context, key string, offset, length int64) ([]byte, error) {
	// After a miss, a read probes the pack's numbered keys. It still counts once.
	if path.Ext(key) != "" {
		return nil, errcode.NotFound
	}
	id, err := pack.ParseKey(clusterID, key)
	if err != nil {
		return nil, err
	}
	s.storeCount.Add(1)
	if id.Workspace == missingWorkspace {
		return nil, errcode.NotFound
	}
	if unreadable := s.unreadableOffset.Load(); unreadable > 0 && offset <= unreadable && unreadable < offset+length {
		return nil, errcode.Unavailable
	}
	data := s.getBytes(id, offset, length)
	s.storeBytes.Add(int64(len(data)))
	if s.isCorrupt.Load() {
		return make([]byte, len(data)), nil
	}
	return data, nil
}

func (s *generatedStore) getBytes(id pack.ID, offset, length int64) []byte {
	if size, isShort := s.packSizes[id]; isShort {
		length = max(min(length, int64(size)-offset), 0)
	}
	return getPackBytes(pack.Extent{Pack: id, Offset: uint32(offset), Length: uint32(length)})
}

// List yields nothing, because no pack has a numbered key.
func (s *generatedStore) List(context.Context, string, string) iter.Seq2[store.Object, error] {
	return func(func(store.Object, error) bool) {}
}

func (s *generatedStore) Put(context.Context, string, []byte) error { return nil }

// hostStore is one host's path to the fleet's store: its link, its faults, and the fleet's storeDelay.
type hostStore struct {
	store.Store
	host *host
}

func (s hostStore) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	h := s.host
	store.ReportEvent(ctx, store.EventActive) // As the limiter does, which not every host has.
	isHung := strings.Contains(key, fmt.Sprintf("/%d-", hungWorkspace)) && path.Ext(key) != ".probe"
	if h.faults.hasNoStoreRoute.Load() || isHung {
		tick.Sleep(ctx, limit.ReadStallTimeout)
		return nil, errcode.Unavailable
	}
	if h.isCutOff.Load() {
		tick.Sleep(ctx, cutOffTimeout)
		return nil, errcode.Unavailable
	}
	tick.Sleep(ctx, time.Duration(h.fleet.storeDelay.Load()))
	if delay := time.Duration(h.fleet.packDelay.Load()); delay > 0 && !store.IsProbe(ctx) {
		tick.Sleep(ctx, delay)
	}
	if ctx.Err() != nil || h.fleet.isStoreFailed.Load() {
		return nil, errcode.Unavailable
	}
	id, _ := pack.ParseKey(clusterID, key) // The store reports an invalid key.
	wait := startTransfer(ctx, int64(len(h.fleet.getBytes(id, offset, length))), h.network.reserveSegmentIngress)
	defer wait()
	if h.fleet.isStoreStreaming.Load() && !store.IsProbe(ctx) {
		defer h.recordStreamingProgress()()
	}
	data, err := s.Store.Get(ctx, key, offset, length)
	if (err == nil || errors.Is(err, errcode.NotFound)) && !store.IsProbe(ctx) {
		h.limiter.RecordProgress() // As the client of S3 does, also for a host whose store the limiter does not wrap.
	}
	return data, err
}

func (s hostStore) Put(ctx context.Context, key string, data []byte) error {
	wait := startTransfer(ctx, int64(len(data)), s.host.network.reserveEgress)
	defer wait()
	return s.Store.Put(ctx, key, data)
}

// startTransfer occupies a link for size bytes, while the store works on the same request.
func startTransfer(ctx context.Context, size int64, reserve func(size int) time.Time) (wait func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		for ; size > 0 && ctx.Err() == nil; size -= segmentSize {
			time.Sleep(time.Until(reserve(int(min(size, segmentSize)))))
		}
	}()
	return func() { <-done }
}
