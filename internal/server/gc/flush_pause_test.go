package gc_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store"
)

// newReserveFixture has a reserve, and no scheduled cycle.
func newReserveFixture(t *testing.T) *bundleFixture {
	t.Parallel()
	f := newBundleFixture(t)
	require.NoError(t, f.store.Put(t.Context(), f.cluster.ClusterID+"/backups/compaction-reserves/0", []byte{0}))
	return f
}

// interceptBundlePuts lets a PUT of a bundle proceed once check has returned nil.
func (f *bundleFixture) interceptBundlePuts(check func() error) {
	f.setInterceptor(func(_ context.Context, operation store.Operation, key string, proceed func() error) error {
		if operation == store.OperationPut && strings.HasPrefix(key, pack.GetBundleKeyPrefix(f.cluster.ClusterID)) {
			if err := check(); err != nil {
				return err
			}
		}
		return proceed()
	})
}

func (f *bundleFixture) requireNewPackFlushed() {
	f.job.bundle = &pack.BundleID{Slot: uint32(time.Now().Unix()), Lane: 2}
	edits := contents{"staged": "file"}
	require.NoError(f.t, f.job.publish(f.stage(edits, 0), edits))
	f.waitForFlush()
}

func TestFlushPauseEndsWithoutAScheduledCycle(t *testing.T) {
	for name, isSuspended := range map[string]bool{"enabled": false, "suspended": true} {
		t.Run(name, func(t *testing.T) {
			f := newReserveFixture(t)
			f.deleteJobs(3)
			f.interceptBundlePuts(func() error { return errcode.NoSpace })
			require.NotZero(t, f.collect().GetFailedDeletionCount())
			require.False(t, f.hasReserve())
			_, err := f.host.SetCollection(t.Context(), &controlv1.SetCollectionRequest{Suspended: isSuspended})
			require.NoError(t, err)
			f.endOutage()
			f.requireNewPackFlushed()
			require.True(t, f.hasReserve())
			f.requireJobsIntact()
		})
	}
}

func TestFlushPauseEndsBeforeTheLastCompaction(t *testing.T) {
	const reserveRestoreInterval = 2 * time.Second
	f := newReserveFixture(t)
	f.addBundledJobs(bundledJobCount)
	f.deleteJobs(3)
	var acceptedCount atomic.Int64
	flushed, markFlushed := context.WithCancel(t.Context())
	defer markFlushed()
	f.interceptBundlePuts(func() error {
		if acceptedCount.Load() == 0 && f.hasReserve() {
			return errcode.NoSpace
		}
		switch acceptedCount.Add(1) {
		case 1:
			time.Sleep(reserveRestoreInterval)
		case 2:
			<-flushed.Done()
		}
		return nil
	})
	collected := make(chan error, 1)
	go func() {
		_, err := f.host.Collect(t.Context(), &controlv1.CollectRequest{})
		collected <- err
	}()
	require.Eventually(t, func() bool { return acceptedCount.Load() == 2 }, waitTimeout, pollInterval)
	require.True(t, f.hasReserve())
	f.requireNewPackFlushed()
	markFlushed()
	require.NoError(t, <-collected)
	f.requireJobsIntact()
}
