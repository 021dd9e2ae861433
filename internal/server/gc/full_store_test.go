package gc_test

import (
	"context"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/store"
)

// quotaStore rejects the PUTs of packs, bundles and the reserve that exceed freeBytes.
type quotaStore struct {
	store.Store
	mutex     sync.Mutex
	freeBytes int
	// While delaysDeletions is set, the bytes of deleted objects go to deletedBytes.
	delaysDeletions bool
	deletedBytes    int
	rejectedCount   atomic.Int64
}

func isCharged(key string) bool {
	return !strings.Contains(key, "/backups/") || strings.Contains(key, "/compaction-reserves/")
}

func (s *quotaStore) Put(ctx context.Context, key string, data []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isCharged(key) {
		if len(data) > s.freeBytes {
			s.rejectedCount.Add(1)
			return errcode.NoSpace
		}
		s.freeBytes -= len(data)
	}
	return s.Store.Put(ctx, key, data)
}

func (s *quotaStore) Delete(ctx context.Context, keys []string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, key := range keys {
		data, _ := s.Get(ctx, key, 0, store.ToEnd) // A missing object frees nothing.
		if isCharged(key) && s.delaysDeletions {
			s.deletedBytes += len(data)
		} else if isCharged(key) {
			s.freeBytes += len(data)
		}
	}
	return s.Store.Delete(ctx, keys)
}

func (s *quotaStore) exhaustQuota(delaysDeletions bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.freeBytes = 0
	s.delaysDeletions = delaysDeletions
}

func (s *quotaStore) freeDeletedBytes() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.freeBytes += s.deletedBytes
	s.delaysDeletions = false
}

// newFullStoreFixture has a full store with a reserve and a staged pack.
func newFullStoreFixture(t *testing.T, delaysDeletions bool) (*bundleFixture, *quotaStore) {
	t.Parallel()
	quota := &quotaStore{freeBytes: math.MaxInt32}
	f := newBundleFixture(t, func(_ int, config *server.Config) {
		config.CollectionInterval = 100 * time.Millisecond
		quota.Store = config.Store
		config.Store = quota
	})
	require.Eventually(t, f.hasReserve, waitTimeout, pollInterval)
	quota.exhaustQuota(delaysDeletions)
	f.job.bundle = &pack.BundleID{Slot: uint32(time.Now().Unix()), Lane: 2}
	edits := contents{"staged": generateData(rand.New(rand.NewPCG(100, 0)), bundledFileBytes)}
	require.NoError(t, f.job.publish(f.stage(edits, 0), edits))
	require.Eventually(t, func() bool { return quota.rejectedCount.Load() > 0 }, waitTimeout, pollInterval)
	return f, quota
}

func (f *bundleFixture) hasReserve() bool {
	keys, _ := f.listObjects(f.cluster.ClusterID + "/backups/compaction-reserves/")
	return len(keys) > 0
}

func (f *bundleFixture) getBundleBytes() int64 {
	_, byteCount := f.listObjects(f.id.GetKeyPrefix(f.cluster.ClusterID))
	return byteCount
}

func (f *bundleFixture) requireRecoveredStore(initialBytes int64) {
	require.Zero(f.t, f.collectWithFullScan().GetFailedDeletionCount())
	require.Less(f.t, f.getBundleBytes(), initialBytes/2)
	require.True(f.t, f.hasReserve())
	f.waitForFlush()
	f.requireJobsIntact()
}

func TestFullStoreCompactsWithItsReserve(t *testing.T) {
	f, _ := newFullStoreFixture(t, false)
	initialBytes := f.getBundleBytes()
	f.deleteJobs(3)
	f.requireRecoveredStore(initialBytes)
}

func TestStagedPacksWaitForTheCompactionsOfAStoreThatFreesSpaceLate(t *testing.T) {
	const maxProbeDelay = 2 * time.Second
	f, quota := newFullStoreFixture(t, true)
	initialBytes := f.getBundleBytes()
	f.deleteJobs(3)
	require.NotZero(t, f.collectWithFullScan().GetFailedDeletionCount())
	require.False(t, f.hasReserve())
	quota.freeDeletedBytes()
	// Whatever the timing, the pack must not be stored before the garbage is gone.
	time.Sleep(2 * maxProbeDelay)
	stagedCount := f.getStatus().GetStaging().GetPackCount()
	require.True(t, stagedCount == 1 || f.getBundleBytes() < initialBytes, "the staged pack went first")
	f.requireRecoveredStore(initialBytes)
}
