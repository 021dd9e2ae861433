package gc_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/store"
)

// The leader's requests time out, as in an overload, and the followers write every bundle in time.
func TestLeaderWithoutTheStoreResignsWhileFollowersWriteBundles(t *testing.T) {
	t.Parallel()
	const timeout, checkpointInterval = 3 * time.Minute, 500 * time.Millisecond
	var isCutOff [3]atomic.Bool
	f := newStagingFixture(t, len(isCutOff), func(index int, config *server.Config) {
		config.BackupInterval = time.Hour
		config.Store = store.WithInterceptor(config.Store,
			func(ctx context.Context, _ store.Operation, _ string, proceed func() error) error {
				if isCutOff[index].Load() {
					<-ctx.Done()
					return ctx.Err()
				}
				return proceed()
			})
	})
	f.endOutage()
	f.waitForLog()
	isCutOff[f.cluster.WaitForLeader()].Store(true)
	cutOffAt := time.Now()
	isBackedUp := func(status *controlv1.GetClusterStatusResponse) bool {
		return status.GetBackup().GetNewestChangeAt().AsTime().After(cutOffAt)
	}
	for ; !isBackedUp(f.getStatus()); time.Sleep(checkpointInterval) {
		require.Less(t, time.Since(cutOffAt), timeout, "no change has been backed up since the partition")
		f.job.bundle = &pack.BundleID{Slot: uint32(time.Now().Unix())}
		edits := contents{"edited": time.Now().String()}
		require.NoError(t, f.job.publish(f.stage(edits, 0, 1, 2), edits))
	}
}
