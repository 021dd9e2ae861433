package cache

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store"
)

func TestStalledFetchesDelayAnotherOnlyBriefly(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		release := make(chan struct{})
		f.store.SetInterceptor(func(_ context.Context, _ store.Operation, key string, proceed func() error) error {
			if key != packID.Key(clusterID) {
				<-release
			}
			return proceed()
		})
		var readers sync.WaitGroup
		for nonce := range uint64(1000) {
			readers.Go(func() {
				_, err := f.Read(t.Context(), pack.Extent{Pack: pack.ID{Workspace: 9, Nonce: nonce}, Length: 1})
				assert.Error(t, err)
			})
		}
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := f.Read(ctx, newExtent(0, 100))
		assert.NoError(t, err)
		close(release)
		readers.Wait()
	})
}

func TestStalledWriteBlocksNoRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isStalled atomic.Bool
		recovered := make(chan struct{})
		disk, err := OpenDisk(DiskConfig{Directory: t.TempDir(), MaxBytes: 4 << 20, BeforeWrite: func() {
			if isStalled.Load() {
				<-recovered
			}
		}})
		require.NoError(t, err)
		defer disk.Close()
		defer close(recovered)
		disk.Insert(packID, packData[:BlockSize])
		disk.expiringNumber.Store(disk.lastNumber) // A read of the block now appends it again.
		isStalled.Store(true)

		for range 2 {
			data, isHit := disk.Read(newExtent(0, BlockSize), make([]byte, BlockSize))
			require.True(t, isHit)
			require.Equal(t, packData[:BlockSize], data)
		}
		require.False(t, disk.IsStalled())
		time.Sleep(writeStallTimeout)
		require.True(t, disk.IsStalled())
		require.EqualValues(t, 2<<20, disk.GetProtectionLimit())
	})
}

func TestStalledWriteBlocksNoReread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recovered := make(chan struct{})
		f := newFixture(t, DiskConfig{MaxBytes: 4 << 20, BeforeWrite: func() { <-recovered }})
		recoverDisk := sync.OnceFunc(func() { close(recovered) })
		defer recoverDisk()
		extent := newExtent(0, 100)
		f.store.FlipByte(packID.Key(clusterID), 0)
		_, err := f.Read(t.Context(), extent)
		require.NoError(t, err)
		f.store.FlipByte(packID.Key(clusterID), 0)
		synctest.Wait() // The write of the bad copy has stalled.

		repaired, err := f.Reread(t.Context(), extent)
		require.NoError(t, err)
		require.Equal(t, packData[:extent.Length], repaired)
		recoverDisk()
		synctest.Wait()
		f.checkRead(t, extent)
	})
}
