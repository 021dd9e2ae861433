package lastcopy

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/host/verify"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

func TestUnreadableDataCountsAsLostOnlyInAStoreThatServes(t *testing.T) {
	t.Parallel()
	var guard Guard
	now := time.Now()
	require.False(t, guard.recordIncompleteCheck(now, true))
	now = now.Add(time.Hour)
	require.False(t, guard.recordIncompleteCheck(now, false))
	start := now
	for checkCount := 1; !guard.recordIncompleteCheck(now, true); checkCount++ {
		require.Less(t, checkCount, 12)
		now = guard.nextCheckAt.Add(4 * time.Second)
	}
	require.GreaterOrEqual(t, now.Sub(start), maxUnreadableDuration)
}

func TestStoreOfAnIdleHostServesIfItsProbeSucceeds(t *testing.T) {
	t.Parallel()
	var guard Guard
	reader := snapshot.NewReader(nil, snapshot.ReaderConfig{})
	guard.Checker = verify.NewLossChecker(reader, nil, func() uint64 { return 1 })
	guard.ProbeStore = func(context.Context) error { return context.DeadlineExceeded }
	require.False(t, guard.isStoreServing(t.Context(), 1))
	require.True(t, guard.isStoreServing(t.Context(), 0))
	guard.ProbeStore = func(context.Context) error { return nil }
	require.True(t, guard.isStoreServing(t.Context(), 1))
}
