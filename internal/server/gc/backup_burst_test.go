package gc_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/knownbug"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/store"
)

// The store serves one PUT at a time, in the order of arrival, and takes putDuration for a bundle.
func TestBackupLogKeepsUpBehindABurstOfBundles(t *testing.T) {
	t.Parallel()
	const failure = "a change was not backed up within maxLag"
	if knownbug.ExpectFailure(t, "burst-stops-backup-log", failure) {
		return
	}
	const bundleCount, putDuration, maxLag, burstTimeout = 4, 3 * time.Second, 10 * time.Second, 20 * time.Second
	f := newStagingFixture(t, 1, func(_ int, config *server.Config) {
		config.BackupInterval = time.Hour
		config.BackupLogInterval = 10 * time.Millisecond
	})
	f.waitForLog()
	putSlot := make(chan struct{}, 1)
	putSlot <- struct{}{} // The store starts at changedAt, so a slow machine cannot shorten its queue.
	var queuedCount atomic.Int64
	f.setInterceptor(func(_ context.Context, operation store.Operation, key string, proceed func() error) error {
		if operation != store.OperationPut {
			return proceed()
		}
		isBundle := strings.HasPrefix(key, pack.GetBundleKeyPrefix(f.cluster.ClusterID))
		if !isBundle && !strings.Contains(key, "/backups/") {
			return proceed() // The fixture builds each pack in the store.
		}
		if isBundle {
			queuedCount.Add(1)
		}
		putSlot <- struct{}{}
		defer func() { <-putSlot }()
		if isBundle {
			time.Sleep(putDuration)
		}
		return proceed()
	})
	slot := uint32(time.Now().Unix())
	for lane := range uint32(bundleCount) {
		f.job.bundle = &pack.BundleID{Slot: slot, Lane: lane}
		f.saveStaged(0)
	}
	// A server that keeps the store's queue short never sends all of them.
	for end := time.Now().Add(burstTimeout); queuedCount.Load() < bundleCount && time.Now().Before(end); {
		time.Sleep(pollInterval)
	}
	changedAt := time.Now()
	<-putSlot
	f.waitForLog()
	require.Less(t, time.Since(changedAt), maxLag, failure)
}
