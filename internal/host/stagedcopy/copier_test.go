package stagedcopy

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/store/cache"
)

// fixture has one staged pack, and is itself the failed upstream behind the copies.
type fixture struct {
	*Copier
	t          *testing.T
	id         pack.ID
	data       []byte
	fetchCount atomic.Int64
	isFenced   atomic.Bool
	response   atomic.Pointer[controlv1.CheckCopiesResponse]
	restaged   atomic.Pointer[[]byte]
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, id: pack.NewID(1, 2, 3), data: bytes.Repeat([]byte("pack"), 100_000)}
	directory, err := OpenDirectory(t.TempDir() + "/copies")
	require.NoError(t, err)
	disk, err := cache.OpenDisk(cache.DiskConfig{MaxBytes: 16 << 20})
	require.NoError(t, err)
	t.Cleanup(disk.Close)
	f.Copier = NewCopier(Config{
		Directory: directory, Cache: disk, HasFencedMount: f.isFenced.Load, Logger: slog.New(slog.DiscardHandler),
		FetchStaged: func(context.Context, pack.Extent) ([]byte, error) {
			f.fetchCount.Add(1)
			return f.data, nil
		},
		CheckCopies: func(context.Context, *controlv1.CheckCopiesRequest) (*controlv1.CheckCopiesResponse, error) {
			return f.response.Load(), nil
		},
		StageAgain: func(_ context.Context, _ pack.ID, data []byte) { f.restaged.Store(&data) },
	})
	return f
}

func (*fixture) Fetch(context.Context, pack.Extent) ([]byte, error) { return nil, errcode.Unavailable }

func (*fixture) Refetch(context.Context, pack.Extent) ([]byte, error) {
	return nil, errcode.Unavailable
}

func (f *fixture) describePack() *controlv1.Pack {
	return &controlv1.Pack{
		Id: contract.EncodePackID(f.id), Size: uint64(len(f.data)), Crc32C: new(pack.ComputeChecksum(f.data)),
	}
}

func (f *fixture) copyStaged(staged *controlv1.Pack) error {
	return f.CopyPacks(f.t.Context(), &controlv1.NeededPacks{Staged: []*controlv1.Pack{staged}}, func() {})
}

func TestConcurrentMountsFetchAPackOnceAndItsWriterNotAtAll(t *testing.T) {
	f := newFixture(t)
	var mounts sync.WaitGroup
	for range 20 {
		mounts.Go(func() { assert.NoError(t, f.copyStaged(f.describePack())) })
	}
	mounts.Wait()
	require.Equal(t, int64(1), f.fetchCount.Load())

	writer := newFixture(t)
	writer.config.Cache.Insert(writer.id, writer.data)
	require.NoError(t, writer.copyStaged(writer.describePack()))
	require.Zero(t, writer.fetchCount.Load())
	require.True(t, writer.config.Directory.HasCopy(writer.id))
}

func TestCopyFailsForWrongBytesOrALackOfSpace(t *testing.T) {
	f := newFixture(t)
	other := f.describePack()
	other.Crc32C = new(other.GetCrc32C() + 1)
	require.ErrorIs(t, f.copyStaged(other), errcode.Corrupt)
	f.config.Directory.maxBytes = int64(len(f.data) - 1)
	require.ErrorIs(t, f.copyStaged(f.describePack()), errcode.NoSpace)
	require.False(t, f.config.Directory.HasCopy(f.id))
}

func TestNextProcessReadsOnlyAnIntactCopy(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.copyStaged(f.describePack()))
	extent := pack.Extent{Pack: f.id, Offset: cache.StripeSize, Length: cache.StripeSize}
	directory, err := OpenDirectory(f.config.Directory.path)
	require.NoError(t, err)
	data, err := directory.NewUpstream(f).Fetch(t.Context(), extent)
	require.NoError(t, err)
	require.Equal(t, f.data[cache.StripeSize:], data)

	stored, _ := directory.getFile(f.id)
	require.NoError(t, os.WriteFile(directory.getPath(f.id, stored), make([]byte, len(f.data)), 0o600))
	restarted, err := OpenDirectory(directory.path)
	require.NoError(t, err)
	_, err = directory.NewUpstream(f).Refetch(t.Context(), extent)
	require.ErrorIs(t, err, errcode.Unavailable)
	_, err = restarted.NewUpstream(f).Fetch(t.Context(), extent)
	require.ErrorIs(t, err, errcode.Unavailable)
	require.Equal(t, restarted.maxBytes, restarted.getFreeBytes())
}

