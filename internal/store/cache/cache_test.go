package cache

import (
	"bytes"
	"context"
	"flag"
	"math"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/memory"
	"github.com/nuvola-labs/tine/internal/store/packstore"
	"github.com/nuvola-labs/tine/internal/store/storetest"
)

const (
	clusterID = "cluster"
	packSize  = 8<<20 + 1234
)

var (
	packID   = pack.ID{Workspace: 1, Epoch: 2, Attempt: 3, Nonce: 4}
	packData = storetest.GenerateData(1, packSize)
)

type fixture struct {
	*Cache
	store *memory.Store
}

func newFixture(t testing.TB, config DiskConfig) fixture {
	objects := memory.New()
	require.NoError(t, objects.Put(t.Context(), packID.Key(clusterID), packData))
	disk, err := OpenDisk(config)
	require.NoError(t, err)
	t.Cleanup(disk.Close)
	<-disk.loaded
	c := New(Config{Disk: disk, Upstream: packstore.Upstream{Packs: packstore.NewReader(objects, clusterID, nil)}})
	t.Cleanup(c.Close)
	return fixture{Cache: c, store: objects}
}

func newExtent(offset, length int) pack.Extent {
	return pack.Extent{Pack: packID, Offset: uint32(offset), Length: uint32(length)}
}

func (f fixture) checkRead(t assert.TestingT, extent pack.Extent) {
	data, err := f.Read(context.Background(), extent)
	if assert.NoError(t, err) {
		assert.True(t, bytes.Equal(packData[extent.Offset:extent.End()], data), "wrong bytes for %v", extent)
	}
}

// blockStore makes each call to the store wait for a value from the result, or for its closing.
func (f fixture) blockStore() chan struct{} {
	release := make(chan struct{})
	f.store.SetInterceptor(func(ctx context.Context, _ store.Operation, _ string, proceed func() error) error {
		select {
		case <-release:
			return proceed()
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	return release
}

func runWithFixture(t *testing.T, test func(*testing.T, fixture)) {
	synctest.Test(t, func(t *testing.T) { test(t, newFixture(t, DiskConfig{MaxBytes: 64 << 20})) })
}

func TestConcurrentMissesShareOneFetchThatSurvivesCancellation(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		release := f.blockStore()
		ctx, cancel := context.WithCancel(t.Context())
		var readers sync.WaitGroup
		readers.Go(func() {
			_, err := f.Read(ctx, newExtent(1, 3*BlockSize))
			assert.ErrorIs(t, err, context.Canceled)
		})
		synctest.Wait()
		for index := range 20 {
			readers.Go(func() { f.checkRead(t, newExtent(index*100, 2*BlockSize)) })
		}
		synctest.Wait()
		cancel()
		synctest.Wait()
		close(release)
		readers.Wait()
		require.EqualValues(t, 1, f.store.GetStatistics().GetCount)
	})
}

func TestOnlyMissingBlocksAreFetchedInOneRangePerStripe(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		f.checkRead(t, newExtent(2*BlockSize, 1))
		f.checkRead(t, newExtent(0, StripeSize+1))
		statistics := f.store.GetStatistics()
		require.EqualValues(
			t, 4, statistics.GetCount, "block 2, blocks 0-1, the rest of the stripe, and the next stripe",
		)
		require.EqualValues(t, StripeSize+BlockSize, statistics.ReadBytes)
	})
}

func TestReadErrors(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		for _, extent := range []pack.Extent{
			newExtent(packSize-1, 2),
			newExtent(packSize+BlockSize, 1),
			newExtent(math.MaxUint32, 2),
			newExtent(5, math.MaxUint32),
		} {
			_, err := f.Read(t.Context(), extent)
			require.ErrorIs(t, err, errcode.Corrupt, extent)
		}
		_, err := f.Read(t.Context(), pack.Extent{Length: 1})
		require.ErrorIs(t, err, errcode.NotFound)
	})
}

