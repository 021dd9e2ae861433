package gc

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/store"
)

// delayedTarget applies 40,000 rows a second, one command at a time, after the latency of replication.
type delayedTarget struct {
	target
	latency time.Duration

	mutex         sync.Mutex
	idleAt        time.Time
	maxQueueDelay time.Duration
}

func (d *delayedTarget) executeCommand(_ context.Context, _ *catalogv1.Command, rowCount int) (any, error) {
	time.Sleep(d.latency)
	d.mutex.Lock()
	delay := max(time.Until(d.idleAt), 0) + time.Duration(rowCount)*time.Second/40_000
	d.idleAt = time.Now().Add(delay)
	d.maxQueueDelay = max(d.maxQueueDelay, delay)
	d.mutex.Unlock()
	time.Sleep(delay)
	return nil, nil
}

func TestRowsAreFreedQuicklyAtAnyCommitLatency(t *testing.T) {
	// This is a minute of each workspace at 2,500 checkpoints a second among 6,000.
	const workspaceCount, deadCheckpointCount, deadPackCount = 1000, 25, 20
	var plans []*plan
	for id := range uint64(workspaceCount) {
		p := &plan{
			deadSequences: make([]uint64, deadCheckpointCount), deferredPacks: make([]pack.ID, deadPackCount),
			completion: &catalogv1.WorkspaceCollection{WorkspaceId: id, IsComplete: true},
		}
		plans = append(plans, p)
	}
	for _, latency := range []time.Duration{time.Millisecond, 100 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			delayed := &delayedTarget{latency: latency}
			c := &cycle{target: delayed}
			c.initialize(nil)
			require.NoError(t, c.commitPlans(t.Context(), 1, plans))
			rate := workspaceCount * deadCheckpointCount / time.Since(c.startedAt).Seconds()
			t.Logf("latency %v: %.0f checkpoints a second, queue delay %v", latency, rate, delayed.maxQueueDelay)
			require.Greater(t, rate, 7500.0)
			require.Less(t, delayed.maxQueueDelay, 30*time.Millisecond)
		})
	}
}

func TestScheduledReadEndsOnlyIfNoByteMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		_, err := readWithTimeout(markScheduled(t.Context()), func(ctx context.Context) ([]byte, error) {
			store.ReportEvent(ctx, store.EventQueued)
			time.Sleep(time.Hour)
			for range 6 {
				store.ReportEvent(ctx, store.EventActive)
				time.Sleep(10 * time.Second)
			}
			<-ctx.Done()
			return nil, ctx.Err()
		})
		require.ErrorIs(t, err, errIdleRead)
		require.Equal(t, time.Hour+50*time.Second+idleReadTimeout, time.Since(startTime))
	})
}
