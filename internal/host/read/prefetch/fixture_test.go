package prefetch_test

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs"
	"github.com/nuvola-labs/tine/internal/host/read/prefetch"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
	"github.com/nuvola-labs/tine/internal/store/cache"
)

// roundTripTime is the latency of every fetch, on the simulated clock of testing/synctest.
const roundTripTime = 25 * time.Millisecond

const cacheBytes = 256 << 20

type blockKey struct {
	pack  pack.ID
	index uint32
}

// delayedSource models a host's block cache, which starts empty, in front of a store with unlimited bandwidth.
type delayedSource struct {
	*snapshottest.Packs
	mutex        sync.Mutex
	arrivalTimes map[blockKey]time.Time
	fetchedBytes int64
}

// fetchBlocks requests the missing blocks of extent, and returns when the last block arrives.
func (s *delayedSource) fetchBlocks(extent pack.Extent) (latest time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	packSize := uint32(len(s.GetPack(extent.Pack)))
	for index := extent.Offset / cache.BlockSize; index*cache.BlockSize < min(extent.End(), packSize); index++ {
		key := blockKey{extent.Pack, index}
		if _, isRequested := s.arrivalTimes[key]; !isRequested {
			s.arrivalTimes[key] = time.Now().Add(roundTripTime)
			s.fetchedBytes += int64(min(packSize-index*cache.BlockSize, cache.BlockSize))
		}
		if s.arrivalTimes[key].After(latest) {
			latest = s.arrivalTimes[key]
		}
	}
	return latest
}

func (s *delayedSource) Read(ctx context.Context, extent pack.Extent) ([]byte, error) {
	time.Sleep(time.Until(s.fetchBlocks(extent)))
	return s.Packs.Read(ctx, extent)
}

func (s *delayedSource) Prefetch(extents ...pack.Extent) {
	for _, extent := range extents {
		s.fetchBlocks(extent)
	}
}

// host calls a Prefetcher as lowerfs does for one serial job.
type host struct {
	t           *testing.T
	source      *delayedSource
	reader      *snapshot.Reader
	prefetcher  *prefetch.Prefetcher
	directories map[string]*lowerfs.Directory
	isEntered   map[*lowerfs.Directory]bool
	warmedBytes atomic.Int64
}

func init() { pack.PreallocateCodecs() }

// runOnColdHost mounts root on a host with empty caches, and calls job on the simulated clock.
func runOnColdHost(t *testing.T, packs *snapshottest.Packs, root tree.Entry, job func(*host)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		h := &host{t: t, source: &delayedSource{Packs: packs, arrivalTimes: map[blockKey]time.Time{}}}
		h.reader = snapshot.NewReader(h.source, snapshot.ReaderConfig{})
		h.prefetcher = prefetch.New(h.reader, cacheBytes, func(extents ...pack.Extent) {
			h.warmedBytes.Add(pack.SumLengths(extents))
		})
		ctx, cancel := context.WithCancel(t.Context())
		var group sync.WaitGroup
		defer group.Wait()
		defer cancel()
		group.Go(func() { h.prefetcher.Run(ctx) })
		h.mountSnapshot(root)
		job(h)
	})
}

func (h *host) mountSnapshot(root tree.Entry) {
	h.directories = map[string]*lowerfs.Directory{"": {Entry: root}}
	h.isEntered = map[*lowerfs.Directory]bool{}
	h.prefetcher.ObserveMount(root)
}

// resolvePath returns the entry at path, and the directory that holds it.
func (h *host) resolvePath(path string) (*tree.Entry, *lowerfs.Directory) {
	separator := strings.LastIndexByte(path, '/')
	parent := h.openDirectory(path[:max(separator, 0)])
	if !h.isEntered[parent] {
		h.isEntered[parent] = true
		h.prefetcher.ObserveDirectory(parent, false)
	}
	entry, err := h.reader.Lookup(h.t.Context(), parent.Entry.Ref, path[separator+1:])
	require.NoError(h.t, err)
	require.NotNil(h.t, entry, path)
	return entry, parent
}

func (h *host) openDirectory(path string) *lowerfs.Directory {
	if h.directories[path] == nil {
		entry, parent := h.resolvePath(path)
		h.directories[path] = &lowerfs.Directory{Entry: *entry, Parent: parent}
	}
	return h.directories[path]
}

// readFiles reads paths serially, and returns the number of round trips that it waited for.
func (h *host) readFiles(paths ...string) float64 {
	start := time.Now()
	for _, path := range paths {
		entry, parent := h.resolvePath(path)
		h.prefetcher.ObserveRead(0, parent, entry.Ref)
		_, err := h.reader.ReadAt(h.t.Context(), entry.Ref, make([]byte, entry.Ref.Size), 0)
		require.NoError(h.t, err)
	}
	return float64(time.Since(start)) / float64(roundTripTime)
}

// walkTree lists every directory from path down, reads every file if shouldRead is set, and returns the round trips.
func (h *host) walkTree(path string, shouldRead bool) float64 {
	start := time.Now()
	directory := h.openDirectory(path)
	h.isEntered[directory] = true
	h.prefetcher.ObserveDirectory(directory, true)
	h.prefetcher.ObserveListingStart(directory)
	h.prefetcher.ObserveListingEnd(directory)
	for entry, err := range h.reader.ListEntries(h.t.Context(), directory.Entry.Ref) {
		require.NoError(h.t, err)
		if child := snapshot.JoinPath(path, entry.Name); entry.Type == tree.Directory {
			h.walkTree(child, shouldRead)
		} else if shouldRead {
			h.readFiles(child)
		}
	}
	return float64(time.Since(start)) / float64(roundTripTime)
}

// waitForFetchedBytes lets the prefetcher finish, and returns what the host has fetched so far.
func (h *host) waitForFetchedBytes() int64 {
	time.Sleep(time.Minute)
	return h.source.getFetchedBytes()
}

func (s *delayedSource) getFetchedBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.fetchedBytes
}

func buildSnapshot(
	t *testing.T, packs *snapshottest.Packs, change snapshot.Change, head *tree.Entry,
) *snapshot.BuildResult {
	t.Helper()
	reader := snapshot.NewReader(packs, snapshot.ReaderConfig{})
	result, err := snapshot.Build(t.Context(), reader, change, snapshot.BuildConfig{
		Head:  head,
		Packs: packs.GetWriterConfig(),
	})
	require.NoError(t, err)
	return result
}
