package checkpoint

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/protocol/control"
)

func TestWaitForStagedPacksLastsWhileTheirCountFalls(t *testing.T) {
	t.Parallel()
	const flushInterval = call.DefaultIdleTimeout * 2 / 3
	for name, test := range map[string]struct {
		// stagedCounts has one count for each flushInterval. The last one stays.
		stagedCounts     []uint64
		timeout          time.Duration
		expectedDuration time.Duration
		isStored         bool
		isExtended       bool
	}{
		"drain":       {[]uint64{3, 2, 1, 0}, time.Hour, 3 * flushInterval, true, false},
		"outage":      {[]uint64{3}, time.Hour, call.DefaultIdleTimeout, false, false},
		"new packs":   {[]uint64{3, 2, 3, 2}, time.Hour, flushInterval + call.DefaultIdleTimeout, false, false},
		"at deadline": {[]uint64{3, 2, 1, 0}, time.Minute, time.Minute, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				startTime := time.Now()
				getStagedCount := func() uint64 {
					return test.stagedCounts[min(int(time.Since(startTime)/flushInterval), len(test.stagedCounts)-1)]
				}
				var flushedCount uint64
				wait := func(
					context.Context, *controlv1.WaitForStoredRequest,
				) (*controlv1.WaitForStoredResponse, error) {
					count := getStagedCount()
					flushedCount = max(flushedCount, test.stagedCounts[0]-count)
					return &controlv1.WaitForStoredResponse{
						IsStored: count == 0, StagedCount: count, FlushedCount: flushedCount,
					}, nil
				}
				ctx, cancel := context.WithTimeout(t.Context(), test.timeout)
				defer cancel()
				err := retryUntilStored(ctx, call.New(caller.Identity{}), "job", wait, func() error {
					if getStagedCount() > 0 {
						return errcode.NotStored
					}
					return nil
				})
				require.Equal(t, test.expectedDuration, time.Since(startTime))
				if test.isStored {
					require.NoError(t, err)
				} else {
					require.ErrorIs(t, err, errcode.Unavailable)
				}
				_, isExtended := errcode.FindExtendedDeadline(err, call.DefaultIdleTimeout)
				require.Equal(t, test.isExtended, isExtended)
			})
		})
	}
}

func TestFlushOfAnotherWorkspacesEarlierPackIsProgress(t *testing.T) {
	t.Parallel()
	var progress flushProgress
	observe := func(flushedCount uint64) bool {
		return progress.observe(&controlv1.WaitForStoredResponse{StagedCount: 3, FlushedCount: flushedCount})
	}
	require.False(t, observe(5))
	require.False(t, observe(5))
	require.True(t, observe(6))
	require.False(t, observe(0), "a new leader")
	require.True(t, observe(1))
}

func TestFlushOfALaterCheckpointIsNoProgress(t *testing.T) {
	t.Parallel()
	var progress flushProgress
	for _, stagedCount := range []uint64{5, 4, 6, 2, 1} {
		require.False(t, progress.observe(&controlv1.WaitForStoredResponse{StagedCount: stagedCount}))
	}
}

func TestControlOutageEndsTheWaitForStagedPacks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		wait := func(context.Context, *controlv1.WaitForStoredRequest) (*controlv1.WaitForStoredResponse, error) {
			return nil, errcode.Unavailable.Errorf("wait for the store: %w", control.ErrOutage)
		}
		startTime := time.Now()
		err := retryUntilStored(t.Context(), call.New(caller.Identity{}), "job", wait, func() error {
			return errcode.NotStored
		})
		require.ErrorIs(t, err, control.ErrOutage)
		require.Zero(t, time.Since(startTime))
	})
}