func TestOutageFailsOnlyMissesAndIsNotCached(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		f.checkRead(t, newExtent(0, 10))
		f.store.SetError(errcode.Unavailable)
		f.checkRead(t, newExtent(10, 10))
		_, err := f.Read(t.Context(), newExtent(BlockSize, 10))
		require.ErrorIs(t, err, errcode.Unavailable)
		f.store.SetError(nil)
		f.checkRead(t, newExtent(BlockSize, 10))
	})
}

func TestRereadReplacesABadCopy(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		extent := newExtent(StripeSize-10, 20)
		f.store.FlipByte(packID.Key(clusterID), StripeSize)
		corrupt, err := f.Read(t.Context(), extent)
		require.NoError(t, err)
		require.NotEqual(t, packData[extent.Offset:extent.End()], corrupt)
		f.store.FlipByte(packID.Key(clusterID), StripeSize)

		repaired, err := f.Reread(t.Context(), extent)
		require.NoError(t, err)
		require.Equal(t, packData[extent.Offset:extent.End()], repaired)
		f.store.SetError(errcode.Unavailable)
		f.checkRead(t, extent)
	})
}

func TestReadPromotesAQueuedPrefetch(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		release := f.blockStore()
		f.Prefetch(newExtent(0, math.MaxUint32))
		synctest.Wait()
		require.Equal(t, prefetchWindowBytes, f.prefetchBytes)

		f.store.SetInterceptor(nil)
		f.checkRead(t, newExtent(packSize-10, 10))
		require.EqualValues(t, 1, f.store.GetStatistics().GetCount, "the read passes the blocked prefetches")

		close(release)
		synctest.Wait()
		f.checkRead(t, newExtent(0, packSize))
		require.EqualValues(t, packSize, f.store.GetStatistics().ReadBytes)
		require.Empty(t, f.flights)
	})
}

func TestPrefetchYieldsToReadsAndIsBounded(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		release := f.blockStore()
		go f.checkRead(t, newExtent(0, 1))
		synctest.Wait()
		for nonce := range uint64(100) {
			f.Prefetch(pack.Extent{Pack: pack.ID{Nonce: nonce}, Length: 8 << 20})
		}
		require.Equal(t, yieldingWindowBytes, f.prefetchBytes)
		require.Equal(t, maxQueuedPrefetchSize, f.queuedBytes)
		require.EqualValues(t, 99, f.prefetchQueue.Front().Value.(*flight).extent.Pack.Nonce)
		close(release)
		synctest.Wait()
		require.Empty(t, f.flights)
	})
}

func TestInsertedPackNeedsNoFetch(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		f.store.SetError(errcode.Unavailable)
		f.disk.Insert(packID, packData)
		f.checkRead(t, newExtent(0, packSize))
	})
}

func TestCacheSmallerThanTheWorkingSet(t *testing.T) {
	directory := t.TempDir()
	f := newFixture(t, DiskConfig{Directory: directory, MaxBytes: MinBytes})
	rapid.Check(t, func(t *rapid.T) {
		var operations sync.WaitGroup
		defer operations.Wait()
		for range 8 {
			offset := rapid.IntRange(packSize-(2<<20), packSize).Draw(t, "offset")
			extent := newExtent(offset, rapid.IntRange(0, min(packSize-offset, 3*StripeSize)).Draw(t, "length"))
			prepare := rapid.SampledFrom([]func(pack.Extent){
				func(pack.Extent) {}, func(extent pack.Extent) { f.Prefetch(extent) }, f.Invalidate,
			}).Draw(t, "prepare")
			operations.Go(func() {
				prepare(extent)
				f.checkRead(t, extent)
			})
		}
	})
	f.Close()
	require.LessOrEqual(t, measureDirectory(t, directory), int64(MinBytes))
}

// TestMain seeds the property test. The command line may override the seed.
func TestMain(m *testing.M) {
	if err := flag.Set("rapid.seed", "1"); err != nil {
		panic(err)
	}
	m.Run()
}