func TestCopyStaysUntilTheCatalogReleasesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		go f.Run(t.Context())
		ids := []*controlv1.PackID{contract.EncodePackID(f.id)}
		isKeptAfter := func(response *controlv1.CheckCopiesResponse) bool {
			require.NoError(t, f.copyStaged(f.describePack()))
			f.response.Store(response)
			time.Sleep(pollInterval)
			synctest.Wait()
			return f.config.Directory.HasCopy(f.id)
		}
		require.True(t, isKeptAfter(nil))
		require.True(t, isKeptAfter(&controlv1.CheckCopiesResponse{Missing: []*controlv1.Pack{f.describePack()}}))
		require.Equal(t, &f.data, f.restaged.Load())
		require.False(t, isKeptAfter(&controlv1.CheckCopiesResponse{Stored: ids}))
		require.False(t, isKeptAfter(&controlv1.CheckCopiesResponse{Unregistered: ids}))
		f.isFenced.Store(true)
		require.True(t, isKeptAfter(&controlv1.CheckCopiesResponse{Unregistered: ids}))
	})
}

func TestCopyThatCannotFitWritesNothing(t *testing.T) {
	for name, sizes := range map[string]struct{ maxBytes, packBytes int64 }{
		"directory limit": {maxBytes: 1 << 20, packBytes: 1 << 20},
		"disk space":      {maxBytes: 1 << 62, packBytes: 1 << 61},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.config.Directory.maxBytes = sizes.maxBytes
			large := &controlv1.Pack{Id: contract.EncodePackID(pack.NewID(1, 2, 4)), Size: uint64(sizes.packBytes)}
			needed := &controlv1.NeededPacks{Staged: []*controlv1.Pack{f.describePack(), large}}
			require.ErrorIs(t, f.CopyPacks(t.Context(), needed, func() {}), errcode.NoSpace)
			require.Zero(t, f.fetchCount.Load())
			require.Empty(t, f.config.Directory.listIDs())
		})
	}
}

func TestExistingCopyNeedsNoSpace(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.copyStaged(f.describePack()))
	f.config.Directory.maxBytes = 0
	require.NoError(t, f.copyStaged(f.describePack()))
}

func TestUnlistedPacksErrorNamesARecovery(t *testing.T) {
	err := newFixture(t).CopyPacks(t.Context(), &controlv1.NeededPacks{IsOverLimit: true}, func() {})
	require.ErrorContains(t, err, "recovery of the catalog")
}

func TestCopyOfAFailedCallIsDeletedUnlessAnotherCallNeedsIt(t *testing.T) {
	for _, isShared := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			go f.Run(t.Context())
			slowID := pack.NewID(1, 2, 4)
			f.config.FetchStaged = func(_ context.Context, extent pack.Extent) ([]byte, error) {
				if extent.Pack == f.id {
					return f.data, nil
				}
				time.Sleep(2 * unusedTimeout)
				return nil, errcode.Unavailable
			}
			needed := &controlv1.NeededPacks{
				Staged: []*controlv1.Pack{f.describePack(), {Id: contract.EncodePackID(slowID), Size: 1}},
			}
			require.ErrorIs(t, f.CopyPacks(t.Context(), needed, func() {}), errcode.Unavailable)
			time.Sleep(unusedTimeout / 2)
			require.True(t, f.config.Directory.HasCopy(f.id), "the copy stays during the call, and for its next try")
			if isShared {
				require.NoError(t, f.copyStaged(f.describePack()))
				require.Error(t, f.CopyPacks(t.Context(), needed, func() {}))
			}
			time.Sleep(unusedTimeout + pollInterval)
			entries, err := os.ReadDir(f.config.Directory.path)
			require.NoError(t, err)
			require.Equal(t, isShared, len(entries) > 0)
		})
	}
}
